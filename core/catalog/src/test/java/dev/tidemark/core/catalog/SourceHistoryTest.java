package dev.tidemark.core.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.catalog.collection.Sources;
import dev.tidemark.core.catalog.history.SavedCollection;
import dev.tidemark.core.catalog.upgrade.Upgrader;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.ShardLines;
import dev.tidemark.model.SourceHistory;
import dev.tidemark.model.SourcePosition;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SourceHistoryTest {
  private static final CollectionSpec SHOP =
      new CollectionSpec("shop", 0, 1, 1, List.of(), Map.of());

  private static final CatalogRecord CHECKPOINT =
      new CatalogRecord.Checkpointed("shop", "good", 99);
  private static final CatalogRecord ROLLBACK = new CatalogRecord.RolledBack("shop", "good");
  private static final CatalogRecord DROP = new CatalogRecord.Dropped("shop");

  private final Catalog catalog = new Catalog();

  @BeforeEach
  void create() {
    catalog.replay(new CatalogRecord.Created(SHOP));
  }

  @Test
  void aMarkGoesBackWithItsPositionAndTheFurthestStays() {

    write("feed=1; mark=4294967295");
    catalog.replay(CHECKPOINT);
    write("feed=5; mark=50");
    catalog.replay(ROLLBACK);
    write("feed=3; mark=30");
    catalog.replay(ROLLBACK);

    assertThat(Sources.positions(catalog.get("shop").sources())).isEqualTo(Map.of("feed", 1L));
    assertThat(history().marks()).isEqualTo(Map.of("feed", 4294967295L));
    assertThat(history().furthest()).isEqualTo(Map.of("feed", 5L));

    write("feed=5");
    assertThat(history().marks()).isEmpty();
    assertThat(history().furthest()).isEmpty();
  }

  @Test
  void aWriteIsRefusedUnderAnotherHistoryThoughItsOwnPositionHasNotMoved() {

    catalog.replay(CHECKPOINT);
    refusesAWriteFromBefore(ROLLBACK);
    refusesAWriteFromBefore(new CatalogRecord.NumbersSkipped(1_000));
    refusesAWriteFromBefore(DROP, new CatalogRecord.Created(SHOP));
  }

  private void refusesAWriteFromBefore(CatalogRecord... records) {
    long before = history().id();
    List.of(records).forEach(catalog::replay);
    assertThatThrownBy(() -> write(before + "=1; after=0; history=" + before))
        .hasMessageContaining("another history");
    write(before + "=1; after=0; history=" + history().id());
  }

  @Test
  void afterARollbackAtFeatureLevel1TheHistorySaysThatItDoesNotKnow() {

    catalog.replay(CHECKPOINT);
    write("feed=1");
    Upgrader.apply(catalog, new RecordBatch(0, List.of(ROLLBACK)), 5);
    assertThat(catalog.get("shop").furthest()).isNull();

    catalog.replay(ROLLBACK);
    assertThat(history().furthest()).isNull();
  }

  @Test
  void norCanARestoredCollectionSayHowFarItHadCome() {

    SavedCollection saved = SavedCollection.of(catalog.image(), "shop").orElseThrow();
    catalog.replay(DROP);
    catalog.replay(saved.into(catalog, 1_000));

    assertThat(history().furthest()).isNull();
  }

  private SourceHistory history() {
    return Sources.historyOf(new Catalog(catalog.image()).get("shop"));
  }

  private void write(String header) {
    var lines = List.of(new ShardLines(0, new byte[1], 1, 0, 0, 0));
    var position = SourcePosition.parse(header);
    Sources.check(catalog.get("shop"), position);
    Map<String, Long> reached = Sources.of(List.of(new Call.Write(header, 0, null, position)));
    catalog.replay(
        new CatalogRecord.Appended(
            "shop", lines, 0, new CatalogRecord.Write(header.hashCode(), 1, null), reached));
  }
}
