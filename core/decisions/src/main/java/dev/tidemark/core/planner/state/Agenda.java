package dev.tidemark.core.planner.state;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The collections that need a look. Events put them here, so an idle one costs almost nothing. The
 * planner also visits every collection in turn, so a missed event delays a step and never stops it.
 */
public final class Agenda {
  /** So many of a tick's collections go into one turn, so that no seal waits behind them all. */
  private static final int TICKED_PER_TURN = 8;

  private final Deque<ReplicaSet> due = new ArrayDeque<>();
  private final Deque<ReplicaSet> ticked = new ArrayDeque<>();
  private final Deque<ReplicaSet> nextTick = new ArrayDeque<>();

  void add(ReplicaSet collection) {
    if (!collection.awake) {
      collection.awake = true;
      due.add(collection);
    }
  }

  void addAtNextTick(ReplicaSet collection) {
    if (!collection.awakeAtNextTick) {
      collection.awakeAtNextTick = true;
      nextTick.add(collection);
    }
  }

  /** Every collection that waits for a look, now or by the next tick. */
  public void forEach(Consumer<ReplicaSet> action) {
    due.forEach(action);
    ticked.forEach(action);
    nextTick.forEach(action);
  }

  /** An idle planner has few turns, so what the last tick has left is due at once. */
  public void tick() {
    takeTicked(ticked.size());
    ticked.addAll(nextTick);
    nextTick.clear();
  }

  /** To be called once in each turn. */
  public void turn() {
    takeTicked(Math.min(ticked.size(), TICKED_PER_TURN));
  }

  private void takeTicked(int count) {
    for (int left = count; left > 0; left--) {
      ReplicaSet collection = ticked.remove();
      collection.awakeAtNextTick = false;
      add(collection);
    }
  }

  public @Nullable ReplicaSet poll() {
    ReplicaSet collection = due.poll();
    if (collection != null) {
      collection.awake = false;
    }
    return collection;
  }
}
