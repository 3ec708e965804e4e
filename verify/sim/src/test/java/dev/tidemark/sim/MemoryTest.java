package dev.tidemark.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tidemark.core.entry.Read;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.known.KnownBug;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.status.Wait;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** With memory tight, nothing is freed too early and nothing waits for ever. */
class MemoryTest extends Script {
  private static final long BUDGET = 32 * GB;

  /** Fills six nodes with twelve collections of two copies, and returns their names. */
  private String[] fillTo(int percent) {
    cluster(6, BUDGET);
    String[] names = IntStream.range(0, 12).mapToObj(i -> "shop" + i).toArray(String[]::new);
    long shardBytes = 6 * BUDGET * Math.min(percent, 88) / 100 / (12 * 2 * 16);
    for (String name : names) {
      collection(name, 16, 2, shardBytes);
    }
    for (int shard = 0; shard < 16 && percent > 88; shard++) {
      for (String name : names) {
        topUp(name, shard, BUDGET * percent / 100);
      }
    }
    settle();
    assertThat(sim.tally.refusedWrites).isZero();
    assertThat(sim.nodes.stream().mapToLong(node -> node.memory().bytes()).sum())
        .isGreaterThanOrEqualTo(6 * BUDGET * percent / 100);
    return names;
  }

  /** Adds a segment to a shard, if all its nodes hold less than {@code bytes}. */
  private void topUp(String name, int shard, long bytes) {
    if (sim.state(name).placement().serving().stream()
        .filter(copy -> copy.shards().contains(shard))
        .allMatch(copy -> sim.node(copy.node()).memory().bytes() < bytes)) {
      served(name, saved(write(name, IntStream.of(16 + shard), 200 * MB)), 30 * SECOND);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {85, 95})
  void aCompactionWaveOfManyTimesTheFreeMemoryPassesThrough(int percent) {
    String[] names = fillTo(percent);
    Tally wave = sim.resetTally();
    keepSearching(50, names).stalls = 0.02;
    keepWriting(500, names);

    for (String name : names) {
      sim.call(new Call.CompactAll(name));
    }
    long ms = sim.await(180 * SECOND, () -> notYetRewritten(names));

    figure("ms at " + percent + "%, and worst freshness", List.of(ms, wave.freshnessMs(1)));
    assertThat(wave.loadedBytes).isGreaterThan(4 * 6 * BUDGET * (100 - percent) / 100);
    assertThat(wave.refusedWrites).isZero();
    settle();
    assertNoSearchWasRefused();
  }

  @Test
  void cursorsThatPinEveryVersionDoNotHoldUpAWave() {
    String[] names = fillTo(95);
    sim.clock.repeat(
        () -> 100,
        () -> {
          String name = sim.dice.pick(List.of(names));
          SimNode entry = sim.node(sim.dice.pick(sim.state(name).placement().entries()));
          new SimSearch(sim, entry, name, new Read.Current(null, 0, true)).start();
          return true;
        });

    for (String name : names) {
      sim.call(new Call.CompactAll(name));
    }

    figure("ms under cursors", sim.await(180 * SECOND, () -> notYetRewritten(names)));
    settle();
  }

  @Test
  void cursorsThatNeverStopDoNotKeepRoutineCompactionFromEnding() {
    cluster(2, 32 * MB);
    String[] names = {"a", "b"};
    for (String name : names) {
      collection(name, 16, 2, 0);
      for (int from = 0; from < 1_280; from += 64) {
        saved(write(name, IntStream.range(from, from + 64), 10_000));
        run(SECOND);
      }
    }
    settle();
    sim.clock.repeat(
        () -> 100,
        () -> {
          String name = sim.dice.pick(List.of(names));
          new SimSearch(sim, sim.dice.pick(sim.nodes), name, new Read.Current(null, 0, true))
              .start();
          return true;
        });
    for (int batch = 0; batch < 200; batch++) {
      write(
          names[batch % 2],
          IntStream.generate(() -> sim.dice.between(0, 1_279)).limit(4).distinct(),
          10_000);
      run(100);
    }
    figure(
        "ms to rest",
        until(
            90 * SECOND,
            "the compactions",
            () ->
                Stream.of(names)
                    .allMatch(
                        name ->
                            status(name).waits().stream()
                                .allMatch(
                                    wait ->
                                        wait.cause() == Wait.Cause.PIN
                                            || wait.cause() == Wait.Cause.FREEING))));
  }

  @Test
  void readersKeepTheirPinsOnNodesThatAreNearlyFull() {
    cluster(2, 256 * MB);
    String[] names = IntStream.range(0, 8).mapToObj(i -> "shop" + i).toArray(String[]::new);
    for (String name : names) {
      collection(name, 16, 2, 0);
      saved(write(name, IntStream.range(0, 2_720), 10_000));
    }
    settle();
    figure("fill", sim.node("n1").memory().bytes() / (256.0 * MB));
    var pages = new ArrayList<SimSearch>();
    for (int step = 0; step < 600; step++) {
      write(
          sim.dice.pick(List.of(names)),
          IntStream.generate(() -> sim.dice.between(0, 2_719)).limit(3).distinct(),
          10_000);
      var first =
          new SimSearch(
              sim,
              sim.dice.pick(sim.nodes),
              sim.dice.pick(List.of(names)),
              new Read.Current(null, 0, true));
      first.then =
          page ->
              sim.clock.after(
                  10 * SECOND,
                  () -> {
                    pages.add(
                        new SimSearch(
                                sim,
                                first.entry,
                                first.collection,
                                new Read.NextPage(page.cursor(), page.version()))
                            .start());
                    sim.clock.after(
                        100,
                        () ->
                            first.entry.handle(
                                () -> first.entry.entry().finishCursor(page.cursor())));
                  });
      first.start();
      run(200);
    }
    run(11 * SECOND);
    long lost = pages.stream().filter(page -> page.answer == null).count();
    figure("readers who lost their pin, and all", List.of(lost, pages.size()));
    assertThat(lost).isZero();
    assertThat(sim.tally.refusedWrites).isZero();
  }

  @Test
  void aNodeThatUsedItsLastReserveToServeAloneGetsItBack() {
    SimNode small = sim.addNode(GB);
    cluster(1, 2 * GB);
    SimNode large = sim.node("n2");
    collection(SHOP, 50, 2, 0);
    for (int row = 0; row < 10; row++) {
      served(
          SHOP,
          saved(write(SHOP, IntStream.range(50 * row, 50 * (row + 1)), 1_750_000)),
          30 * SECOND);
    }
    settle();

    // Rows are replaced, and not compacted, until current only just fits on the small node.
    small.kill();
    sim.workers.forEach(worker -> worker.failures = 1);
    for (int id = 0; status(SHOP).bytes() < 995 * MB; id++) {
      served(SHOP, saved(write(SHOP, IntStream.of(id), 1_750_000)), 5 * SECOND);
    }
    large.kill();
    small.start();
    run(20 * SECOND);
    assertThat(small.memory().bytes()).isGreaterThan(994 * MB);
    large.start();
    sim.workers.forEach(worker -> worker.failures = 0);
    sim.call(new Call.CompactAll(SHOP));

    sim.await(120 * SECOND, sim.convergence::unsettled);
    assertThat(small.memory().bytes()).isBetween(875 * MB, 960 * MB);
  }

  private String notYetRewritten(String[] names) {
    long left = 0;
    for (String name : names) {
      long ordered = sim.state(name).counters().rewrite();
      left +=
          current(name).pieces().stream()
              .filter(piece -> piece.segment().change() <= ordered)
              .count();
    }
    return left == 0 ? null : "the wave, with " + left + " segments to go";
  }

  /** Each batch is one segment of all shards, and they come faster than they can be split. */
  @Test
  void aHastyLoadFillsAllNodesAndNotOnlyItsFirstTwo() {
    cluster(3, 64 * MB);
    sim.engine.sizesVary = true;
    sim.workers.forEach(worker -> worker.bytesPerSecond = MB);
    collection(SHOP, 16, 2, 0);
    var writer = new PatientWriter(sim);
    for (int batch = 0; batch < 140; batch++) {
      int from = 32 * batch;
      writer.save(SHOP, () -> IntStream.range(from, from + 32), 16_000);
    }
    settle();
  }

  @Test
  void aSealThatFitsNowhereIsRefusedUntilANodeIsAdded() {
    cluster(2, GB);
    collection("other", 4, 1, MB);
    collection(SHOP, 100, 1, 15 * MB);
    keepSearching(50, SHOP, "other");

    Client.Write tooLarge = write(SHOP, IntStream.range(100, 200), 8 * MB);
    until(SECOND, "a refusal", tooLarge::ended);
    assertThat(tooLarge.refusal.code()).isEqualTo(ErrorCode.NO_ROOM);
    served("other", seal("other"), 100);

    sim.addNode(GB);
    assertThat(new PatientWriter(sim).save(SHOP, () -> IntStream.range(100, 200), 8 * MB))
        .isLessThan(2 * SECOND);
    settle();
    assertNoSearchWasRefused();
  }

  @Test
  void aNewPlannerThatHasNotHeardFromAFullNodeAcknowledgesNothingForIt() {
    cluster(1, GB);
    collection(SHOP, 100, 1, 9 * MB);
    var held = new ArrayList<Runnable>();
    sim.network.tap =
        new Network.Tap() {
          @Override
          public void fromPeer(String from, String to, FromPeer message, Consumer<FromPeer> send) {
            if (from.equals("n1")) {
              held.add(() -> send.accept(message));
            } else {
              send.accept(message);
            }
          }
        };
    failOver();

    Client.Write tooLarge = write(SHOP, IntStream.range(100, 200), 2 * MB);
    until(SECOND, "a refusal", tooLarge::ended);
    assertThat(tooLarge.refusal).hasFieldOrPropertyWithValue("code", ErrorCode.NO_ROOM);
    long fits = seal(SHOP);

    sim.network.tap = Network.UNTAPPED;
    held.forEach(Runnable::run);
    served(SHOP, fits, 10 * SECOND);
  }

  /** Has a seal saved with its room in hand, and then takes that room away. */
  private void blockOnMemory() {
    cluster(1, 2 * GB);
    collection("other", 4, 1, MB);
    collection(SHOP, 50, 1, 12 * MB);
    long before = current(SHOP).through();
    SimNode node = sim.node("n1");
    node.hangsOn = _ -> true;
    saved(write(SHOP, IntStream.range(50, 100), 10 * MB));
    node.hangsOn = _ -> false;
    node.restartWith(GB);
    run(5 * SECOND);
    Wait blocked = status(SHOP).blocked();
    assertThat(blocked.cause()).isEqualTo(Wait.Cause.MEMORY);
    assertThat(blocked.node()).isEqualTo("n1");
    assertThat(blocked.bytes()).isPositive();
    assertThat(current(SHOP).through()).isEqualTo(before);
    keepSearching(50, SHOP, "other");
    run(SECOND);
  }

  @Test
  void aSavedSealThatCannotFitIsReportedAndClearsWhenANodeIsAdded() {
    blockOnMemory();

    sim.addNode(GB);

    settle();
    assertNoSearchWasRefused();
  }

  @Test
  void nothingMoreIsAcknowledgedOnANodeThatOwesRoomToASavedSeal() {
    blockOnMemory();
    Client.Write write = write(SHOP, IntStream.of(0), Row.BYTES);
    until(SECOND, "a refusal", write::ended);
    assertThat(write.refusal.code()).isEqualTo(ErrorCode.NO_ROOM);
    assertNoSearchWasRefused();

    sim.node("n1").restartWith(2 * GB);
    settle();
  }

  @Test
  void exceptTheDeletesThatWouldMakeThatRoom() {
    blockOnMemory();
    new PatientWriter(sim).save("other", () -> IntStream.range(0, 4), MB, true);
  }

  @Test
  void aSavedSealThatCannotFitClearsWhenItsRowsAreDeleted() {
    blockOnMemory();
    for (int from = 50; from < 100; from += 10) {
      int first = from;
      new PatientWriter(sim).save(SHOP, () -> IntStream.range(first, first + 10), 10 * MB, true);
    }
    settle();
    assertNoSearchWasRefused();
  }

  /** Leaves "old" with 12 MB of a node's 16, and owes the shop 8 MB in small seals. */
  private void oweManySmallSeals() {
    cluster(1, 64 * MB);
    collection("old", 4, 1, 0);
    collection(SHOP, 4, 1, 0);
    new PatientWriter(sim).save("old", () -> IntStream.range(0, 6_000), 2_000);
    settle();
    SimNode node = sim.node("n1");
    node.kill();
    run(5 * SECOND);
    for (int from = 0; from < 4_000; from += 100) {
      int first = from;
      new PatientWriter(sim).save(SHOP, () -> IntStream.range(first, first + 100), 2_000);
    }
    node.restartWith(16 * MB);
    run(20 * SECOND);
    assertThat(status(SHOP).blocked().cause()).isEqualTo(Wait.Cause.MEMORY);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void savedRowsDoNotTakeTheRoomOfTheDeletesThatLetThemLoad(boolean revisions) {
    oweManySmallSeals();
    deleteShuffled("old", 6_000, 2, revisions);
    settle();
  }

  @Test
  void deletesBehindASealWithoutRoomAreBoundedAndKeepOutNoOthers() {
    oweManySmallSeals();
    int batches = 0;
    Client.Write write;
    do {
      IntStream absent = IntStream.range(100_000 + 10 * batches, 100_010 + 10 * batches);
      write = sim.client.write(SHOP, sim.client.rows(absent, 500_000, true));
      until(SECOND, "an answer", write::ended);
      run(2 * SECOND);
      assertThat(++batches).isLessThan(100);
    } while (write.refusal == null);
    deleteShuffled("old", 6_000, 2, false);
    settle();
  }

  @Test
  void aCollectionWhoseOnlyCopyLacksRoomIsServedOnceAnotherIsEmptied() {
    cluster(1, 64 * MB);
    List<String> names = List.of("a", "b");
    for (String name : names) {
      collection(name, 64, 1, 0);
      new PatientWriter(sim).save(name, () -> IntStream.range(0, 5_000), 2_000);
    }
    settle();
    sim.node("n1").restartWith(16 * MB);
    run(20 * SECOND);
    List<String> served =
        names.stream()
            .filter(name -> !status(name).waits().toString().contains("its copy"))
            .toList();
    assertThat(served).hasSize(1);
    deleteShuffled(served.getFirst(), 5_000, 2, false);
    settle();
  }

  /** Deletes ids from 0 in batches of 50. Each delete stands for {@code count} real ones. */
  private void deleteShuffled(String name, int rows, int count, boolean revisions) {
    var order = new ArrayList<>(IntStream.range(0, rows).boxed().toList());
    Collections.shuffle(order, new Random(1));
    for (int from = 0; from < rows; from += 50) {
      List<Integer> ids = order.subList(from, Math.min(rows, from + 50));
      new PatientWriter(sim)
          .save(
              name,
              () -> {
                long write = sim.nextId();
                return ids.stream()
                    .map(id -> Row.written(id, count, Row.Kind.DELETE, write, revisions ? 1 : 0))
                    .toList();
              });
    }
  }

  /** The deletes fill their room before they have hidden a thirty-second of any segment. */
  @Test
  void aFullNodeOfRowsAsSmallAsTheirDeletesCanBeEmptied() {
    int rows = fillToTheBrim();
    deleteShuffled(SHOP, rows, 125, false);
    settle();
    assertThat(holderOf(0).memory().bytes()).isLessThan(2 * MB);
  }

  /** Each delete leaves its row's revision, which is as large as the row. */
  @Test
  void soCanOneWhoseSmallRowsHaveRevisions() {
    int rows = fillToTheBrim(1);
    deleteShuffled(SHOP, rows, 125, false);
    settle();
  }

  @Test
  void aFeedThatAlwaysSendsRevisionsCanEmptyAFullNode() {
    int rows = fillToTheBrim();
    deleteShuffled(SHOP, rows, 30, true);
    settle();
    assertThat(holderOf(0).memory().bytes()).isLessThan(6 * MB);
  }

  /** Fills a node with rows, and then with deletes that carry revisions and find no row. */
  private void fillWithTombstones() {
    fillToTheBrim();
    int absent = 1_000_000;
    for (int count = 1_024; count > 0; ) {
      Row tombstone = Row.written(absent++, count, Row.Kind.DELETE, sim.nextId(), 1);
      Client.Write write = sim.client.write(SHOP, List.of(tombstone));
      until(SECOND, "an answer", write::ended);
      run(5 * SECOND);
      count /= write.refusal == null ? 1 : 2;
    }
  }

  @Test
  void deletedRowsRevisionsLeaveRoomForTheDeletesThatEmptyANode() {
    fillWithTombstones();

    new PatientWriter(sim).save(SHOP, () -> IntStream.range(0, 1_000), 2_000, true);
  }

  @Test
  void evenIfThoseCarryRevisionsToo() {
    fillWithTombstones();

    assertThatCode(() -> deleteShuffled(SHOP, 1_000, 2, true))
        .as("deletes of real rows")
        .doesNotThrowAnyException();
  }

  @Test
  void aNodeThatItsCopiesFillPastTheLastLineCanBeEmptied() {
    cluster(1, GB);
    collection(SHOP, 100, 1, MB);
    SimNode node = holderOf(0);
    long bytes = node.memory().bytes();
    node.restartWith(bytes * 100 / 99);
    run(20 * SECOND);
    assertThat(node.memory().bytes()).isEqualTo(bytes);

    new PatientWriter(sim).save(SHOP, () -> IntStream.range(0, 10), MB, true);
    settle();
  }

  /** What the deletes leave of each segment is more than the node has free. */
  @Test
  @KnownBug(id = "MEM-4", fails = "LOCKED_OUT: shop refused.*or drop a collection")
  void alsoByScatteredDeletes() {
    cluster(1, 16 * MB);
    collection(SHOP, 8, 1, 0);
    for (int from = 0; from < 6_000; from += 100) {
      int first = from;
      new PatientWriter(sim).save(SHOP, () -> IntStream.range(first, first + 100), 2_000);
    }
    settle();
    SimNode node = holderOf(0);
    node.restartWith(node.memory().bytes() * 100 / 99);
    run(20 * SECOND);

    deleteShuffled(SHOP, 6_000, 2, false);

    settle();
    assertThat(node.memory().bytes()).isLessThan(2 * MB);
  }

  private void spreadOverManyShards(boolean halvesSeals) {
    cluster(3, 16 * MB);
    sim.engine.sizesVary = true;
    sim.engine.halvesSeals = halvesSeals;
    collection(SHOP, 256, 1, 0);
  }

  /** A batch takes 2.4% of a node, so these fit if the nodes are filled evenly. */
  @Test
  @Tag("slow")
  void manyShardsOnSmallBudgetsFillThemEvenly() {
    spreadOverManyShards(true);
    saveBatches(0, 90);
    assertThatCode(() -> saveBatches(90, 93))
        .as("the last three batches")
        .doesNotThrowAnyException();
  }

  private void saveBatches(int from, int to) {
    var writer = new PatientWriter(sim);
    for (int batch = from; batch < to; batch++) {
      int first = 200 * batch;
      writer.save(SHOP, () -> IntStream.range(first, first + 200), 2_000);
    }
  }

  @Test
  void manyShardsOnSmallBudgetsCanFillThem() {
    spreadOverManyShards(true);
    saveBatches(0, 90);
  }

  /** Such a seal takes seven times its rows. */
  @Test
  @Tag("slow")
  void evenWithSealsThatAreCutByShard() {
    spreadOverManyShards(false);
    saveBatches(0, 85);
    assertThatCode(() -> saveBatches(85, 90))
        .as("the last five batches")
        .doesNotThrowAnyException();
  }

  @Test
  void aSavedSealThatCannotFitClearsIfASavedDeleteRemovesItsRows() {
    cluster(1, 2 * GB);
    collection(SHOP, 50, 1, 12 * MB);
    SimNode node = sim.node("n1");
    node.hangsOn = _ -> true;
    saved(write(SHOP, IntStream.range(50, 100), 10 * MB));
    saved(sim.client.write(SHOP, sim.client.rows(IntStream.range(50, 100), 10 * MB, true)));
    node.hangsOn = _ -> false;

    node.restartWith(GB);

    settle();
  }

  @Test
  void deletingRowsOnAFullNodeMakesRoomForNewOnes() {
    cluster(1, GB);
    collection(SHOP, 10, 1, 0);
    int next = 0;
    Client.Write write;
    do {
      write = write(SHOP, IntStream.of(next++), 10 * MB);
      until(SECOND, "an answer", write::ended);
    } while (write.refusal == null);
    settle();
    assertThat(holderOf(0).memory().bytes()).isGreaterThan(GB * 94 / 100);

    saved(sim.client.write(SHOP, sim.client.rows(IntStream.range(0, 20), 10 * MB, true)));
    settle();

    saved(write(SHOP, IntStream.range(next, next + 15), 10 * MB));
    settle();
  }

  private int fillToTheBrim() {
    return fillToTheBrim(0);
  }

  /** Fills a node with rows of 2 KB until not even a few more fit, and counts them. */
  private int fillToTheBrim(long revision) {
    cluster(1, 16 * MB);
    collection(SHOP, 8, 1, 0);
    int next = 0;
    for (int batch = 32; batch > 0; ) {
      List<Row> rows =
          sim.client.rows(IntStream.range(next, next + batch), 2_000, false).stream()
              .map(row -> Row.written(row.id(), row.count(), row.kind(), row.write(), revision))
              .toList();
      Client.Write write = sim.client.write(SHOP, rows);
      until(SECOND, "an answer", write::ended);
      settle();
      next += write.refusal == null ? batch : 0;
      batch /= write.refusal == null ? 1 : 2;
    }
    return next;
  }

  @ParameterizedTest
  @CsvSource({"32, false", "128, false", "32, true", "128, true"})
  void aFullNodeCanBeEmptiedByABurstOfDeletes(int batch, boolean shuffled) {
    int rows = fillToTheBrim();
    var order = new ArrayList<>(IntStream.range(0, rows).boxed().toList());
    if (shuffled) {
      Collections.shuffle(order, new Random(1));
    }

    for (int from = 0; from < rows; from += batch) {
      List<Integer> ids = order.subList(from, Math.min(rows, from + batch));
      // Each delete takes a third of the room of its row.
      assertThat(
              new PatientWriter(sim)
                  .save(SHOP, () -> ids.stream().mapToInt(id -> id), 40_000, true))
          .isLessThan(2 * SECOND);
    }

    settle();
    assertThat(holderOf(0).memory().bytes()).isLessThan(2 * MB);
  }

  @Test
  void aFullNodeCanBeEmptiedWhenSmallWritesGoToTheTail() {
    sim.client.appends = true;
    aFullNodeCanBeEmptiedByABurstOfDeletes(128, false);
  }

  @Test
  void aLostCopyNeedsRoomOnlyForTheLiveRowsOfItsTail() {
    sim.client.appends = true;
    cluster(1, 256 * MB);
    collection(SHOP, 1, 1, 0);
    sim.workers.forEach(worker -> worker.failures = 1);
    for (int count = 0; count < 300; count++) {
      served(SHOP, saved(write(SHOP, IntStream.of(1), 100_000)), SECOND);
    }
    holderOf(0).kill();
    SimNode small = sim.addNode(8 * MB);
    sim.workers.forEach(worker -> worker.failures = 0);

    until(120 * SECOND, "a new copy", () -> small.memory().bytes() > 0);
    assertThat(answerAt(small)).isPositive();
  }

  @Test
  void theStoreEndsUpWithOnlyTheFilesInUse() {
    cluster(2, GB);
    collection(SHOP, 4, 2, MB);
    keepWriting(200, SHOP);
    run(5 * SECOND);
    failOver();
    run(5 * SECOND);
    settle();

    until(
        20 * settings().epochMs(),
        "the sweep",
        () -> Set.copyOf(sim.store.files()).equals(sim.state(SHOP).files()));
  }
}
