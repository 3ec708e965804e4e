package dev.tidemark.core.keeper;

import dev.tidemark.core.protocol.SearchUsage;
import dev.tidemark.model.CollectionSpec;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/** Counts each collection's searches on this node, and their CPU time. Any thread may use it. */
public final class UsageMeter {

  private final Map<Long, SearchUsage> byId = new ConcurrentHashMap<>();

  public void answered(String collection, long id, int searches) {
    add(new SearchUsage(collection, id, searches, 0));
  }

  void spent(CollectionSpec spec, long cpuMicros) {
    add(new SearchUsage(spec.name(), spec.id(), 0, cpuMicros));
  }

  private void add(SearchUsage more) {
    byId.merge(more.collectionId(), more, SearchUsage::plus);
  }

  /** All that has been counted since this was last called. */
  public List<SearchUsage> take() {
    return List.copyOf(byId.keySet()).stream().map(byId::remove).filter(Objects::nonNull).toList();
  }
}
