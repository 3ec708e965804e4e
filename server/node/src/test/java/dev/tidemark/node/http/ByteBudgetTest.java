package dev.tidemark.node.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ByteBudgetTest {
  private static final int TRIES = 100_000;

  private final ByteBudget room = ByteBudget.forRequests(1_000);

  @Test
  void aRequestThatFitsIsNotRefusedForOneThatAnotherLoopIsRefusing() {
    room.share().growTo(500);

    var large = CompletableFuture.supplyAsync(() -> refusalsOf(900));

    assertThat(refusalsOf(10)).isZero();
    assertThat(large.join()).isEqualTo(TRIES);
    assertThat(room.used()).isEqualTo(500);
  }

  private long refusalsOf(long bytes) {
    return IntStream.range(0, TRIES).filter(_ -> isRefused(bytes)).count();
  }

  private boolean isRefused(long bytes) {
    ByteBudget.Share share = room.share();
    Throwable refusal = catchThrowable(() -> share.growTo(bytes));
    share.release();
    return refusal != null;
  }
}
