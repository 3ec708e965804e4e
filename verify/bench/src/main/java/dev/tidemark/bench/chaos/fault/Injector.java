package dev.tidemark.bench.chaos.fault;

import dev.tidemark.bench.chaos.fault.Machines.Disk;
import dev.tidemark.local.LocalCluster;
import dev.tidemark.local.LocalProcess;
import dev.tidemark.local.Role;
import dev.tidemark.wire.FaultPlan;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** Starts one fault of a given kind, drawing its victims and its strength. */
final class Injector {
  private static final List<String> STORES =
      List.of(
          "p50_ms=20,p99_ms=120",
          "p50_ms=500,p99_ms=4000",
          "link_mb_s=0.2",
          "error=0.3",
          "error=1",
          "hang=0.2",
          "hang=1",
          "truncate=0.3",
          "truncate=1",
          "corrupt=0.3",
          "corrupt=1");

  /** A node that can load from a peer never meets a fault of the store. */
  static final Map<String, Double> NO_PEERS = Map.of("peer_loss", 1.0);

  /** A fault in force. */
  record Active(String what, Runnable cure) {}

  private final LocalCluster cluster;
  private final Machines machines;
  private final Function<String, LocalProcess> leaderOfCell;

  Injector(LocalCluster cluster, Machines machines, Function<String, LocalProcess> leaderOfCell) {
    this.cluster = cluster;
    this.machines = machines;
    this.leaderOfCell = leaderOfCell;
  }

  Active start(FaultKind kind, RandomGenerator dice) {
    LocalProcess victim = victim(dice);
    return switch (kind) {
      case KILL -> kill(victim, Disk.SAME);
      case EMPTY_DISK -> kill(victim, Disk.EMPTY);
      case OLD_DISK -> kill(victim, Disk.OLD);
      case STOP -> {
        LocalProcess node = pick(dice, cluster.nodes());
        yield new Active("stop " + node.id(), machines.stop(node));
      }
      case KILL_ENGINE -> {
        LocalProcess node = pick(dice, cluster.nodes());
        node.signalChildren("KILL");
        yield new Active("kill the engine of " + node.id(), () -> {});
      }
      case PAUSE_ENGINE -> {
        LocalProcess node = pick(dice, cluster.nodes());
        List<ProcessHandle> paused = node.signalChildren("STOP");
        yield new Active(
            "pause the engine of " + node.id(), () -> LocalProcess.signal(paused, "CONT"));
      }
      case PAUSE -> new Active("pause " + victim.id(), machines.pause(victim));
      case KILL_ALL -> {
        List<LocalProcess> all =
            dice.nextBoolean()
                ? cluster.processes()
                : cluster.processes(pick(dice, List.of(Role.values())));
        yield new Active("kill " + ids(all), machines.kill(all, Disk.SAME));
      }
      case PARTITION -> partition(victim, dice, true, true);
      case ONE_WAY -> {
        boolean mute = dice.nextBoolean();
        yield partition(victim, dice, mute, !mute);
      }
      case DELAY -> {
        long ms = pick(dice, List.of(20L, 200L, 700L, 2_000L));
        yield hook(
            "delay " + ms + " ms from",
            List.of(victim),
            new FaultPlan(Set.of(), Set.of(), Map.of("*", ms), 0, "", Map.of()));
      }
      case CLOCK_JUMP -> {
        long seconds = pick(dice, List.of(2L, 25L, 100L, 900L, 86_400L));
        machines.jumpClock(victim, seconds * 1_000);
        yield new Active("clock of " + victim.id() + " jumps " + seconds + " s", () -> {});
      }
      case STORE -> {
        String conditions = pick(dice, STORES);
        List<LocalProcess> users =
            cluster.processes().stream().filter(it -> it.role() != Role.COORDINATOR).toList();
        yield hook(
            "store " + conditions + " for",
            oneOrAll(dice, users),
            new FaultPlan(Set.of(), Set.of(), Map.of(), 0, conditions, NO_PEERS));
      }
      case FAILING_FREES ->
          knob("free_failure", pick(dice, List.of(0.2, 1.0)), oneOrAll(dice, cluster.nodes()));
      case FULL_DISK -> knob("disk_full", 1, oneOrAll(dice, cluster.nodes()));
      case SLOW_LOG ->
          knob(
              "log_sync_ms",
              pick(dice, List.of(50.0, 800.0, 60_000.0)),
              oneOrAll(dice, cluster.processes(Role.COORDINATOR)));
      case LEFT_BEHIND,
          OUTAGE,
          LOST_ROWS,
          LOST_INDEX,
          LONG_PAUSE,
          REUSED_ADDRESS,
          LOST_COORDINATORS ->
          throw new IllegalArgumentException(kind + " goes alone");
    };
  }

  private LocalProcess victim(RandomGenerator dice) {
    int kind = dice.nextInt(10);
    LocalProcess drawn =
        pick(
            dice,
            cluster.processes(kind < 4 ? Role.COORDINATOR : kind < 9 ? Role.NODE : Role.WORKER));
    return kind < 2 ? leaderOfCell.apply(drawn.cell()) : drawn;
  }

  private Active kill(LocalProcess victim, Disk wanted) {
    Disk disk = wanted == Disk.SAME || machines.mayLoseDisk(victim) ? wanted : Disk.SAME;
    return new Active(
        "kill " + victim.id() + ", back with " + disk.name().toLowerCase(Locale.ROOT) + " disk",
        machines.kill(List.of(victim), disk));
  }

  /** Cuts the victim, and perhaps others with it, off from the rest or from one role. */
  private Active partition(LocalProcess victim, RandomGenerator dice, boolean mute, boolean deaf) {
    double company = dice.nextBoolean() ? 0 : 0.3;
    List<LocalProcess> inside =
        cluster.processes().stream()
            .filter(it -> dice.nextDouble() < company || it.equals(victim))
            .toList();
    List<LocalProcess> others =
        dice.nextBoolean()
            ? cluster.processes()
            : cluster.processes(pick(dice, List.of(Role.COORDINATOR, Role.NODE)));
    Set<String> outside = ids(others.stream().filter(it -> !inside.contains(it)).toList());
    String way = mute && deaf ? "between " : mute ? "to " : "from ";
    return hook(
        "no traffic " + way + outside + " for",
        inside,
        new FaultPlan(
            mute ? outside : Set.of(), deaf ? outside : Set.of(), Map.of(), 0, "", Map.of()));
  }

  private Active knob(String name, double value, List<LocalProcess> victims) {
    return hook(
        name + "=" + value + " on",
        victims,
        new FaultPlan(Set.of(), Set.of(), Map.of(), 0, "", Map.of(name, value)));
  }

  private Active hook(String what, List<LocalProcess> victims, FaultPlan plan) {
    return new Active(what + " " + ids(victims), machines.hook(victims, plan));
  }

  private static List<LocalProcess> oneOrAll(RandomGenerator dice, List<LocalProcess> all) {
    return dice.nextBoolean() ? all : List.of(pick(dice, all));
  }

  private static Set<String> ids(List<LocalProcess> processes) {
    return processes.stream().map(LocalProcess::id).collect(Collectors.toCollection(TreeSet::new));
  }

  static <T> T pick(RandomGenerator dice, List<T> choices) {
    return choices.get(dice.nextInt(choices.size()));
  }
}
