package dev.tidemark.local;

import dev.tidemark.wire.DirectoryLock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster of real processes on loopback, or this machine's {@link MachineShare} of a larger one.
 * Nothing restarts a process that dies.
 *
 * {@snippet :
 * try (LocalCluster cluster = LocalCluster.in(dir).nodes(4).memory(64 << 20).start()) {
 *   cluster.process("n2").kill();
 * }
 * }
 *
 * <p>The processes run on this JVM's class path, which must include the {@code cli} module.
 */
public final class LocalCluster implements AutoCloseable {
  private final ClusterOptions options;
  private final DirectoryLock lock;
  private final SavedMembers layout;
  private final List<String> oldCells;
  private final Commands commands;
  private final Probe probe = new Probe();
  private final List<LocalProcess> processes = new CopyOnWriteArrayList<>();
  private final Thread onExit = new Thread(this::stop, "stop-cluster");
  private @Nullable ClusterFile published;
  private @Nullable StandInProcess standIn;
  private volatile boolean stopped;

  /** The options for a cluster that keeps its data in {@code dir}. */
  public static ClusterOptions in(Path dir) {
    return new ClusterOptions(dir);
  }

  static LocalCluster start(ClusterOptions options) {
    LocalCluster cluster;
    try {
      var lock = new DirectoryLock(options.dir);
      try {
        cluster = new LocalCluster(options, lock);
      } catch (IOException | RuntimeException e) {
        lock.close();
        throw e;
      }
    } catch (IOException e) {
      throw new LocalClusterException("cannot keep a cluster in " + options.dir + ": " + e, e);
    }
    Runtime.getRuntime().addShutdownHook(cluster.onExit);
    try {
      cluster.removeForgottenCells();
      cluster.startAll();
      return cluster;
    } catch (RuntimeException e) {
      cluster.close();
      throw e;
    }
  }

  private LocalCluster(ClusterOptions options, DirectoryLock lock) throws IOException {
    this.options = options;
    this.lock = lock;
    Files.createDirectories(options.dir.resolve("logs"));
    stopOrphans();
    if (options.faultHooks) {
      Path faults = options.dir.resolve("faults");
      Trees.delete(faults);
      Files.createDirectories(faults);
    }
    layout = new SavedMembers(options);
    oldCells = options.share == null ? layout.cells() : List.of();
    commands = new Commands(options, layout);
    if (options.share != null) {
      enlistShare(options.share);
    } else {
      Stream.concat(wantedCells().stream(), oldCells.stream()).distinct().forEach(this::enlistCell);
    }
  }

  private List<String> wantedCells() {
    return IntStream.rangeClosed(1, options.cells).mapToObj(LocalMember::cellName).toList();
  }

  /**
   * A cell that was forgotten can never be ready again, and only its own processes can tell. Its
   * data is set aside, and a new cell takes its name if that is still wanted (CellCuresTest).
   */
  private void removeForgottenCells() {
    processes.forEach(this::launch);
    for (String cell : oldCells) {
      if (cell.equals(LocalMember.FIRST_CELL)) {
        continue;
      }
      if (processes(cell, Role.NODE).stream()
          .findFirst()
          .filter(node -> node.turnsOutForgotten(processes()))
          .isPresent()) {
        setAside(cell);
        if (wantedCells().contains(cell)) {
          enlistCell(cell);
        }
      } else if (!wantedCells().contains(cell)) {
        throw new LocalClusterException(
            "%s holds %d cells, not %d".formatted(options.dir, oldCells.size(), options.cells));
      }
    }
  }

