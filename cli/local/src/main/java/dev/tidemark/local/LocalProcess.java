package dev.tidemark.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.wire.FaultPlan;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One process of a local cluster, across its restarts. It is known by its command line, so it is
 * found again after someone else has run its {@link #command}.
 */
public final class LocalProcess {
  private static final Duration POLL = Duration.ofMillis(20);
  private static final Duration START_LIMIT = Duration.ofMinutes(3);
  private static final Duration STOP_LIMIT = Duration.ofSeconds(10);
  private static final int LOG_TAIL_BYTES = 4096;

  private final LocalMember member;
  private final ClusterOptions options;
  private final List<String> command;
  private final Probe probe;

  /** Its latest incarnation, which may have exited. */
  private @Nullable ProcessHandle handle;

  /** The same incarnation, if this JVM started it. */
  private @Nullable Process child;

  private long logStart;
  private boolean retired;

  LocalProcess(LocalMember member, ClusterOptions options, List<String> command, Probe probe) {
    this.member = member;
    this.options = options;
    this.command = command;
    this.probe = probe;
  }

  public Role role() {
    return member.role();
  }

  public String cell() {
    return member.cell();
  }

  public String id() {
    return member.id();
  }

  /** Where it answers HTTP: a node every call, any other process probes and metrics. */
  public URI url() {
    return URI.create(member.url());
  }

  /** Where other processes reach it, as {@code host:port}. */
  public String address() {
    return member.address();
  }

  /** Its disk. */
  public Path dir() {
    return options.dir.resolve(id());
  }

  public Path log() {
    return options.dir.resolve("logs").resolve(id() + ".log");
  }

  public List<String> command() {
    return command;
  }

  /** The id of its latest incarnation. */
  public synchronized long pid() {
    return handle == null ? 0 : handle.pid();
  }

  /** Whether it runs or is paused. */
  public boolean isAlive() {
    return running().isPresent();
  }

  /**
   * Starts it, unless it runs, and does not wait. It keeps our working directory, since the user's
   * {@code --engine} command may name files relative to that (UpTest).
   */
  public synchronized void start() {
    if (retired) {
      throw new LocalClusterException("the cluster has been stopped");
    }
    if (isAlive()) {
      return;
    }
    var builder =
        new ProcessBuilder(command)
            .redirectInput(new File("/dev/null"))
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(log().toFile()));
    builder.environment().putAll(options.environment);
    logStart = log().toFile().length();
    try {
      child = builder.start();
    } catch (IOException e) {
      throw new LocalClusterException("cannot start " + this + ": " + e.getMessage(), e);
    }
    handle = child.toHandle();
  }

  /**
   * Refuses any later start. A drill goes on while Ctrl-C stops its cluster, and would leave the
   * process that it restarts running ({@code StoppedClusterTest}).
   */
  synchronized void retire() {
    retired = true;
  }

  /** Waits until its readiness probe passes, or says why it did not. */
  public void awaitReady() {
    awaitReady(List.of(this));
  }

  /** Waits for several at once, since one that has failed can keep the others from being ready. */
  static void awaitReady(List<LocalProcess> processes) {
    long deadline = System.nanoTime() + START_LIMIT.toNanos();
    for (LocalProcess process : processes) {
      process.await(() -> process.probe.isReady(process.url()), processes, deadline);
    }
  }

  /**
   * Waits until this node is either in service or known to be of a forgotten cell, and says which.
   */
  boolean turnsOutForgotten(List<LocalProcess> starting) {
    BooleanSupplier forgotten = () -> probe.isForgotten(url(), cell());
    await(
        () -> probe.isInService(url()) || forgotten.getAsBoolean(),
        starting,
        System.nanoTime() + START_LIMIT.toNanos());
    return forgotten.getAsBoolean();
  }

  private void await(BooleanSupplier started, List<LocalProcess> starting, long deadline) {
    while (!started.getAsBoolean()) {
      for (LocalProcess other : starting) {
        if (!other.isAlive()) {
          throw other.failure("stopped while starting");
        }
      }
      if (System.nanoTime() - deadline > 0) {
        throw failure("was not ready after " + START_LIMIT.toSeconds() + " s");
      }
      Os.sleep(POLL);
    }
  }

  /** SIGKILL, as in a crash. Returns once it has gone. */
  public void kill() {
    running().ifPresent(ProcessHandle::destroyForcibly);
    if (!awaitExit(System.nanoTime() + START_LIMIT.toNanos())) {
      throw failure("outlived SIGKILL");
    }
  }

  /** SIGTERM, and SIGKILL if that has not ended it in ten seconds. Returns once it has gone. */
  public void stop() {
    stop(List.of(this));
  }

  static void stop(List<LocalProcess> processes) {
    for (LocalProcess process : processes) {
      process.running().ifPresent(ProcessHandle::destroy);
    }
    processes.forEach(LocalProcess::resume);
    long deadline = System.nanoTime() + STOP_LIMIT.toNanos();
    for (LocalProcess process : processes) {
      if (!process.awaitExit(deadline)) {
        process.kill();
      }
    }
  }

  /** Kills it if it runs, starts it again and waits until it is ready. */
  public void restart() {
    kill();
    start();
    awaitReady();
  }

  /** SIGSTOP. Returns once none of its threads runs. */
  public void pause() {
    running().ifPresent(process -> Os.signal(process, "STOP"));
  }

  /** SIGCONT. */
  public void resume() {
    running().ifPresent(process -> Os.signal(process, "CONT"));
  }

  /** Kills it and empties its disk. */
  public void wipe() {
    kill();
    Trees.delete(dir());
  }

  /** Copies its disk, for {@link #restoreDisk}. It should be paused or down meanwhile. */
  public void saveDisk(Path copy) {
    Trees.copy(dir(), copy);
  }

  /** Kills it and gives it back the disk that {@link #saveDisk} copied. */
  public void restoreDisk(Path copy) {
    kill();
    Trees.copy(copy, dir());
  }

  /** Replaces the faults that it suffers, even across restarts. It notices within 50 ms. */
  public void setFaults(FaultPlan plan) {
    if (!options.faultHooks) {
      throw new LocalClusterException("the cluster was started without fault hooks");
    }
    try {
      plan.writeTo(faultsFile());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Sends a signal to the processes that it has started, such as its engines, and gives them. */
  public List<ProcessHandle> signalChildren(String name) {
    List<ProcessHandle> children =
        isAlive()
            ? ProcessHandle.of(pid()).stream().flatMap(ProcessHandle::descendants).toList()
            : List.of();
    signal(children, name);
    return children;
  }

  public static void signal(List<ProcessHandle> processes, String name) {
    processes.stream().filter(ProcessHandle::isAlive).forEach(each -> Os.signal(each, name));
  }

  /** The file that it watches if it has fault hooks. */
  public Path faultsFile() {
    return options.faultsFile(id());
  }

  /** Where a node with fault hooks records every load and free. */
  public Path eventLog() {
    return options.eventLog(id());
  }

  /** What its present incarnation has used, or nothing if it is down. */
  public Usage usage() {
    return running()
        .map(p -> new Usage(p.info().totalCpuDuration().orElse(Duration.ZERO), Os.residentBytes(p)))
        .orElse(Usage.NONE);
  }

  @Override
  public String toString() {
    return role().command() + " " + id();
  }

  ClusterFile.Entry entry() {
    return new ClusterFile.Entry(role(), id(), pid(), member.url(), dir().toString(), command);
  }

  private synchronized Optional<ProcessHandle> running() {
    if (!isLatestRunning()) {
      Optional<ProcessHandle> other =
          ProcessHandle.allProcesses().filter(this::isThisProcess).findFirst();
      if (other.isEmpty()) {
        return other;
      }
      handle = other.get();
      child = null;
    }
    return Optional.ofNullable(handle);
  }

  private synchronized boolean isLatestRunning() {
    return child != null ? child.isAlive() : handle != null && isThisProcess(handle);
  }

  private boolean isThisProcess(ProcessHandle process) {
    return Commands.runsIn(process, dir());
  }

  private boolean awaitExit(long deadline) {
    while (isLatestRunning()) {
      if (System.nanoTime() - deadline > 0) {
        return false;
      }
      Os.sleep(POLL);
    }
    return true;
  }

  private synchronized LocalClusterException failure(String what) {
    try (InputStream log = Files.newInputStream(log())) {
      log.skipNBytes(Math.max(logStart, Files.size(log()) - LOG_TAIL_BYTES));
      String tail = new String(log.readAllBytes(), UTF_8);
      return new LocalClusterException(
          this + " " + what + ". " + log() + " ends:\n" + tail.indent(2).stripTrailing());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
