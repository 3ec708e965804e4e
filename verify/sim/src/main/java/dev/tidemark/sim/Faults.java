package dev.tidemark.sim;

import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.Waiting;
import dev.tidemark.model.Segment;
import dev.tidemark.model.StoredObject;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** Injects random faults, each of which ends by itself or when all are healed. */
final class Faults {
  enum Kind {
    CRASH,
    CRASH_ALL,
    PAUSE,
    FAILOVER,
    PARTITION,
    BAD_NETWORK,
    SLOW_PROCESS,
    RECONNECT,
    CLOCK_JUMP,
    DOUBTFUL_APPENDS,
    SLOW_LOG,
    FAILING_LOADS,
    HANGING_LOADS,
    SLOW_LINK,
    FAILING_FREES,
    FAILING_OPENS,
    FAILING_JOBS,
    LOST_OBJECT
  }

  private final Simulation sim;
  private final Dice dice;
  private final Set<Runnable> cures = new LinkedHashSet<>();

  Faults(Simulation sim) {
    this.sim = sim;
    this.dice = sim.dice;
  }

  void inject(Kind kind) {
    sim.trace("fault", kind::toString);
    Runnable cure = start(kind);
    cures.add(cure);
    // Mostly short, but now and then past a pin's expiry and the replacement of a node's copies.
    long lastsMs = dice.chance(0.15) ? dice.between(15_000, 40_000) : dice.spread(20, 6_000);
    sim.clock.after(
        lastsMs,
        () -> {
          if (cures.remove(cure)) {
            cure.run();
          }
        });
  }

  private Runnable start(Kind kind) {
    SimNode node = dice.pick(sim.nodes);
    SimProcess victim = victim();
    Network network = sim.network;
    return switch (kind) {
      case CRASH -> crash(List.of(victim));
      case CRASH_ALL -> crash(dice.chance(0.5) ? sim.servers() : sim.coordinators);
      case PAUSE -> {
        victim.pause();
        yield victim::resume;
      }
      case FAILOVER -> once(() -> sim.log.elect(dice.spread(1, 10_000)));
      case PARTITION -> partition(victim);
      case BAD_NETWORK -> {
        network.loss = dice.pick(List.of(0.0, 0.02, 0.2));
        network.repeats = dice.pick(List.of(0.0, 0.05, 0.3));
        network.stragglers = dice.pick(List.of(0.0, 0.02, 0.2));
        yield () -> network.loss = network.repeats = network.stragglers = 0;
      }
      case SLOW_PROCESS -> {
        victim.delayMs = dice.spread(20, 2_000);
        yield () -> victim.delayMs = 0;
      }
      case RECONNECT -> once(node::reconnect);
      case CLOCK_JUMP -> once(() -> jumpClock(victim));
      case DOUBTFUL_APPENDS -> {
        sim.log.doubtful = dice.pick(List.of(0.02, 0.2));
        yield () -> sim.log.doubtful = 0;
      }
      case SLOW_LOG -> {
        sim.log.commitMs = dice.spread(10, 2_000);
        yield () -> sim.log.commitMs = 1;
      }
      case FAILING_LOADS -> {
        sim.store.errors = share();
        yield () -> sim.store.errors = 0;
      }
      case HANGING_LOADS -> {
        double share = share();
        node.hangsOn = _ -> dice.chance(share);
        sim.store.hangs = dice.chance(0.5) ? share : 0;
        yield () -> {
          node.hangsOn = _ -> false;
          sim.store.hangs = 0;
        };
      }
      case SLOW_LINK -> {
        node.linkBytesPerSecond = dice.spread(10_000, 10_000_000);
        yield () -> node.linkBytesPerSecond = SimNode.LINK_BYTES_PER_SECOND;
      }
      case FAILING_FREES -> {
        node.failingFrees = share();
        yield () -> node.failingFrees = 0;
      }
      case FAILING_OPENS -> {
        node.failingOpens = share();
        yield () -> node.failingOpens = 0;
      }
      case FAILING_JOBS -> {
        SimWorker worker = dice.pick(sim.workers);
        worker.failures = share();
        yield () -> worker.failures = 0;
      }
      case LOST_OBJECT -> once(this::loseObject);
    };
  }

