package dev.tidemark.core.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.RecordBatch;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.planner.state.PlannerSettings;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Job;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.FeatureLevels;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.Residency;
import dev.tidemark.model.ShardLines;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.SourcePosition;
import dev.tidemark.model.TidemarkException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No calls fill a coordinator's heap, here of 16 MiB, or take all of a bound from the others. */
class HeapSharesTest {
  private static final PlannerSettings SMALL =
      new PlannerSettings(30_000, 60_000, 512 * Rig.MB, PlannerSettings.checkpointsIn(16 * Rig.MB));

  private Rig rig = start(new Catalog(), SMALL);
  private int calls;

  @ParameterizedTest
  @ValueSource(strings = {"synonyms", "settings", "fields", "added fields"})
  void definitionsStopAtTheirRoomAndDropsGiveItBack(String kind) {
    rig.call(new Call.Create(sleeper("shop"), 0));

    int taken = countUntil(ErrorCode.NO_ROOM, 200, number -> define(kind, "mine" + number));

    assertThat(taken).isGreaterThan(10);
    rig.call(new Call.SetSynonyms("shop", List.of(List.of("couch", "sofa"))));
    rig.call(new Call.AddField("shop", Field.of("price", FieldType.LONG), null));
    rig.create("another", 1, 1);
    IntStream.range(0, 3).forEach(number -> rig.call(new Call.Drop("mine" + number)));
    define(kind, "again");
  }

  @Test
  void equalSynonymsAreKeptAndChargedOnce() {
    for (int number = 0; number < 100; number++) {
      rig.call(new Call.Create(sleeper("shop" + number), 0));
      rig.call(new Call.SetSynonyms("shop" + number, synonyms("all")));
    }

    assertThat(rig.state("shop0").spec().synonyms())
        .isSameAs(rig.state("shop99").spec().synonyms())
        .isEqualTo(synonyms("all"));
  }

  @Test
  void aCatalogThatIsTooLargeAlreadyTakesWritesAndCanShrink() {
    rig = start(new Catalog(), PlannerSettings.DEFAULTS);
    IntStream.range(0, 60).forEach(number -> define("synonyms", "mine" + number));
    rig = start(new Catalog(rig.log.image()), SMALL);

    append("mine0", 100);
    rig.call(new Call.SetQuota("mine1", 100 * Rig.MB));
    rig.call(new Call.SetSynonyms("mine2", synonyms("mine2").subList(0, 1_000)));
    assertThat(countUntil(ErrorCode.NO_ROOM, 1, _ -> define("synonyms", "more"))).isZero();
  }

