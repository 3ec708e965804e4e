package dev.tidemark.core.planner;

import static dev.tidemark.core.planner.Rig.MB;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.collection.SavedRows;
import dev.tidemark.core.catalog.history.Breaks;
import dev.tidemark.core.catalog.history.InPlaceRestore;
import dev.tidemark.core.catalog.history.Restore;
import dev.tidemark.core.catalog.history.SavedCollection;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Job;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.Index;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Reindex;
import dev.tidemark.model.ShardLines;
import dev.tidemark.model.ShardSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What workers, pipelines and clients have begun in one history does not enter another. */
class BegunBeforeABreakTest {
  private static final long NOW_MS = 1_800_000_000_000L;
  private static final long BASE = Restore.base(NOW_MS);
  private static final String OWN = "own";
  private static final String DRAFT = "shop/next";

  enum Break {
    BACKUP,
    ARCHIVE,

    FORCED,
    OLD_DISKS
  }

  private Rig rig = new Rig();
  private int calls;

  @BeforeEach
  void fillShop() {
    rig.addNodes(1, 1_000 * MB);
    rig.create("shop", 1, 1);
    rig.write("shop", MB);
  }

  @ParameterizedTest
  @EnumSource
  void noJobIsSavedThoughItsFilesAreNew(Break kind) {
    CollectionSpec before = rig.state("shop").spec();
    ToPeer.Work work = someWork();
    goBack(kind, rig.log.image());

    Content output = output();
    var index = new Index("title", new IndexSettings.Text("standard"), output.rows());
    for (Change change :
        List.of(
            compaction("shop", List.of(output)),
            compaction("shop", List.of()),
            new Change.Seal(List.of(output)),
            new Change.Swap(1, index),
            new Change.Fold(List.of(1L), List.of(output)),
            new Change.Flush(1, 1, null, List.of(output), List.of()))) {
      assertConflict(Call.Submit.of(before, List.of(), change, false).by(work), "restored");
    }

    Change change = compaction("shop", List.of(output));
    var withoutHistory = new Call.Submit("shop", before.id(), List.of(), change, false);
    assertConflict(withoutHistory.by(work), "restored");
    assertThat(rig.call(withoutHistory.by(someWork())).repeated()).isFalse();
  }

  @Test
  void aPipelinesChangeThatMeetsARestartIsOnlyVerifiedAgain() {
    Call.Submit verified =
        Call.Submit.of(rig.state("shop").spec(), List.of(), rig.seal("shop", 100), true);
    goBack(Break.OLD_DISKS, rig.log.image());
    assertThatThrownBy(() -> rig.call(verified))
        .hasFieldOrPropertyWithValue("code", ErrorCode.BACKLOG);
  }

  @Test
  void aJobOutlivesAChangeOfLeader() {
    Call.Submit result = rig.submit("shop", compaction("shop", List.of(output()))).by(someWork());
    lead(new Catalog(rig.log.image()));
    assertThat(rig.call(result).repeated()).isFalse();
  }

  @Test
  void aCollectionThatIsRestoredAloneTakesOnlyItsOwnJobs() {
    Call.Submit old = rig.submit("shop", compaction("shop", List.of())).by(someWork());
    restoreAlone("shop", BASE);

    assertConflict(old, "created again");
    Call.Submit own = rig.submit("shop", compaction("shop", List.of(output()))).by(someWork());
    assertThat(rig.call(own).repeated()).isFalse();
  }

  @ParameterizedTest
  @EnumSource(names = {"BACKUP", "ARCHIVE", "FORCED"})
  void norIsAnOwnEnginesChangeOfOlderSegmentsHoweverLateItsFilesAre(Break kind) {
    long listed = fillOwn();
    goBack(kind, rig.log.image());

    for (Change change : changesOf(listed)) {
      assertConflict(ofOwn(change), "list the segments");
    }
    long relisted = rig.state(OWN).current().pieces().getFirst().id();
    assertThat(rig.call(ofOwn(changesOf(relisted).getFirst())).repeated()).isFalse();
    rig.pass(2_000);
    assertThat(rig.state(OWN).current().pieces()).isEmpty();
  }

  @Test
  void norOnceItsCollectionIsRestoredAlone() {
    long listed = fillOwn();
    restoreAlone(OWN, BASE);

    for (Change change : changesOf(listed)) {
      assertConflict(ofOwn(change), "segment " + listed);
    }
    long relisted = rig.state(OWN).current().pieces().getFirst().id();
    assertThat(rig.call(ofOwn(changesOf(relisted).getFirst())).repeated()).isFalse();
    rig.pass(2_000);
    assertThat(rig.state(OWN).current().pieces()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"BACKUP", "ARCHIVE", "FORCED"})
  void itsChangesThatWaitedAreServedUnderTheNewIds(Break kind) {
    long first = fillOwn();
    IntStream.range(0, 3).forEach(_ -> rig.write(OWN, MB));
    rig.nodes.values().forEach(node -> node.neverOpensNextOf.add(OWN));
    List.of(
            changesOf(first).get(0),
            changesOf(first + 1).get(2),
            changesOf(first + 2).get(3),
            changesOf(first + 3).get(4))
        .forEach(change -> rig.call(ofOwn(change)));
    assertThat(rig.state(OWN).waiting()).hasSize(4);
    List<Piece> saved = SavedRows.of(rig.state(OWN)).pieces();
    goBack(kind, rig.log.image());

    assertThat(rig.state(OWN).waiting()).isEmpty();
    assertThat(rig.state(OWN).current().pieces())
        .allMatch(piece -> piece.id() > BASE)
        .extracting(Piece::content)
        .isEqualTo(saved.stream().map(Piece::content).toList());
  }

