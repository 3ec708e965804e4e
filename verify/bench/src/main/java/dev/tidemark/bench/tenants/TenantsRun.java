package dev.tidemark.bench.tenants;

import dev.tidemark.api.CreateRequest;
import dev.tidemark.bench.report.Distribution;
import dev.tidemark.bench.report.Guard;
import dev.tidemark.bench.run.Clock;
import dev.tidemark.bench.run.Heaps;
import dev.tidemark.bench.run.Parallel;
import dev.tidemark.bench.run.Testbed;
import dev.tidemark.bench.workload.Zipf;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.local.LocalCluster;
import dev.tidemark.local.LocalProcess;
import dev.tidemark.local.Role;
import dev.tidemark.model.Residency;
import dev.tidemark.model.status.CollectionSummary;
import dev.tidemark.model.status.CollectionUsage;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToDoubleBiFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The {@code tenants} workload: far more on-demand collections than fit in memory. It loads them,
 * empties the nodes' disks and slows the store. Then it goes through its phases, in all of which
 * the active ones are searched, and both they and sleepers are written to.
 */
public final class TenantsRun {

  private static final int LOADERS = 48;
  private static final int SWEEPERS = 64;
  private static final Duration QUIET = Duration.ofSeconds(3);
  private static final Duration QUIET_LIMIT = Duration.ofMinutes(4);
  private static final Duration AROUND_KILL = Duration.ofSeconds(5);
  private static final Duration LONGEST_WAKE = Duration.ofSeconds(5);
  private static final Duration POLL = Duration.ofMillis(500);
  private static final double MIB = 1 << 20;

  private static final String HEAP = "a coordinator's live heap, MiB";

  private final TenantsPlan plan;
  private final LocalCluster cluster;
  private final TidemarkClient client;
  private final Consumer<String> progress;
  private final Population tenants;
  private final TenantCalls calls;
  private final SplittableRandom seeds;
  private final Zipf popularity;
  private final Map<String, Double> figures = new LinkedHashMap<>();
  private final long began = System.nanoTime();

  /** The small sleepers that no search has woken yet. */
  private final Queue<Tenant> unwoken;

  /** The large ones that have been woken, the latest first. */
  private final Deque<Tenant> woken = new ArrayDeque<>();

  private TenantsRun(
      TenantsPlan plan, LocalCluster cluster, TidemarkClient client, Consumer<String> progress) {
    this.plan = plan;
    this.cluster = cluster;
    this.client = client;
    this.progress =
        step -> progress.accept("%.0f s: %s".formatted(Clock.secondsSince(began), step));
    tenants = Population.of(plan);
    calls = new TenantCalls(client);
    seeds = new SplittableRandom(plan.seed());
    popularity = new Zipf(tenants.active().size(), 1, 10);
    unwoken = new ArrayDeque<>(tenants.idle());
  }

  /** Runs it on a cluster of its own in {@code dir}. */
  public static TenantsResult in(Path dir, TenantsPlan plan, Consumer<String> progress) {
    try (LocalCluster cluster =
            LocalCluster.in(dir)
                .nodes(plan.nodes())
                .workers(plan.workers())
                .memory(plan.nodeBytes())
                .jvmFlags(Role.COORDINATOR, "-Xmx6g")
                .faultHooks(true)
                .eventLogs(false)
                .start();
        TidemarkClient client =
            TidemarkClient.builder(cluster.urls().stream().map(URI::toString).toList())
                .timeout(Duration.ofMinutes(1))
                .build()) {
      return new TenantsRun(plan, cluster, client, progress).run();
    }
  }

  private TenantsResult run() {
    load();
    emptyDisks();
    progress.accept("waking the active tenth, after " + figures);
    each(
        tenants.active(),
        SWEEPERS,
        tenant -> calls.wake("0 start, wake", tenant, System.nanoTime()));
    phase(
        "1 warm-up",
        offered -> {
          wakeSmall(offered, "1 warm-up", plan.wakes());
          Clock.sleep(plan.warmup());
        });
    phase("2 store", this::wakeFromStore);
    phase("3 disk", this::wakeFromDisk);
    phase("4 sweep", _ -> sweep());
    figures.put(HEAP, liveHeap(Role.COORDINATOR));
    figures.put("a node's live heap, MiB", liveHeap(Role.NODE));
    phase("5 kill", _ -> killLeader());
    var guards = new ArrayList<>(calls.guards());
    guards.add(checkUsage());
    return new TenantsResult(plan, calls.times(), figures, guards, targets());
  }

