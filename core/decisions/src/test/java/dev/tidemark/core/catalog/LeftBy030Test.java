package dev.tidemark.core.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tidemark.known.KnownBug;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.Index;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.Piece;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What release 0.3.0 saved, or its pipelines still send. */
class LeftBy030Test {
  private static final Content BY_030 =
      new Content(
          ShardSet.of(0),
          1,
          0,
          new StoredObject("1/0-f", 0, 100, 0),
          List.of(
              new Index(
                  "title",
                  new IndexSettings.Text("folded"),
                  new StoredObject("1/0-f", 100, 100, 0))));

  private final Catalog catalog = new Catalog();

  LeftBy030Test() {
    catalog.replay(
        new CatalogRecord.Created(
            new CollectionSpec(
                "shop",
                0,
                1,
                1,
                List.of(Field.of("title", FieldType.TEXT)),
                Map.of("title", new IndexSettings.Text("folded", 2)))));
  }

  private CollectionState shop() {
    return catalog.collection("shop").orElseThrow();
  }

  @Test
  @KnownBug(id = "STORE-10", fails = "the write behind the blocked rollback")
  void theWayOutOfABlockedRollbackKeepsTheWritesBehindIt() {
    var seal = new Change.Seal(List.of(BY_030));
    List<CatalogRecord> records =
        List.of(
            new CatalogRecord.Checkpointed("shop", "lost", Checkpoint.NEVER),
            new CatalogRecord.Checkpointed("shop", "good", Checkpoint.NEVER),
            new CatalogRecord.RolledBack("shop", "lost"),
            new CatalogRecord.Saved("shop", seal, List.of(), 0, List.of(), Map.of(), null));
    catalog.apply(new Batch(catalog.position(), records), 2);

    catalog.replay(new CatalogRecord.RolledBack("shop", "good"));

    assertThat(SavedRows.of(shop()).pieces().stream().map(Piece::content))
        .as("the write behind the blocked rollback")
        .contains(BY_030);
  }

  @Test
  @KnownBug(id = "STORE-10", fails = "the index settings of title have changed")
  void itsPipelineCanSealForAFieldThatALaterReleaseMade() {
    assertThatCode(() -> ChangeRules.check(catalog, shop(), new Change.Seal(List.of(BY_030))))
        .doesNotThrowAnyException();
  }
}
