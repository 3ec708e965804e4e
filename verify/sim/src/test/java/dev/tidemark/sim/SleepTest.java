package dev.tidemark.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.catalog.collection.Coverage;
import dev.tidemark.core.entry.Read;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.model.Change;
import dev.tidemark.model.Content;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.Index;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.Residency;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.status.State;
import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * On-demand collections on nodes of 100 MB. Each model row stands for a megabyte unless it is
 * small.
 */
class SleepTest extends Script {
  private static final int SMALL_IDS = 100_000;

  SleepTest() {
    sim.client.appends = true;
  }

  @Test
  void aSleeperTakesWritesWithoutANodeAndItsFirstAnswerHasThemAll() {
    cluster(3, 100 * MB);
    sleeper(SHOP, 10);
    small(SHOP, 1);
    saved(write(SHOP, IntStream.range(5, 12), MB));
    long last = small(SHOP, 2);

    assertThat(status(SHOP).state()).isEqualTo(State.ASLEEP);
    assertThat(status(SHOP).problems()).isEmpty();
    assertThat(sim.tally.loadedBytes).isZero();
    List<SimSearch> searches =
        IntStream.range(0, 30).mapToObj(n -> search(sim.nodes.get(n % 3), 0L).start()).toList();
    searches.forEach(search -> assertThat(outcome(search).answer.through()).isEqualTo(last));
    assertThat(sim.state(SHOP).placement().serving()).hasSize(2);
    settle();
  }

  @Test
  void searchesThatReachItsNodesDuringASlowWakeWaitForIt() {
    cluster(2, 100 * MB);
    sleeper(SHOP, 20);
    sim.nodes.forEach(node -> node.linkBytesPerSecond = 5 * MB);
    keepSearching(50, SHOP);
    run(8 * SECOND);
    assertNoSearchWasRefused();
  }

  @Test
  void theSmallTailOfADormantCollectionIsFlushedInTheEnd() {
    cluster(2, 100 * MB);
    sleeper(SHOP, 40);
    run(10 * SECOND);
    small(SHOP, 1);
    run(60 * SECOND);
    assertThat(sim.state(SHOP).tail().entries()).isNotEmpty();

    until(600 * SECOND, "its flush", () -> sim.state(SHOP).tail().entries().isEmpty());
  }

  /** Among thousands of collections, the planner's round takes over a minute. */
  @Test
  void aSleepersSmallWriteBecomesCurrentWithoutWaitingForTheRound() {
    cluster(2, 100 * MB);
    sleeper(SHOP, 40);
    for (int id = 0; id < 5; id++) {
      long change = small(SHOP, id);
      until(300, "it to be current", () -> sim.state(SHOP).served().through() >= change);
    }
  }

  @Test
  void fiveTimesTheMemoryTakesTurnsAndNoSearchIsRefused() {
    cluster(2, 100 * MB);
    List<String> names = sleepers("shop", 25, 20);
    keepWriting(20, names.toArray(String[]::new));
    keepSearching(100, names.toArray(String[]::new)).cursors = 0.1;
    run(20 * SECOND);
    assertNoSearchWasRefused();
    assertThat(sim.tally.refusedWrites).isZero();
    settle();
  }

  @Test
  void sweepsLeaveTheBusyCollectionsAwake() {
    cluster(2, 100 * MB);
    List<String> busy = sleepers("busy", 6, 10);
    List<String> idle = sleepers("idle", 40, 10);
    keepSearching(30, busy.toArray(String[]::new));
    run(5 * SECOND);
    List<Long> placedAt = busy.stream().map(name -> sim.state(name).placedAt()).toList();

    idle.forEach(this::wake);
    run(5 * SECOND);
    idle.stream().map(this::ask).toList().forEach(this::outcome);

    assertThat(busy.stream().map(name -> sim.state(name).placedAt())).isEqualTo(placedAt);
    assertNoSearchWasRefused();
  }

