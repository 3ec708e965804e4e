package dev.tidemark.core.planner;

import static dev.tidemark.core.planner.Rig.MB;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.RecordBatch;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.upgrade.Upgrader;
import dev.tidemark.model.Change;
import dev.tidemark.model.Content;
import dev.tidemark.model.FileName;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import java.util.List;

/** Writes a log as an earlier release did, and then starts this one on it. */
final class OlderCatalog {
  private final Catalog catalog = new Catalog();
  private final int format;
  private int files;

  OlderCatalog(int format) {
    this.format = format;
  }

  void log(CatalogRecord... records) {
    Upgrader.apply(catalog, new RecordBatch(catalog.position(), List.of(records)), format);
  }

  /** Saves one line, which is an edit or not. */
  Content save(String collection, int edits) {
    Content content = content(collection, edits);
    log(
        new CatalogRecord.Saved(
            collection, new Change.Seal(List.of(content)), List.of(), 0, List.of()));
    return content;
  }

  Content content(String collection, int edits) {
    long id = state(collection).spec().id();
    String file = new FileName(id, catalog.uploadEpoch(), "old" + ++files).toString();
    return new Content(
        ShardSet.of(0), 1, edits, new StoredObject(file, 0, 100, 0), List.of(), edits);
  }

  CollectionState state(String collection) {
    return catalog.collection(collection).orElseThrow();
  }

  Rig upgrade() {
    return upgrade(Long.MAX_VALUE);
  }

  /** Its node loads no version from this one on. */
  Rig upgrade(long loadsBefore) {
    Upgrader.conversion(catalog).ifPresent(batch -> Upgrader.apply(catalog, batch, 5));
    assertThat(Upgrader.conversion(catalog)).as("a second conversion").isEmpty();
    var rig = new Rig(catalog);
    rig.logStalls = true;
    rig.addNodes(1, 100_000 * MB);
    rig.nodes.get("n1").loadsBefore = loadsBefore;
    rig.logStalls = false;
    rig.pass(5_000);
    return rig;
  }
}
