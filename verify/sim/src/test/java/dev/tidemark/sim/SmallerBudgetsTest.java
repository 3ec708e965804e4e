package dev.tidemark.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.status.Problem;
import dev.tidemark.model.status.Wait;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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

  /** Makes each shard one segment, and gives the nodes budgets of which that is 35%. */
  private long shrinkAround(int nodes, int shards, int copies) {
    cluster(nodes, GB);
    sim.engine.sizesVary = true;
    collection(SHOP, shards, copies, 0);
    new PatientWriter(sim).save(SHOP, () -> IntStream.range(0, rowsOf(shards)), ROW_BYTES);
    sim.call(new Call.CompactAll(SHOP));
    settle();
    long budget = (long) (largestSegment(SHOP) / 0.35);
    sim.nodes.forEach(node -> node.restartWith(budget));
    return budget;
  }

  private static int rowsOf(int shards) {
    return (int) (11 * MB * shards / ROW_BYTES);
  }

  /** A segment can be split only on a node that has no other shard. */
  @ParameterizedTest
  @CsvSource({"3, 4, 2", "3, 4, 1", "4, 6, 2", "4, 6, 1", "5, 8, 3", "2, 2, 2"})
  void segmentsOfAThirdOfANodeAreSplitToo(int nodes, int shards, int copies) {
    long budget = shrinkAround(nodes, shards, copies);
    until(150 * SECOND, "the splits", () -> largestSegment(SHOP) < budget / 10);
    new PatientWriter(sim).save(SHOP, 0, ROW_BYTES);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whereNoNodeCanBeClearedForThatItIsBlockedAndEachRemedyWorks(boolean deletes) {
    long budget = shrinkAround(2, 4, 1);
    run(30 * SECOND);
    assertThat(status(SHOP).blocked().remedy()).contains("add a node", "delete rows");
    if (deletes) {
      new PatientWriter(sim).save(SHOP, () -> IntStream.range(0, rowsOf(4) / 4), ROW_BYTES, true);
    } else {
      sim.addNode(budget);
    }
    until(150 * SECOND, "the splits", () -> largestSegment(SHOP) < budget / 10);
    settle();
  }

  /** At this size no cut of the segments leaves room for their overhead and for a slot as well. */
  @Test
  void nodesThatTheSplitsLeaveFullAreBlockedUntilRowsAreDeleted() {
    String[] names = {"a", "b", "c", "d"};
    int rows = 231;
    cluster(4, GB);
    sim.engine.sizesVary = true;
    var writer = new PatientWriter(sim);
    for (String name : names) {
      collection(name, 64, 2, 0);
      writer.save(name, () -> IntStream.range(0, rows), ROW_BYTES);
      sim.call(new Call.CompactAll(name));
    }
    settle();
    long bytes = sim.nodes.stream().mapToLong(node -> node.memory().bytes()).sum();
    sim.nodes.forEach(node -> node.restartWith((long) (bytes / 0.85 / 4)));
    run(60 * SECOND);

    int id = rows;
    // A first refusal may start a move that makes the write's room.
    for (int refusals = 0; refusals < 2; ) {
      Client.Write write = write("a", IntStream.of(id), ROW_BYTES);
      until(SECOND, "an answer", write::ended);
      run(10 * SECOND);
      refusals = write.refusal == null ? 0 : refusals + 1;
      id += write.refusal == null ? 1 : 0;
    }
    assertThat(status("a").blocked().cause()).isEqualTo(Wait.Cause.MEMORY);

    for (String name : names) {
      writer.save(name, () -> IntStream.range(0, rows / 4), ROW_BYTES, true);
    }
    writer.save("a", id, ROW_BYTES);
    settle();
  }

  /** The segment is too small to be split, and large enough to enlarge the slot. */
  @Test
  void aBatchThatIsTooLargeForANearlyEmptyNodeBlocksNothing() {
    cluster(1, GB);
    collection(SHOP, 1, 1, 0);
    new PatientWriter(sim).save(SHOP, () -> IntStream.range(0, rowsOf(1)), ROW_BYTES);
    sim.call(new Call.CompactAll(SHOP));
    settle();
    long budget = (long) (largestSegment(SHOP) / 0.035);
    sim.nodes.forEach(node -> node.restartWith(budget));
    settle();

    Client.Write write = write(SHOP, IntStream.range(0, (int) (budget / ROW_BYTES)), ROW_BYTES);
    until(30 * SECOND, "an answer", write::ended);
    run(10 * SECOND);
    assertThat(status(SHOP).problems())
        .extracting(Problem::kind)
        .containsExactly(Problem.Kind.NO_ROOM);
    assertThat(status(SHOP).blocked()).isNull();
  }

  private String unsettled(String[] names, long budget) {
    return largestSegment(names) > budget / 20 ? "the splits" : sim.convergence.unsettled();
  }

  private long largestSegment(String... names) {
    return Stream.of(names)
        .flatMap(name -> current(name).rowPieces().stream())
        .mapToLong(piece -> piece.content().charge())
        .max()
        .orElseThrow();
  }
}