  private void load() {
    progress.accept("loading");
    CreateRequest definition =
        new CreateRequest(null, TenantsPlan.COPIES, Tenant.FIELDS, null, 0, null)
            .withResidency(Residency.ON_DEMAND);
    each(
        tenants.all(),
        LOADERS,
        tenant -> {
          client.admin().create(tenant.name, definition);
          client.write(tenant.name, tenant.firstLines());
        });
    figures.put("loaded in s", Clock.secondsSince(began));
    progress.accept("waiting for the workers");
    List<CollectionSummary> all = awaitQuiet();
    figures.put("quiet after s", Clock.secondsSince(began));
    figures.put(
        "not yet in the store", (double) all.stream().filter(each -> each.segments() == 0).count());
    figures.put(
        "segments each", all.stream().mapToInt(CollectionSummary::segments).average().orElse(0));
    figures.put(
        "all copies over memory",
        (double) TenantsPlan.COPIES
            * all.stream().mapToLong(CollectionSummary::bytes).sum()
            / plan.memoryBytes());
  }

  /** Waits until two listings agree on every version. */
  private List<CollectionSummary> awaitQuiet() {
    long versions = 0;
    for (long end = Clock.after(QUIET_LIMIT); ; Clock.sleep(QUIET)) {
      List<CollectionSummary> all = client.admin().collections();
      long before = versions;
      versions = all.stream().mapToLong(each -> each.current().version()).sum();
      if (versions == before || Clock.isPast(end)) {
        return all;
      }
    }
  }

  private void emptyDisks() {
    cluster.nodes().forEach(LocalProcess::wipe);
    cluster.processes().forEach(process -> process.setFaults(Testbed.storeFaults("slow")));
    cluster.nodes().forEach(LocalProcess::start);
    cluster.nodes().forEach(LocalProcess::awaitReady);
  }

  private void phase(String name, Consumer<Offered> body) {
    progress.accept(name);
    try (var offered = new Offered(seeds)) {
      offered.add(
          plan.searches(),
          (due, random) -> {
            Tenant tenant = busy(random);
            return () -> calls.search(name + ", busy", tenant, due);
          });
      offered.add(
          plan.writes(),
          (due, random) -> {
            Tenant tenant = random.nextBoolean() ? busy(random) : sleeper(random);
            return () -> calls.write(name + ", save", tenant, due);
          });
      body.accept(offered);
    }
    calls.times().entrySet().stream()
        .filter(each -> each.getKey().startsWith(name))
        .forEach(each -> progress.accept(TenantsResult.line(each.getKey(), each.getValue())));
  }

  /** The ranks move on by one each second. */
  private Tenant busy(RandomGenerator random) {
    int rank = popularity.draw(random) + (int) Clock.secondsSince(began);
    return tenants.active().get(rank % tenants.active().size());
  }

  private Tenant sleeper(RandomGenerator random) {
    List<Tenant> among = random.nextInt(50) == 0 ? tenants.large() : tenants.idle();
    return among.get(random.nextInt(among.size()));
  }

  private void wakeSmall(Offered offered, String phase, double perSecond) {
    offered.add(perSecond, (due, _) -> wake(phase + ", small wake", unwoken.poll(), due));
  }

  private Runnable wake(String label, @Nullable Tenant tenant, long due) {
    return tenant == null ? () -> {} : () -> calls.wake(label, tenant, due);
  }

  private Runnable wakeLarge(String phase, @Nullable Tenant tenant, long due) {
    if (tenant != null) {
      woken.remove(tenant);
      woken.addFirst(tenant);
    }
    return wake(phase + ", large wake", tenant, due);
  }

  private double largeWakes() {
    return Math.min(plan.wakes() / 2.0, (double) tenants.large().size() / plan.timed().toSeconds());
  }

  private void wakeFromStore(Offered offered) {
    var left = new ArrayDeque<>(tenants.large());
    offered.add(largeWakes(), (due, _) -> wakeLarge("2 store", left.poll(), due));
    wakeSmall(offered, "2 store", plan.wakes() - largeWakes());
    Clock.sleep(plan.timed());
  }

