package dev.tidemark.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.protocol.Call;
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
    start(nodes, shards);
    int rows = 0;
    while (offer(SHOP, rows, batchRows, rowBytes)) {
      rows += batchRows;
    }
    long changes = sim.state(SHOP).counters().change();
    assertThat(offer(SHOP, rows, batchRows, rowBytes)).isFalse();
    assertThat(sim.state(SHOP).counters().change()).as("the last rewrite").isEqualTo(changes);
    return rows * rowBytes;
  }

  private void start(int nodes, int shards) {
    cluster(nodes, BUDGET);
    sim.engine.sizesVary = true;
    sim.engine.halvesSeals = true;
    collection(SHOP, shards, 1, 0);
  }

  private boolean offer(String collection, int from, int rows, long rowBytes) {
    try {
      new PatientWriter(sim).save(collection, () -> IntStream.range(from, from + rows), rowBytes);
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

  /** The collection and its checkpoint fit on the node together only while they share segments. */
  @ParameterizedTest
  @CsvSource({"1, 70", "64, 50", "4, 70"})
  void aNeighboursRefusedWritesCostNoRollback(int shards, int batchRows) {
    start(1, shards);
    for (int rows = 0; rows < 4_000; rows += batchRows) {
      assertThat(offer(SHOP, rows, batchRows, 2_000)).isTrue();
    }
    settle();
    var steering = new Steering(sim);
    sim.call(steering.guarded(new Call.SetCheckpoint(SHOP, "good", true)));
    collection("neighbour", 1, 1, 0);
    int rows = 0;
    while (offer("neighbour", rows, 100, 2_000)) {
      rows += 100;
    }
    sim.call(new Call.Drop("neighbour"));
    assertThat(offer(SHOP, 0, 1, 2_000)).isTrue();
    settle();

    sim.call(steering.guarded(new Call.Rollback(SHOP, "good")));
    settle();
  }

  @Test
  @Tag("slow")
  void shardsAreCutOffTheirSegmentsSoThatTheyCanMove() {
    assertThat(fill(3, 128, 150, 2_000)).isGreaterThan(3 * BUDGET * 78 / 100);
    assertThat(sim.nodes).allMatch(node -> node.memory().bytes() > BUDGET * 90 / 100);
  }
}