  private void setAside(String cell) {
    List<LocalProcess> gone = processes.stream().filter(each -> each.cell().equals(cell)).toList();
    LocalProcess.stop(gone);
    processes.removeAll(gone);
    try {
      Path aside = Files.createTempDirectory(options.dir, "forgotten-" + cell + "-");
      Stream<Path> disks =
          SavedMembers.membersIn(options.dir).stream()
              .filter(member -> member.cell().equals(cell))
              .map(member -> options.dir.resolve(member.id()));
      for (Path old : Stream.concat(disks, Stream.of(Path.of(store(cell)))).toList()) {
        if (old.startsWith(options.dir) && Files.exists(old)) {
          Files.move(old, aside.resolve(old.getFileName()));
        }
      }
    } catch (IOException e) {
      throw new LocalClusterException("cannot set the forgotten cell " + cell + " aside: " + e, e);
    }
    layout.remove(cell);
  }

  private void enlistShare(MachineShare share) {
    for (LocalMember member : share.topology().members(share.machine())) {
      layout.keep(member);
      enlist(member, options.memoryBytes);
    }
    layout.save();
    if (share.topology().runsStandIn(share.machine())) {
      Path log = options.dir.resolve("logs").resolve("store.log");
      standIn =
          new StandInProcess(commands.standIn(share), share.machine().storePort(), log, probe);
    }
  }

  private synchronized List<LocalProcess> enlistCell(String cell) {
    var members = new ArrayList<LocalMember>();
    for (Role role : Role.values()) {
      for (int number = 1; number <= options.count(role); number++) {
        members.add(layout.place(cell, role, number));
      }
    }
    layout.save();
    return members.stream().map(member -> enlist(member, options.memoryBytes)).toList();
  }

  /** Ends what is left of a cluster here whose owner was killed. */
  private void stopOrphans() throws IOException {
    Path file = options.dir.resolve(ClusterFile.NAME);
    Files.deleteIfExists(file);
    LocalProcess.stop(
        SavedMembers.membersIn(options.dir).stream()
            .map(member -> new LocalProcess(member, options, List.of(), probe))
            .toList());
  }

  public Path dir() {
    return options.dir;
  }

  /** The first node's URL. */
  public URI url() {
    return options.share == null
        ? nodes().getFirst().url()
        : URI.create(options.share.topology().urls(1).getFirst());
  }

  /** Every node's URL. */
  public List<URI> urls() {
    return nodes().stream().map(LocalProcess::url).toList();
  }

  /** Every process, dead or alive. */
  public List<LocalProcess> processes() {
    return List.copyOf(processes);
  }

  public List<LocalProcess> processes(Role role) {
    return processes.stream().filter(process -> process.role() == role).toList();
  }

  /** Those of one of the {@link #cells}. */
  public List<LocalProcess> processes(String cell, Role role) {
    return processes(role).stream().filter(process -> process.cell().equals(cell)).toList();
  }

  public List<String> cells() {
    return processes.stream().map(LocalProcess::cell).distinct().toList();
  }

  /** The location of a cell's store. */
  public String store(String cell) {
    return options.storeOf(cell);
  }

  /** The command line of an operator's command, from the servers' own build. */
  public List<String> command(String... arguments) {
    return commands.tool(arguments);
  }

  public List<LocalProcess> nodes() {
    return processes(Role.NODE);
  }

  /** The process called {@code id}: {@code c1}, {@code w1}, {@code n1} and so on. */
  public LocalProcess process(String id) {
    return processes.stream()
        .filter(process -> process.id().equals(id))
        .findFirst()
        .orElseThrow(() -> new LocalClusterException("the cluster has no process " + id));
  }

  /** The sum over the processes that are alive. */
  public Usage usage() {
    return processes.stream().map(LocalProcess::usage).reduce(Usage.NONE, Usage::plus);
  }

  /** Starts one more query node in the first cell, and waits until it is ready. */
  public LocalProcess addNode(long memoryBytes) {
    return add(Role.NODE, memoryBytes);
  }

  /** Starts one more cell, and waits until it has joined. */
  public void addCell() {
    List<LocalProcess> added = enlistCell(LocalMember.cellName(cells().size() + 1));
    added.forEach(this::launch);
    LocalProcess.awaitReady(added);
    publish();
  }

