package dev.tidemark.bench.chaos.fault;

import dev.tidemark.bench.chaos.fault.Machines.Disk;
import dev.tidemark.bench.chaos.history.Event;
import dev.tidemark.bench.chaos.history.Recorder;
import dev.tidemark.bench.chaos.load.Clients;
import dev.tidemark.bench.chaos.load.Front;
import dev.tidemark.bench.run.Clock;
import dev.tidemark.local.LocalCluster;
import dev.tidemark.local.LocalClusterException;
import dev.tidemark.local.LocalProcess;
import dev.tidemark.local.Role;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.status.CollectionStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Draws and carries out each round's faults. The seed fixes their kinds, times, strengths and
 * victims, except for who happens to lead.
 */
public final class Nemesis {
  private static final Duration NEIGHBOURS_FOR = Duration.ofSeconds(15);

  private static final Duration ARCHIVE_LIMIT = Duration.ofMinutes(2);

  private record Step(long atMs, Runnable action) {}

  private final LocalCluster cluster;
  private final Front front;
  private final Clients clients;
  private final Recorder recorder;
  private final Consumer<String> log;
  private final Machines machines;
  private final Injector injector;
  private final SplittableRandom dice;
  private final List<FaultKind> overlapping = new ArrayList<>();
  private final List<FaultKind> openings = new ArrayList<>();
  private final boolean leavesBehind;
  private int rounds;

  /** Who was last seen to lead each cell. */
  private final Map<String, LocalProcess> leaders = new ConcurrentHashMap<>();

  public Nemesis(
      LocalCluster cluster,
      Front front,
      Clients clients,
      Recorder recorder,
      Set<FaultKind> kinds,
      long seed,
      Consumer<String> log) {
    this.cluster = cluster;
    this.front = front;
    this.clients = clients;
    this.recorder = recorder;
    this.log = log;
    this.dice = new SplittableRandom(seed).split();
    this.machines = new Machines(cluster, front, recorder);
    this.injector = new Injector(cluster, machines, this::leaderOf);
    for (FaultKind kind : new TreeSet<>(kinds)) {
      overlapping.addAll(Collections.nCopies(kind.weight, kind));
      if (kind.weight == 0
          && kind != FaultKind.LEFT_BEHIND
          && kind != FaultKind.LOST_COORDINATORS) {
        openings.add(kind);
      }
    }
    leavesBehind = kinds.contains(FaultKind.LEFT_BEHIND);
    Collections.shuffle(openings, dice);
    machines.saveDisks();
  }

  /** Returns after about that long, with every fault healed. */
  public void round(Duration length) throws IOException {
    if (leavesBehind) {
      leaveBehind();
    }
    rounds++;
    if (!openings.isEmpty()) {
      Collections.rotate(openings, 1);
      open(openings.getFirst(), length);
    }
    overlap(length.toMillis());
  }

  private void open(FaultKind kind, Duration length) throws IOException {
    switch (kind) {
      case OUTAGE -> outage(length.dividedBy(2));
      case LONG_PAUSE -> pauseLong();
      case REUSED_ADDRESS -> reuseAddresses();
      default -> lose(kind);
    }
  }

  /** It draws no dice, so that a seed's other faults are the same with it and without. */
  private void leaveBehind() {
    String cell = cluster.cells().get(rounds / 2 % cluster.cells().size());
    var fault =
        new LeftBehind(machines, front, cluster.processes(cell, Role.COORDINATOR), rounds % 2 == 1);
    note(fault.toString(), true);
    fault.keepAway();
    long fromUs = note(fault.toString(), false);
    long snapshots = fault.awaitReturn();
    recorder.record(new Event.Returned(fault.toString(), fromUs, recorder.nowUs(), snapshots));
  }

  private void lose(FaultKind kind) throws IOException {
    var lost =
        new LostObject(
            cluster, machines, clients.watcher(), Injector.pick(dice, clients.builtCollections()));
    String what = kind + " in " + lost;
    long fromUs = note(what, true);
    boolean repaired = kind == FaultKind.LOST_ROWS ? lost.loseRows() : lost.loseIndex();
    recorder.record(new Event.Repair(what, fromUs, note(what, false), repaired));
  }

  /** It starts under writes, so that it may catch a promotion half done. */
  private void outage(Duration length) {
    Clock.sleep(Duration.ofMillis(dice.nextInt(1_000, 3_000)));
    long fromUs = note("outage of every coordinator", true);
    Runnable cure = machines.kill(cluster.processes(Role.COORDINATOR), Disk.SAME);
    Clock.sleep(length);
    recorder.record(new Event.Outage(fromUs, note("outage of every coordinator", false)));
    cure.run();
  }

  private void pauseLong() {
    String cell = Injector.pick(dice, cluster.cells());
    List<LocalProcess> group = cluster.processes(cell, Role.COORDINATOR);
    var pause =
        new LongPause(
            machines,
            clients,
            group,
            dice.nextBoolean() ? group : List.of(Injector.pick(dice, group)));
    note(pause.toString(), true);
    pause.pauseAndWake();
    long fromUs = note(pause.toString(), false);
    pause.awaitRecovery();
    recorder.record(new Event.Woken(pause.toString(), fromUs, recorder.nowUs()));
  }