  @Test
  void collectionsStopAtWhatTheHeapHolds() {
    rig.checks = false;
    assertThat(
            countUntil(
                ErrorCode.NO_ROOM,
                2_000,
                number -> rig.call(new Call.Create(sleeper("c" + number), 0))))
        .isEqualTo(SMALL.collections());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void withNoWorkerRollbacksMoveNoMoreTailsThanCheckpointsHaveRoomFor(int drafts) {
    int bytes = 100_000;
    int rolledBack =
        countUntil(
            ErrorCode.BACKLOG,
            100,
            number -> {
              String name = "mine" + number;
              rig.create(name, 1, 1);
              steer(new Call.SetCheckpoint(name, "good", true));
              IntStream.range(0, drafts).forEach(draft -> draft(name, "d" + draft));
              append(name, bytes);
              steer(new Call.Rollback(name, "good"));
            });

    assertThat((long) rolledBack * bytes * (1 + drafts))
        .isBetween(SMALL.checkpointBytes() / 2, SMALL.checkpointBytes());
    rig.create("shop", 1, 1);
    steer(new Call.SetCheckpoint("shop", "good", true));
    append("shop", 1_000);
    steer(new Call.Rollback("shop", "good"));
  }

  @Test
  void theTailsThatDraftsBeganWithStayChargedOnceTheyAreFlushed() {
    var worker = new FakeWorker(rig);
    int bytes = 100_000;
    int made =
        countUntil(
            ErrorCode.BACKLOG,
            30,
            number -> {
              String name = "mine" + number;
              rig.call(new Call.Create(sleeper(name), 0));
              append(name, bytes);
              draft(name, "next");
              flush(worker, 5_000);
              assertThat(rig.log.tailBytes()).isZero();
            });

    assertThat((long) made * bytes).isBetween(SMALL.copiedBytes() / 2, SMALL.copiedBytes());
    flush(worker, 5_000);
    draft("mine" + made, "next");
  }

  @Test
  void everyCheckpointOfOneTailPaysForItsCopy() {
    int bytes = 100_000;
    rig.create("shop", 1, 1);
    append("shop", bytes);

    int made =
        countUntil(
            ErrorCode.BACKLOG,
            100,
            number -> steer(new Call.SetCheckpoint("shop", "c" + number, true)));

    assertThat((long) made * bytes).isBetween(SMALL.checkpointBytes() / 4, SMALL.checkpointBytes());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 6})
  void copiesThatCannotBuildWhatTheyFollowStopFollowing(int collections) {
    var worker = new FakeWorker(rig);
    long waiting = 0;
    for (int number = 0; number < collections; number++) {
      String name = "mine" + number;
      rig.call(new Call.Create(sleeper(name), 0));
      steer(new Call.CreateDraft(name, name + "/next", null, true, true));
      for (int write = 0; write < 18; write++) {
        append(name, 125_000);
        flush(worker, 5_000);
        worker.failForGood(Job.Convert.class);
      }

      CollectionState draft = rig.state(name + "/next");
      assertThat(draft.draft().overrun()).isTrue();
      waiting += waitingLineBytes(draft);
    }

    // Each takes one tail before it is known to be blocked.
    assertThat(waiting)
        .isBetween(SMALL.copiedBytes() / 2, 2 * SMALL.copiedBytes() + collections * 125_000L);

    rig.call(new Call.Create(sleeper("shop"), 0));
    steer(new Call.CreateDraft("shop", "shop/slow", null, true, true));
    for (long bytes = 125_000; bytes < 2 * SMALL.copiedBytes(); bytes += 125_000) {
      append("shop", 125_000);
      flush(worker, 5_000);
      assertThat(rig.state("shop/slow").draft().overrun()).isEqualTo(bytes > SMALL.copiedBytes());
    }
  }