  @Test
  void aLargeIdleCollectionSleepsBeforeSmallOnesThatWereSearchedAsOften() {
    cluster(2, 100 * MB);
    List<String> small = sleepers("small", 6, 5);
    List<String> large = sleepers("large", 2, 40);
    for (int round = 0; round < 2; round++) {
      small.forEach(this::wake);
      wake(large.getFirst());
      run(40 * SECOND);
    }

    wake(large.getLast());

    assertThat(small).noneMatch(this::isAsleep);
    assertThat(isAsleep(large.getFirst())).isTrue();
    wake(large.getFirst());
  }

  @Test
  void aLargeCollectionThatIsSeldomSearchedDoesNotDisplaceSmallOnesAfterEachSearch() {
    cluster(2, 100 * MB);
    List<String> small = sleepers("small", 6, 5);
    List<String> large = sleepers("large", 2, 40);
    for (int round = 0; round < 2; round++) {
      small.forEach(this::wake);
      run(40 * SECOND);
      wake(large.getFirst());
    }
    run(5 * SECOND);

    wake(large.getLast());

    assertThat(small).noneMatch(this::isAsleep);
  }

  @Test
  void aSweepOfSmallCollectionsLeavesALargerOneThatIsSearchedNowAndThen() {
    cluster(2, 100 * MB);
    sleeper(SHOP, 40);
    List<String> swept = sleepers("swept", 40, 2);
    for (int round = 0; round < 2; round++) {
      wake(SHOP);
      run(40 * SECOND);
    }

    for (String name : swept) {
      wake(name);
      run(300);
    }

    assertThat(isAsleep(SHOP)).isFalse();
  }

  @Test
  void collectionsThatTurnBusyDisplaceThoseThatOnceWere() {
    cluster(2, 100 * MB);
    List<String> earlier = sleepers("earlier", 4, 20);
    List<String> later = sleepers("later", 4, 20);
    Traffic first = keepSearching(30, earlier.toArray(String[]::new));
    run(10 * SECOND);
    first.stop();
    keepSearching(30, later.toArray(String[]::new));
    until(5 * SECOND, "all of them to be awake", () -> later.stream().noneMatch(this::isAsleep));
  }

  @Test
  void aLargeWakeIsNotStarvedBySmallOnes() {
    cluster(2, 100 * MB);
    sim.store.slow = true;
    sleeper(SHOP, 85);
    keepSearching(10, sleepers("small", 30, 10).toArray(String[]::new));
    for (int round = 0; round < 4; round++) {
      run(3 * SECOND);
      wake(SHOP);
    }
  }

  @Test
  void movesBetweenZonesDoNotUndoTheWakeOfASplitCollection() {
    cluster(4, 100 * MB);
    sleeper(SHOP, 150);
    wake(SHOP);
    run(20 * SECOND);
    assertThat(status(SHOP).state()).isEqualTo(State.SETTLED);
  }

  @Test
  void aWakePrefersTheNodesThatHadItsFiles() {
    cluster(6, 100 * MB);
    List<String> names = sleepers("shop", 24, 20);
    sleeper(SHOP, 20);
    wake(SHOP);
    List<String> holders = sim.state(SHOP).placement().entries();
    names.forEach(this::wake);
    assertThat(isAsleep(SHOP)).isTrue();
    wake(SHOP);
    assertThat(sim.state(SHOP).placement().entries()).hasSameElementsAs(holders);
  }

  @Test
  void aSearchThatIsRunningOutlastsTheSleepOfItsCollection() {
    cluster(2, 100 * MB);
    sleeper(SHOP, 60);
    sleeper("other", 60);
    wake(SHOP);
    SimSearch slow = search(holderOf(0), 0L);
    slow.sendMs = 3 * SECOND;
    slow.start();
    wake("other");
    assertThat(slow.answer).isNotNull();
    assertThat(isAsleep(SHOP)).isTrue();
  }

