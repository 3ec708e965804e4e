package dev.tidemark.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.known.KnownBug;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Every node restarts on a budget that the data fills to 85%. Its segments were built for far
 * larger nodes, so each is a large part of one, and cannot be replaced within the usual slot.
 */
class SmallerBudgetsTest extends Script {
  private static final long ROW_BYTES = 16_000;

  @ParameterizedTest
  @CsvSource({
    "4, 4, 64, 7",
    "4, 4, 64, 15",
    "4, 3, 16, 30",
    "3, 2, 8, 60",
    "5, 10, 1, 6",
    "2, 1, 4, 40"
  })
  void segmentsAreSplitUntilEverythingIsServedInAllItsCopies(
      int nodes, int collections, int shards, int megabytes) {
    cluster(nodes, GB);
    sim.engine.sizesVary = true;
    var writer = new PatientWriter(sim);
    String[] names = IntStream.range(0, collections).mapToObj(i -> "c" + i).toArray(String[]::new);
    int rows = (int) (megabytes * MB / ROW_BYTES);
    for (String name : names) {
      collection(name, shards, 2, 0);
      writer.save(name, () -> IntStream.range(0, rows), ROW_BYTES);
      sim.call(new Call.CompactAll(name));
    }
    settle();
    long bytes = sim.nodes.stream().mapToLong(node -> node.memory().bytes()).sum();
    long budget = (long) (bytes / 0.85 / nodes);
    assertThat(largestSegment(names)).isGreaterThan(budget / 20);

    sim.nodes.forEach(node -> node.restartWith(budget));
    figure("ms until at rest", sim.await(120 * SECOND, () -> unsettled(names, budget)));

    for (String name : names) {
      writer.save(name, 0, ROW_BYTES);
    }
    settle();
  }

  @Test
  @KnownBug(id = "MEM-8", fails = "DEADLINE.*the splits")
  void segmentsOfAThirdOfANodeAreSplitToo() {
    cluster(3, GB);
    sim.engine.sizesVary = true;
    collection(SHOP, 4, 2, 0);
    new PatientWriter(sim)
        .save(SHOP, () -> IntStream.range(0, (int) (44 * MB / ROW_BYTES)), ROW_BYTES);
    sim.call(new Call.CompactAll(SHOP));
    settle();
    String[] names = {SHOP};
    long budget = (long) (largestSegment(names) / 0.35);

    sim.nodes.forEach(node -> node.restartWith(budget));

    until(150 * SECOND, "the splits", () -> largestSegment(names) < budget / 10);
  }

  private String unsettled(String[] names, long budget) {
    return largestSegment(names) > budget / 20 ? "the splits" : sim.convergence.unsettled();
  }

  private long largestSegment(String[] names) {
    return Stream.of(names)
        .flatMap(name -> current(name).rowPieces().stream())
        .mapToLong(piece -> piece.content().charge())
        .max()
        .orElseThrow();
  }
}