  /** Returns the id of its one segment. */
  private long fillOwn() {
    var opaque = new CollectionSpec(OWN, 0, 1, 1, List.of(), Map.of()).withSettings(Map.of());
    rig.call(new Call.Create(opaque, 0));
    rig.write(OWN, MB);
    return rig.state(OWN).current().pieces().getFirst().id();
  }

  /** Every kind of change that names a segment. Those without files are first. */
  private List<Change> changesOf(long segment) {
    List<Change.Input> input = List.of(new Change.Input(segment, ShardSet.of(0)));
    return List.of(
        new Change.Seal(List.of(), List.of(segment), List.of()),
        new Change.Compact(input, List.of(), false),
        new Change.Compact(input, List.of(ownFile()), false),
        new Change.Swap(segment, ownIndex()),
        new Change.Seal(
            List.of(), List.of(), List.of(new Reindex(segment, List.of(ownIndex()), List.of()))),
        new Change.Seal(List.of(ownFile()), List.of(segment), List.of()));
  }

  private Content ownFile() {
    return rig.content(OWN, ShardSet.of(0), 1, 100);
  }

  private Index ownIndex() {
    return new Index("deleted", new IndexSettings.Opaque(Map.of()), ownFile().rows());
  }

  private Call.Submit ofOwn(Change change) {
    return Call.Submit.of(rig.state(OWN).spec(), List.of(), change, true);
  }

  @ParameterizedTest
  @EnumSource
  void aDeleteByFilterSeeksItsMatchesAgain(Break kind) {
    CollectionSpec before = rig.state("shop").spec();
    goBack(kind, rig.log.image());

    assertThatThrownBy(() -> rig.call(deleteMatchedIn(before)))
        .hasFieldOrPropertyWithValue("code", ErrorCode.BACKLOG);
    assertThat(rig.call(deleteMatchedIn(rig.state("shop").spec())).repeated()).isFalse();
  }

  @ParameterizedTest
  @EnumSource
  void aPublishCannotExpectALostWrite(Break kind) {
    long lost = loseABatchOfADraft(kind, false);
    rig.write("shop", 1_000);
    assertConflict(publish(lost), "was lost");
  }

  @ParameterizedTest
  @EnumSource
  void aDraftThatWasFilledOnBothSidesIsNotPublished(Break kind) {
    loseABatchOfADraft(kind, true);
    rig.write(DRAFT, 1_000);
    assertConflict(publish(rig.status(DRAFT).saved()), "written since");
  }

  @ParameterizedTest
  @EnumSource
  void oneThatIsAsItCameBackIsPublishedOnceItIsChecked(Break kind) {
    loseABatchOfADraft(kind, true);
    rig.write("shop", 1_000);
    assertConflict(publish(null), "expect_saved");
    assertThat(await(publish(rig.status(DRAFT).saved())).change()).isGreaterThan(BASE);
  }

  @ParameterizedTest
  @EnumSource
  void aMoveOfItsCollectionBeforeItBeganIsNoBreakOfADraft(Break kind) {
    restoreAlone("shop", Restore.base(NOW_MS - 60_000));
    loseABatchOfADraft(kind, true);

    assertConflict(publish(null), "expect_saved");
    assertThat(await(publish(rig.status(DRAFT).saved())).change()).isGreaterThan(BASE);
  }

  @ParameterizedTest
  @EnumSource
  void aDraftFromAfterABreakOutlivesAChangeOfLeader(Break kind) {
    goBack(kind, rig.log.image());
    beginDraft(true);
    lead(new Catalog(rig.log.image()));

    rig.write(DRAFT, 1_000);
    assertThat(await(publish(null)).change()).isGreaterThan(BASE);
  }

  @ParameterizedTest
  @EnumSource
  void aDraftThatHasLostAllItsBatchesIsNotFilledFurther(Break kind) {
    await(guarded(new Call.CreateDraft("shop", DRAFT, null, false, false)));
    CatalogImage empty = rig.log.image();
    rig.write(DRAFT, 1_000);
    goBack(kind, empty);

    rig.write(DRAFT, 1_000);
    assertConflict(publish(rig.status(DRAFT).saved()), "written since");
  }