  @Test
  void aSleeperIsFlushedAndCompactedWithoutWaking() {
    cluster(2, 100 * MB);
    sleeper(SHOP, 20);
    for (int round = 0; round < 20; round++) {
      new PatientWriter(sim).save(SHOP, () -> IntStream.range(0, 20), MB);
      small(SHOP, round);
    }
    until(700 * SECOND, "the flush", () -> sim.state(SHOP).tail().entries().isEmpty());
    until(30 * SECOND, "its waste to go", () -> current(SHOP).all().charge() < 30 * MB);
    assertThat(sim.tally.loadedBytes).isZero();
    settle();
  }

  @Test
  void anOutputThatTheStoreDidNotKeepReplacesNothing() {
    cluster(2, 100 * MB);
    sleeper(SHOP, 4);
    small(SHOP, 1);
    var swallowed = new HashSet<Class<?>>();
    sim.store.swallows = change -> swallowed.add(change.getClass());
    sim.call(new Call.CompactAll(SHOP));
    settle();
    assertThat(swallowed).contains(Change.Flush.class, Change.Compact.class);
    assertThat(objects(current(SHOP))).allMatch(sim.store::has);
  }

  @Test
  void aSleeperIsRefusedOnlyWhatItCouldNotWakeWithAndAlwaysTakesDeletes() {
    cluster(2, 100 * MB);
    collection("kept", 40, 2, MB);
    sleeper(SHOP, 0);
    int rows = fill(SHOP);
    assertThat(status(SHOP).bytes() + status("kept").bytes()).isBetween(90 * MB, 96 * MB);

    saved(sim.client.write(SHOP, sim.client.rows(IntStream.range(0, 5), Row.BYTES, true)));
    new PatientWriter(sim).save(SHOP, () -> IntStream.range(rows, rows + 3), MB);
    assertThat(isAsleep(SHOP)).isTrue();
    wake(SHOP);
    settle();
  }

  @Test
  void collectionsInMemoryLeaveTheLargestSleeperItsRoomAlsoAfterAFailover() {
    cluster(3, 100 * MB);
    sleeper(SHOP, 60);
    List<String> others = sleepers("small", 3, 20);
    others.forEach(this::wake);
    collection("kept", 16, 2, 0);
    failOver();
    fill("kept");
    assertThat(2 * (status(SHOP).bytes() + status("kept").bytes())).isBetween(260 * MB, 288 * MB);

    wake(SHOP);
    assertThat(Coverage.of(sim.state(SHOP).placement().serving()).atLeast(2).size()).isEqualTo(16);
    settle();
    assertThatThrownBy(() -> sim.call(new Call.SetResidency(others.getFirst(), Residency.MEMORY)))
        .hasMessageContaining("which the nodes lack");
  }

  @Test
  void theRoomOfSleepersAndTheShardsOfALargeWriteMakeWayForEachOther() {
    cluster(2, 100 * MB);
    sleeper("twice", 32);
    sim.call(new Call.Create(Client.spec(SHOP, 16, 1).withResidency(Residency.ON_DEMAND), 0));
    saved(write(SHOP, IntStream.range(0, 80), MB));
    collection("kept", 16, 1, 0);
    new PatientWriter(sim).save("kept", () -> IntStream.range(0, 80), MB);
    wake(SHOP);
  }

  @Test
  void aNewLeaderKeepsTheRoomOfASleeperThatDeletesHaveTakenPastIt() {
    cluster(2, 100 * MB);
    collection("kept", 40, 2, MB);
    sleeper(SHOP, 0);
    fill(SHOP);
    sim.workers.forEach(worker -> worker.failures = 1);
    saved(
        sim.client.write(
            SHOP, sim.client.rows(IntStream.range(SMALL_IDS, SMALL_IDS + 100), MB, true)));
    assertThat(status(SHOP).bytes() + status("kept").bytes()).isGreaterThan(94 * MB);
    failOver();

    Client.Write write = write("kept", IntStream.range(40, 50), MB);
    until(30 * SECOND, "an answer", write::ended);
    assertThat(write.refusal).hasMessageContaining("for on-demand collections to wake in");
  }

