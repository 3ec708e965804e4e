package dev.tidemark.client;

import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.FeatureLevels;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.status.ClusterStatus;
import dev.tidemark.model.status.CollectionSummary;
import dev.tidemark.model.status.UpgradeStatus.Member;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Restarts the running processes of a cluster as fast as is safe: coordinators one at a time with
 * the leader last, then workers, then query nodes zone by zone. It takes as many nodes of a zone at
 * once as the cluster says can stop together, so the load sets the pace.
 */
public final class RollingRestart {
  private static final Duration POLL = Duration.ofMillis(250);
  private static final Duration EXPLAIN_AFTER = Duration.ofSeconds(15);

  /** The ids of one question must fit in a request's line. */
  private static final int MAX_IDS_LENGTH = 3_500;

  /** What a process is, in the order of the restart. */
  public enum Role {
    COORDINATOR,
    WORKER,
    NODE
  }

  /**
   * A process to restart.
   *
   * @param cell empty for a cluster on its own
   * @param host the one at which other processes reach it
   * @param zone empty unless it is a query node that has one
   */
  public record Server(Role role, String cell, String id, String host, String zone) {
    /** Its name in {@link Admin#upgradeStatus}. */
    public String name() {
      return nameOf(cell, id);
    }
  }

  /** The means to restart a process. Several threads call it at once. */
  public interface Restarter {
    /**
     * Has it stopped by SIGTERM and started again. This need not wait for either, and is
     * interrupted once the step has taken too long.
     */
    void restart(Server server) throws IOException, InterruptedException;
  }

  private final Admin admin;
  private final Restarter restarter;
  private final Duration patience;
  private final Consumer<String> progress;
  private final TailFlush tails;

  /** {@code patience} is for each step, and {@code progress} is told of them in words. */
  public RollingRestart(
      Admin admin, Restarter restarter, Duration patience, Consumer<String> progress) {
    this.admin = admin;
    this.restarter = restarter;
    this.patience = patience;
    this.progress = progress;
    tails = new TailFlush(admin, patience);
  }

  /**
   * Restarts the processes of some roles, and returns them. It stops at the first that fails to
   * come back.
   *
   * @param release if given, those that run it already are left alone, and the rest must come back
   *     on it
   */
  public List<Server> run(Set<Role> roles, @Nullable String release)
      throws IOException, InterruptedException {
    Map<String, Member> before = processes();
    before.values().stream()
        .filter(process -> process.incarnation() == null)
        .forEach(process -> progress.accept(process.id() + " is not running now."));
    var done = new ArrayList<Server>();
    // One that was silent at first may be heard by the end, and has then still to be restarted.
    while (true) {
      List<Server> restarted = restartAllBut(done, before, roles, release);
      if (restarted.isEmpty()) {
        return done;
      }
      done.addAll(restarted);
      before = processes();
    }
  }

  private List<Server> restartAllBut(
      List<Server> earlier, Map<String, Member> before, Set<Role> roles, @Nullable String release)
      throws IOException, InterruptedException {
    Set<String> restarted = earlier.stream().map(Server::name).collect(Collectors.toSet());
    var done = new ArrayList<Server>();
    List<Server> all = running(before.values());
    List<Server> left =
        all.stream()
            .filter(server -> roles.contains(server.role()) && !restarted.contains(server.name()))
            .filter(
                server -> release == null || !release.equals(find(before, server.name()).release()))
            .collect(Collectors.toCollection(ArrayList::new));
    if (left.stream().anyMatch(server -> server.role() == Role.NODE)) {
      requireSecondCopies();
    }
    while (!left.isEmpty()) {
      List<Server> step = nextStep(left, all);
      if (mayMixTails(all, release)) {
        tails.run();
      }
      progress.accept("Restarting " + names(step) + ".");
      restart(step, before, release);
      left.removeAll(step);
      done.addAll(step);
    }
    return done;
  }

  /**
   * Whether a coordinator of 0.6.0 could leave a tail to a later release, which would stop. A
   * restart onto 0.6.0 needs no flush, and is the cure for that stop.
   */
  private boolean mayMixTails(List<Server> all, @Nullable String release) {
    List<Member> old =
        processes().values().stream()
            .filter(each -> each.levels() != null && each.levels().highest() < FeatureLevels.THIRD)
            .toList();
    return old.stream().noneMatch(each -> Objects.equals(release, each.release()))
        && all.stream()
            .filter(server -> server.role() == Role.COORDINATOR)
            .anyMatch(server -> old.stream().anyMatch(each -> each.id().equals(server.name())));
  }

