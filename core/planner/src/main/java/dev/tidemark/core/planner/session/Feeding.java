package dev.tidemark.core.planner.session;

import dev.tidemark.core.planner.feed.Feeder;
import dev.tidemark.core.planner.feed.Lengths;
import dev.tidemark.core.planner.runtime.CollectionRuntime;
import dev.tidemark.core.planner.runtime.Runtimes;
import dev.tidemark.core.planner.state.PlannerState;
import dev.tidemark.core.planner.state.ReplicaSet;
import dev.tidemark.core.planner.state.ReplicaState;
import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.core.protocol.TailProgress;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.model.Copy;
import dev.tidemark.model.ShardSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * The planner's part in the {@link Feeder}'s work. It tells that which copies are ready, wakes what
 * waits for a length, and puts a ceiling on a tail whose lengths have stalled.
 */
public final class Feeding {
  /**
   * A new leader must reach all that the log has released before it answers a search without a
   * version. So a length that the copies cannot hold is soon taken back ({@code CeilingsTest}).
   */
  private static final long STALLED_MS = Timing.LAG_MS;

  private final PlannerState planner;
  private final Runtimes runtimes;

  /** The collections whose copies may have changed since the feeder was last told of them. */
  private final Set<ReplicaSet> changed = new LinkedHashSet<>();

  /** Those whose copies may lack a length, and since when. */
  private final Map<ReplicaSet, Long> behind = new LinkedHashMap<>();

  public Feeding(PlannerState planner, Runtimes runtimes) {
    this.planner = planner;
    this.runtimes = runtimes;
  }

  /** An entry has just been saved. */
  public void appended(ReplicaSet collection) {
    if (collection.isAsleep()) {
      collection.wakeAtNextTick(); // Only a pass puts a sleeper's entries in service.
    } else if (collection.waitingEntries() == 1) {
      collection.liftCeiling();
      behind.put(collection, planner.now());
    }
    if (collection.state().tail().log().count() == 1) {
      review(collection);
    }
  }

  /** To be called when a pass, a report or a command may have changed a collection's copies. */
  public void review(ReplicaSet collection) {
    if (!collection.state().tail().isEmpty()) {
      changed.add(collection);
    }
  }

  void report(String node, FromPeer.TailReport report) {
    planner.feeder().report(node, report.position(), report.tails(), this::counted);
  }

  private void counted(TailProgress progress) {
    for (TailProgress.Built built : progress.built()) {
      CollectionRuntime runtime = runtimes.get(progress.collection());
      runtime.replicas().ignoredLines().reported(built.rows().ignored());
    }
  }

  /**
   * To be called in every turn, once no collection is due for a pass.
   *
   * @param served is told how long each entry that this puts in service has waited
   * @param stepped is told of each collection whose status may have changed
   */
  public void advance(LongConsumer served, Consumer<CollectionRuntime> stepped) {
    changed.stream().filter(ReplicaSet::hasRuntime).forEach(this::describeCopies);
    changed.clear();
    var toLift = new LinkedHashSet<ReplicaSet>(0);
    var listener =
        new Feeder.Listener() {
          @Override
          public void served(long waitedMs) {
            served.accept(waitedMs);
          }

          @Override
          public void stepped(Lengths lengths, boolean offered) {
            CollectionRuntime runtime = runtimes.get(lengths.name());
            if (offered) {
              offered(runtime);
            }
            if (lengths.awaitsLifting()) {
              toLift.add(runtime.replicas());
            }
            stepped.accept(runtime);
          }
        };
    planner.feeder().advance(planner.now(), listener);
    for (ReplicaSet collection : toLift) {
      collection.liftCeiling();
      behind.put(collection, planner.now());
    }
  }

  private void describeCopies(ReplicaSet collection) {
    var ready = new HashMap<String, ShardSet>();
    for (Copy copy : collection.withoutStopping(collection.inSync())) {
      ready.merge(copy.node(), copy.shards(), ShardSet::union);
    }
    for (ReplicaState replica : collection.replicas()) {
      replica
          .feed()
          .holds(
              replica.activation().isTold() ? replica.activeShards() : ShardSet.EMPTY,
              ready.getOrDefault(replica.node().id(), ShardSet.EMPTY));
    }
    if (isBehind(collection)) {
      behind.putIfAbsent(collection, planner.now());
    }
  }

  private static void offered(CollectionRuntime runtime) {
    ReplicaSet collection = runtime.replicas();
    // A seal enters next only after the entries before it.
    if (!collection.backlog().seals().isEmpty() || runtime.barrier().awaitsLength()) {
      collection.wake();
    }
    if (runtime.state().tail().log().count() == 1 || runtime.jobs().flushes().isLarge()) {
      collection.wakeAtNextTick();
    }
  }

  public void tick() {
    behind.keySet().removeIf(collection -> !collection.hasRuntime() || !isBehind(collection));
    behind.forEach(
        (collection, since) -> {
          long stalledMs = planner.now() - Math.max(since, collection.lengths().promotedAt());
          if (stalledMs >= STALLED_MS && collection.waitingEntries() > 0) {
            collection.setCeiling();
          }
        });
  }

  private static boolean isBehind(ReplicaSet collection) {
    return collection.waitingEntries() > 0 && !collection.state().tail().isCapped();
  }
}
