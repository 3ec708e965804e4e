package dev.tidemark.core.planner.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A value for some of the nodes. Every step looks one up for each replica, so it hashes nothing.
 */
public final class ByNode<V> {
  private final List<@Nullable V> values = new ArrayList<>();

  public @Nullable V get(NodeState node) {
    return node.ordinal < values.size() ? values.get(node.ordinal) : null;
  }

  public void put(NodeState node, @Nullable V value) {
    while (values.size() <= node.ordinal) {
      values.add(null);
    }
    values.set(node.ordinal, value);
  }

  public void remove(NodeState node) {
    put(node, null);
  }

  public Stream<V> values() {
    return values.stream().filter(Objects::nonNull);
  }
}
