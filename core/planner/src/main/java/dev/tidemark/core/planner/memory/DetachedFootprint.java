package dev.tidemark.core.planner.memory;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.Receipts;
import dev.tidemark.core.catalog.RecordBatch;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.Placement;
import dev.tidemark.core.output.OutputBuffer;
import dev.tidemark.core.planner.state.PlannerSettings;
import dev.tidemark.core.planner.state.PlannerState;
import dev.tidemark.core.planner.state.ReplicaSet;
import dev.tidemark.core.protocol.ToPeer;
import java.util.List;

/**
 * Weighs a collection that the catalog does not have yet. It is put in a planner of its own that
 * reaches nobody, so that its tail and its patches count by the {@link Footprint}'s one set of
 * rules.
 */
public final class DetachedFootprint {
  private DetachedFootprint() {}

  /** The result may be used by any one thread at a time. */
  public static Need needOf(CollectionState state) {
    String name = state.spec().name();
    var catalog = new Catalog(CatalogImage.EMPTY.cut(List.of(state), Receipts.Image.EMPTY));
    catalog.replay(new CatalogRecord.Placed(name, Placement.NONE));
    var output = new OutputBuffer(new Nowhere(), catalog);
    var planner = new PlannerState(catalog, PlannerSettings.DEFAULTS, output, _ -> {});
    return new Footprint(new ReplicaSet(planner, name)).toWake();
  }

  private static final class Nowhere implements OutputBuffer.Io {
    @Override
    public void append(RecordBatch batch) {}

    @Override
    public void confirm() {}

    @Override
    public void send(String peer, ToPeer message) {}
  }
}
