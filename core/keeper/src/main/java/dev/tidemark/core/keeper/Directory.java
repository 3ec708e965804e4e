package dev.tidemark.core.keeper;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.DirectoryUpdate;
import dev.tidemark.core.protocol.Entries;
import dev.tidemark.model.NodeInfo;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Where nodes, entries and workers are, as far as this node has heard. Any thread may use it. */
public final class Directory {
  private final Map<String, NodeInfo> nodes = new ConcurrentHashMap<>();
  private final Map<String, List<String>> entries = new ConcurrentHashMap<>();
  private volatile List<String> workers = List.of();
  private volatile Set<String> unready = Set.of();
  private volatile long revision;

  void apply(DirectoryUpdate update) {
    update.nodes().forEach(node -> nodes.put(node.id(), node));
    update.entries().forEach(this::setEntries);
    workers = update.workers();
    unready = Set.copyOf(update.unready());
    revision = update.revision();
  }

  /** Takes in a coordinator's answer to {@link Call.Wake}. */
  public void learn(String collection, List<NodeInfo> located) {
    located.forEach(node -> nodes.putIfAbsent(node.id(), node));
    setEntries(collection, located.stream().map(NodeInfo::id).toList());
  }

  private void setEntries(String collection, List<String> ids) {
    if (ids.isEmpty()) {
      entries.remove(collection);
    } else {
      entries.put(collection, ids);
    }
  }

  public @Nullable NodeInfo node(String id) {
    return nodes.get(id);
  }

  public Collection<NodeInfo> nodes() {
    return List.copyOf(nodes.values());
  }

  /** The nodes that have a copy, whether or not they can answer now. */
  public List<String> holders(String collection) {
    return entries.getOrDefault(collection, List.of());
  }

  /** See {@link Entries#among}. */
  public List<String> entries(String collection) {
    return Entries.among(holders(collection), unready::contains);
  }

  public List<String> workers() {
    return workers;
  }

  long revision() {
    return revision;
  }
}
