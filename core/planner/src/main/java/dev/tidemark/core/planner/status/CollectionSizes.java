package dev.tidemark.core.planner.status;

import dev.tidemark.core.catalog.FileUse;
import dev.tidemark.core.catalog.UsageTotals;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.NamePage;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.DraftName;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.status.CollectionUsage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** What a page of collections take of the nodes' memory and of the store, with their drafts. */
record CollectionSizes(List<Size> collections) {

  record Size(CollectionSpec spec, long memoryBytes, long storeBytes) {}

  static CollectionSizes of(CellView cell, NamePage page) {
    Map<String, List<CollectionView>> drafts =
        cell.active().stream()
            .filter(CollectionView::isDraft)
            .collect(
                Collectors.groupingBy(draft -> DraftName.owner(draft.catalog().spec().name())));
    var sizes = new ArrayList<Size>();
    for (CollectionView owner : page.of(cell.byName())) {
      CollectionSpec spec = owner.catalog().spec();
      var kin = new ArrayList<>(drafts.getOrDefault(spec.name(), List.of()));
      kin.add(owner);
      sizes.add(
          new Size(
              spec, kin.stream().mapToLong(CollectionView::memoryBytes).sum(), storeBytes(kin)));
    }
    return new CollectionSizes(sizes);
  }

  private static long storeBytes(List<CollectionView> kin) {
    return kin.stream()
        .flatMap(view -> FileUse.needed(view.catalog()).stream())
        .distinct()
        .mapToLong(StoredObject::length)
        .sum();
  }

  Call.Usages with(UsageTotals totals) {
    var lines = new ArrayList<CollectionUsage>(collections.size());
    for (Size size : collections) {
      UsageTotals.Total total = totals.of(size.spec().id());
      lines.add(
          new CollectionUsage(
              size.spec().name(),
              size.spec().id(),
              total.searches(),
              total.writes(),
              total.rows(),
              total.cpuMicros(),
              size.memoryBytes(),
              size.storeBytes(),
              null));
    }
    return new Call.Usages(lines);
  }
}
