package dev.tidemark.core.planner.state;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The collections that need a look. Events put them here, so an idle one costs almost nothing. The
 * planner also visits every collection in turn, so a missed event delays a step and never stops it.
 */
public final class Agenda {
  /** A tick's collections are taken about so many replicas at a time. */
  private static final int TICKED_REPLICAS = 24;

  /** A new planner has every collection to look at, and writes would wait for all of those. */
  private static final int OVERDUE_REPLICAS = 1_000;

  /** A pass takes about a tenth of the time that this allows for it. */
  private static final int REPLICAS_PER_MS = 4;

  /**
   * No collection has more passes in one turn, so every turn ends. Collections that woke each other
   * over one node's room once kept the thread for good (AgendaTest).
   */
  private static final int MAX_PASSES = 8;

  private final Deque<ReplicaSet> due = new ArrayDeque<>();
  private final List<ReplicaSet> paced = new ArrayList<>();
  private final Deque<ReplicaSet> ticked = new ArrayDeque<>();
  private final Deque<ReplicaSet> nextTick = new ArrayDeque<>();

  private final SequencedSet<NodeState> crowded = new LinkedHashSet<>();
  private long turns;

  /** Notes that a node's on-demand collections are in the way of some claim. */
  public void addCrowded(NodeState node) {
    crowded.add(node);
  }

  public @Nullable NodeState pollCrowded() {
    return crowded.isEmpty() ? null : crowded.removeFirst();
  }

  void add(ReplicaSet collection) {
    if (collection.passedInTurn == turns && collection.passes >= MAX_PASSES) {
      addAtNextTick(collection);
    } else if (!collection.awake) {
      collection.awake = true;
      collection.paced = false;
      due.add(collection);
    }
  }

  void addPaced(ReplicaSet collection) {
    if (!collection.awake && !collection.paced) {
      collection.paced = true;
      paced.add(collection);
    }
  }

  /**
   * Begins a turn, and makes the collections due whose seals can go on. While other events wait for
   * the thread, each has only its share of it, and its seals share fewer versions. A few hot
   * collections with dozens of replicas would otherwise fill the thread, and delay everyone's seals
   * (PacingTest).
   */
  public void turn(long now, boolean behind) {
    turns++;
    paced.removeIf(
        collection -> {
          if (collection.paced
              && (!behind
                  || now - collection.passedAt >= collection.replicas().size() / REPLICAS_PER_MS)) {
            add(collection);
          }
          return !collection.paced;
        });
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
    paced.forEach(action);
    ticked.forEach(action);
    nextTick.forEach(action);
  }

  /** What a busy thread has left of earlier ticks can wait no longer. */
  public void tick() {
    take(OVERDUE_REPLICAS);
    ticked.addAll(nextTick);
    nextTick.clear();
  }

  /** Makes a few of the last tick's collections due, and says whether any were left. */
  public boolean takeTicked() {
    boolean any = !ticked.isEmpty();
    take(TICKED_REPLICAS);
    return any;
  }

  private void take(int replicas) {
    for (int left = replicas; left > 0 && !ticked.isEmpty(); ) {
      ReplicaSet collection = ticked.remove();
      left -= 1 + collection.replicas().size();
      collection.awakeAtNextTick = false;
      collection.ticked = true;
      add(collection);
    }
  }

  /** Whether a tick has called for this pass. It says so once. */
  public boolean wasTicked(ReplicaSet collection) {
    boolean was = collection.ticked;
    collection.ticked = false;
    return was;
  }

  public @Nullable ReplicaSet poll() {
    ReplicaSet collection = due.poll();
    if (collection != null) {
      collection.awake = false;
      collection.passes = collection.passedInTurn == turns ? collection.passes + 1 : 1;
      collection.passedInTurn = turns;
      collection.passedAt = collection.now();
    }
    return collection;
  }
}