  /** The stranger's node is called n1 and its coordinator c1, so half the victims are too. */
  private void reuseAddresses() {
    var dead = new ArrayList<LocalProcess>();
    for (Role role : List.of(Role.NODE, Role.COORDINATOR)) {
      List<LocalProcess> all = cluster.processes(role);
      dead.add(dice.nextBoolean() ? all.getFirst() : Injector.pick(dice, all));
    }
    List<CollectionStatus> originals =
        clients.collections().stream()
            .flatMap(name -> clients.watcher().wholeStatus(name).stream())
            .toList();
    String what = "another cluster at the addresses of " + dead;
    long fromUs = note(what, true);
    Runnable cure = machines.kill(dead, Disk.SAME);
    try (var stranger = new Stranger(cluster.dir().resolve("stranger-" + fromUs), dead)) {
      originals.forEach(stranger::imitate);
      List<String> made = stranger.describe();
      Clock.sleep(NEIGHBOURS_FOR);
      recorder.record(new Event.Neighbour(recorder.nowUs(), made, stranger.describe()));
    } catch (LocalClusterException | TidemarkException e) {
      recorder.record(
          new Event.Neighbour(recorder.nowUs(), List.of("it works"), List.of(e.toString())));
    }
    cure.run();
    note(what, false);
  }

  private void overlap(long lengthMs) {
    var steps = new PriorityQueue<Step>(Comparator.comparingLong(Step::atMs));
    int gapMs = Injector.pick(dice, List.of(4_000, 8_000, 12_000));
    for (long at = dice.nextInt(2_000);
        at < lengthMs && !overlapping.isEmpty();
        at += dice.nextInt(gapMs)) {
      FaultKind kind = Injector.pick(dice, overlapping);
      // Mostly short, but now and then past a pin's expiry and the replacement of a node's copies.
      long lasts = dice.nextInt(8) == 0 ? dice.nextInt(20_000, 45_000) : dice.nextInt(100, 8_000);
      long ends = Math.min(lengthMs, at + lasts);
      SplittableRandom own = dice.split();
      steps.add(new Step(at, () -> steps.add(new Step(ends, begin(kind, own)))));
    }
    for (long at = 0; at <= lengthMs; at += 1_000) {
      steps.add(new Step(at, this::look));
    }
    long start = System.nanoTime();
    while (!steps.isEmpty()) {
      Step step = steps.remove();
      Clock.sleep(
          Duration.ofNanos(Math.max(0, start + step.atMs() * 1_000_000 - System.nanoTime())));
      step.action().run();
    }
  }

  private Runnable begin(FaultKind kind, RandomGenerator own) {
    Injector.Active fault = injector.start(kind, own);
    note(fault.what(), true);
    return () -> {
      fault.cure().run();
      note(fault.what(), false);
    };
  }

  private void look() {
    machines.restartCrashed();
    Thread.startVirtualThread(
        () ->
            clients.watcher().leaders().stream()
                .map(cluster::process)
                .forEach(leader -> leaders.put(leader.cell(), leader)));
  }

  private LocalProcess leaderOf(String cell) {
    return leaders.getOrDefault(cell, cluster.processes(cell, Role.COORDINATOR).getFirst());
  }

  /**
   * Once status says that the archive has caught up, wipes every coordinator's disk, and restores
   * as the manual says. Returns whether that succeeded.
   */
  public boolean loseCoordinators() {
    String failure = null;
    try {
      awaitArchive();
      String what = "loss of every coordinator's disk";
      note(what, true);
      List<LocalProcess> group = cluster.processes(Role.COORDINATOR);
      group.forEach(LocalProcess::pause);
      group.forEach(LocalProcess::wipe);
      group.forEach(LocalProcess::start);
      group.forEach(LocalProcess::awaitReady);
      cluster.restoreArchive(group.getFirst());
      note(what, false);
    } catch (LocalClusterException | TimeoutException e) {
      failure = e.toString();
    }
    recorder.record(new Event.Restored(recorder.nowUs(), failure));
    return failure == null;
  }

  private void awaitArchive() throws TimeoutException {
    long deadline = Clock.after(ARCHIVE_LIMIT);
    while (!clients.watcher().isArchived()) {
      if (Clock.isPast(deadline)) {
        throw new TimeoutException("the archive did not catch up");
      }
      Clock.sleep(Duration.ofMillis(100));
    }
  }

  /** Records any process that has ended by itself since the faults were healed. */
  public void checkAlive() {
    machines.restartCrashed();
  }

  private long note(String what, boolean begins) {
    log.accept((begins ? "fault: " : "cured: ") + what);
    return recorder.record(new Event.Fault(recorder.nowUs(), what, begins)).timeUs();
  }
}
