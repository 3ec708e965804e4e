package dev.tidemark.core.planner.session;

import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.Tail;
import dev.tidemark.core.planner.promotion.TailPromotion;
import dev.tidemark.core.planner.runtime.CollectionRuntime;
import dev.tidemark.core.planner.runtime.Runtimes;
import dev.tidemark.core.planner.state.PlannerState;
import dev.tidemark.core.planner.state.ReplicaSet;
import dev.tidemark.core.planner.state.ReplicaState;
import dev.tidemark.core.planner.state.TailFeed;
import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.core.protocol.TailNews;
import dev.tidemark.core.protocol.TailProgress;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.TailEntry;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * The way of small writes through the planner. It sends committed entries to their copies, takes in
 * what those report, promotes lengths, and announces them to the entries. None of that is a pass,
 * and all that a turn does for any number of collections is one log entry and one command for each
 * node.
 */
public final class Tails {
  /** A copy that is catching up is sent this much at a time, so that no command is long. */
  private static final long BYTES_AT_ONCE = 256 << 10;

  /** The same for all of a node's collections. */
  private static final long BYTES_PER_COMMAND = 2 << 20;

  private final PlannerState planner;
  private final Runtimes runtimes;
  private final Sessions sessions;
  private final TailPace pace = new TailPace();

  /** The collections that may be able to take a step. */
  private final SequencedSet<CollectionRuntime> due = new LinkedHashSet<>();

  /** Those that wait only for their {@link TailPace} or for room in a command. */
  private final Set<CollectionRuntime> held = new LinkedHashSet<>();

  /**
   * Those whose copies are to build each length at once, since somebody waits for its count of
   * rows.
   */
  private final Set<CollectionRuntime> counted = new HashSet<>();

  private long lastFeed;

  public Tails(PlannerState planner, Runtimes runtimes, Sessions sessions) {
    this.planner = planner;
    this.runtimes = runtimes;
    this.sessions = sessions;
  }

  /** An entry has just been saved. */
  public void appended(CollectionRuntime runtime) {
    if (runtime.state().isAsleep()) {
      runtime.replicas().wakeAtNextTick(); // Only a pass puts a sleeper's entries in service.
    }
    long change = runtime.state().counters().change();
    planner
        .output()
        .afterCommit(
            () -> {
              runtime.lengths().committed(change);
              due.add(runtime);
            });
  }

  /** To be called after a collection's pass, which may have changed its copies or its base. */
  public void passed(CollectionRuntime runtime) {
    if (runtime.state().counters().seal() > 0) {
      due.add(runtime);
    }
  }

  public void report(String peer, FromPeer.TailReport report) {
    if (!sessions.takes(peer, report)) {
      return;
    }
    for (TailProgress progress : report.tails()) {
      CollectionRuntime runtime = runtimes.find(progress.collection()).orElse(null);
      ReplicaState replica = runtime == null ? null : runtime.replicas().find(peer).orElse(null);
      if (runtime != null && replica != null && replica.feed().id() == progress.feed()) {
        reported(runtime, replica.feed(), progress);
      }
    }
  }

  private void reported(CollectionRuntime runtime, TailFeed feed, TailProgress progress) {
    Tail tail = runtime.state().tail();
    if (feed.phase() == TailFeed.Phase.ASKED) {
      // After a restore or a forced restart it may have entries that this catalog has never had.
      long flushed = runtime.state().current().tail().flushed();
      boolean adjoins =
          progress.after() <= flushed
              && progress.held() <= tail.length()
              && tail.log().has(progress.held());
      feed.flowFrom(adjoins ? progress.held() : flushed);
    }
    feed.reported(progress, tail.length());
    for (TailProgress.Built built : progress.built()) {
      runtime.replicas().ignoredLines().reported(built.rows().ignored());
      if (runtime.footprint().tail().measure(built)) {
        runtime.accounts().book();
      }
    }
    due.add(runtime);
  }

