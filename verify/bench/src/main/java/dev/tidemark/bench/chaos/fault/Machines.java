package dev.tidemark.bench.chaos.fault;

import dev.tidemark.bench.chaos.history.Event;
import dev.tidemark.bench.chaos.history.Recorder;
import dev.tidemark.bench.chaos.load.Front;
import dev.tidemark.local.LocalCluster;
import dev.tidemark.local.LocalProcess;
import dev.tidemark.local.Role;
import dev.tidemark.wire.FaultPlan;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Applies faults that overlap: a process stays down, paused or hooked until every fault that made
 * it so has been cured. Each method returns the cure. For one thread.
 */
final class Machines {
  /** The disk that a killed process starts again with. */
  enum Disk {
    SAME,
    EMPTY,
    OLD
  }

  private static final class State {
    int kills;
    int pauses;
    long clockJumpMs;
    final List<FaultPlan> hooks = new ArrayList<>();

    /** Whether its present disk was emptied and has not been seen to catch up. */
    volatile AtomicBoolean blank = new AtomicBoolean();

    AtomicBoolean oldBlank = new AtomicBoolean();
  }

  private static final Duration OPERATOR_PACE = Duration.ofSeconds(10);

  private final LocalCluster cluster;
  private final Front front;
  private final Recorder recorder;
  private final Map<LocalProcess, State> states = new HashMap<>();

  /** The coordinators that lost their disk and have not been seen to catch up. */
  private final Set<LocalProcess> forgetful = new HashSet<>();

  /** The coordinators that have been started again, and have not been seen to be ready since. */
  private final Set<LocalProcess> restarted = new HashSet<>();

  Machines(LocalCluster cluster, Front front, Recorder recorder) {
    this.cluster = cluster;
    this.front = front;
    this.recorder = recorder;
  }

  /** Keeps every disk as it is now, to be the old disk of a later fault. */
  void saveDisks() {
    cluster.killAll();
    cluster.processes().forEach(process -> process.saveDisk(oldDisk(process)));
    cluster.startAll();
  }

  private Path oldDisk(LocalProcess process) {
    return cluster.dir().resolve("old-" + process.id());
  }

  /** No promise covers a majority of coordinators that forget at once. */
  boolean mayLoseDisk(LocalProcess process) {
    if (process.role() != Role.COORDINATOR) {
      return true;
    }
    for (LocalProcess member : List.copyOf(forgetful)) {
      if (front.isReady(member.url().toString())) {
        forgetful.remove(member);
        state(member).blank.set(false);
      }
    }
    List<LocalProcess> group = cluster.processes(process.cell(), Role.COORDINATOR);
    return forgetful.contains(process)
        || forgetful.stream().filter(group::contains).count() < group.size() / 2;
  }

  /** Kills them in the same instant. */
  Runnable kill(List<LocalProcess> victims, Disk disk) {
    restartCrashed();
    victims.forEach(LocalProcess::pause);
    for (LocalProcess victim : victims) {
      state(victim).kills++;
      victim.kill();
      switch (disk) {
        case SAME -> {}
        case EMPTY -> victim.wipe();
        case OLD -> swapDisks(victim);
      }
      if (disk != Disk.SAME && victim.role() == Role.COORDINATOR) {
        forget(victim, disk);
      }
    }
    return () -> victims.forEach(this::revive);
  }

  private void forget(LocalProcess coordinator, Disk disk) {
    State state = state(coordinator);
    forgetful.add(coordinator);
    var blank = new AtomicBoolean(disk == Disk.EMPTY || state.oldBlank.get());
    if (disk == Disk.OLD) {
      state.oldBlank = state.blank;
    }
    state.blank = blank;
    if (blank.get()) {
      Thread.startVirtualThread(() -> giveUpDiskUntilReady(coordinator, state, blank));
    }
  }

  /** Sends SIGTERM, and waits until it has gone. */
  Runnable stop(LocalProcess victim) {
    restartCrashed();
    if (victim.isAlive()) {
      long fromUs = recorder.nowUs();
      victim.stop();
      recorder.record(new Event.Stopped(victim.id(), fromUs, recorder.nowUs()));
    }
    state(victim).kills++;
    return () -> revive(victim);
  }

  private void revive(LocalProcess victim) {
    if (--state(victim).kills == 0) {
      start(victim);
    }
  }

