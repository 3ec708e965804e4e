package dev.tidemark.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.status.State;
import dev.tidemark.model.status.Wait;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A rewrite that lacks room says so, and holds up nothing that would make the room. */
class GrowingRewriteTest extends Script {
  private static final long ROW_BYTES = 500_000;

  private void load(String name, int shards, int rows, long rowBytes) {
    collection(name, shards, 2, 0);
    for (int from = 0; from < rows; from += 100) {
      int first = from;
      new PatientWriter(sim)
          .save(name, () -> IntStream.range(first, Math.min(rows, first + 100)), rowBytes);
    }
    settle();
  }

  private void delete(String name, int rows, long rowBytes, IntPredicate which) {
    for (int from = 0; from < rows; from += 100) {
      int first = from;
      new PatientWriter(sim)
          .save(
              name,
              () -> IntStream.range(first, Math.min(rows, first + 100)).filter(which),
              rowBytes,
              true);
    }
  }

  /** Gives the shop larger indexes than it has room for, and runs until the rewrite has stopped. */
  private void outgrow(boolean compacts) {
    sim.call(new Call.SetIndex(SHOP, Client.TEXT, SimEngine.BULKY));
    if (compacts) {
      sim.call(new Call.CompactAll(SHOP));
    }
    run(60 * SECOND);
    assertThat(status(SHOP).outdatedIndexes()).isPositive();
  }

  @ParameterizedTest
  @CsvSource({"128, false", "128, true", "8, false", "8, true"})
  void itEndsOnceEnoughRowsAreDeleted(int shards, boolean compacts) {
    cluster(2, GB);
    load(SHOP, shards, 1_700, ROW_BYTES);
    keepSearching(50, SHOP);
    outgrow(compacts);

    delete(SHOP, 1_700, ROW_BYTES, id -> id % 3 != 0);

    settle();
    assertThat(status(SHOP).outdatedIndexes()).isZero();
    assertNoSearchWasRefused();
  }

  /** The deletes fill their own room long before a rewrite under the new settings would shrink. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void meanwhileTheNodesCanBeEmptied(boolean compacts) {
    cluster(2, 16 * MB);
    load(SHOP, 4, 6_500, 2_000);
    outgrow(compacts);
    var ids = new ArrayList<>(IntStream.range(0, 6_500).boxed().toList());
    Collections.shuffle(ids, new Random(1));

    for (int from = 0; from < ids.size(); from += 100) {
      List<Integer> some = ids.subList(from, from + 100);
      new PatientWriter(sim).save(SHOP, () -> some.stream().mapToInt(id -> id), 20_000, true);
    }

    settle();
    assertThat(holderOf(0).memory().bytes()).isLessThan(2 * MB);
  }

  /** The same rows, in an order of events that once left no two segments that fit into one. */
  @Test
  void thoseRowsFitHoweverTheirSegmentsAreCut() {
    sim.sendsHints = true;
    cluster(2, 16 * MB);
    load(SHOP, 4, 6_500, 2_000);
  }

  /** The shop is so small that all of it is in fresh segments, which are split and not merged. */
  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "4, false", "4, true"})
  void theDeletedRowsOfASmallCollectionAreFreed(int shards, boolean compacts) {
    cluster(2, 10 * MB);
    load(SHOP, shards, 10, 10_000);
    collection("big", 1, 2, 0);
    Client.Write write;
    int id = 0;
    do {
      write = write("big", IntStream.of(id++), 20_000);
      until(SECOND, "an answer", write::ended);
      settle();
    } while (write.refusal == null);
    outgrow(compacts);

    delete(SHOP, 10, 10_000, _ -> true);

    settle();
    assertThat(status(SHOP).bytes()).isLessThan(20_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itIsBlockedUntilTheAnalyzerIsSetBackAndMeanwhileBuildsNothing(boolean compacts) {
    cluster(2, GB);
    load(SHOP, 128, 1_700, ROW_BYTES);
    outgrow(compacts);

    assertThat(status(SHOP).state()).isEqualTo(State.BLOCKED);
    assertThat(status(SHOP).blocked().cause()).isEqualTo(Wait.Cause.MEMORY);
    long changes = sim.state(SHOP).counters().change();
    run(30 * SECOND);
    assertThat(sim.state(SHOP).counters().change()).isEqualTo(changes);

    sim.call(new Call.SetIndex(SHOP, Client.TEXT, new IndexSettings.Text("standard")));
    settle();
  }
}
