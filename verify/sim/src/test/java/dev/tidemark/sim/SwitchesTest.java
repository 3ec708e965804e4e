package dev.tidemark.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.collection.ChangesSinceFork;
import dev.tidemark.core.planner.state.PlannerSettings;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.known.KnownBug;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.DraftLayout;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.Piece;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A switch overwrites only what it saw, and is saved only when it can be served. {@link History}
 * works out from the writers' own rows what each version must show.
 */
class SwitchesTest {
  private static final long MB = 1 << 20;
  private static final String SHOP = "shop";
  private static final String DRAFT = "shop/x";
  private static final Field COLOUR = Field.of("colour", FieldType.KEYWORD);

  private final Simulation sim =
      new Simulation(new Dice(1), new PlannerSettings(10_000, 5_000, 512 * MB));
  private final Steering steering = new Steering(sim);

  @BeforeEach
  void start() {
    sim.addNode(1_000 * MB);
    sim.addNode(1_000 * MB);
    sim.addWorker();
    sim.clock.run(300);
    sim.call(new Call.Create(Client.spec(SHOP, 4, 2), 0));
    put(SHOP, 0, 100);
    sim.convergence.require();
  }

  /** Writes one megabyte for each of some ids. */
  private Client.Write put(String name, int from, int to) {
    return write(name, sim.client.rows(IntStream.range(from, to), MB, false));
  }

  private Client.Write write(String name, List<Row> rows) {
    Client.Write write = sim.client.write(name, rows);
    sim.await(30_000, () -> write.ended() ? null : "a write");
    return write;
  }

  private ChangesSinceFork sinceFork() {
    return sim.state(DRAFT).sinceFork().orElseThrow();
  }

  /**
   * The stream is longer than a draft could note without folding, and its ids are in both, one or
   * neither.
   */
  @ParameterizedTest
  @CsvSource({"false, false, 4", "false, true, 7", "true, false, 7", "true, true, 4"})
  void aRebuildBesideAStreamKeepsEveryWriteAndRefusesNone(
      boolean copy, boolean follow, int shards) {
    sim.call(steering.creation(SHOP, "x", shards, copy, follow));
    var writing = new AtomicBoolean(true);
    sim.clock.repeat(
        () -> 25,
        () -> {
          Row.Kind kind = sim.dice.pick(List.of(Row.Kind.values()));
          long revision = sim.dice.chance(0.3) ? sim.dice.between(1, 50) : 0;
          int id = sim.dice.between(0, 160);
          sim.client.write(SHOP, List.of(Row.written(id, 1, kind, sim.nextId(), revision)));
          return writing.get();
        });
    for (int from = 20; from < 140; from += 40) {
      put(DRAFT, from, from + 40);
      sim.clock.run(4_000);
      assertThat(sinceFork().entries()).hasSizeLessThan(100);
    }
    sim.call(steering.publishing(DRAFT, 0));
    sim.clock.run(1_000);
    writing.set(false);
    sim.convergence.require();

    assertThat(sim.tally.publishes).isEqualTo(1);
    assertThat(sim.tally.refusedWrites).isZero();
  }

  @Test
  void aRebuildBesidePatchesIsPublishedIfTheirJobTakesSeconds() {
    assertThat(publishesBesidePatches(3_000)).isEqualTo(1);
  }

  @Test
  void itIsPublishedIfTheirJobTakesLongerThanWritersMayWait() {
    assertThat(publishesBesidePatches(12_000)).as("the publishes in five minutes").isEqualTo(1);
  }

  @Test
  @KnownBug(id = "ROW-30", fails = "the publishes in five minutes")
  void itIsPublishedIfTheWorkerCannotKeepRowsThatComeOnlyWhole() {
    sim.workers.getFirst().diskIsSmall = true;
    assertThat(publishesBesidePatches(12_000)).as("the publishes in five minutes").isEqualTo(1);
  }

