package dev.tidemark.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What small nodes take does not depend on how their segments happen to be cut. */
class PackingTest extends Script {
  private static final long BUDGET = 16 * MB;

  /** Writes batches until one is refused for a minute, and returns the bytes of those before. */
  private long fill(int nodes, int shards, int batchRows, long rowBytes) {
    cluster(nodes, BUDGET);
    sim.engine.sizesVary = true;
    sim.engine.halvesSeals = true;
    collection(SHOP, shards, 1, 0);
    int rows = 0;
    while (offer(rows, batchRows, rowBytes)) {
      rows += batchRows;
    }
    long changes = sim.state(SHOP).counters().change();
    assertThat(offer(rows, batchRows, rowBytes)).isFalse();
    assertThat(sim.state(SHOP).counters().change()).as("the last rewrite").isEqualTo(changes);
    return rows * rowBytes;
  }

  private boolean offer(int from, int rows, long rowBytes) {
    try {
      new PatientWriter(sim).save(SHOP, () -> IntStream.range(from, from + rows), rowBytes);
      return true;
    } catch (Violation refused) {
      assertThat(refused).hasMessageStartingWith("LOCKED_OUT");
      return false;
    }
  }

  /** Full segments leave 83% of a node for rows. These batches left 74% and 77%. */
  @ParameterizedTest
  @CsvSource({"1, 70", "64, 50"})
  void segmentsThatAreTooLargeToBeJoinedArePacked(int shards, int batchRows) {
    assertThat(fill(1, shards, batchRows, 2_000)).isGreaterThan(BUDGET * 79 / 100);
  }

  /** Three such rows fill a segment, although they take only four fifths of the limit. */
  @Test
  void packingEndsAlsoIfRowsAreLarge() {
    assertThat(fill(1, 4, 2, 70_000)).isGreaterThan(BUDGET * 77 / 100);
  }

  @Test
  @Tag("slow")
  void shardsAreCutOffTheirSegmentsSoThatTheyCanMove() {
    assertThat(fill(3, 128, 150, 2_000)).isGreaterThan(3 * BUDGET * 78 / 100);
    assertThat(sim.nodes).allMatch(node -> node.memory().bytes() > BUDGET * 90 / 100);
  }
}
