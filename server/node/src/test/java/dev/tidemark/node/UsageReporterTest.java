package dev.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.keeper.UsageMeter;
import dev.tidemark.core.protocol.Call;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class UsageReporterTest {

  private final UsageMeter meter = new UsageMeter();
  private long lastNumber;
  private long counted;
  private boolean losesReplies;

  private CompletableFuture<Long> catalog(Call.ReportUsage report) {
    if (report.number() > lastNumber) {
      lastNumber = report.number();
      counted += report.used().getFirst().searches();
    }
    return losesReplies
        ? CompletableFuture.failedFuture(new IOException())
        : CompletableFuture.completedFuture(lastNumber);
  }

  @Test
  void aLostReplyCountsNothingTwiceAndLosesNothingThatCameAfterIt() {
    var reporter = new UsageReporter("n1", 100, meter, this::catalog);
    meter.answered("shop", 1, 5);
    losesReplies = true;
    reporter.report();
    meter.answered("shop", 1, 2);
    losesReplies = false;

    reporter.finish();

    assertThat(counted).isEqualTo(7);
  }

  @Test
  void aNodeWhoseClockWentBackIsStillCounted() {
    lastNumber = 900;
    var reporter = new UsageReporter("n1", 100, meter, this::catalog);
    meter.answered("shop", 1, 5);

    reporter.report();
    reporter.report();
    reporter.report();

    assertThat(counted).isEqualTo(5);
  }
}
