package dev.tidemark.core.planner.status;

import dev.tidemark.model.CollectionSpec;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The latest view of every collection and draft. Only the lister's thread may touch it. */
final class ViewTable {

  /** Without the drafts. */
  private final NavigableMap<String, CollectionView> byName = new TreeMap<>();

  /** Those that are not {@link CollectionView#isQuiet quiet}, by id. */
  private final Map<Long, CollectionView> active = new TreeMap<>();

  void put(CollectionView view) {
    CollectionSpec spec = view.catalog().spec();
    if (!view.isDraft()) {
      byName.put(spec.name(), view);
    }
    active.compute(spec.id(), (_, _) -> view.isQuiet() ? null : view);
  }

  /** Another collection may have its name by now. */
  void remove(CollectionSpec dropped) {
    byName.computeIfPresent(
        dropped.name(), (_, view) -> view.catalog().spec().id() == dropped.id() ? null : view);
    active.remove(dropped.id());
  }

  /** It holds until this table next changes. */
  CellView read(CellView.Totals totals) {
    return new CellView(totals, List.copyOf(active.values()), byName);
  }
}