  @Test
  void aSleeperThatNoLongerFitsSaysSoAndWakesOnceItDoes() {
    cluster(1, 100 * MB);
    sleeper(SHOP, 60);
    sim.nodes.getFirst().restartWith(40 * MB);
    run(10 * SECOND);
    assertThat(outcome(ask(SHOP)).refusal.code()).isEqualTo(ErrorCode.NO_ROOM);
    until(10 * SECOND, "its status", () -> status(SHOP).state() == State.BLOCKED);
    sim.addNode(40 * MB);
    run(SECOND);
    wake(SHOP);
  }

  @Test
  void deletesMakeASleeperFitASmallerBudgetForWhichItMustFirstBeSplit() {
    cluster(1, 2 * GB);
    sleeper(SHOP, 0);
    saved(write(SHOP, IntStream.range(0, 600), MB / 10));
    run(5 * SECOND);
    sim.nodes.getFirst().restartWith(40 * MB);
    run(10 * SECOND);
    saved(sim.client.write(SHOP, sim.client.rows(IntStream.range(0, 300), Row.BYTES, true)));
    until(30 * SECOND, "a wake", () -> outcome(ask(SHOP)).answer != null);
  }

  @Test
  void aSmallWriteToASleeperIsNotRefusedByItsWorstCase() {
    cluster(2, 4 * MB);
    sleeper(SHOP, 0);
    saved(write(SHOP, IntStream.of(1), 120_000));
    wake(SHOP);
  }

  @Test
  void aSleeperThatNoLongerFitsIsRolledBackOnlyToRowsThatFitAndAreInTheStore() {
    cluster(1, 100 * MB);
    sleeper(SHOP, 5);
    steer(new Call.SetCheckpoint(SHOP, "small", true));
    saved(write(SHOP, IntStream.range(0, 6), MB));
    run(10 * SECOND);
    steer(new Call.SetCheckpoint(SHOP, "lost", true));
    StoredObject rows = sim.state(SHOP).current().rowPieces().getLast().content().rows();
    saved(write(SHOP, IntStream.range(0, 50), MB));
    run(10 * SECOND);
    steer(new Call.SetCheckpoint(SHOP, "large", true));
    saved(write(SHOP, IntStream.range(50, 60), MB));
    sim.nodes.getFirst().restartWith(40 * MB);
    run(10 * SECOND);
    sim.store.lose(rows);

    assertThatThrownBy(() -> steer(new Call.Rollback(SHOP, "large")))
        .hasMessageContaining("could not wake");
    assertThatThrownBy(() -> steer(new Call.Rollback(SHOP, "lost")))
        .hasMessageContaining("has lost");
    steer(new Call.Rollback(SHOP, "small"));

    wake(SHOP);
  }

  @Test
  void aSleeperThatNoLongerFitsCanBeReplacedByADraftThatDoes() {
    cluster(1, 100 * MB);
    sleeper(SHOP, 60);
    sim.nodes.getFirst().restartWith(40 * MB);
    steer(new Call.CreateDraft(SHOP, "shop/new", null, false, false));
    saved(write("shop/new", IntStream.range(0, 5), MB));
    run(10 * SECOND);
    steer(new Call.Publish(SHOP, "shop/new", null, 0.0, false, true));
    wake(SHOP);
  }

  @Test
  void butNotByOneThatHasMostlyRepeats() {
    cluster(1, 100 * MB);
    sleeper(SHOP, 0);
    saved(write(SHOP, IntStream.range(0, 30), 2 * MB));
    sim.nodes.getFirst().restartWith(40 * MB);
    run(10 * SECOND);
    steer(new Call.CreateDraft(SHOP, "shop/new", null, false, false));
    saved(write("shop/new", IntStream.range(0, 25), MB));
    run(10 * SECOND);
    saved(write("shop/new", IntStream.range(0, 5), MB));

    assertThatThrownBy(() -> steer(new Call.Publish(SHOP, "shop/new", null, 0.45, false, true)))
        .hasMessageContaining("the draft has 25000 rows");
  }