  /** It wakes those that were woken last and have left memory since, as their files are newest. */
  private void wakeFromDisk(Offered offered) {
    var wokenAt = new HashMap<Tenant, Long>();
    var seenAsleepAt = new ConcurrentHashMap<String, Long>();
    // A listing that was asked for soon after a wake may not show it yet.
    Predicate<Tenant> isAsleep =
        tenant ->
            seenAsleepAt.getOrDefault(tenant.name, began) - wokenAt.getOrDefault(tenant, began)
                > LONGEST_WAKE.toNanos();
    offered.add(
        largeWakes(),
        (due, _) -> {
          Optional<Tenant> next = woken.stream().filter(isAsleep).findFirst();
          next.ifPresent(tenant -> wokenAt.put(tenant, due));
          return wakeLarge("3 disk", next.orElse(null), due);
        });
    wakeSmall(offered, "3 disk", plan.wakes() - largeWakes());
    for (long end = Clock.after(plan.timed()); !Clock.isPast(end); Clock.sleep(POLL)) {
      long askedAt = System.nanoTime();
      client
          .admin()
          .usage(Population.LARGE_PREFIX)
          .filter(each -> each.memoryBytes() == 0)
          .forEach(each -> seenAsleepAt.put(each.name(), askedAt));
    }
  }

  private void sweep() {
    long start = System.nanoTime();
    long end = Clock.after(plan.sweep());
    each(
        tenants.all(),
        SWEEPERS,
        tenant -> {
          if (!Clock.isPast(end)) {
            calls.search("4 sweep, swept", tenant, System.nanoTime());
          }
        });
    figures.put("swept in s", Clock.secondsSince(start));
  }

  private void killLeader() {
    Clock.sleep(AROUND_KILL);
    cluster.process(client.admin().cluster().leader()).kill();
    Clock.sleep(AROUND_KILL.multipliedBy(2));
  }

  /** The largest of the role's processes'. */
  private double liveHeap(Role role) {
    return cluster.processes(role).stream()
            .mapToLong(process -> Heaps.liveBytes(process.pid()))
            .max()
            .orElseThrow()
        / MIB;
  }

  private Guard checkUsage() {
    long start = System.nanoTime();
    Map<String, CollectionUsage> usage =
        client.admin().usage("").collect(Collectors.toMap(CollectionUsage::name, each -> each));
    figures.put("all usage listed in s", Clock.secondsSince(start));
    return TenantCalls.none(
        "wrong counts of writes in usage",
        tenants.all().stream()
            .filter(
                tenant ->
                    Optional.ofNullable(usage.get(tenant.name))
                        .filter(tenant::isBilledRightly)
                        .isEmpty())
            .map(tenant -> tenant.name)
            .toList());
  }

  private List<Guard> targets() {
    Map<String, Distribution> times = calls.times();
    ToDoubleBiFunction<String, Double> at =
        (label, percentile) ->
            Optional.ofNullable(times.get(label))
                .map(all -> all.millisAt(percentile))
                .orElse(Double.NaN);
    return List.of(
        atMost(
            500,
            "p99 of a large wake from the store, ms",
            at.applyAsDouble("2 store, large wake", 99.0)),
        atMost(100, "from a disk", at.applyAsDouble("3 disk, large wake", 99.0)),
        atMost(
            1.5,
            "busy p99 in the sweep over before",
            at.applyAsDouble("4 sweep, busy", 99.0)
                / Math.min(
                    at.applyAsDouble("2 store, busy", 99.0),
                    at.applyAsDouble("3 disk, busy", 99.0))),
        atMost(3_072, HEAP, figures.getOrDefault(HEAP, Double.NaN)),
        atMost(3_000, "slowest save at the kill, ms", at.applyAsDouble("5 kill, save", 100.0)));
  }

  private static Guard atMost(double most, String what, double seen) {
    return new Guard(what, seen <= most, "%.2f of %.1f".formatted(seen, most));
  }

  /** Calls for each tenant in turn, on so many threads. */
  private static void each(List<Tenant> all, int threads, Consumer<Tenant> call) {
    var left = new ConcurrentLinkedQueue<>(all);
    Parallel.forEach(
        Collections.nCopies(threads, left),
        threads,
        queue -> Stream.generate(queue::poll).takeWhile(Objects::nonNull).forEach(call));
  }
}