  /** In the order in which they are restarted. */
  private List<Server> running(Collection<Member> processes) {
    List<ClusterStatus.Cell> cells = cells();
    Set<String> leaders =
        cells.stream().map(cell -> nameOf(cell.name(), cell.leader())).collect(Collectors.toSet());
    List<String> coordinators = cells.stream().flatMap(RollingRestart::coordinatorsOf).toList();
    var zones = new HashMap<String, String>();
    admin.nodes().forEach(node -> zones.put(nameOf(node.cell(), node.id()), node.zone()));
    var servers = new ArrayList<Server>();
    for (Member process : processes) {
      String name = process.id();
      if (process.incarnation() == null) {
        continue;
      }
      int slash = name.indexOf('/');
      servers.add(
          new Server(
              coordinators.contains(name)
                  ? Role.COORDINATOR
                  : zones.containsKey(name) ? Role.NODE : Role.WORKER,
              name.substring(0, Math.max(0, slash)),
              name.substring(slash + 1),
              hostOf(process),
              zones.getOrDefault(name, "")));
    }
    servers.sort(
        Comparator.comparing(Server::role)
            .thenComparing(Server::cell)
            .thenComparing(Server::zone)
            .thenComparing(server -> leaders.contains(server.name())));
    return servers;
  }

  /** Empty for a process that has yet to say where it listens. */
  private static String hostOf(Member process) {
    return Objects.toString(process.address(), "").replaceAll("^\\[|]?:\\d+$", "");
  }

  /** The same processes once all their hosts are known, and until then none. */
  private List<Server> located(List<Server> step) {
    Map<String, Member> now = processes();
    var found = new ArrayList<Server>();
    for (Server each : step) {
      String host = each.host().isEmpty() ? hostOf(find(now, each.name())) : each.host();
      if (host.isEmpty()) {
        return List.of();
      }
      found.add(new Server(each.role(), each.cell(), each.id(), host, each.zone()));
    }
    return found;
  }

  private void requireSecondCopies() {
    for (CollectionSummary collection : admin.collections()) {
      if (collection.copies() < 2) {
        throw new TidemarkException(
            ErrorCode.CONFLICT,
            "%s has one copy, so its searches would fail. Nothing was restarted. Run 'tidemark copies %1$s 2' first"
                .formatted(collection.name()));
      }
    }
  }

  /**
   * Waits until some of those that are next may stop. Half of a cell's workers or nodes stay up.
   */
  private List<Server> nextStep(List<Server> left, List<Server> all) throws InterruptedException {
    Server first = left.get(0);
    Predicate<Server> isAlike =
        each -> each.role() == first.role() && each.cell().equals(first.cell());
    long most = Math.max(1, all.stream().filter(isAlike).count() / 2);
    List<Server> due =
        left.stream().filter(isAlike).filter(each -> each.zone().equals(first.zone())).toList();
    List<Server> safe =
        switch (first.role()) {
          case COORDINATOR ->
              await(
                  () -> "the other coordinators to be ready, before " + first.name() + " stops",
                  () -> areOthersReady(first) ? List.of(first) : List.of());
          case WORKER -> due;
          case NODE ->
              await(
                  () ->
                      "one of "
                          + names(due)
                          + " to be safe to stop. Other nodes must have its shards in sync, have warmed up, and have the cores for its searches",
                  () -> stoppable(due));
        };
    return safe.stream().limit(most).toList();
  }

  private boolean areOthersReady(Server coordinator) {
    Map<String, Member> now = processes();
    return cells().stream()
        .filter(cell -> cell.name().equals(coordinator.cell()))
        .flatMap(RollingRestart::coordinatorsOf)
        .allMatch(
            name ->
                name.equals(coordinator.name()) || Boolean.TRUE.equals(find(now, name).ready()));
  }

  private List<Server> stoppable(List<Server> nodes) {
    int longest = nodes.stream().mapToInt(node -> node.id().length()).max().orElseThrow();
    Set<String> safe =
        admin
            .stoppable(
                nodes.stream().limit(MAX_IDS_LENGTH / (longest + 1)).map(Server::id).toList())
            .stream()
            .map(node -> nameOf(node.cell(), node.id()))
            .collect(Collectors.toSet());
    return nodes.stream().filter(node -> safe.contains(node.name())).toList();
  }

