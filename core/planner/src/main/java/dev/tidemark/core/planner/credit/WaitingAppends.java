package dev.tidemark.core.planner.credit;

import dev.tidemark.core.planner.memory.Ledger;
import dev.tidemark.core.planner.runtime.CollectionRuntime;
import dev.tidemark.core.planner.state.NodeState;
import dev.tidemark.core.planner.state.ReplicaState;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Shares;
import dev.tidemark.model.ShardLines;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SequencedSet;

/**
 * The small writes that wait, unsaved, for a node whose tails are being flushed. If they were
 * refused at once, room would go to new writes while their writers paused, and some would lose that
 * draw for many seconds ({@code CrampedTailsTest}).
 *
 * <p>Collections take turns at the room, each with its oldest write, and no new write passes them.
 * So a flood of one collection has only its own writes refused ({@code OverloadTest}).
 */
final class WaitingAppends {
  /** After this long a write goes on, and is refused if it still lacks room. */
  private static final long PATIENCE_MS = 2_000;

  private static final long MAX_BYTES = 64 << 20;

  /** What a write counts as at least, which bounds their number too. */
  private static final long LEAST_BYTES = 4 << 10;

  private record Waiter(Line line, long until, long bytes, Runnable resume) {}

  /** One collection's writes, oldest first. It is never used again once it is empty. */
  private static final class Line {
    final CollectionRuntime collection;
    final Queue<Waiter> waiters = new ArrayDeque<>();

    /** The lowest goes first. It is kept when the line comes to wait for another node. */
    long turn;

    Line(CollectionRuntime collection, long turn) {
      this.collection = collection;
      this.turn = turn;
    }
  }

  private record NodeQueue(Ledger ledger, Queue<Line> lines) {
    NodeQueue(Ledger ledger) {
      this(ledger, new PriorityQueue<>(Comparator.comparingLong(line -> line.turn)));
    }
  }

  private final Map<NodeState, NodeQueue> queues = new LinkedHashMap<>();
  private final Map<CollectionRuntime, Line> lines = new HashMap<>();
  private final SequencedSet<Waiter> oldestFirst = new LinkedHashSet<>();
  private final Shares room = new Shares(MAX_BYTES);
  private long lastTurn;

  /** Whether a call must wait. If so, {@code resume} is run once it need not. */
  boolean holdsBack(CollectionRuntime collection, Call.Append append, Runnable resume) {
    if (!queues.isEmpty()) {
      for (ReplicaState replica : List.copyOf(collection.replicas().replicas())) {
        handOutRoom(replica.node());
      }
    }
    Ledger full = collection.gate().tail().fullOfTails();
    if (full == null) {
      return false;
    }
    long size = LEAST_BYTES;
    for (ShardLines each : append.lines()) {
      size += each.bytes().length;
    }
    if (append.hasOnlyDeletes() || !room.tryTake(collection.name(), size)) {
      return false;
    }
    Line line = lines.get(collection);
    if (line == null) {
      line = new Line(collection, ++lastTurn);
      lines.put(collection, line);
      enqueue(line, full);
    }
    var waiter = new Waiter(line, collection.replicas().now() + PATIENCE_MS, size, resume);
    line.waiters.add(waiter);
    oldestFirst.add(waiter);
    return true;
  }

  void advance(long now) {
    if (!queues.isEmpty()) {
      List.copyOf(queues.keySet()).forEach(this::handOutRoom);
    }
    while (!oldestFirst.isEmpty() && oldestFirst.getFirst().until() <= now) {
      resumeFirstOf(oldestFirst.getFirst().line());
    }
  }

  private void enqueue(Line line, Ledger full) {
    queues.computeIfAbsent(full.node(), _ -> new NodeQueue(full)).lines().add(line);
  }

  private void handOutRoom(NodeState node) {
    NodeQueue queue = queues.get(node);
    if (queue == null) {
      return;
    }
    while (!queue.lines().isEmpty() && !queue.ledger().isFullOfTails()) {
      Line line = queue.lines().remove();
      if (line.waiters.isEmpty()) {
        continue;
      }
      Ledger other = line.collection.gate().tail().fullOfTails();
      if (other == null) {
        resumeFirstOf(line);
        line.turn = ++lastTurn;
      }
      enqueue(line, other == null ? queue.ledger() : other);
    }
    if (queue.lines().isEmpty()) {
      queues.remove(node);
    }
  }

  private void resumeFirstOf(Line line) {
    Waiter first = line.waiters.remove();
    oldestFirst.remove(first);
    room.release(line.collection.name(), first.bytes());
    if (line.waiters.isEmpty()) {
      lines.remove(line.collection);
    }
    first.resume().run();
  }
}
