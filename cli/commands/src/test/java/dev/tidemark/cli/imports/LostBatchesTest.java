package dev.tidemark.cli.imports;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.api.Row;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** An import runs through a restore, which takes back some of its batches. */
class LostBatchesTest {
  @Test
  void itFailsAndNamesTheLinesThatAreLeft() {
    var changes = new AtomicLong();
    var batches =
        new Batches(_ -> CompletableFuture.completedFuture(changes.incrementAndGet()), 2, 1);
    for (long line = 1; line <= 6; line++) {
      batches.add(Line.of(line, Row.deleteOf("id" + line), Set.of()));
    }
    batches.flush();

    batches.requireKept(change -> change > 3);
    assertThatThrownBy(() -> batches.requireKept(change -> change == 2))
        .hasMessageContaining("has lost some of its rows");
    assertThat(batches.halt().describe())
        .isEqualTo("Saved 4 rows (lines 1 to 2, 5 to 6), up to change 3.");
  }
}