  @Test
  void copiesWhoseWorkersAreMerelyBehindShareABoundToo() {
    var worker = new FakeWorker(rig);
    long waiting = 0;
    for (int number = 0; number < 10; number++) {
      String name = "mine" + number;
      rig.call(new Call.Create(sleeper(name), 0));
      steer(new Call.CreateDraft(name, name + "/next", null, true, true));
      for (int write = 0; write < 8; write++) {
        append(name, 125_000);
        flush(worker, 5_000);
      }
      CollectionState draft = rig.state(name + "/next");
      waiting += waitingLineBytes(draft);
    }

    assertThat(waiting).isBetween(2 * SMALL.copiedBytes(), 4 * SMALL.copiedBytes());
    rig.call(new Call.Create(sleeper("shop"), 0));
    steer(new Call.CreateDraft("shop", "shop/slow", null, true, true));
    append("shop", 1_000);
    flush(worker, 5_000);
    assertThat(rig.state("shop/slow").draft().overrun()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"0, 25", "1, 50", "8, 53"})
  void aTailAndItsDraftsCopiesLeaveAThirdOfTheTailsRoom(int drafts, int mostPercent) {
    rig.create("mine", 1, 1);
    IntStream.range(0, drafts).forEach(number -> draft("mine", "d" + number));

    countUntil(ErrorCode.BACKLOG, 250, _ -> append("mine", 5_000));

    assertThat(rig.log.tailBytesWithCopies())
        .isBetween(
            SMALL.tailBytes() * (mostPercent - 6) / 100, SMALL.tailBytes() * mostPercent / 100);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTenantLeavesRoomForOthersCollectionsAndDefinitions(boolean definitions) {
    rig.checks = false;
    BiConsumer<String, Integer> create =
        (tenant, number) -> {
          CollectionSpec spec = sleeper(tenant + number);
          var call =
              new Call.Create(
                  definitions
                      ? spec.withSettings(Map.of("w", spec.name() + "-".repeat(3_000)))
                      : spec,
                  0);
          rig.call(
              new Call.Guarded<>(
                  call, "call" + ++calls, 0, rig.log.token(), List.of(tenant + "*")));
        };

    int taken = countUntil(ErrorCode.NO_ROOM, 2_000, number -> create.accept("mine", number));

    IntStream.range(0, 10).forEach(number -> create.accept("shop", number));
    assertThat(taken).isGreaterThan(definitions ? 250 : (int) SMALL.collections() * 9 / 10);
    IntStream.range(0, 200).forEach(number -> rig.call(new Call.Drop("mine" + number)));
    create.accept("mine", 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sourcesStopAtTheirRoomAndLeaveEachCollectionAFew(boolean sealed) {
    rig.checks = false;
    int taken =
        countUntil(
            ErrorCode.NO_ROOM,
            4_000,
            number -> {
              String name = "mine" + number / 200;
              rig.call(new Call.Create(sleeper(name), 0));
              writeFrom(name, "source" + number, sealed);
            });

    assertThat(taken).isGreaterThan(1_000);
    writeFrom("mine0", "source0", sealed);
    rig.create("shop", 1, 1);
    IntStream.range(0, 8).forEach(number -> writeFrom("shop", "source" + number, sealed));
  }

  private void writeFrom(String name, String source, boolean sealed) {
    var position = new SourcePosition(source, ++calls, null);
    var write = new Call.Write("write" + calls, 0, rig.log.token(), position);
    CollectionSpec spec = rig.state(name).spec();
    rig.call(
        sealed
            ? Call.Submit.of(spec, List.of(write), rig.seal(name, 10), false)
            : Call.Append.of(spec, write, List.of(new ShardLines(0, new byte[1], 1, 0, 0, 0))));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void callsShareTheRoomForReceiptsWithTheNamesThatTheyLeave(boolean newNames) {
    var nearlyFull = new Catalog();
    nearlyFull.replay(new CatalogRecord.LevelRaised(FeatureLevels.THIRD));
    List<CatalogRecord> receipts =
        new Random(1)
            .longs(SMALL.receipts() - 1_000)
            .<CatalogRecord>mapToObj(key -> new CatalogRecord.Called(key, List.of(), 0, 0))
            .toList();
    nearlyFull.apply(new RecordBatch(nearlyFull.position(), RecordBatch.ANY_TERM, receipts));
    rig = start(nearlyFull, SMALL);
    rig.checks = false;
    rig.create("mine", 1, 1);
    rig.create("shop", 1, 1);

    countUntil(
        ErrorCode.BACKLOG,
        newNames ? 300 : 10_000,
        number -> {
          if (newNames) {
            draft("mine", "d" + number);
            steer(new Call.Drop("mine/d" + number));
          } else {
            steer(new Call.SetCopies("mine", 1));
          }
        });

    append("mine", 100);
    steer(new Call.SetCopies("shop", 1));
    steer(new Call.Drop("mine"));
  }

  @Test
  void listingsThatWaitForOneTailLeavePlacesForAnother() {
    rig.checks = false;
    rig.create("mine", 1, 1);
    rig.create("shop", 1, 1);
    append("mine", 100);
    append("shop", 100);
    var refusals = new ArrayList<TidemarkException>();

    for (int number = 0; number < 5_000; number++) {
      rig.offer(new Call.GetVersion("mine", Call.GetVersion.SAVED), _ -> {}, _ -> {});
    }
    rig.offer(new Call.GetVersion("shop", Call.GetVersion.SAVED), _ -> {}, refusals::add);
    rig.settle();

    assertThat(refusals).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void idleSmallTailsAreFlushedWhenTheyCrowdTheLog(boolean newLeader) {
    rig.create("live", 1, 1);
    countUntil(
        ErrorCode.BACKLOG,
        800,
        number -> {
          rig.call(new Call.Create(sleeper("idle" + number), 0));
          rig.write("idle" + number, 10_000);
          append("idle" + number, 7_000);
        });
    rig.pass(10_000);
    if (newLeader) {
      int files = rig.files;
      rig = start(new Catalog(rig.log.image()), SMALL);
      rig.files = files;
    }

    flush(new FakeWorker(rig), 10_000);

    append("live", 7_000);
    assertThat(rig.log.tailBytes()).isLessThanOrEqualTo(SMALL.tailBytes() * 2 / 3 + 8_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 300})
  void callsThatWaitForDraftsLeaveAPlaceForEveryOtherCollection(int flooded) {
    rig = start(new Catalog(), PlannerSettings.DEFAULTS);
    rig.create("shop", 1, 1);
    steer(new Call.SetCheckpoint("shop", "good", true));
    for (int number = 0; number < flooded; number++) {
      rig.create("mine" + number, 1, 1);
      append("mine" + number, 100);
      steer(new Call.SetCheckpoint("mine" + number, "unbuilt", true));
    }

    var refusals = new ArrayList<TidemarkException>();
    for (int number = 0; number < 400; number++) {
      var back = new Call.Rollback("mine" + number % flooded, "unbuilt");
      rig.offer(
          new Call.Guarded<>(back, "flood" + number, rig.log.token()), _ -> {}, refusals::add);
    }

    steer(new Call.Rollback("shop", "good"));
    assertThat(refusals).isNotEmpty().allMatch(each -> each.code() == ErrorCode.OVERLOADED);
  }

  @Test
  void aDraftWhoseLinesWouldNotFitOneJobIsRefusedItsPublish() {
    long heap = 8L << 30;
    rig =
        start(
            new Catalog(),
            new PlannerSettings(30_000, 60_000, 512 * Rig.MB, PlannerSettings.checkpointsIn(heap)));
    var worker = new FakeWorker(rig);
    rig.call(new Call.Create(sleeper("shop"), 0));

    for (int outage = 0; outage < 3; outage++) {
      IntStream.range(0, 360).forEach(_ -> append("shop", 128_000));
      if (outage == 0) {
        draft("shop", "next");
      }
      flush(worker, 20_000);
      assertThat(rig.state("shop/next").sinceFork().orElseThrow().missed() != null)
          .isEqualTo(outage == 2);
    }

    assertThat(
            rig.state("shop/next")
                .sinceFork()
                .orElseThrow()
                .pieces()
                .mapToLong(piece -> piece.content().loggedBytes())
                .sum())
        .isLessThan(128 * Rig.MB);
  }

  @Test
  void equalSynonymsNeedThatRoomOnceAndFreeItWithTheirLastCollection() {
    rig = new Rig();
    rig.addNodes(1, Rig.MB / 8);
    for (String name : List.of("a", "b", "c")) {
      rig.call(new Call.Create(sleeper(name).withResidency(null), 0));
    }
    var others = new Call.SetSynonyms("c", synonyms("other"));

    for (String name : List.of("a", "b")) {
      rig.call(new Call.SetSynonyms(name, synonyms("shared")));
    }
    for (String name : List.of("a", "b")) {
      assertThatThrownBy(() -> rig.call(others)).hasMessageContaining("room for these synonyms");
      rig.call(new Call.Drop(name));
    }

    rig.call(others);
  }

  @Test
  void aSleeperTakesOnlySynonymsThatItCanWakeWith() {
    rig = new Rig();
    rig.addNodes(1, Rig.MB / 16);
    rig.call(new Call.Create(sleeper("a"), 0));

    assertThatThrownBy(() -> rig.call(new Call.SetSynonyms("a", synonyms("shared"))))
        .hasMessageContaining("room for these synonyms");
    rig.call(new Call.SetSynonyms("a", synonyms("shared").subList(0, 1_000)));
  }

  @Test
  void synonymsNeedRoomOnTheirNodes() {
    rig = new Rig();
    rig.addNodes(1, 4 * Rig.MB);

    countUntil(
        ErrorCode.NO_ROOM,
        100,
        number -> {
          String name = "shop" + number;
          rig.call(new Call.Create(sleeper(name).withResidency(null), 0));
          rig.call(new Call.SetSynonyms(name, synonyms(name)));
        });
  }

  private static Rig start(Catalog catalog, PlannerSettings settings) {
    var started = new Rig(catalog, settings);
    started.addNodes(1, 100_000 * Rig.MB);
    return started;
  }

  /** How many steps are taken before one is refused with this code, as one must be. */
  private static int countUntil(ErrorCode code, int most, Consumer<Integer> step) {
    for (int number = 0; number < most; number++) {
      try {
        step.accept(number);
      } catch (TidemarkException refusal) {
        assertThat(refusal.code()).as(refusal.getMessage()).isEqualTo(code);
        return number;
      }
    }
    throw new AssertionError("none of " + most + " was refused");
  }

  /** Makes a collection whose definition is large in one way, and unlike any other's. */
  private void define(String kind, String name) {
    List<Field> fields =
        IntStream.range(0, CollectionSpec.MAX_FIELDS)
            .mapToObj(place -> Field.of(name + "_".repeat(40) + place, FieldType.LONG))
            .toList();
    CollectionSpec spec =
        switch (kind) {
          case "settings" -> sleeper(name).withSettings(Map.of("words", name.repeat(4_000)));
          case "fields" ->
              new CollectionSpec(name, 0, 1, 1, fields, Map.of())
                  .withResidency(Residency.ON_DEMAND);
          default -> sleeper(name);
        };

    rig.call(new Call.Create(spec, 0));
    if (kind.equals("synonyms")) {
      rig.call(new Call.SetSynonyms(name, synonyms(name)));
    } else if (kind.equals("added fields")) {
      fields.forEach(field -> rig.call(new Call.AddField(name, field, null)));
    }
  }

  private static List<List<String>> synonyms(String stem) {
    return IntStream.range(0, 3_000).mapToObj(at -> List.of(stem + at, "w" + at)).toList();
  }

  private static CollectionSpec sleeper(String name) {
    return new CollectionSpec(name, 0, 1, 1, List.of(), Map.of())
        .withEngine(CollectionSpec.BUILT_IN_ENGINE)
        .withResidency(Residency.ON_DEMAND);
  }

  private void append(String name, int bytes) {
    var write = new Call.Write("write" + ++calls, 0, rig.log.token());
    var lines = new ShardLines(0, new byte[bytes], 1, 0, 0, 0);
    rig.call(Call.Append.of(rig.state(name).newestSpec(), write, List.of(lines)));
  }

  private void draft(String collection, String name) {
    steer(new Call.CreateDraft(collection, collection + "/" + name, null, false, false));
  }

  private <R> void steer(Call<R> call) {
    rig.call(new Call.Guarded<>(call, "call" + ++calls, rig.log.token()));
  }

  /** Carries out the flushes that come within this time, and leaves other jobs undone. */
  private void flush(FakeWorker worker, long ms) {
    for (long end = rig.now + ms; rig.now < end; ) {
      worker.work(Timing.TICK_MS, Job.class);
      for (ToPeer.Work work : List.copyOf(worker.running)) {
        if (work.job() instanceof Job.Flush job) {
          String name = job.rules().spec().name();
          Content built = rig.content(name, ShardSet.of(0), job.entries().size(), 100);
          rig.call(rig.submit(name, job.withoutMerge().changeOf(List.of(built))).by(work));
          worker.end(work, null);
        } else if (work.job() instanceof Job.Verify) {
          worker.end(work, null);
        }
      }
    }
  }

  private static long waitingLineBytes(CollectionState draft) {
    return draft.waiting().stream()
        .flatMap(change -> change.added().stream())
        .mapToLong(segment -> segment.content().loggedBytes())
        .sum();
  }
}
