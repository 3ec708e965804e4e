package dev.tidemark.bench.machines;

import dev.tidemark.api.Json;
import dev.tidemark.bench.Benchmark;
import dev.tidemark.bench.report.Report;
import dev.tidemark.bench.report.Resources;
import dev.tidemark.bench.run.Clock;
import dev.tidemark.bench.run.GrowthWatch;
import dev.tidemark.bench.run.PlainHttp;
import dev.tidemark.bench.run.Plan;
import dev.tidemark.bench.run.Preparation;
import dev.tidemark.bench.run.RecordFile;
import dev.tidemark.bench.run.Sampler;
import dev.tidemark.bench.run.Schedule;
import dev.tidemark.bench.run.StoreWatch;
import dev.tidemark.bench.run.Subject;
import dev.tidemark.bench.run.Tally;
import dev.tidemark.bench.run.Testbed;
import dev.tidemark.bench.workload.Dataset;
import dev.tidemark.bench.workload.Part;
import dev.tidemark.bench.workload.Workload;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.local.ClusterFile;
import dev.tidemark.local.MachineShare;
import dev.tidemark.local.Topology;
import dev.tidemark.local.Topology.Machine;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One machine's share of a benchmark. It offers its parts of the load, watches the processes that
 * {@code up} started on it, and hands its report to the {@link Meeting}.
 */
public final class MachineRun {
  private static final Duration POLL = Duration.ofMillis(500);
  private static final Duration PROGRESS = Duration.ofSeconds(30);

  /** For the cluster to be ready. */
  private static final Duration PATIENCE = Duration.ofMinutes(3);

  /** One generator may wait out its batches and its collections when another has long finished. */
  private static final Duration SLOWEST_GENERATOR = Duration.ofMinutes(6);

  private static final Duration SLOWEST_WATCHER = Duration.ofSeconds(10);

  /** A client learns the other nodes' URLs from these. */
  private static final int URLS_A_MACHINE = 2;

  private final Topology topology;
  private final Machine machine;
  private final Machine host;
  private final Path dir;
  private final Workload workload;
  private final Consumer<String> progress;
  private final long caller = new SecureRandom().nextLong();
  private final PlainHttp http = new PlainHttp();

  /** One part of the load, with its rows loaded. */
  private record Generator(Benchmark benchmark, Testbed testbed, List<Subject> subjects) {}

  /**
   * A run that has yet to be executed.
   *
   * @param dir that of {@code up}. Generators keep their records of writes there too.
   */
  public MachineRun(MachineShare share, Path dir, Workload workload, Consumer<String> progress) {
    if (workload.drill() != null || !workload.cluster().store().isEmpty()) {
      throw new IllegalArgumentException(
          "drills and cluster.store need a cluster that the benchmark starts itself");
    }
    this.topology = share.topology();
    this.machine = share.machine();
    this.host = Meeting.host(topology);
    this.dir = dir;
    this.workload = workload;
    this.progress = progress;
  }

  /** Returns the merged report, on the machine that holds the meeting. */
  public Optional<Report> execute(@Nullable Long seed, boolean loadOnly) throws IOException {
    Files.createDirectories(dir);
    try (http;
        Meeting meeting =
            machine.equals(host) ? new Meeting(topology, workload, chosen(seed)) : null) {
      Meeting.Notice notice = say(false, null);
      if (!notice.workload().equals(workload)) {
        throw new IllegalArgumentException(host.name() + " was given another workload");
      }
      long agreed = notice.seed();
      progress.accept("seed " + agreed);
      awaitCluster();
      int before = topology.before(machine, Machine::generators);
      List<Generator> generators =
          each(
              IntStream.rangeClosed(1, machine.generators()).boxed().toList(),
              i -> load(agreed, new Part(before + i, topology.total(Machine::generators))));
      try {
        Instant start = awaitStart(meeting);
        stopLoadWorkers();
        if (loadOnly) {
          Clock.sleep(Duration.between(Instant.now(), start));
          return Optional.empty();
        }
        say(true, measure(agreed, generators, start));
        return Optional.ofNullable(meeting).map(this::gather);
      } finally {
        generators.forEach(generator -> generator.testbed.close());
      }
    }
  }

  private long chosen(@Nullable Long seed) {
    return Optional.ofNullable(seed)
        .or(() -> RecordFile.read(recordOf(1)).map(RecordFile::seed))
        .orElseGet(() -> new SecureRandom().nextLong(1L << 48));
  }

  private Path recordOf(int part) {
    return dir.resolve("record-%s-%d.json".formatted(workload.name(), part));
  }

  private void awaitCluster() {
    if (machine.processes() > 0 && !Clock.await(PATIENCE, POLL, this::isUp)) {
      throw new IllegalArgumentException("'tidemark up' has no cluster ready in " + dir);
    }
    if (machine.generators() > 0) {
      int nodes = topology.total(Machine::nodes);
      try (var client = TidemarkClient.builder(topology.urls(1)).build()) {
        if (!Clock.await(
            PATIENCE,
            POLL,
            () -> client.admin().nodes().stream().filter(node -> node.up()).count() >= nodes)) {
          throw new TidemarkException(ErrorCode.TIMEOUT, "not all " + nodes + " nodes are up");
        }
      }
    }
  }

