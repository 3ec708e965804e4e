package dev.tidemark.core.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.Transfer;
import dev.tidemark.core.catalog.collection.Waiting;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.core.protocol.Job;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.known.KnownBug;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.Piece;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A draft that 0.4.0 began is carried over by this release's rules, or refused. */
class OlderDraftsTest {
  private static final String DRAFT = "shop/x";

  private final OlderCatalog old = new OlderCatalog(3);

  OlderDraftsTest() {
    old.log(new CatalogRecord.Created(spec("shop", 1, FieldType.DATE)));
    old.save("shop", 1);
  }

  private static CollectionSpec spec(String name, int shards, FieldType type) {
    return new CollectionSpec(name, 0, shards, 1, List.of(Field.of("day", type)), Map.of());
  }

  private void deleteByFilter(int times) {
    for (int n = 0; n < times; n++) {
      old.save("shop", 1);
      old.log(new CatalogRecord.Followed(DRAFT, Map.of(), true));
    }
  }

  private static List<Transfer.Kind> jobsOfPublish(Rig rig) {
    var publish = new Call.Publish("shop", DRAFT, null, 0.0, false, true);
    rig.offer(new Call.Guarded<>(publish, "key", rig.log.token()), _ -> {}, _ -> {});
    rig.pass(1_000);
    return jobs(rig);
  }

  private static List<Transfer.Kind> jobs(Rig rig) {
    return rig.state(DRAFT).sealsBehindNext().stream()
        .map(Waiting.Seal::transfer)
        .filter(Objects::nonNull)
        .map(Transfer::kind)
        .toList();
  }

  private static Optional<String> obstacle(Rig rig) {
    CollectionState draft = rig.state(DRAFT);
    return draft.draft().obstacle(rig.state("shop"));
  }

  /** It laid the old revisions on last, and had two jobs for each delete. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEmptyOneIsCarriedAgain(boolean triedBefore) {
    old.log(new CatalogRecord.Drafted(spec(DRAFT, 1, FieldType.DATE), false, false));
    deleteByFilter(20);
    if (triedBefore) {
      old.log(new CatalogRecord.Carried(DRAFT, true, false, false));
    }
    assertThat(jobsOfPublish(old.upgrade()))
        .containsExactly(Transfer.Kind.TOMBSTONES, Transfer.Kind.REPLAYED);
  }

  /** It ran the delete by its own type, under which the filter may pass other rows. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEmptyOneThatFollowsAndWidensAFieldIsCarriedAgain(boolean triedBefore) {
    old.log(new CatalogRecord.Dropped("shop"));
    old.log(new CatalogRecord.Created(spec("shop", 1, FieldType.LONG)));
    old.log(new CatalogRecord.Drafted(spec(DRAFT, 1, FieldType.DOUBLE), false, true));
    deleteByFilter(1);
    old.log(new CatalogRecord.Carried(DRAFT, triedBefore, false, false));
    Rig rig = old.upgrade();

    assertThat(jobsOfPublish(rig)).containsExactly(Transfer.Kind.REPLAYED);
    Transfer replay = rig.state(DRAFT).sealsBehindNext().getLast().transfer();
    assertThat(replay.spec().fields()).containsExactly(Field.of("day", FieldType.LONG));
    assertThat(obstacle(rig)).isEmpty();
  }

  @Test
  void aCopyTakesTheOutcomeOfEachDeleteAndNotItsLines() {
    old.log(new CatalogRecord.Drafted(spec(DRAFT, 1, FieldType.DATE), true, false));
    deleteByFilter(2);
    old.log(new CatalogRecord.Carried(DRAFT, false, false, false));
    assertThat(jobsOfPublish(old.upgrade()))
        .containsExactly(Transfer.Kind.CARRIED, Transfer.Kind.CARRIED);
  }

  @Test
  void aFollowingCopyWithNoWritesOfItsOwnIsCopiedAgain() {
    old.log(new CatalogRecord.Drafted(spec(DRAFT, 2, FieldType.KEYWORD), true, true));
    deleteByFilter(2);
    Rig rig = old.upgrade();

    assertThat(jobs(rig)).containsExactly(Transfer.Kind.COPY);
    assertThat(rig.state(DRAFT).spec().hasLayoutOf(spec(DRAFT, 2, FieldType.KEYWORD))).isTrue();
    assertThat(rig.state(DRAFT).draft().isAsNew(rig.state("shop"))).isTrue();
  }

  @Test
  void aBlockedOneIsPublishedByDiscarding() {
    draftThatFollows();
    follow(Map.of("feed", 2L));
    Content own = old.save(DRAFT, 0);
    convert(follow(Map.of("feed", 3L)));

    Rig rig = publishBlocked();
    assertThat(served(rig)).containsExactly(own);
    assertThat(rig.state("shop").sources()).isEmpty();
  }

  @Test
  void itKeepsTheWritesBeforeTheBlockedOne() {
    draftThatFollows();
    Content converted = convert(follow(Map.of()));
    follow(Map.of());
    follow(Map.of());
    Content own = old.save(DRAFT, 0);

    assertThat(served(publishBlocked())).containsExactly(converted, own);
  }

  @Test
  void itIsRefusedIfItsPositionBeforeThatWriteIsNotKnown() {
    draftThatFollows();
    convert(follow(Map.of("feed", 1L)));
    follow(Map.of("feed", 2L));

    assertThatThrownBy(this::publishBlocked).hasMessageContaining("make the draft again");
  }

  @Test
  void orIfItsOwnWriteMayHaveBeenMergedWithOneToGiveUp() {
    mergeOwnWriteBehindBlockedOne();

    assertThatThrownBy(this::publishBlocked).hasMessageContaining("make the draft again");
  }

  @Test
  @KnownBug(
      id = "ROW-37",
      limit = "upgrading.md#damage-that-earlier-releases-did",
      fails = "make the draft again")
  void oneWhoseWritesWereMergedIsPublishedToo() {
    mergeOwnWriteBehindBlockedOne();

    assertThat(served(publishBlocked())).isNotEmpty();
  }

  private void mergeOwnWriteBehindBlockedOne() {
    draftThatFollows();
    follow(Map.of());
    convert(follow(Map.of()));
    old.save(DRAFT, 0);
    List<Waiting.Seal> seals = old.state(DRAFT).sealsBehindNext();
    fold(seals.subList(seals.size() - 2, seals.size()));
  }

  private void draftThatFollows() {
    old.log(new CatalogRecord.Drafted(spec(DRAFT, 1, FieldType.LONG), true, true));
  }

  private Waiting.Seal follow(Map<String, Long> positions) {
    old.save("shop", 0);
    old.log(new CatalogRecord.Followed(DRAFT, positions, false));
    return old.state(DRAFT).sealsBehindNext().getLast();
  }

  private Content convert(Waiting.Seal seal) {
    return fold(List.of(seal));
  }

  private Content fold(List<Waiting.Seal> seals) {
    Content output = old.content(DRAFT, 0);
    List<Long> inputs = seals.stream().flatMap(it -> it.pieces().stream()).map(Piece::id).toList();
    var fold = new Change.Fold(inputs, List.of(output));
    old.log(new CatalogRecord.Saved(DRAFT, fold, List.of(), 0, List.of()));
    return output;
  }

  /** Upgrades, fails every conversion of a write, and publishes with discard_changes. */
  private Rig publishBlocked() {
    Rig rig = old.upgrade();

    failConversions(rig);
    publishDiscarding(rig, "key");
    return rig;
  }