  @Test
  void aRollbackOfSuchASleeperSavesNoFileThatOnlyAWorkerHadLeft() {
    cluster(1, 100 * MB);
    sleeper(SHOP, 5);
    steer(new Call.SetCheckpoint(SHOP, "lost", true));
    StoredObject rows = sim.state(SHOP).current().rowPieces().getLast().content().rows();
    saved(write(SHOP, IntStream.range(0, 60), MB));
    run(10 * SECOND);
    sim.nodes.getFirst().restartWith(40 * MB);
    run(10 * SECOND);
    sim.store.lose(rows);
    sim.store.cachedByWorkers.add(rows);

    assertThatThrownBy(() -> steer(new Call.Rollback(SHOP, "lost")))
        .hasMessageContaining("has lost");
  }

  @Test
  void aWakeOutlastsTheLossOfItsNodesAndOfTheLeader() {
    cluster(4, 100 * MB);
    sleeper(SHOP, 20);
    sim.nodes.forEach(node -> node.linkBytesPerSecond = 20 * MB);
    SimSearch search = search(sim.nodes.getLast(), 0L).start();
    until(SECOND, "the wake to begin", () -> !isAsleep(SHOP));
    sim.state(SHOP).placement().entries().forEach(node -> sim.node(node).kill());
    failOver();
    assertThat(outcome(search).refusal).isNull();
  }

  @Test
  void aWakeGetsTheRoomThatADeadNodePinnedOnceThosePinsExpire() {
    cluster(2, 100 * MB);
    sleeper(SHOP, 60);
    sleeper("other", 60);
    wake("other");
    sim.nodes.getLast().kill();

    ask(SHOP);

    until(Timing.PIN_EXPIRY_MS + 5 * SECOND, "its wake", () -> outcome(ask(SHOP)).refusal == null);
  }

  @Test
  void wakesLeaveANodeThatCannotLoadAndThenAvoidIt() {
    cluster(3, 100 * MB);
    sim.nodes.getFirst().hangsOn = _ -> true;
    for (int n = 0; n < 6; n++) {
      sim.call(new Call.Create(Client.spec(SHOP + n, 16, 1).withResidency(Residency.ON_DEMAND), 0));
      saved(write(SHOP + n, IntStream.range(0, 10), MB));
    }
    long startMs = sim.clock.nowMs();
    IntStream.range(0, 6).forEach(n -> wake(SHOP + n));
    assertThat(sim.clock.nowMs() - startMs).isBetween(Timing.STALL_MS, 2 * Timing.STALL_MS);
  }

  @Test
  void aRebuildThatGrowsWhileItIsAwakeLeavesItAbleToWake() {
    cluster(1, 100 * MB);
    opaqueSleeper();
    IntStream.range(0, 8)
        .forEach(
            _ ->
                submit(
                    new Change.Seal(
                        List.of(new Content(ShardSet.of(0), 0, 0, file(10 * MB), List.of())))));
    wake(SHOP);
    StoredObject index =
        sim.engine
            .rebuild(
                sim.call(new Call.Describe(SHOP)),
                current(SHOP).pieces().getFirst().segment(),
                Client.TEXT)
            .index()
            .object();
    submit(
        new Change.Swap(
            1, new Index(Client.TEXT, new IndexSettings.Opaque(""), charged(index, 8 * MB))));
    run(5 * SECOND);
    sleeper("other", 50);
    wake("other");
    assertThat(isAsleep(SHOP)).isTrue();
    wake(SHOP);
  }

  @Test
  void anEnginesOwnSealsAreInTheFirstAnswerHoweverLongTheStoreFails() {
    cluster(2, 100 * MB);
    opaqueSleeper();
    long seal =
        submit(new Change.Seal(List.of(new Content(ShardSet.of(0), 0, 0, file(MB), List.of()))));
    sim.store.hangs = 1;
    assertThat(outcome(ask(SHOP)).answer).isNull();
    sim.store.hangs = 0;
    run(30 * SECOND);
    assertThat(outcome(ask(SHOP)).answer.through()).isEqualTo(seal);
  }

