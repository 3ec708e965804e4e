package dev.tidemark.core.planner.state;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The collections that need a look. Events put them here, so an idle one costs almost nothing. The
 * planner also visits every collection in turn, so a missed event delays a step and never stops it.
 */
public final class Agenda {
  private final SequencedSet<ReplicaSet> due = new LinkedHashSet<>();
  private final SequencedSet<ReplicaSet> nextTick = new LinkedHashSet<>();

  void add(ReplicaSet collection) {
    due.add(collection);
  }

  void addAtNextTick(ReplicaSet collection) {
    nextTick.add(collection);
  }

  public void forEachDue(Consumer<ReplicaSet> action) {
    due.forEach(action);
  }

  public void tick() {
    due.addAll(nextTick);
    nextTick.clear();
  }

  public @Nullable ReplicaSet poll() {
    return due.isEmpty() ? null : due.removeFirst();
  }
}