  private double share() {
    return dice.pick(List.of(0.2, 0.5, 1.0));
  }

  private static Runnable once(Runnable fault) {
    fault.run();
    return () -> {};
  }

  private SimProcess victim() {
    SimCoordinator leader = sim.log.leader;
    if (leader != null && dice.chance(0.25)) {
      return leader;
    }
    return dice.chance(0.6) ? dice.pick(sim.nodes) : dice.pick(sim.servers());
  }

  private Runnable crash(List<? extends SimProcess> victims) {
    for (SimProcess victim : victims) {
      if (victim instanceof SimNode node && dice.chance(0.5)) {
        node.disk.clear();
      }
      if (victim instanceof Peer peer && dice.chance(0.7)) {
        peer.kill();
      } else {
        victim.crash();
      }
    }
    return () -> victims.forEach(victim -> sim.clock.after(dice.between(0, 500), victim::start));
  }

  private Runnable partition(SimProcess victim) {
    double company = dice.chance(0.5) ? 0 : 0.3;
    Map<Boolean, List<SimProcess>> sides =
        sim.servers().stream()
            .collect(Collectors.partitioningBy(one -> one.equals(victim) || dice.chance(company)));
    List<SimProcess> inside = Objects.requireNonNull(sides.get(true));
    List<? extends SimProcess> outside =
        victim instanceof SimNode && dice.chance(0.5)
            ? sim.coordinators
            : Objects.requireNonNull(sides.get(false));
    int ways = dice.between(0, 3);
    Runnable out = sim.network.cut(ways == 0 ? List.of() : inside, outside);
    Runnable in = sim.network.cut(outside, ways == 1 ? List.of() : inside);
    if (victim.equals(sim.log.leader) && dice.chance(0.7)) {
      sim.clock.after(dice.between(500, 1_200), () -> sim.log.elect(dice.spread(1, 10_000)));
    }
    return () -> {
      out.run();
      in.run();
    };
  }

  private void jumpClock(SimProcess victim) {
    victim.jumpClock(dice.spread(100, 100_000));
    if (victim instanceof SimCoordinator) {
      sim.barrier.plannerClockJumped();
    }
  }

  /** Loses an object in use, or its whole file. Waiting changes are the likeliest to be noticed. */
  private void loseObject() {
    var objects = new ArrayList<StoredObject>();
    for (CollectionState state : sim.log.catalog.collections()) {
      state
          .waiting()
          .forEach(change -> objects.addAll(change.objectsFor(state.spec().allShards())));
      if (objects.isEmpty() || dice.chance(0.2)) {
        state.current().pieces().forEach(piece -> objects.addAll(piece.content().objects()));
      }
    }
    if (!objects.isEmpty()) {
      StoredObject chosen = dice.pick(objects);
      boolean wholeFile = dice.chance(0.5);
      objects.stream()
          .filter(object -> wholeFile ? object.file().equals(chosen.file()) : object.equals(chosen))
          .forEach(sim.store::lose);
    }
  }

  /** Ends every fault. */
  void heal() {
    sim.trace("fault", () -> "all healed");
    cures.forEach(Runnable::run);
    cures.clear();
    sim.clock.repeat(() -> 5_000, this::restoreFromBackup);
  }

  /** The operator puts back only what Tidemark cannot: the rows of segments that no node has. */
  private boolean restoreFromBackup() {
    for (CollectionState state : sim.log.catalog.collections()) {
      var segments = new ArrayList<Segment>();
      state.current().pieces().forEach(piece -> segments.add(piece.segment()));
      for (Waiting change : state.waiting()) {
        if (change instanceof Waiting.Seal) {
          segments.addAll(change.added());
        }
      }
      for (Segment segment : segments) {
        StoredObject rows = segment.content().rows();
        if (!sim.store.has(rows) && sim.nodes.stream().noneMatch(node -> serves(node, rows))) {
          sim.store.restore(rows);
        }
      }
    }
    return true;
  }

  private static boolean serves(SimNode node, StoredObject object) {
    return node.up() && node.memory().loaded().contains(object);
  }
}
