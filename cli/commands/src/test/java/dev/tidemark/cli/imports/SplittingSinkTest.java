package dev.tidemark.cli.imports;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.api.Row;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SplittingSinkTest {
  private static final List<Line> LINES =
      IntStream.rangeClosed(1, 1000)
          .mapToObj(n -> Line.of(n, Row.deleteOf("é" + n), Set.of()))
          .toList();

  private final List<String> saved = new CopyOnWriteArrayList<>();
  private final AtomicLong refusals = new AtomicLong();

  @Test
  void aBatchThatNeverFitsIsSavedInOrderInParts() {
    batchesThatFailAfter(LINES.size()).flush();

    assertThat(saved)
        .isEqualTo(LINES.stream().map(line -> new String(line.json(), UTF_8)).toList());
  }

  @Test
  void aBatchThatIsPartlySavedIsNotCalledUnsaved() {
    Batches batches = batchesThatFailAfter(100);

    assertThatThrownBy(batches::flush).hasMessage("a batch failed: no more");
    assertThat(batches.halt().describe()).contains("Lines 1 to 1000 were sent");
  }

  private Batches batchesThatFailAfter(int rows) {
    Batches.Sink node =
        body -> {
          List<String> lines = new String(body, UTF_8).lines().toList();
          if (lines.size() > 30) {
            refusals.incrementAndGet();
            return new CompletableFuture<>();
          } else if (saved.size() >= rows) {
            return CompletableFuture.failedFuture(
                new TidemarkException(ErrorCode.FORBIDDEN, "no more"));
          }
          saved.addAll(lines);
          return CompletableFuture.completedFuture((long) saved.size());
        };
    var batches = new Batches(new SplittingSink(node, refusals::get, Duration.ZERO), 10_000, 4);
    LINES.forEach(batches::add);
    return batches;
  }
}
