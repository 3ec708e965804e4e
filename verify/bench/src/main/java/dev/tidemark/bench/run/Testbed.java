package dev.tidemark.bench.run;

import dev.tidemark.bench.workload.Workload;
import dev.tidemark.client.Admin;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.local.ClusterOptions;
import dev.tidemark.local.LocalCluster;
import dev.tidemark.local.LocalProcess;
import dev.tidemark.local.Release;
import dev.tidemark.wire.FaultPlan;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The cluster under test and the clients that reach it. */
public final class Testbed implements AutoCloseable {
  private final Function<List<String>, TidemarkClient.Builder> builders;
  private final Supplier<List<Long>> pids;
  private final @Nullable LocalCluster local;
  private final @Nullable Path dir;
  private final TidemarkClient client;
  private final TidemarkClient unversioned;
  private final Map<String, TidemarkClient> direct = new ConcurrentHashMap<>();

  private Testbed(
      List<String> urls,
      Function<List<String>, TidemarkClient.Builder> builders,
      Supplier<List<Long>> pids,
      @Nullable LocalCluster local,
      @Nullable Path dir) {
    this.builders = builders.andThen(builder -> builder.onSetback(Setbacks::hear));
    this.pids = pids;
    this.local = local;
    this.dir = dir;
    this.client = this.builders.apply(urls).build();
    this.unversioned = this.builders.apply(urls).carryVersions(false).build();
  }

  /**
   * A cluster that is already running.
   *
   * @param builders starts a client for some URLs, with any token and trust that it needs
   * @param pids those of its processes that are on this machine, to be watched
   * @param dir that of the {@code up} which runs it on this machine, if one does
   */
  public static Testbed running(
      List<String> urls,
      Function<List<String>, TidemarkClient.Builder> builders,
      List<Long> pids,
      @Nullable Path dir) {
    return new Testbed(urls, builders, () -> pids, null, dir);
  }

  /** A local cluster, which is stopped on closing. */
  public static Testbed of(LocalCluster cluster) {
    return new Testbed(
        cluster.urls().stream().map(URI::toString).toList(),
        TidemarkClient::builder,
        () -> cluster.processes().stream().map(LocalProcess::pid).toList(),
        cluster,
        cluster.dir());
  }

  /** Starts the cluster that a workload asks for. Fault hooks poll a file, so only if need be. */
  public static Testbed start(Workload workload, long budgetBytes, Path dir) {
    Workload.Cluster shape = workload.cluster();
    ClusterOptions options =
        LocalCluster.in(dir)
            .cells(shape.cells())
            .nodes(shape.nodes() / shape.cells())
            .workers(Math.ceilDiv(shape.workers(), shape.cells()))
            .zones(shape.zones())
            .memory(budgetBytes)
            .faultHooks(workload.drill() != null || !shape.store().isEmpty())
            .eventLogs(false);
    if (!shape.storeLocation().isEmpty()) {
      options.store(shape.storeLocation());
    }
    if (!shape.launcher().isEmpty()) {
      options.release(Release.of(Path.of(shape.launcher())));
    }
    shape.arguments().forEach((role, more) -> options.arguments(role, more.toArray(String[]::new)));
    shape.jvmFlags().forEach((role, more) -> options.jvmFlags(role, more.toArray(String[]::new)));
    return of(options.start());
  }

  public TidemarkClient client() {
    return client;
  }

  public Admin admin() {
    return client.admin();
  }

  /** A client that sends no {@code min_version}, as plain {@code curl} doesn't. */
  public TidemarkClient unversioned() {
    return unversioned;
  }

  /** A client that talks to one node and no other. */
  public TidemarkClient direct(String url) {
    return direct.computeIfAbsent(
        url, _ -> builders.apply(List.of(url)).routeToEntries(false).build());
  }

  public LocalCluster local() {
    if (local == null) {
      throw new IllegalArgumentException(
          "faults and store conditions need a cluster that the benchmark starts itself");
    }
    return local;
  }

  /** A plan with conditions for the store, and no other fault. */
  public static FaultPlan storeFaults(String conditions) {
    return new FaultPlan(Set.of(), Set.of(), Map.of(), 0, conditions, Map.of());
  }

  /** Replaces the faults of some local processes. */
  public void setFaults(FaultPlan plan, List<LocalProcess> processes) {
    processes.forEach(process -> process.setFaults(plan));
  }

  /** The heap that the nodes' loaded objects take, or 0 if this is not a local cluster. */
  long residentHeapBytes() {
    return local == null
        ? 0
        : local.nodes().stream()
            .filter(LocalProcess::isAlive)
            .mapToLong(node -> Metrics.of(node, "tidemark_resident_heap_bytes"))
            .sum();
  }

  /** Where the cluster keeps its data, if that is on this machine and known. */
  @Nullable Path dir() {
    return dir;
  }

  public List<Long> pids() {
    return pids.get();
  }

  @Override
  public void close() {
    direct.values().forEach(TidemarkClient::close);
    unversioned.close();
    client.close();
    if (local != null) {
      local.close();
    }
  }
}