  @ParameterizedTest
  @EnumSource
  void aNewDraftsSavedIsNoLostWrite(Break kind) {
    goBack(kind, rig.log.image());
    await(guarded(new Call.CreateDraft("shop", DRAFT, null, true, true)));
    assertThat(await(publish(rig.status(DRAFT).saved())).change()).isGreaterThan(BASE);
  }

  @ParameterizedTest
  @EnumSource
  void aLaterBreakDoesNotHideThatADraftWasFilledOnBothSides(Break first) {
    loseABatchOfADraft(first, false);
    rig.write(DRAFT, 1_000);
    long last = rig.status(DRAFT).saved();
    CatalogImage withHole = rig.log.image();
    for (Break second : List.of(Break.BACKUP, Break.ARCHIVE, Break.FORCED, Break.OLD_DISKS)) {
      goBack(second, withHole, NOW_MS + 1_000);
      assertConflict(publish(last), "written since");
    }
  }

  @ParameterizedTest
  @EnumSource
  void aCheckedDraftThatNobodyHasWrittenOutlivesTwoBreaks(Break first) {
    loseABatchOfADraft(first, true);
    rig.write("shop", 1_000);
    goBack(Break.FORCED, rig.log.image(), NOW_MS + 1_000);
    assertThat(await(publish(rig.status(DRAFT).saved())).change()).isGreaterThan(BASE);
  }

  private void restoreAlone(String name, long base) {
    SavedCollection saved = SavedCollection.of(rig.log.image(), name).orElseThrow();
    rig.call(new Call.Drop(name));
    var catalog = new Catalog(rig.log.image());
    long id = Breaks.nextId(catalog);
    catalog.replay(saved.as(name, id, file -> id + file.substring(1)).into(catalog, base));
    lead(catalog);
  }

  private long loseABatchOfADraft(Break kind, boolean copy) {
    beginDraft(copy);
    CatalogImage kept = rig.log.image();
    rig.write(DRAFT, 1_000);
    long lost = rig.status(DRAFT).saved();
    goBack(kind, kept);
    return lost;
  }

  private void beginDraft(boolean copy) {
    await(guarded(new Call.CreateDraft("shop", DRAFT, null, copy, true)));
    rig.write(DRAFT, 1_000);
  }

  private void goBack(Break kind, CatalogImage to) {
    goBack(kind, to, NOW_MS);
  }

  private void goBack(Break kind, CatalogImage to, long nowMs) {
    long base = Restore.base(nowMs);
    var empty = new Catalog();
    empty.replay(new CatalogRecord.LevelRaised(to.level()));
    CatalogImage fresh = empty.image();
    lead(
        switch (kind) {
          case BACKUP -> new Catalog(Restore.into(fresh, to, base));
          case ARCHIVE -> InPlaceRestore.into(fresh, to, base);
          case FORCED -> Breaks.forced(to, base);
          case OLD_DISKS -> {
            var catalog = new Catalog(to);
            catalog.apply(Breaks.skip(to, nowMs));
            yield catalog;
          }
        });
  }

  private void lead(Catalog catalog) {
    int files = rig.files;
    rig = new Rig(catalog);
    rig.files = files;
    rig.addNodes(1, 1_000 * MB);
    rig.pass(2_000);
  }

  private ToPeer.Work someWork() {
    return new ToPeer.Work(rig.log.term(), 1, new Job.Delete(List.of()));
  }

  private Content output() {
    return rig.content("shop", ShardSet.of(0), 10, 1_000);
  }

  private Change compaction(String name, List<Content> outputs) {
    long input = rig.state(name).current().pieces().getFirst().id();
    return new Change.Compact(List.of(new Change.Input(input, ShardSet.of(0))), outputs, false);
  }

  private Call.Append deleteMatchedIn(CollectionSpec spec) {
    var matched = new Call.Matched(spec.id(), 1, spec.history());
    return Call.Append.of(
        rig.state("shop").spec(),
        new Call.Write("delete", 0, rig.log.token(), null, matched),
        List.of(new ShardLines(0, new byte[10], 1, 1, 0, 0)));
  }

  private Call<Call.Published> publish(@Nullable Long expected) {
    return guarded(new Call.Publish("shop", DRAFT, expected, 0.0, false, true));
  }

  private <R> R await(Call<R> call) {
    var reply = new CompletableFuture<R>();
    rig.offer(call, reply::complete, reply::completeExceptionally);
    rig.pass(3_000);
    assertThat(reply).isCompleted();
    return reply.join();
  }

  private <R> Call<R> guarded(Call<R> call) {
    return new Call.Guarded<>(call, "call" + ++calls, rig.log.token());
  }

  private void assertConflict(Call<?> call, String words) {
    assertThatThrownBy(() -> rig.call(call))
        .hasFieldOrPropertyWithValue("code", ErrorCode.CONFLICT)
        .hasMessageContaining(words);
  }
}
