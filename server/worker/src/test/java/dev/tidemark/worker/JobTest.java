package dev.tidemark.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.core.protocol.Job;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.engine.Engine;
import dev.tidemark.engine.tail.TailRows;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TailCut;
import dev.tidemark.model.TailEntry;
import dev.tidemark.model.WriteToken;
import dev.tidemark.store.Interruptible;
import dev.tidemark.store.Payload;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class JobTest extends WorkerFixture {

  private void give(Job job) {
    coordinator.server.send("w1", new ToPeer.Work(1, ++lastId, job));
  }

  private Change run(Job job) throws InterruptedException {
    give(job);
    assertThat(next(coordinator.ended)).isEqualTo(new FromPeer.JobEnded(1, lastId, null, null));
    return coordinator.saved.getLast().change();
  }

  private Job.Compact compactAll(boolean quick) {
    return new Job.Compact(
        coordinator.rules,
        coordinator.pieces(),
        List.of(),
        List.of(coordinator.rules.spec().allShards()),
        false,
        quick);
  }

  @Test
  void aCompactionKeepsTheNewestRowOfEachId() throws Exception {
    seal(rows(0, 10));
    seal(rows(5, 15));
    seal("{\"id\": \"r0\", \"_delete\": true}".getBytes(UTF_8));
    var compact = (Change.Compact) run(compactAll(true));
    assertThat(compact.inputs()).hasSize(3);
    assertThat(compact.outputs()).extracting(Content::rowCount).containsExactly(14);
    assertSavedObjectsAreReadable();
  }

  @Test
  void anOutputIsVerifiedOnlyIfTheEngineOpensIt() throws Exception {
    seal(rows(0, 1_000));
    List<StoredObject> built = run(compactAll(false)).objects();
    run(new Job.Verify(1, built));
    var nonsense = new byte[100];
    var object =
        new StoredObject(
            "1/1-nonsense", 0, nonsense.length, StoredObject.checksum(ByteBuffer.wrap(nonsense)));
    store.put(object.file(), Payload.of(nonsense));

    give(new Job.Verify(2, List.of(object)));

    assertThat(next(coordinator.ended).lost()).isEqualTo(object);
  }

  @Test
  void aJobsSmallOutputsShareOneFile() throws Exception {
    seal(rows(0, 1_000));
    List<ShardSet> each =
        coordinator.rules.spec().allShards().stream().mapToObj(ShardSet::of).toList();
    var split =
        (Change.Compact)
            run(new Job.Compact(coordinator.rules, coordinator.pieces(), null, each, false, true));
    assertThat(split.outputs()).hasSameSizeAs(each).hasSizeGreaterThan(1);
    assertThat(split.objects().stream().map(StoredObject::file).distinct()).hasSize(1);
    assertSavedObjectsAreReadable();
  }

  @Test
  void aJobThatPacksFillsEachOutputAcrossShards() throws Exception {
    for (int from = 0; from < 9_000; from += 3_000) {
      seal(rows(from, from + 3_000));
    }
    List<Piece> inputs = coordinator.pieces();
    long limit = inputs.stream().mapToLong(it -> it.content().charge()).sum() * 5 / 8;
    BuildRules rules = coordinator.rules.withMaxSegmentBytes(limit);
    List<ShardSet> all = List.of(rules.spec().allShards());

    var packed = (Change.Compact) run(new Job.Compact(rules, inputs, null, all, false, true, true));

    assertThat(packed.outputs()).hasSize(2);
    assertThat(packed.outputs().getFirst().charge()).isBetween(limit * 9 / 10, limit);
    assertThat(packed.outputs().getFirst().shards().size()).isGreaterThan(1);
    assertThat(packed.outputs().stream().mapToInt(Content::rowCount).sum()).isEqualTo(9_000);
    assertSavedObjectsAreReadable();
  }

  @Test
  void aLargeOutputHasAFileForEachObject() throws Exception {
    coordinator.rules = new BuildRules(coordinator.rules.spec(), 1, 64 << 20, 64 << 20);
    for (int from = 0; from < 200_000; from += 50_000) {
      seal(rows(from, from + 50_000));
    }
    restart("");
    Change compact = run(compactAll(false));
    assertThat(compact.objects()).extracting(StoredObject::file).hasSize(2).doesNotHaveDuplicates();
    assertSavedObjectsAreReadable();
  }

  @Test
  void aSpillPutsLoggedObjectsWhereAnOldCatalogWillLookForThem() throws Exception {
    List<StoredObject> logged =
        Stream.of("first", "second")
            .map(it -> it.getBytes(UTF_8))
            .map(
                it ->
                    new StoredObject(
                        "1/0-log", 0, it.length, StoredObject.checksum(ByteBuffer.wrap(it)), it))
            .toList();
    give(new Job.Spill(coordinator.rules, "before-3", logged));

    String file = Objects.requireNonNull(next(coordinator.ended).file());
    assertThat(store.read(new StoredObject(file, 5, 6, logged.getLast().crc32c())))
        .isEqualTo("second".getBytes(UTF_8));
  }

  @Test
  void aFlushTakesOnlyAsManyEntriesAsFitHalfASlot() throws Exception {
    BuildRules rules = coordinator.rules.withMaxSegmentBytes(100_000);
    List<TailEntry> entries =
        IntStream.range(1, 100)
            .mapToObj(
                at ->
                    new TailEntry(
                        at,
                        0,
                        0,
                        0,
                        TailRows.check(
                            Engine.configured(), rules.spec(), rows(50 * at, 50 * at + 50))))
            .toList();
    var flush = (Change.Flush) run(new Job.Flush(rules, entries, null));
    assertThat(flush.outputs().stream().mapToLong(Content::charge).sum())
        .isLessThanOrEqualTo(50_000);
    assertThat(flush.outputs().stream().mapToLong(Content::rowCount).sum())
        .isEqualTo(50 * flush.last());
  }

  @Test
  void aLongCutIsBuiltInRunsThatEachKeepTheirRows() throws Exception {
    BuildRules rules = coordinator.rules;
    List<TailEntry> entries = rewritesOfTheSameRows();
    int runs = TailRows.runsOf(rules.spec(), entries).size();

    var flush = (Change.Flush) run(new Job.Flush(rules, entries, "cut"));

    assertThat(runs).isGreaterThan(2);
    assertThat(flush.last()).isEqualTo(entries.getLast().change());
    assertThat(flush.outputs().stream().mapToInt(Content::rowCount).sum()).isEqualTo(2_000 * runs);
    assertSavedObjectsAreReadable();

    // The catalog gives them all one change, so only their rows' own numbers order them.
    var pieces = new ArrayList<Piece>();
    for (Content each : flush.outputs().reversed()) {
      pieces.add(
          Piece.whole(new Segment(pieces.size() + 1L, flush.last(), Segment.Origin.GATHER, each)));
    }
    assertThat(liveRowsOf(pieces)).isEqualTo(1_999);
  }

  @Test
  void aLongCutIsConvertedShardByShardToTheLastWriteOfEachId() throws Exception {
    CollectionSpec spec = coordinator.rules.spec();
    List<Piece> cut = List.of(TailCut.of(spec.id(), 1, rewritesOfTheSameRows()));

    int live = 0;
    for (int shard = 0; shard < spec.shards(); shard++) {
      live += liveRowsOf(Piece.cutTo(ShardSet.of(shard), cut));
    }
    assertThat(live).isEqualTo(1_999);
  }

  /** About 10 MB of writes of 2,000 rows, and then the delete of one. */
  private List<TailEntry> rewritesOfTheSameRows() {
    CollectionSpec spec = coordinator.rules.spec();
    var entries = new ArrayList<TailEntry>();
    for (int change = 1; change <= 100; change++) {
      byte[] body =
          change < 100 ? rows(0, 2_000) : "{\"id\": \"r0\", \"_delete\": true}".getBytes(UTF_8);
      entries.add(new TailEntry(change, 0, 0, 0, TailRows.check(Engine.configured(), spec, body)));
    }
    return entries;
  }

  private int liveRowsOf(List<Piece> pieces) throws InterruptedException {
    BuildRules rules = coordinator.rules;
    var fold = (Change.Fold) run(new Job.Convert(rules, rules.spec(), pieces, true, false, null));
    return fold.outputs().stream().mapToInt(each -> each.rowCount() - each.deleteCount()).sum();
  }

  @Test
  void aMergeLeavesOnlyTheLiveRowsOfSegmentsAndTail() throws Exception {
    seal(rows(0, 100));
    var merged = (Change.Flush) run(mergeOf(1 << 20));
    assertThat(merged.inputs()).hasSize(1);
    assertThat(merged.outputs())
        .singleElement()
        .returns(109, Content::rowCount)
        .returns(0, Content::deleteCount);
  }

  @Test
  void aMergeThatComesOutTooLargeIsAPlainFlush() throws Exception {
    seal(rows(0, 100));
    var plain = (Change.Flush) run(mergeOf(1_000));
    assertThat(plain.inputs()).isEmpty();
    assertThat(plain.outputs())
        .singleElement()
        .returns(21, Content::rowCount)
        .returns(1, Content::deleteCount);
  }

  /** Its tail replaces ten rows, adds ten and deletes one. */
  private Job.Flush mergeOf(long maxCharge) {
    BuildRules rules = coordinator.rules;
    var entries = new ArrayList<TailEntry>();
    for (byte[] lines :
        List.of(rows(90, 110), "{\"id\": \"r0\", \"_delete\": true}".getBytes(UTF_8))) {
      entries.add(
          new TailEntry(
              10L + entries.size(),
              0,
              0,
              0,
              TailRows.check(Engine.configured(), rules.spec(), lines)));
    }
    return new Job.Flush(
        rules,
        entries,
        null,
        new Job.Flush.Merge(
            coordinator.pieces(), List.of(), List.of(rules.spec().allShards()), maxCharge));
  }

  @Test
  void aFoldKeepsDeletes() throws Exception {
    seal(rows(0, 10));
    seal("{\"id\": \"r0\", \"_delete\": true}".getBytes(UTF_8));
    List<Segment> waiting = coordinator.pieces().stream().map(Piece::segment).toList();
    var fold = (Change.Fold) run(new Job.Fold(coordinator.rules, waiting, true));
    assertThat(fold.outputs()).extracting(Content::deleteCount).containsExactly(1);
  }

  @Test
  void linesGoToTheStoreOnceConverted() throws Exception {
    for (boolean whole : List.of(false, true)) {
      assertThat(convertLines(rows(0, 10), whole).objects())
          .isNotEmpty()
          .noneMatch(StoredObject::inLog);
    }
  }

  private Change convertLines(byte[] body, boolean whole) throws Exception {
    CollectionSpec spec = coordinator.rules.spec();
    var entry = new TailEntry(1, 0, 0, 0, TailRows.check(Engine.configured(), spec, body));
    List<Piece> lines = List.of(TailCut.of(spec.id(), 1, List.of(entry)));
    return run(new Job.Convert(coordinator.rules, spec, lines, whole, true, null));
  }

  @Test
  void theNextJobOfAPublishDoesNotFetchTheCollectionsRowsAgain() throws Exception {
    seal(rows(0, 1_000));
    List<Piece> rows = List.copyOf(coordinator.pieces());
    long after = rows.getLast().segment().change();
    seal("{\"id\": \"r1\", \"_patch\": true, \"price\": 7}".getBytes(UTF_8));
    List<Piece> patch = List.of(coordinator.pieces().getLast());
    var carry = new Job.Carry(Job.Carry.Kind.OUTCOMES, 9, after, 0, rows);
    BuildRules rules = coordinator.rules;
    restart("");

    run(new Job.Convert(rules, rules.spec(), patch, false, true, carry, true));
    store.delete(rows.stream().map(piece -> piece.content().rows().file()).distinct().toList());
    var again =
        (Change.Fold) run(new Job.Convert(rules, rules.spec(), patch, false, true, carry, true));
    assertThat(again.outputs()).extracting(Content::editCount).containsExactly(1);
    restart("");
    assertThat(failureOf(new Job.Convert(rules, rules.spec(), patch, false, true, carry, true)))
        .as("without the cache")
        .isNotNull();
  }

  @Test
  void aRebuildUsesTheJobsSettingsAndThePresentEpoch() throws Exception {
    seal(rows(0, 10));
    restart("");
    var english = new IndexSettings.Text("english");
    var rules =
        new BuildRules(coordinator.rules.spec().withIndex("title", english), 1, 8 << 20, 1 << 20);
    coordinator.server.send("w1", new ToPeer.Leading(1, new WriteToken(30, 0), 60_000));
    var swap =
        (Change.Swap)
            run(new Job.Rebuild(rules, coordinator.pieces().getFirst().segment(), "title", false));
    assertThat(swap.index().settings()).isEqualTo(english);
    assertThat(swap.index().object().file()).startsWith("1/30-");
  }

  @Test
  void freshSealsAreGatheredWithoutTheStoreAndALostInputIsReported() throws Exception {
    seal(rows(0, 10));
    store.delete(coordinator.files());
    run(compactAll(true));

    restart("");
    give(compactAll(true));
    assertThat(next(coordinator.ended).lost())
        .isEqualTo(coordinator.pieces().getFirst().content().rows());
  }

  @Test
  void aStuckLongJobHoldsUpNeitherQuickJobsNorSeals() throws Exception {
    seal(rows(0, 10));
    var submitted = new LinkedBlockingQueue<Call.Submit>();
    var answer = new CompletableFuture<Object>();
    coordinator.overrides.add(
        submit -> {
          submitted.add(submit);
          return answer;
        });
    give(compactAll(false));
    next(submitted);

    seal(rows(0, 10));
    run(compactAll(true));
    answer.complete(new Call.Saved(9, false));
    assertThat(next(coordinator.ended).id()).isEqualTo(1);
  }

  @Test
  void aJobThatIsGivenAgainRunsOnce() throws Exception {
    seal(rows(0, 10));
    run(compactAll(true));
    coordinator.server.send("w1", new ToPeer.Work(1, lastId, compactAll(true)));
    run(new Job.Delete(List.of()));
    assertThat(coordinator.saved).hasSize(2);
  }

  @Test
  void theSweepDeletesOnlyOldUnusedFiles() throws Exception {
    seal(rows(0, 10));
    store.put("1/1-abandoned", Payload.of(new byte[1]));
    store.put("1/2-young", Payload.of(new byte[1]));
    run(new Job.Sweep(2));
    assertThat(storedFiles())
        .containsAll(coordinator.files())
        .contains("1/2-young")
        .doesNotContain("1/1-abandoned");
    run(new Job.Delete(List.of("1/2-young")));
    assertStoreHoldsWhatIsSaved();
  }

  @Test
  void theSweepDeletesThePartsOfOnlyOldUploads() throws Exception {
    var killed = new CompletableFuture<InputStream>();
    var endless = new Payload(100 << 20, () -> Interruptible.await(killed));
    try {
      for (String file : List.of("1/1-abandoned", "1/2-young")) {
        Thread.ofPlatform()
            .start(
                new FutureTask<>(
                    () -> {
                      store.put(file, endless);
                      return file;
                    }));
      }
      await().until(() -> store.unfinishedUploads().files().size() == 2);
      give(new Job.Sweep(2));
      assertThat(next(coordinator.ended).failure()).isNull();
      assertThat(store.unfinishedUploads().files()).containsExactly("1/2-young");
    } finally {
      killed.completeExceptionally(new IOException("killed"));
    }
  }

  @Test
  void inAStoreThatAnotherClusterUsesOnlyMarkedFilesAreSwept() throws Exception {
    await().until(() -> coordinator.mark.get() != 0); // Or the worker would refuse the store.
    store.claim(FakeCoordinator.GROUP + 1);
    String own = new FileNames(() -> FakeCoordinator.GROUP).fresh(coordinator.rules);
    String theirs = new FileNames(() -> FakeCoordinator.GROUP + 1).fresh(coordinator.rules);
    for (String file : List.of(own, theirs, "1/1-unmarked")) {
      store.put(file, Payload.of(new byte[1]));
    }
    give(new Job.Sweep(2));
    assertThat(next(coordinator.ended).failure()).isNull();
    assertThat(storedFiles()).containsExactlyInAnyOrder(theirs, "1/1-unmarked");
  }

  @Test
  void aWorkerClaimsItsStore() throws Exception {
    long stranger = FakeCoordinator.GROUP + 1;
    for (int i = 0; i < PATIENCE_MS / 10 && store.otherClaims(stranger).isEmpty(); i++) {
      Thread.sleep(10);
    }
    assertThat(store.otherClaims(stranger)).containsExactly("clusters/7");
    assertThat(store.otherClaims(FakeCoordinator.GROUP)).isEmpty();
  }
}
