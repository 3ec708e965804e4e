package dev.tidemark.sim;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.RecordBatch;
import dev.tidemark.core.protocol.Timing;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The replicated log and its elections, in place of Raft. It commits while a majority of the
 * coordinators runs, and tells a deposed leader so only later.
 */
final class Log {
  private final Simulation sim;

  /** What every member has applied. */
  Catalog catalog = new Catalog();

  @Nullable SimCoordinator leader;

  /**
   * The share of appends whose outcome the planner never learns. Half commit, perhaps much later.
   */
  double doubtful;

  long commitMs = 1;

  private boolean electing;

  /** They commit in this order. */
  private final Deque<Runnable> appended = new ArrayDeque<>();

  private final Map<String, Catalog> whenDeposed = new HashMap<>();

  Log(Simulation sim) {
    this.sim = sim;
    sim.clock.repeat(() -> Timing.TICK_MS, this::watch);
  }

  private boolean watch() {
    if (!electing && (leader == null || !leader.running())) {
      electing = true;
      sim.clock.after(
          sim.clock.nowMs() <= Timing.TICK_MS ? 0 : sim.dice.between(500, 1_200),
          () -> {
            electing = false;
            if (leader == null || !leader.running()) {
              elect(sim.dice.spread(1, 3_000));
            }
          });
    }
    return true;
  }

  /**
   * Elects another member. The old leader goes on as if it led for {@code unawareMs} of its time.
   */
  void elect(long unawareMs) {
    List<SimCoordinator> running = sim.coordinators.stream().filter(SimProcess::running).toList();
    if (running.size() <= sim.coordinators.size() / 2) {
      return;
    }
    SimCoordinator old = leader;
    SimCoordinator chosen = sim.dice.pick(running.stream().filter(one -> one != old).toList());
    leader = chosen;
    if (old != null) {
      whenDeposed.put(old.name, new Catalog(catalog.image()));
      old.after(0, () -> old.after(unawareMs, old::stepDownIfDeposed));
    }
    if (sim.dice.chance(0.5)) {
      catalog = new Catalog(Encoded.snapshot(catalog)); // This member started from a snapshot.
    }
    chosen.handle(chosen::restartPlanner);
  }

  /** Appends a batch. {@code outcome} is told true only if it is known to have been accepted. */
  void append(SimCoordinator from, RecordBatch batch, Consumer<Boolean> outcome) {
    if (sim.dice.chance(doubtful)) {
      from.after(sim.dice.spread(1, 1_000), () -> outcome.accept(false));
      if (sim.dice.chance(0.5)) {
        afterMajority(sim.dice.spread(1, 2_000), () -> commit(batch, _ -> {}));
      }
    } else if (from == leader || sim.dice.chance(0.5)) {
      long life = from.incarnation();
      appended.add(
          () -> commit(batch, accepted -> from.handleIn(life, () -> outcome.accept(accepted))));
      afterMajority(commitMs + sim.dice.between(0, 2), () -> appended.remove().run());
    }
  }

  /**
   * Runs a round of heartbeats. Its outcome may wait in a paused member until long after that has
   * been deposed.
   */
  void confirm(SimCoordinator from, Consumer<Boolean> outcome) {
    long life = from.incarnation();
    afterMajority(
        sim.dice.between(0, 2),
        () -> {
          boolean leads = from == leader;
          from.handleIn(life, () -> outcome.accept(leads));
        });
  }

  /** What a member has applied. One that was deposed has heard of nothing since. */
  Catalog catalogAt(SimCoordinator member) {
    return member == leader ? catalog : whenDeposed.getOrDefault(member.name, catalog);
  }

  private void afterMajority(long delayMs, Runnable then) {
    sim.clock.after(
        delayMs,
        () -> {
          long running = sim.coordinators.stream().filter(SimProcess::running).count();
          if (running > sim.coordinators.size() / 2) {
            then.run();
          } else {
            afterMajority(Timing.TICK_MS, then);
          }
        });
  }

  private void commit(RecordBatch planned, Consumer<Boolean> outcome) {
    RecordBatch batch = Encoded.logged(planned);
    boolean accepted = catalog.apply(batch);
    if (accepted && sim.restored) {
      batch.records().forEach(record -> sim.trace("log", record::toString));
    } else if (accepted) {
      batch.records().forEach(sim.history::committed);
      sim.loads.committed();
    }
    outcome.accept(accepted);
  }
}