  @Test
  void residencyChangesBothWays() {
    cluster(2, 100 * MB);
    collection(SHOP, 60, 2, MB);
    sim.call(new Call.SetResidency(SHOP, Residency.ON_DEMAND));
    sleeper("other", 60);
    wake("other");
    assertThat(isAsleep(SHOP)).isTrue();

    sim.call(new Call.Drop("other"));
    sim.call(new Call.SetResidency(SHOP, Residency.MEMORY));
    settle();
    assertThat(status(SHOP).state()).isEqualTo(State.SETTLED);
  }

  @Test
  void aPublishWakesItsCollectionAndTakesItsRoomFromBusyOnes() {
    cluster(2, 100 * MB);
    keepSearching(30, sleepers("busy", 4, 20).toArray(String[]::new));
    sleeper(SHOP, 20);
    steer(new Call.CreateDraft(SHOP, "shop/new", null, false, false));
    saved(write("shop/new", IntStream.range(0, 25), MB));
    run(5 * SECOND);
    assertThat(status("shop/new").state()).isEqualTo(State.ASLEEP);

    long change = steer(new Call.Publish(SHOP, "shop/new", null, null, false, true)).change();
    served(SHOP, change, 5 * SECOND);
    served(SHOP, steer(new Call.Rollback(SHOP, "before-" + change)).change(), 5 * SECOND);
    settle();
  }

  private void opaqueSleeper() {
    var spec = Client.spec(SHOP, 1, 2).withIndex(Client.TEXT, new IndexSettings.Opaque(""));
    sim.call(
        new Call.Create(
            spec.withEngine("own").withSettings("").withResidency(Residency.ON_DEMAND), 0));
  }

  /** One of a single row, with a declared charge. */
  private StoredObject file(long charge) {
    List<Row> rows = sim.client.rows(IntStream.of((int) sim.nextId()), MB, false);
    sim.history.offered(rows);
    StoredObject built =
        sim.engine.seal(sim.call(new Call.Describe(SHOP)), rows).segments().getFirst().rows();
    return charged(built, charge);
  }

  private static StoredObject charged(StoredObject built, long charge) {
    return new StoredObject(built.file(), built.offset(), built.length(), 0, null, charge);
  }

  private long submit(Change change) {
    sim.store.upload(change);
    return sim.call(Call.Submit.of(sim.state(SHOP).spec(), List.of(), change, true)).change();
  }

  private <R> R steer(Call<R> call) {
    return sim.call(new Call.Guarded<>(call, "key-" + sim.nextId(), sim.log.catalog.token()));
  }

  private void sleeper(String name, int megabytes) {
    sim.call(new Call.Create(Client.spec(name, 16, 2).withResidency(Residency.ON_DEMAND), 0));
    if (megabytes > 0) {
      saved(write(name, IntStream.range(0, megabytes), MB));
    }
  }

  private List<String> sleepers(String prefix, int count, int megabytes) {
    List<String> names = IntStream.range(0, count).mapToObj(n -> prefix + n).toList();
    names.forEach(name -> sleeper(name, megabytes));
    return names;
  }

  private long small(String name, int id) {
    return saved(write(name, IntStream.of(SMALL_IDS + id), Row.BYTES));
  }

  /** Adds rows until one has been refused for five seconds, and returns how many were saved. */
  private int fill(String name) {
    int rows = 0;
    for (int refusals = 0; refusals < 5; ) {
      Client.Write write = write(name, IntStream.of(rows), MB);
      until(30 * SECOND, "an answer", write::ended);
      refusals = write.refusal == null ? 0 : refusals + 1;
      rows += write.refusal == null ? 1 : 0;
      run(write.refusal == null ? 20 : SECOND);
    }
    return rows;
  }

  private SimSearch ask(String name) {
    return new SimSearch(sim, sim.nodes.getFirst(), name, new Read.Current(0L, 0, false)).start();
  }

  private void wake(String name) {
    assertThat(outcome(ask(name)).refusal).isNull();
  }

  private boolean isAsleep(String name) {
    return sim.state(name).isAsleep();
  }
}