  /** Starts or stops asking a collection's copies for the rows of each length. */
  public void count(CollectionRuntime runtime, boolean wanted) {
    if (!wanted) {
      counted.remove(runtime);
    } else if (counted.add(runtime)) {
      for (ReplicaState replica : runtime.replicas().replicas()) {
        long sent = replica.feed().sent();
        if (replica.feed().phase() == TailFeed.Phase.FLOWING) {
          sessions.tell(
              replica.node(), new TailNews.Entries(runtime.name(), sent, sent, List.of(), true), 0);
        }
      }
    }
  }

  /**
   * Takes each collection that is due as far as it can go.
   *
   * @param served is told how long each entry that this puts in service has waited
   * @param changed is told of each collection whose status may have changed
   */
  public void advance(LongConsumer served, Consumer<CollectionRuntime> changed) {
    boolean chooses = pace.allows(planner.now());
    if (chooses) {
      due.addAll(held);
      held.clear();
    }
    while (!due.isEmpty()) {
      CollectionRuntime runtime = due.removeFirst();
      ReplicaSet collection = runtime.replicas();
      if (collection.isDropped()) {
        continue;
      }

      TailPromotion lengths = runtime.lengths();
      if (lengths.promote(served)) {
        promoted(runtime);
      }
      if (lengths.canChoose()) {
        if (chooses) {
          lengths.choose();
          pace.chosen(planner.now());
        } else {
          held.add(runtime);
        }
      }
      collection.replicas().forEach(replica -> feed(runtime, replica));
      changed.accept(runtime);
    }
  }

  /** How soon it needs another turn even if no event comes. */
  public long dueInMs() {
    return held.isEmpty() ? Long.MAX_VALUE : Math.max(1, pace.nextAt() - planner.now());
  }

  private void promoted(CollectionRuntime runtime) {
    ReplicaSet collection = runtime.replicas();
    var news = new TailNews.Promoted(runtime.name(), runtime.state().served());
    collection.whenCommitted(
        () -> {
          for (ReplicaState replica : collection.replicas()) {
            sessions.tell(replica.node(), news, 0);
          }
        });
    if (runtime.state().tail().log().count() == 1 || runtime.jobs().flushes().isLarge()) {
      collection.wakeAtNextTick();
    }
  }

  private void feed(CollectionRuntime runtime, ReplicaState replica) {
    TailFeed feed = replica.feed();
    CollectionState state = runtime.state();
    long flushed = state.current().tail().flushed();
    if (feed.takeOwedDiscard()) {
      // At once, or the node might first hear that a length beyond those entries is in service.
      sessions.tell(
          replica.node(), new TailNews.Begin(runtime.name(), ++lastFeed, ShardSet.EMPTY), 0);
    }
    if (feed.phase() == TailFeed.Phase.NEW
        && !state.tail().isEmpty()
        && !replica.activeShards().isEmpty()
        && replica.activation().isTold()) {
      feed.begin(++lastFeed);
      sessions.tell(
          replica.node(), new TailNews.Begin(runtime.name(), lastFeed, replica.activeShards()), 0);
      if (state.tail().length() <= flushed) {
        feed.flowFrom(flushed);
      }
    }
    long after = Math.max(feed.sent(), flushed);
    if (feed.phase() == TailFeed.Phase.FLOWING
        && after < runtime.lengths().next()
        && (feed.isConfirmed() || after >= state.tail().length())) {
      send(runtime, replica, after);
    }
  }

  private void send(CollectionRuntime runtime, ReplicaState replica, long after) {
    if (sessions.tailBytesFor(replica.node()) >= BYTES_PER_COMMAND) {
      held.add(runtime);
      return;
    }
    List<TailEntry> owed = runtime.state().tail().log().read(after, runtime.lengths().next());
    int count = 0;
    long bytes = 0;
    while (count < owed.size() && bytes < BYTES_AT_ONCE) {
      bytes += owed.get(count++).heapBytes();
    }
    long through = owed.get(count - 1).change();
    List<TailEntry> entries = TailEntry.cutTo(replica.activeShards(), owed.subList(0, count));
    sessions.tell(
        replica.node(),
        new TailNews.Entries(runtime.name(), after, through, entries, counted.contains(runtime)),
        bytes);
    replica.feed().sent(through);
  }
}