  /** Each of them would take most of the five minutes to fetch the rows. */
  @Test
  void theJobsOfAPublishGoToTheWorkerThatHasItsRows() {
    IntStream.range(0, 7).forEach(_ -> sim.addWorker());
    assertThat(publishesBesidePatches(200_000)).isEqualTo(1);
  }

  private long publishesBesidePatches(long jobMs) {
    sim.workers.forEach(worker -> worker.contextMs = jobMs);
    sim.call(steering.creation(SHOP, "x", 4, false, false));
    put(DRAFT, 0, 100);
    for (int second = 0; second < 300 && sim.tally.publishes == 0; second++) {
      sim.client.write(
          SHOP, List.of(Row.written(second % 100, 1, Row.Kind.PATCH, sim.nextId(), 0)));
      sim.clock.run(1_000);
      if (second % 3 == 0) {
        sim.client.call(steering.publishing(DRAFT, 0), _ -> {}, _ -> {});
      }
    }
    return sim.tally.publishes;
  }

  @Test
  void aDeleteByFilterIsSavedOnlyInTheEditionThatItSearched() {
    sim.call(steering.creation(SHOP, "x", 4, true, false));
    long published = sim.call(steering.publishing(DRAFT, 1)).change();
    sim.convergence.require();

    assertThat(steering.refusalOf(new Call.Admit(SHOP, matchedThrough(published - 1), 0)))
        .hasFieldOrPropertyWithValue("code", ErrorCode.BACKLOG);
    assertThat(sim.call(new Call.Admit(SHOP, matchedThrough(published), 0)).saved()).isNull();
  }

  @Test
  void aDeleteByFilterIsSavedOnlyInTheCollectionThatItSearched() {
    Call.Write old = matchedThrough(sim.state(SHOP).counters().seal());
    sim.call(new Call.Drop(SHOP));
    sim.call(new Call.Create(Client.spec(SHOP, 4, 2), 0));

    assertThat(steering.refusalOf(new Call.Admit(SHOP, old, 0)))
        .hasFieldOrPropertyWithValue("code", ErrorCode.BACKLOG);
    assertThat(sim.call(new Call.Admit(SHOP, matchedThrough(0), 0)).saved()).isNull();
  }

  private Call.Write matchedThrough(long change) {
    var matched = new Call.Matched(sim.state(SHOP).spec().id(), change);
    return new Call.Write("delete", 0, null, null, matched);
  }

  @Test
  void whatARefusedPublishCarriedOverStaysOnTopOfLaterRows() {
    sim.call(steering.creation(SHOP, "x", 4, false, false));
    put(DRAFT, 0, 10);
    put(SHOP, 50, 51);
    assertThat(steering.refusalOf(steering.publishing(DRAFT, 0.9)))
        .hasMessageContaining("min_rows_share");
    assertThat(sinceFork().isBehind()).isFalse();

    put(DRAFT, 10, 100);
    assertThat(sinceFork().isBehind()).isTrue();
    sim.call(steering.publishing(DRAFT, 0.9));
    sim.convergence.require();
  }

  @Test
  void aDraftCannotUndoAnotherSwitchUnlessItsCallerAsks() {
    sim.call(steering.creation(SHOP, "x", 8, true, true));
    sim.call(steering.creation(SHOP, "y", 4, true, false));
    long other = sim.call(steering.publishing("shop/y", 1)).change();

    assertThat(steering.refusalOf(steering.publishing(DRAFT, 0)))
        .hasFieldOrPropertyWithValue("code", ErrorCode.CONFLICT)
        .hasMessageContaining("as change " + other);
    sim.call(steering.publishing(DRAFT, 0, true));
    sim.convergence.require();
  }

  @Test
  void ofTwoPublishesThatDisagreeOneIsSaved() {
    sim.call(steering.creation(SHOP, "x", 4, false, false));
    put(DRAFT, 0, 10);
    put(SHOP, 50, 51);
    sim.client.order(steering.publishing(DRAFT, 0, false));
    sim.client.order(steering.publishing(DRAFT, 0, true));
    sim.await(2_000, () -> sim.tally.publishes == 1 ? null : "a publish");
    sim.convergence.require();
  }