  /**
   * If a majority restarts before an emptied coordinator has caught up, it waits for an operator.
   */
  private void giveUpDiskUntilReady(LocalProcess emptied, State state, AtomicBoolean blank) {
    try {
      Thread.sleep(OPERATOR_PACE);
      while (!cluster.isStopped() && state.blank.equals(blank) && blank.get()) {
        if (front.isReady(emptied.url().toString())) {
          blank.set(false);
        } else if (asksForForce(emptied)) {
          long fromUs = recorder.nowUs();
          try {
            cluster.giveUpDisk(emptied);
          } finally {
            recorder.record(new Event.Forced(emptied.id(), fromUs, recorder.nowUs()));
          }
        }
        Thread.sleep(OPERATOR_PACE);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** By its latest word on its gate, so that one that is stuck for another reason stays stuck. */
  private static boolean asksForForce(LocalProcess member) throws IOException {
    String start = "Coordinator " + member.id() + " is ";
    return Files.readAllLines(member.log(), StandardCharsets.ISO_8859_1).reversed().stream()
        .filter(line -> line.contains(start) && !line.contains(start + "listening"))
        .findFirst()
        .filter(line -> line.contains("replace-member " + member.id() + "="))
        .isPresent();
  }

  /** The present disk becomes the next old one, so old disks are of many ages. */
  private void swapDisks(LocalProcess victim) {
    Path aside = cluster.dir().resolve("aside");
    try {
      Files.move(Files.createDirectories(victim.dir()), aside);
      Files.move(oldDisk(victim), victim.dir());
      Files.move(aside, oldDisk(victim));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  Runnable pause(LocalProcess victim) {
    state(victim).pauses++;
    victim.pause();
    return () -> {
      if (--state(victim).pauses == 0) {
        victim.resume();
      }
    };
  }

  Runnable hook(List<LocalProcess> victims, FaultPlan plan) {
    for (LocalProcess victim : victims) {
      state(victim).hooks.add(plan);
      publish(victim);
    }
    return () -> {
      for (LocalProcess victim : victims) {
        state(victim).hooks.remove(plan);
        publish(victim);
      }
    };
  }

  void jumpClock(LocalProcess victim, long ms) {
    state(victim).clockJumpMs += ms;
    publish(victim);
  }

  /** Records and starts again any process that has ended by itself. */
  void restartCrashed() {
    for (LocalProcess process : cluster.processes()) {
      if (state(process).kills == 0 && !process.isAlive()) {
        recorder.record(new Event.Exited(recorder.nowUs(), process.id()));
        start(process);
      }
    }
  }

  /** Notes the start of a coordinator that may make a majority of members that have restarted. */
  private void noteStart(LocalProcess coordinator) {
    List<LocalProcess> group = cluster.processes(coordinator.cell(), Role.COORDINATOR);
    restarted.removeIf(it -> it.isAlive() && front.isReady(it.url().toString()));
    restarted.add(coordinator);
    if (group.stream().filter(it -> restarted.contains(it) || !it.isAlive()).count()
        > group.size() / 2) {
      long nowUs = recorder.nowUs();
      recorder.record(new Event.MajorityRestarted(coordinator.id(), nowUs, nowUs));
    }
  }

  private void start(LocalProcess process) {
    if (process.role() == Role.COORDINATOR) {
      noteStart(process);
    }
    process.start();
    if (state(process).pauses > 0) {
      process.pause();
    }
  }

  private void publish(LocalProcess process) {
    State state = state(process);
    var dropTo = new HashSet<String>();
    var dropFrom = new HashSet<String>();
    var delays = new HashMap<String, Long>();
    var store = new StringJoiner(",");
    var knobs = new HashMap<String, Double>();
    for (FaultPlan hook : state.hooks) {
      dropTo.addAll(hook.dropTo());
      dropFrom.addAll(hook.dropFrom());
      delays.putAll(hook.delayToMs());
      knobs.putAll(hook.knobs());
      if (!hook.store().isEmpty()) {
        store.add(hook.store());
      }
    }
    process.setFaults(
        new FaultPlan(dropTo, dropFrom, delays, state.clockJumpMs, store.toString(), knobs));
  }

  private State state(LocalProcess process) {
    return states.computeIfAbsent(process, _ -> new State());
  }
}
