package dev.tidemark.bench.chaos.fault;

import dev.tidemark.bench.chaos.load.Front;
import dev.tidemark.bench.run.Clock;
import dev.tidemark.bench.run.Metrics;
import dev.tidemark.local.LocalProcess;
import dev.tidemark.wire.FaultPlan;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/**
 * Keeps a leader away until the others have trimmed their logs past its own, so that it must
 * install a snapshot. Other faults seldom last that long. Only whole files are trimmed, and it is
 * the new term that ends one.
 */
final class LeftBehind {
  private static final String PREFIX = "tidemark_coordinator_";

  /** Past the deadline, so that the history shows that it was missed. */
  private static final Duration GIVE_UP = Duration.ofSeconds(125);

  /** More entries than a member keeps below its snapshot. */
  private static final int KEPT = 60;

  private final Machines machines;
  private final Front front;
  private final boolean killed;
  private final List<LocalProcess> others;
  private LocalProcess victim;
  private long installedBefore;

  /** A leader that is not {@code killed} is cut off, and so has entries that never commit. */
  LeftBehind(Machines machines, Front front, List<LocalProcess> group, boolean killed) {
    this.machines = machines;
    this.front = front;
    this.killed = killed;
    victim = group.getFirst();
    await(
        () -> {
          victim = group.stream().filter(LeftBehind::leads).findAny().orElse(victim);
          return leads(victim) && group.stream().allMatch(this::isReady);
        });
    others = group.stream().filter(member -> !member.equals(victim)).toList();
  }

  void keepAway() {
    installedBefore = killed ? 0 : read(victim, "snapshots_installed_total");
    long end = read(victim, "log_index");
    Set<String> ids = others.stream().map(LocalProcess::id).collect(Collectors.toSet());
    Runnable cure =
        killed
            ? machines.kill(List.of(victim), Machines.Disk.SAME)
            : machines.hook(List.of(victim), new FaultPlan(ids, ids, Map.of(), 0, "", Map.of()));
    await(() -> others.stream().anyMatch(LeftBehind::leads));
    long newTerm = others.stream().mapToLong(it -> read(it, "log_index")).max().orElseThrow();
    await(() -> others.stream().allMatch(member -> hasTrimmed(member, end, newTerm)));
    cure.run();
  }

  private static boolean hasTrimmed(LocalProcess member, long end, long newTerm) {
    return read(member, "log_first_index") > end && read(member, "snapshot_index") > newTerm + KEPT;
  }

  /** Waits until it has caught up, and returns how many snapshots it installed. */
  long awaitReturn() {
    long end = others.stream().mapToLong(it -> read(it, "log_index")).max().orElseThrow();
    await(() -> read(victim, "log_index") >= end && isReady(victim));
    return Math.max(0, read(victim, "snapshots_installed_total") - installedBefore);
  }

  private boolean isReady(LocalProcess member) {
    return front.isReady(member.url().toString());
  }

  private static boolean leads(LocalProcess member) {
    return read(member, "leading") > 0;
  }

  /** It is -1 while the member does not answer. */
  private static long read(LocalProcess member, String metric) {
    try {
      return Metrics.of(member, PREFIX + metric);
    } catch (UncheckedIOException _) {
      return -1;
    }
  }

  private static void await(BooleanSupplier condition) {
    Clock.await(GIVE_UP, Duration.ofMillis(250), condition);
  }

  @Override
  public String toString() {
    return "leader %s %s until it needs a snapshot"
        .formatted(victim.id(), killed ? "killed" : "cut off");
  }
}
