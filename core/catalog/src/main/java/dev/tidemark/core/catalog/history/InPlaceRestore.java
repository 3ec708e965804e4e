package dev.tidemark.core.catalog.history;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.Registration;
import dev.tidemark.core.catalog.collection.CollectionState;
import java.util.List;

/**
 * What a restore from the archive adds to a {@link Restore}. The old cluster's nodes may still run,
 * with their copies and their clients' tokens. To them it is a {@linkplain Breaks break} like any
 * other, so every copy stays where it was.
 */
public final class InPlaceRestore {
  private InPlaceRestore() {}

  /** As {@link Restore#into}, for an image that {@code Provenance.succeeds} some cluster. */
  public static Catalog into(CatalogImage live, CatalogImage archived, long base) {
    var catalog = new Catalog(Restore.into(live, archived, base));
    catalog.revisions().resume(archived, base);
    if (live.provenance().store() == 0) {
      catalog.replay(new CatalogRecord.StoreMarked(archived.provenance().store()));
    }
    List<Registration> awaited =
        archived.nodes().stream().filter(node -> catalog.node(node.info().id()).isEmpty()).toList();
    boolean allNodesAreNew = !live.nodes().isEmpty() && awaited.size() == archived.nodes().size();
    if (!allNodesAreNew) {
      awaited.forEach(node -> catalog.replay(new CatalogRecord.NodeSet(node)));
      for (CollectionState state : archived.collections()) {
        catalog.replay(new CatalogRecord.Placed(state.spec().name(), state.placement()));
      }
    }
    return catalog;
  }
}
