package dev.tidemark.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.coordinator.disk.Format;
import dev.tidemark.coordinator.log.ReplicatedState;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.ReceiptBucket;
import dev.tidemark.core.catalog.RecordBatch;
import dev.tidemark.core.catalog.StagedReceipts;
import dev.tidemark.core.catalog.collection.SavedRows;
import dev.tidemark.core.catalog.history.Restore;
import dev.tidemark.core.catalog.upgrade.Upgrader;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.FeatureLevels;
import dev.tidemark.store.ObjectStore;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.LongPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CatalogReplicaTest {
  static void copyBySnapshot(CatalogReplica from, CatalogReplica to) throws IOException {
    ReplicatedState.Captured state = from.capture().get();
    var rest = new ByteArrayOutputStream();
    state.rest().writeTo(rest);
    to.restore(state.logs(), new ByteArrayInputStream(rest.toByteArray()));
  }

  @Test
  void stagedReceiptsCountOnlyOnceTheirOwnRestoreHasAllOfThem() throws IOException {
    var old = new Catalog();
    old.replay(new CatalogRecord.Called(1, List.of(), 7, 0));
    old.replay(new CatalogRecord.Called(2, List.of(), 8, 0));
    List<ReceiptBucket.Image> buckets = old.image().receipts().table();
    var member = new CatalogReplica(_ -> {});
    BiPredicate<Long, Integer> stage =
        (attempt, bucket) ->
            member.apply(
                Format.encode(
                    new LogEntry.ReceiptsStaged(
                        new StagedReceipts(attempt, List.of(buckets.get(bucket))))));
    LongPredicate restore =
        attempt ->
            member.apply(
                Format.encodeSharing(
                    new LogEntry.Restored(StagedReceipts.restOf(old.image()), 1_000, attempt, 2)));

    assertThat(stage.test(5L, 1) && stage.test(6L, 0)).isTrue();
    assertThat(restore.test(6)).isFalse();
    copyBySnapshot(member, member);
    assertThat(stage.test(6L, 1)).isTrue();
    assertThat(restore.test(5)).isFalse();
    assertThat(member.receipts()).isZero();

    assertThat(restore.test(6)).isTrue();
    assertThat(stage.test(5L, 0)).isFalse();
    assertThat(member.image().receipts()).isEqualTo(old.image().receipts());
  }

  @Test
  void theSummaryChangesWithEachBatchAndSurvivesASnapshot(@TempDir Path dir) throws IOException {
    var shop = new Shop(ObjectStore.open(dir.toString()));
    for (String name : new String[] {"first", "second"}) {
      shop.create(name);
      shop.seal(name);
      shop.promote(name);
    }
    var replica = new CatalogReplica(_ -> {});
    var summaries = new ArrayList<Long>();
    for (RecordBatch batch : shop.batches) {
      assertThat(replica.apply(Format.encode(new LogEntry.Planned(batch)))).isTrue();
      summaries.add(replica.summary());
    }
    assertThat(summaries).doesNotHaveDuplicates();

    var other = new CatalogReplica(_ -> {});
    copyBySnapshot(replica, other);
    assertThat(other.summary()).isEqualTo(summaries.getLast());
  }

  @Test
  void fromTheSecondLevelOnItTellsApartCatalogsWithTheSameCounters(@TempDir Path dir)
      throws IOException {
    var shop = new Shop(ObjectStore.open(dir.toString()));
    shop.create("shop");
    shop.seal("shop");
    List<CatalogRecord> differences =
        List.of(
            new CatalogRecord.NextAbandoned("shop"),
            new CatalogRecord.RewriteOrdered("shop"),
            new CatalogRecord.Checkpointed("shop", "good", 0),
            new CatalogRecord.Checkpointed("shop", "bad", 0),
            new CatalogRecord.Redefined("shop", shop.state("shop").spec().withCopies(7)),
            new CatalogRecord.EpochStarted(),
            new CatalogRecord.StoreStamped(5),
            CatalogRecord.Called.NEXT_REVISION);

    for (int level : List.of(FeatureLevels.FIRST, FeatureLevels.SECOND)) {
      var summaries = new HashSet<Long>();
      for (CatalogRecord difference : differences) {
        var replica = new CatalogReplica(_ -> {});
        replica.restore(Map.of(), new ByteArrayInputStream(Format.pack(shop.image())));
        var batch =
            new RecordBatch(
                replica.position(), List.of(new CatalogRecord.LevelRaised(level), difference));
        assertThat(replica.apply(Format.encode(new LogEntry.Planned(batch)))).isTrue();
        summaries.add(replica.summary());
      }
      assertThat(summaries).hasSize(level == FeatureLevels.FIRST ? 1 : differences.size());
    }
  }

  /** At level 1 a break keeps their ids, so a pipeline's change from before it would still pass. */
  @Test
  void aForcedStartOnALogOfLevel1GivesAnOwnEnginesSegmentsNewIds(@TempDir Path dir)
      throws IOException {
    var shop = new Shop(ObjectStore.open(dir.toString()));
    var own = new CollectionSpec("own", 0, 2, 1, List.of(), Map.of()).withSettings(Map.of());
    shop.apply(new CatalogRecord.Created(own));
    shop.seal("own");
    var replica = new CatalogReplica(_ -> {});
    replica.restore(Map.of(), new ByteArrayInputStream(Format.pack(shop.image())));
    assertThat(replica.level()).isEqualTo(FeatureLevels.FIRST);

    assertThat(replica.apply(replica.forcing(1_000_000))).isTrue();

    assertThat(replica.hasForked(1_000_000)).isTrue();
    assertThat(SavedRows.of(replica.image().collections().getFirst()).pieces())
        .isNotEmpty()
        .allMatch(piece -> piece.id() > 1_000_000);
  }

  @Test
  void membersThatAnEarlierUpgradeLeftApartInADraftOfFormat2StillAgree(@TempDir Path dir)
      throws IOException {
    var shop = new Shop(ObjectStore.open(dir.toString()));
    shop.create("shop");
    var drafted = new CatalogRecord.Drafted(shop.state("shop").spec().named("shop/a"), true, true);
    assertThat(
            Upgrader.apply(
                shop.catalog, new RecordBatch(shop.catalog.position(), List.of(drafted)), 2))
        .isTrue();
    var readFromSnapshot = new Catalog(shop.image());
    var replayedBy050 = new Catalog(shop.image());
    shop.seal("shop/a");
    assertThat(Upgrader.apply(readFromSnapshot, shop.batches.getLast(), 2)).isTrue();
    assertThat(Upgrader.apply(replayedBy050, shop.batches.getLast(), 4)).isTrue();

    assertThat(replayedBy050.image()).isNotEqualTo(readFromSnapshot.image());
    assertThat(CatalogDigest.of(replayedBy050.image()))
        .isEqualTo(CatalogDigest.of(readFromSnapshot.image()));
  }

  @Test
  void aBreakTakesEffectOnceEvenIfItsClockIsBehindTheCatalogsNumbers() {
    long restored = Restore.base(1_800_000_000_000L);
    long behind = restored - Restore.base(600_000);
    var replica = new CatalogReplica(_ -> {});
    replica.apply(Format.encodeSharing(new LogEntry.Restored(CatalogImage.EMPTY, restored, 0, 0)));

    replica.apply(Format.encode(new LogEntry.Forced(behind)));
    long resumed = replica.image().term();
    replica.apply(Format.encode(new LogEntry.Forced(behind)));

    assertThat(resumed).as("past a million lost changes").isGreaterThan(restored + 1_000_000);
    assertThat(replica.image().term()).isEqualTo(resumed);
  }
}