  @Test
  void aPublishThatDiscardsReplacesRowsThatTheStoreHasLost() {
    sim.call(steering.creation(SHOP, "x", 4, false, false));
    put(DRAFT, 0, 10);
    sim.store.lose(sim.state(SHOP).current().rowPieces().getFirst().content().rows());
    sim.nodes.forEach(SimNode::crash);
    sim.addNode(1_000 * MB);
    sim.addNode(1_000 * MB);
    sim.clock.run(15_000);

    sim.call(steering.publishing(DRAFT, 0, true));
    assertThat(sim.tally.publishes).isEqualTo(1);
  }

  @Test
  void settingsAreCarriedOverUnlessTheDraftHasItsOwn() {
    Call<?> late = steering.creation(SHOP, "x", 8, false, false);
    sim.call(new Call.AddField(SHOP, COLOUR, null));
    sim.call(late);
    var own = Map.<String, IndexSettings>of(Client.TEXT, new IndexSettings.Text("french"));
    var layout = new DraftLayout(null, null, own, own);
    sim.call(steering.guarded(new Call.CreateDraft(SHOP, "shop/y", layout, false, false)));
    var english = new IndexSettings.Text("english");
    sim.call(new Call.SetIndex(SHOP, Client.TEXT, english));
    Field size = Field.of("size", FieldType.LONG);
    sim.call(new Call.AddField(SHOP, size, null));

    assertThat(steering.refusalOf(steering.publishing("shop/y", 0)))
        .hasMessageContaining("field title");
    sim.call(steering.publishing(DRAFT, 0));
    assertThat(sim.state(SHOP).newestSpec().fields()).contains(COLOUR, size);
    assertThat(sim.state(SHOP).newestSpec().indexes()).containsEntry(Client.TEXT, english);
  }