  private Generator load(long seed, Part part) {
    Consumer<String> own = line -> progress.accept("part " + part + ": " + line);
    var plan = new Plan(workload, seed, part);
    plan.requireRecordFits(Runtime.getRuntime().maxMemory() / machine.generators());
    var benchmark = new Benchmark(plan, recordOf(part.index()), null, own);
    var testbed =
        Testbed.running(topology.urls(URLS_A_MACHINE), TidemarkClient::builder, List.of(), null);
    return new Generator(benchmark, testbed, benchmark.load(testbed));
  }

  private Instant awaitStart(@Nullable Meeting meeting) {
    for (long tell = Clock.after(PROGRESS); ; Clock.sleep(POLL)) {
      Long wait = say(true, null).startsInMs();
      if (wait != null) {
        Instant start = Instant.now().plusMillis(wait);
        progress.accept("all are ready, and start at " + start);
        return start;
      }
      if (meeting != null && Clock.isPast(tell)) {
        progress.accept("waiting for " + meeting.notLoaded());
        tell = Clock.after(PROGRESS);
      }
    }
  }

  private void stopLoadWorkers() {
    List<String> ids = topology.loadWorkers(machine);
    for (ClusterFile.Entry entry : processes()) {
      if (ids.contains(entry.id())) {
        entry.running().ifPresent(ProcessHandle::destroy);
      }
    }
  }

  /** The generators share this process, so its samples are taken once, with the servers'. */
  private Report measure(long seed, List<Generator> generators, Instant start) {
    var schedule = new Schedule(workload, start);
    var sampler = new Sampler(schedule);
    var tally = new Tally(progress, schedule::endNow);
    Supplier<List<Long>> pids = () -> processes().stream().map(ClusterFile.Entry::pid).toList();
    var growth = new GrowthWatch(workload, schedule, pids, dir);
    List<Report> parts;
    try (var store = new StoreWatch(dir)) {
      try (ExecutorService watchers = Executors.newCachedThreadPool()) {
        watchers.execute(tally.guarded(() -> sampler.watchProcesses(pids)));
        watchers.execute(tally.guarded(() -> growth.watch(tally)));
        parts = each(generators, one -> one.benchmark.offer(one.testbed, one.subjects, start));
      }
      if (workload.prices() != null && machine.keepsStore()) {
        awaitSettling(seed);
        store.counts().forEach(tally::count);
      }
    }
    Report watched =
        Report.ofResources(
            seed, workload, sampler.resources(), tally.counts(), tally.figures(), tally.findings());
    return parts.stream()
        .map(
            part ->
                part.using(
                    new Resources(new TreeMap<>(), part.resources().cluster(), new TreeMap<>())))
        .reduce(watched, Report::plus);
  }

  /** Store writes count until then. If the cluster never settles, the generators report that. */
  private void awaitSettling(long seed) {
    try (var client = TidemarkClient.builder(topology.urls(1)).build()) {
      var _ = Preparation.settle(client.admin(), Dataset.allOf(workload, seed), PATIENCE);
    }
  }

  private Report gather(Meeting meeting) {
    List<String> lost = meeting.awaitReports(each -> each.generators() > 0, SLOWEST_GENERATOR);
    if (!lost.isEmpty()) {
      throw new TidemarkException(ErrorCode.TIMEOUT, "no report came from " + lost);
    }
    List<String> silent = meeting.awaitReports(_ -> true, SLOWEST_WATCHER);
    if (!silent.isEmpty()) {
      progress.accept("no report came from " + silent + ", whose CPU and memory are left out");
    }
    return meeting.merged();
  }

  private boolean isUp() {
    return Files.exists(dir.resolve(ClusterFile.NAME));
  }

  private List<ClusterFile.Entry> processes() {
    return machine.processes() > 0 && isUp() ? ClusterFile.read(dir).processes() : List.of();
  }

  private Meeting.Notice say(boolean loaded, @Nullable Report report) {
    var word = new Meeting.Word(machine.name(), caller, loaded, report);
    String url = "http://" + host.host() + ":" + host.meetingPort();
    for (long deadline = Clock.after(SLOWEST_GENERATOR); ; Clock.sleep(POLL)) {
      try {
        return Json.readReply(http.send("POST", url, Json.write(word)), Meeting.Notice.class);
      } catch (TidemarkException e) {
        if (Clock.isPast(deadline)) {
          throw e;
        }
      }
    }
  }

  /** On platform threads, since a run paces its arrivals by parking. */
  private static <T, R> List<R> each(List<T> items, Function<T, R> call) {
    return items.stream()
        .map(item -> CompletableFuture.supplyAsync(() -> call.apply(item), MachineRun::startThread))
        .toList()
        .stream()
        .map(CompletableFuture::join)
        .toList();
  }

  private static void startThread(Runnable task) {
    Thread.ofPlatform().daemon().start(task);
  }
}