  private static void failConversions(Rig rig) {
    var worker = new FakeWorker(rig);
    worker.work(1_000, Job.Convert.class);
    for (ToPeer.Work work : List.copyOf(worker.running)) {
      if (work.job() instanceof Job.Convert job && job.whole()) {
        var copied = new Change.Fold(job.inputs().stream().map(Piece::id).toList(), List.of());
        rig.call(rig.submit(DRAFT, copied));
      } else if (work.job() instanceof Job.Convert) {
        rig.planner.receive("w", new FromPeer.JobEnded(work.term(), work.id(), "no", null, true));
      }
    }
  }

  private static void publishDiscarding(Rig rig, String key) {
    var publish = new Call.Publish("shop", DRAFT, null, 0.0, true, true);
    var refusals = new ArrayList<String>();
    rig.offer(
        new Call.Guarded<>(publish, key, rig.log.token()),
        _ -> {},
        why -> refusals.add(why.getMessage()));
    rig.pass(3_000);
    assertThat(refusals).isEmpty();
    assertThat(rig.log.collection(DRAFT)).isEmpty();
  }

  private static List<Content> served(Rig rig) {
    return rig.state("shop").current().pieces().stream().map(Piece::content).toList();
  }

  @Test
  void oneWithWritesOfItsOwnAndEditsOfItsCollectionIsPublishedOnlyByDiscarding() {
    old.log(new CatalogRecord.Drafted(spec(DRAFT, 1, FieldType.DATE), true, true));
    deleteByFilter(1);
    Content own = old.save(DRAFT, 0);
    Rig rig = old.upgrade();
    assertThat(obstacle(rig)).isPresent();

    publishDiscarding(rig, "key");
    assertThat(served(rig)).contains(own);
  }

  @Test
  void aCopyOf030KeepsItsRowsAndFollowsNoMore() {
    var older = new OlderCatalog(2);
    older.log(new CatalogRecord.Created(spec("shop", 1, FieldType.DATE)));
    older.log(new CatalogRecord.Drafted(spec(DRAFT, 1, FieldType.DATE), true, true));
    Content followed = older.save("shop", 0);
    older.log(new CatalogRecord.Followed(DRAFT, Map.of(), false));
    Content own = older.save(DRAFT, 0);
    Rig rig = older.upgrade();
    rig.write("shop", 100);
    assertThat(rig.state(DRAFT).draft().overrun()).as("what tells 0.6.0 so").isTrue();
    assertThat(obstacle(rig)).get().asString().contains("from before 0.4.0");

    publishDiscarding(rig, "key");
    assertThat(served(rig)).containsExactly(followed, own);
  }
}