  /**
   * The changes since the fork are folded across the field's arrival, while the earlier patches
   * wait for a worker.
   */
  @Test
  void aFieldThatIsAddedBehindWaitingPatchesDoesNotStopThem() {
    sim.call(steering.creation(SHOP, "x", 7, true, true));
    put(DRAFT, 0, 1);
    for (int id = 0; id < 40; id++) {
      if (id == 1) {
        sim.convergence.require();
        sim.workers.getFirst().failsConversions = true;
      } else if (id == 20) {
        sim.call(new Call.AddField(SHOP, COLOUR, null));
        sim.clock.run(11_000); // Until the writer has fetched the new rules.
      }
      write(SHOP, List.of(Row.written(id, 1, Row.Kind.PATCH, sim.nextId(), 0)));
    }
    sim.await(60_000, () -> sinceFork().entries().size() < 20 ? null : "a fold of the changes");
    sim.workers.getFirst().failsConversions = false;

    sim.convergence.require();
    sim.call(steering.publishing(DRAFT, 0));
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, true"})
  void discardingLeavesLaterDefinitionsOut(boolean copy, boolean written) {
    CollectionSpec before = redefineBesideADraft(copy);
    if (written) {
      put(SHOP, 0, 1);
    }
    sim.call(steering.publishing(DRAFT, 0, true));
    assertThat(sim.state(SHOP).newestSpec().fields()).isEqualTo(before.fields());
    assertThat(sim.state(SHOP).newestSpec().indexes()).isEqualTo(before.indexes());
    sim.convergence.require();
  }

  @Test
  void definitionsThatWritesCameAfterAreCarriedOverWithThem() {
    redefineBesideADraft(false);
    put(SHOP, 0, 1);
    sim.call(steering.publishing(DRAFT, 0));
    assertThat(sim.state(SHOP).newestSpec().fields()).contains(COLOUR);
    assertThat(sim.state(SHOP).newestSpec().indexes())
        .containsValue(new IndexSettings.Text("english"));
    sim.convergence.require();
  }

  /** The draft is compacted, written and redefined after the refusal, or not. */
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void discardingLeavesOutTheDefinitionsThatARefusedPublishCarried(
      boolean written, boolean goesOn) {
    CollectionSpec own = redefineBesideADraft(false);
    if (written) {
      put(SHOP, 0, 1);
    }
    steering.refusalOf(steering.publishing(DRAFT, 0.9));
    if (goesOn) {
      Field size = Field.of("size", FieldType.LONG);
      sim.convergence.require();
      sim.call(new Call.CompactAll(DRAFT));
      put(DRAFT, 1, 2);
      sim.convergence.require();
      sim.call(new Call.AddField(DRAFT, size, null));
      own = own.withField(size, null);
    }
    sim.call(steering.publishing(DRAFT, 0, true));
    assertThat(sim.state(SHOP).newestSpec().fields())
        .as("the fields after a refused publish")
        .isEqualTo(own.fields());
    assertThat(sim.state(SHOP).newestSpec().indexes()).isEqualTo(own.indexes());
    sim.convergence.require();
  }

  @Test
  void aWriteThatWasBuiltForAnUnfinishedPublishIsBuiltAgain() {
    CollectionSpec own = redefineBesideADraft(false);
    write(SHOP, List.of(Row.written(1, 1, Row.Kind.PATCH, sim.nextId(), 0)));
    sim.workers.getFirst().failsConversions = true;
    steering.refusalOf(steering.publishing(DRAFT, 0));
    assertThat(sim.state(DRAFT).newestSpec().fields()).contains(COLOUR);
    sim.clock.run(11_000); // Until the writer has fetched the new rules.

    assertThat(put(DRAFT, 1, 2).refusal).isNull();
    assertThat(sim.state(DRAFT).newestSpec().hasLayoutOf(own)).isTrue();
  }

  @Test
  void aPublishThatRedefinesADraftIsNotUndoneByEachTryOfAWrite() {
    redefineBesideADraft(false);
    write(SHOP, List.of(Row.written(1, 1, Row.Kind.PATCH, sim.nextId(), 0)));
    sim.workers.getFirst().contextMs = 500;
    sim.client.call(steering.publishing(DRAFT, 0), _ -> {}, _ -> {});
    sim.clock.run(100);
    Call.Submit built =
        Call.Submit.of(sim.state(DRAFT).newestSpec(), List.of(), new Change.Seal(List.of()), false);
    assertThat(sim.state(DRAFT).newestSpec().fields()).contains(COLOUR);

    assertThat(steering.refusalOf(built)).hasFieldOrPropertyWithValue("code", ErrorCode.BACKLOG);
    assertThat(sim.state(DRAFT).sinceFork().map(ChangesSinceFork::overlay)).isPresent();
    sim.clock.run(2_000);
    assertThat(sim.tally.publishes).isEqualTo(1);
  }

  @Test
  void aDraftStaysItsMakersOnceItsCollectionHasGainedAField() {
    redefineBesideADraft(false);
    put(SHOP, 0, 1);
    sim.call(steering.guarded(new Call.SetCheckpoint(SHOP, "later", true))); // For a newer token.
    sim.call(steering.guarded(new Call.Drop(DRAFT, false)));
    assertThat(sim.log.catalog.draftsOf(SHOP)).isEmpty();
  }

  /** Returns the definition that the draft began with. */
  private CollectionSpec redefineBesideADraft(boolean copy) {
    CollectionSpec before = sim.state(SHOP).newestSpec();
    sim.call(steering.creation(SHOP, "x", 4, copy, false));
    put(DRAFT, 0, 1);
    sim.call(new Call.SetIndex(SHOP, Client.TEXT, new IndexSettings.Text("english")));
    sim.call(new Call.AddField(SHOP, COLOUR, null));
    sim.clock.run(11_000); // Until the writer has fetched the new rules.
    return before;
  }

  @Test
  void theOldestAutomaticCheckpointCanBeRolledBackTo() {
    sim.call(steering.guarded(new Call.SetCheckpoint(SHOP, "good", true)));
    for (int made = 0; made < 300; made++) {
      sim.call(steering.guarded(new Call.Rollback(SHOP, "good")));
    }
    String oldest = sim.state(SHOP).checkpoints().get(1).name();

    sim.call(steering.guarded(new Call.Rollback(SHOP, oldest)));

    assertThat(sim.state(SHOP).checkpoints()).hasSize(302);
    assertThat(sim.state(SHOP).checkpoint(oldest)).isPresent();
    sim.convergence.require();
  }

  @Test
  void oneCollectionsKeyIsNotAnothers() {
    sim.call(new Call.Create(Client.spec("other", 1, 1), 0));
    for (String name : List.of(SHOP, "other")) {
      var call = new Call.SetCheckpoint(name, "nightly", true);
      sim.call(new Call.Guarded<>(call, "tonight", name.hashCode(), sim.log.catalog.token()));
    }
    assertThat(sim.state("other").checkpoint("nightly")).isPresent();
  }

  @Test
  void theKeyOfARollbackIsOfOneBody() {
    List<String> names = List.of("monday", "tuesday");
    names.forEach(name -> sim.call(steering.guarded(new Call.SetCheckpoint(SHOP, name, true))));
    Function<String, Call.Guarded<Call.Saved>> back =
        name ->
            new Call.Guarded<>(
                new Call.Rollback(SHOP, name), "k", name.hashCode(), sim.log.catalog.token());
    long change = sim.call(back.apply("monday")).change();

    assertThat(steering.refusalOf(back.apply("tuesday"))).hasMessageContaining("another body");
    assertThat(sim.call(back.apply("monday")).change()).isEqualTo(change);
  }

  @Test
  void aRollbackToLostRowsIsNotSaved() {
    List<Piece> old = replaceAll();
    sim.store.lose(old.getFirst().content().rows());

    assertThat(steering.refusalOf(steering.guarded(new Call.Rollback(SHOP, "good"))))
        .hasFieldOrPropertyWithValue("code", ErrorCode.CONFLICT)
        .hasMessageContaining("has lost");
    assertThat(sim.tally.rollbacks).isZero();
    assertThat(put(SHOP, 0, 1).refusal).isNull();
    sim.clock.run(61_000);
    assertThat(sim.log.catalog.draftsOf(SHOP)).isEmpty();
  }

  @Test
  void aRollbackNeedsRoomForTheOldAndNewRows() {
    assertThat(rollbacksToRowsThatWereWrittenTwice(true)).isEqualTo(1);
  }

  @Test
  void itNeedsNoneForRowsThatItsCheckpointHadReplaced() {
    assertThat(rollbacksToRowsThatWereWrittenTwice(false))
        .as("the rollbacks in two minutes")
        .isEqualTo(1);
  }

  /** A stage takes only spare memory, so it can lack room though the rollback itself has that. */
  @ParameterizedTest
  @ValueSource(ints = {140, 200, 220, 230, 240, 250, 260, 300})
  void norHoweverFullItsNodesAre(int otherMb) {
    sim.call(new Call.Create(Client.spec("other", 4, 2), 0));
    IntStream.range(0, otherMb / 10).forEach(n -> put("other", 10 * n, 10 * n + 10));
    Runnable writeAll = () -> IntStream.range(0, 5).forEach(n -> put(SHOP, 50 * n, 50 * n + 50));
    writeAll.run();
    sim.convergence.require();
    sim.client.write(SHOP, sim.client.rows(IntStream.range(0, 250), MB, false));
    sim.await(30_000, () -> sim.state(SHOP).waiting().isEmpty() ? "the write" : null);
    sim.call(steering.guarded(new Call.SetCheckpoint(SHOP, "good", true)));
    sim.convergence.require();
    writeAll.run();
    sim.convergence.require();

    assertThat(rollbacksInTwoMinutes()).isEqualTo(1);
  }

  /** The rows that a rewrite stores for patches hide others, which only a second one frees. */
  @ParameterizedTest
  @ValueSource(ints = {400, 420, 440})
  void norIfItsFirstRewriteLeavesSome(int otherMb) {
    sim.call(new Call.Create(Client.spec("other", 4, 2), 0));
    Runnable writeAll = () -> IntStream.range(0, 5).forEach(n -> put(SHOP, 50 * n, 50 * n + 50));
    writeAll.run();
    sim.convergence.require();
    write(
        SHOP,
        sim.client.rows(IntStream.range(0, 112), MB, false).stream()
            .map(
                row ->
                    row.id() < 56
                        ? row
                        : Row.written(row.id(), row.count(), Row.Kind.PATCH, row.write(), 0))
            .toList());
    put(SHOP, 0, 56);
    sim.call(steering.guarded(new Call.SetCheckpoint(SHOP, "good", true)));
    sim.convergence.require();
    writeAll.run();
    IntStream.range(0, otherMb / 10)
        .forEach(
            n ->
                new PatientWriter(sim)
                    .save("other", () -> IntStream.range(10 * n, 10 * n + 10), MB));
    sim.convergence.require();

    assertThat(rollbacksInTwoMinutes()).isEqualTo(1);
  }

  /** The rows take two fifths of a node. */
  private long rollbacksToRowsThatWereWrittenTwice(boolean compacted) {
    Runnable writeAll = () -> IntStream.range(0, 8).forEach(n -> put(SHOP, 50 * n, 50 * n + 50));
    writeAll.run();
    sim.convergence.require();
    sim.client.write(SHOP, sim.client.rows(IntStream.range(0, 400), MB, false));
    sim.await(30_000, () -> sim.state(SHOP).waiting().isEmpty() ? "the write" : null);
    if (compacted) {
      sim.convergence.require();
    }
    sim.call(steering.guarded(new Call.SetCheckpoint(SHOP, "good", true)));
    sim.convergence.require();
    writeAll.run();
    sim.convergence.require();
    return rollbacksInTwoMinutes();
  }

  private long rollbacksInTwoMinutes() {
    for (int second = 0; second < 120 && sim.tally.rollbacks == 0; second += 10) {
      sim.client.call(steering.guarded(new Call.Rollback(SHOP, "good")), _ -> {}, _ -> {});
      sim.clock.run(10_000);
    }
    return sim.tally.rollbacks;
  }

  @Test
  void noWriteIsSavedBehindASwitchThatBlocks() {
    sim.call(steering.guarded(new Call.SetCheckpoint(SHOP, "good", true)));
    sim.nodes.forEach(SimNode::pause);
    long change = sim.call(steering.guarded(new Call.Rollback(SHOP, "good"))).change();

    assertThat(put(SHOP, 0, 1).refusal).hasMessageContaining("takes no writes");
    sim.nodes.forEach(SimNode::resume);
    sim.call(steering.guarded(new Call.Rollback(SHOP, "before-" + change)));
    sim.convergence.require();
    assertThat(put(SHOP, 0, 1).refusal).isNull();
  }

  /** Keeps checkpoint "good", and returns its pieces, which no node holds any longer. */
  private List<Piece> replaceAll() {
    sim.call(steering.guarded(new Call.SetCheckpoint(SHOP, "good", true)));
    List<Piece> old = sim.state(SHOP).current().rowPieces();
    sim.call(steering.creation(SHOP, "x", 4, false, false));
    put(DRAFT, 0, 100);
    sim.call(steering.publishing(DRAFT, 0));
    sim.convergence.require();
    return old;
  }

  @Test
  void aDraftNeedsRoomOnlyForWhatItsWritesComeTo() {
    sim.call(steering.creation(SHOP, "x", 8, true, true));
    for (int from = 100; from < 800; from += 100) {
      assertThat(put(SHOP, from, from + 100).refusal).isNull();
      sim.clock.run(2_000);
    }
    assertThat(sim.call(new Call.Status(DRAFT)).blocked()).isNotNull();
    assertThat(put(DRAFT, 0, 10).refusal).isNull();
    write(SHOP, sim.client.rows(IntStream.range(100, 800), MB, true));

    sim.convergence.require();
    sim.call(steering.publishing(DRAFT, 0.9));
    sim.convergence.require();
  }
}
