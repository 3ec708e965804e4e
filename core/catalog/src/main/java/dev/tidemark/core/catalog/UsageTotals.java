package dev.tidemark.core.catalog;

import dev.tidemark.core.protocol.SearchUsage;
import dev.tidemark.model.DraftName;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * What each collection has used since it was created, with its drafts. Writes are counted as they
 * are replayed, and searches as the nodes' reports are, so every member has the same totals.
 */
public final class UsageTotals {

  /** One collection's. */
  public record Total(long collectionId, long searches, long cpuMicros, long writes, long rows) {
    Total plus(Total more) {
      return new Total(
          collectionId,
          searches + more.searches,
          cpuMicros + more.cpuMicros,
          writes + more.writes,
          rows + more.rows);
    }
  }

  /** All of them, and the number of each node's last report, as an immutable value. */
  public record Image(List<Total> totals, Map<String, Long> reports) {
    public static final Image EMPTY = new Image(List.of(), Map.of());
  }

  private final Map<Long, Total> totals;
  private final Map<String, Long> reports;

  UsageTotals(Image image) {
    totals = LinkedHashMap.newLinkedHashMap(image.totals().size());
    image.totals().forEach(this::add);
    reports = new TreeMap<>(image.reports());
  }

  Image image() {
    return new Image(List.copyOf(totals.values()), new LinkedHashMap<>(reports));
  }

  public Total of(long collectionId) {
    return Objects.requireNonNullElseGet(
        totals.get(collectionId), () -> new Total(collectionId, 0, 0, 0, 0));
  }

  public long lastReportOf(String node) {
    return reports.getOrDefault(node, 0L);
  }

  void written(long collectionId, long writes, long rows) {
    add(new Total(collectionId, 0, 0, writes, rows));
  }

  /**
   * A draft's id is above its collection's. A lower one is that of a dropped collection, whose last
   * searches must not be billed to the next of its name.
   */
  void searched(CatalogRecord.Searched report, Catalog catalog) {
    reports.put(report.node(), report.number());
    for (SearchUsage used : report.used()) {
      catalog
          .collection(DraftName.owner(used.collection()))
          .map(owner -> owner.spec().id())
          .filter(id -> id <= used.collectionId())
          .ifPresent(id -> add(new Total(id, used.searches(), used.cpuMicros(), 0, 0)));
    }
  }

  void forgetCollection(long collectionId) {
    totals.remove(collectionId);
  }

  void forgetNode(String node) {
    reports.remove(node);
  }

  private void add(Total more) {
    totals.merge(more.collectionId(), more, Total::plus);
  }
}