  /** Starts one more worker in the first cell, and waits until it is ready. */
  public LocalProcess addWorker() {
    return add(Role.WORKER, 0);
  }

  /** Starts every process that is down, and waits until all are ready. */
  public void startAll() {
    processes.forEach(this::launch);
    LocalProcess.awaitReady(processes());
    publish();
  }

  /** Kills every process at once. {@link #startAll} brings them back. */
  public void killAll() {
    processes.forEach(LocalProcess::pause);
    processes.forEach(LocalProcess::kill);
  }

  /** Brings {@code cluster.json} up to date with the processes' ids. */
  public synchronized void publish() {
    var file =
        new ClusterFile(url().toString(), processes.stream().map(LocalProcess::entry).toList());
    if (!stopped && !file.equals(published)) {
      JsonFiles.write(options.dir.resolve(ClusterFile.NAME), file);
      published = file;
    }
  }

  /**
   * Tells a coordinator's group, as an operator would, that its emptied disk is gone for good, and
   * says whether the command succeeded.
   */
  public boolean giveUpDisk(LocalProcess coordinator) throws IOException, InterruptedException {
    List<String> command =
        commands.tool(
            "replace-member",
            coordinator.id() + "=" + coordinator.address(),
            "--coordinators=" + coordinator.address(),
            "--force");
    Process tool =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start();
    return tool.waitFor() == 0;
  }

  /** Restores a cell's archive into its emptied coordinators, as an operator would. */
  public void restoreArchive(LocalProcess coordinator) {
    List<String> command =
        commands.tool(
            "restore",
            "--archive=" + store(coordinator.cell()),
            "--coordinators=" + coordinator.address());
    Path log = coordinator.log().resolveSibling("restore.log");
    try {
      Process restore =
          new ProcessBuilder(command)
              .redirectErrorStream(true)
              .redirectOutput(log.toFile())
              .start();
      if (restore.onExit().join().exitValue() != 0) {
        throw new LocalClusterException("the restore failed: " + Files.readString(log));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Stops a process by SIGTERM and starts it again, unless the whole cluster has stopped. */
  public synchronized void stopAndStart(LocalProcess process) {
    if (!stopped) {
      process.stop();
      process.start();
    }
  }

  /** Whether this machine's stand-in for S3 has ended by itself. */
  public boolean hasLostStandIn() {
    return standIn != null && !standIn.isAlive() && !stopped;
  }

  /** Whether it has been closed, or this JVM is ending. */
  public boolean isStopped() {
    return stopped;
  }

  /** Stops every process, and keeps the data. The end of this JVM does the same. */
  @Override
  public void close() {
    stop();
    try {
      Runtime.getRuntime().removeShutdownHook(onExit);
    } catch (IllegalStateException exiting) {
      // The hook is running, and finds nothing left to stop.
    }
  }

  private LocalProcess add(Role role, long memoryBytes) {
    LocalProcess process;
    synchronized (this) {
      process =
          enlist(
              layout.place(
                  LocalMember.FIRST_CELL, role, processes(LocalMember.FIRST_CELL, role).size() + 1),
              memoryBytes);
      layout.save();
    }
    launch(process);
    process.awaitReady();
    publish();
    return process;
  }

  private LocalProcess enlist(LocalMember member, long memoryBytes) {
    var process = new LocalProcess(member, options, commands.of(member, memoryBytes), probe);
    processes.add(process);
    return process;
  }

  private synchronized void launch(LocalProcess process) {
    if (stopped) {
      throw new LocalClusterException("the cluster has been stopped");
    }
    process.start();
  }

  private synchronized void stop() {
    if (stopped) {
      return;
    }
    stopped = true;
    processes().forEach(LocalProcess::retire);
    try (lock;
        probe) {
      LocalProcess.stop(processes());
      if (standIn != null) {
        standIn.stop();
      }
      Trees.delete(options.dir.resolve(ClusterFile.NAME));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
