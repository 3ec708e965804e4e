package dev.tidemark.core.catalog.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.RecordBatch;
import dev.tidemark.core.catalog.collection.Checkpoint;
import dev.tidemark.core.catalog.collection.Waiting;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.FeatureLevels;
import dev.tidemark.model.FileName;
import dev.tidemark.model.NumberedKey;
import dev.tidemark.model.Piece;
import dev.tidemark.model.ShardLines;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The differences of feature level 1 that no sample of {@code EveryCutTest} has. */
class OldReplayTest {
  private static final CollectionSpec SHOP =
      new CollectionSpec("shop", 0, 1, 1, List.of(), Map.of());

  private final Catalog catalog = new Catalog();
  private int files;

  @ParameterizedTest
  @CsvSource({"1, true", "2, false"})
  void aScopedWritersFloorWasTheClusters(int level, boolean shared) {
    var write = new CatalogRecord.Write(1, 7, new NumberedKey("w", 0, 0), true);
    var lines = List.of(new ShardLines(0, new byte[1], 1, 0, 0, 0));
    log(
        new CatalogRecord.LevelRaised(level),
        new CatalogRecord.Created(SHOP),
        new CatalogRecord.Appended("shop", lines, 0, write, Map.of()));

    assertThat(catalog.image().receipts().windows())
        .singleElement()
        .matches(window -> window.writer().equals("w") == shared);
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "2, 0"})
  void aSealThatACompactionHadJoinedWithOthersStayedWithdrawable(int level, int withdrawable) {
    CollectionSpec opaque = SHOP.withSettings(Map.of());
    log(
        new CatalogRecord.LevelRaised(level),
        new CatalogRecord.Created(opaque),
        saved("shop", new Change.Seal(List.of(content()))),
        new CatalogRecord.NextChosen("shop", List.of(1L)),
        new CatalogRecord.Promoted("shop", null),
        saved("shop", new Change.Seal(List.of(content()))),
        new CatalogRecord.Drafted(opaque.named("shop/copy"), true, true));
    List<Change.Input> both =
        edition().pieces().stream().map(it -> new Change.Input(it.id(), it.shards())).toList();

    log(
        saved("shop/copy", new Change.Compact(both, List.of(content()), false)),
        new CatalogRecord.Positioned("shop/copy"));

    assertThat(edition().segments()).hasSize(1);
    assertThat(edition().transfer().withdrawable()).hasSize(withdrawable);
  }

  @Test
  void aSpillMovedTheLoggedSegmentsOfOneCheckpointToOneFile() {
    log(
        new CatalogRecord.LevelRaised(FeatureLevels.SECOND),
        new CatalogRecord.Created(SHOP),
        saved("shop", new Change.Seal(List.of(logged(3), content(), logged(5)))),
        new CatalogRecord.Checkpointed("shop", "first", Checkpoint.NEVER),
        new CatalogRecord.Checkpointed("shop", "second", Checkpoint.NEVER),
        new CatalogRecord.Spilled("shop", "first", "1/0-spill"));

    List<Checkpoint> kept = catalog.collection("shop").orElseThrow().checkpoints();
    assertThat(kept).extracting(Checkpoint::name).containsExactly("first", "second");
    assertThat(Piece.objectsOf(kept.getFirst().rows().pieces()))
        .noneMatch(StoredObject::inLog)
        .extracting(StoredObject::toString)
        .containsExactly("1/0-spill@0+3", "1/0-f1@0+100", "1/0-spill@3+5");
    assertThat(Piece.objectsOf(kept.getLast().rows().pieces())).anyMatch(StoredObject::inLog);
  }

  private static Content logged(int bytes) {
    var rows = new StoredObject("1/0-log" + bytes, 0, bytes, 0, new byte[bytes]);
    return new Content(ShardSet.of(0), 1, 0, rows, List.of(), 0);
  }

  private void log(CatalogRecord... records) {
    Upgrader.apply(catalog, new RecordBatch(catalog.position(), List.of(records)), 5);
  }

  private static CatalogRecord saved(String collection, Change change) {
    return new CatalogRecord.Saved(collection, change, List.of(), 0, List.of());
  }

  private Content content() {
    var rows = new StoredObject(new FileName(1, 0, "f" + ++files).toString(), 0, 100, 0);
    return new Content(ShardSet.of(0), 1, 0, rows, List.of(), 0);
  }

  private Waiting.Seal edition() {
    return catalog.collection("shop/copy").orElseThrow().opening();
  }
}