  private void restart(List<Server> step, Map<String, Member> before, @Nullable String release)
      throws IOException, InterruptedException {
    List<Server> located = await(() -> "the address of " + names(step), () -> located(step));
    // One that is silent just now keeps the incarnation last seen, or it would pass for a new one
    // when it wakes.
    processes().values().stream()
        .filter(each -> each.incarnation() != null)
        .forEach(each -> before.put(each.id(), each));
    long startNanos = System.nanoTime();
    callRestarter(located);
    var away = new ArrayList<>(step);
    await(
        startNanos,
        () -> names(away) + " to restart and be ready",
        () -> {
          Map<String, Member> now = processes();
          away.removeIf(
              server -> isBack(find(before, server.name()), find(now, server.name()), release));
          return away.isEmpty() ? step : List.of();
        });
  }

  private static boolean isBack(Member before, Member now, @Nullable String release) {
    if (now.incarnation() == null || now.incarnation().equals(before.incarnation())) {
      return false;
    }
    if (release != null && !release.equals(now.release())) {
      throw new TidemarkException(
          ErrorCode.CONFLICT,
          "%s came back on release %s, and not on %s".formatted(now.id(), now.release(), release));
    }
    return Boolean.TRUE.equals(now.ready());
  }

  private void callRestarter(List<Server> step) throws IOException, InterruptedException {
    var calls = new ArrayList<Callable<Server>>();
    for (Server server : step) {
      calls.add(
          () -> {
            restarter.restart(server);
            return server;
          });
    }
    ExecutorService threads = Executors.newCachedThreadPool();
    try {
      for (Future<Server> call :
          threads.invokeAll(calls, patience.toMillis(), TimeUnit.MILLISECONDS)) {
        call.get();
      }
    } catch (CancellationException e) {
      throw new TidemarkException(
          ErrorCode.TIMEOUT,
          "gave up after waiting %d s for %s to restart and be ready (the command has not ended)"
              .formatted(patience.toSeconds(), names(step)),
          e);
    } catch (ExecutionException e) {
      throw new IOException(e.getCause());
    } finally {
      threads.shutdown();
    }
  }

  private List<Server> await(Supplier<String> what, Supplier<List<Server>> ask)
      throws InterruptedException {
    return await(System.nanoTime(), what, ask);
  }

  /** Asks until there are some. The node that it asks may be one that is restarting. */
  private List<Server> await(long startNanos, Supplier<String> what, Supplier<List<Server>> ask)
      throws InterruptedException {
    boolean explained = false;
    while (true) {
      String trouble = "";
      try {
        List<Server> found = ask.get();
        if (!found.isEmpty()) {
          return found;
        }
      } catch (TidemarkException e) {
        if (!e.code().retryable()) {
          throw e;
        }
        trouble = " (" + e.getMessage() + ")";
      }
      Duration waited = Duration.ofNanos(System.nanoTime() - startNanos);
      if (waited.compareTo(patience) >= 0) {
        throw new TidemarkException(
            ErrorCode.TIMEOUT,
            "gave up after waiting %d s for %s%s"
                .formatted(waited.toSeconds(), what.get(), trouble));
      }
      if (!explained && waited.compareTo(EXPLAIN_AFTER) >= 0) {
        explained = true;
        progress.accept("Waiting for " + what.get() + trouble + ".");
      }
      Thread.sleep(POLL.toMillis());
    }
  }

  private Map<String, Member> processes() {
    var byName = new LinkedHashMap<String, Member>();
    admin.upgradeStatus().processes().forEach(process -> byName.put(process.id(), process));
    return byName;
  }

  private static Member find(Map<String, Member> processes, String name) {
    return processes.getOrDefault(name, Member.absent(name));
  }

  private List<ClusterStatus.Cell> cells() {
    ClusterStatus cluster = admin.cluster();
    return cluster.cells().isEmpty() ? List.of(cluster.asCell("")) : cluster.cells();
  }

  private static Stream<String> coordinatorsOf(ClusterStatus.Cell cell) {
    return cell.coordinators().stream().map(member -> nameOf(cell.name(), member.id()));
  }

  private static String nameOf(@Nullable String cell, String id) {
    return cell == null || cell.isEmpty() ? id : cell + "/" + id;
  }

  private static String names(List<Server> servers) {
    return servers.stream().map(Server::name).collect(Collectors.joining(", "));
  }
}
