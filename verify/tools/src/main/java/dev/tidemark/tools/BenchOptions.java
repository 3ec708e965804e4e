package dev.tidemark.tools;

import dev.tidemark.api.Json;
import dev.tidemark.bench.Benchmark;
import dev.tidemark.bench.run.Plan;
import dev.tidemark.bench.run.RecordFile;
import dev.tidemark.bench.workload.Part;
import dev.tidemark.bench.workload.Sizing;
import dev.tidemark.bench.workload.Workload;
import dev.tidemark.bench.workload.Workloads;
import dev.tidemark.cli.ByteSize;
import dev.tidemark.cli.Output;
import dev.tidemark.local.Role;
import dev.tidemark.local.Topology;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** What every {@code bench} command needs to arrive at the same workload. */
final class BenchOptions {
  private static final long LEAST_NODE_BYTES = 1 << 20;

  @Parameters(
      arity = "0..1",
      paramLabel = "WORKLOAD",
      description = {
        "tidewell (the default), prices, prices-full, text, tiny, storefront, large, churn, slow-compaction, bad-store, roll, swap,"
            + " no-room, readers, failures, restart, box-drills, soak, kinds, overload,"
            + " sick-node, surge, catch-up, or a JSON file of settings."
      })
  String name = "tidewell";

  @Option(
      names = "--scale",
      description =
          "Multiplies nodes, collections and rates. For tidewell, 1 is 300 nodes, 0.08 fills 32"
              + " cores, and the default is 0.01.")
  @Nullable Double scale;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "Change a setting, such as searches.rate=500. 'bench plan' lists them.")
  Map<String, String> settings = new LinkedHashMap<>();

  @Option(names = "--load", paramLabel = "N", description = "Multiplies searches and seals alone.")
  @Nullable Double load;

  @Option(
      names = "--writes",
      split = ",",
      paramLabel = "RATE",
      description =
          "Writes a second. prices takes several rates, and divides --seconds among them.")
  List<Double> writes = new ArrayList<>();

  @Option(names = "--searches", paramLabel = "RATE", description = "Searches a second.")
  @Nullable Double searches;

  @Option(names = "--collections", paramLabel = "N", description = "How many collections.")
  @Nullable Integer collections;

  @Option(names = "--nodes", paramLabel = "N", description = "How many query nodes share them.")
  @Nullable Integer nodes;

  @Option(
      names = "--node-memory",
      paramLabel = "SIZE",
      converter = ByteSize.class,
      description = "Each node's budget, such as 1g. The rows grow or shrink to keep the fill.")
  @Nullable Long nodeMemory;

  @Option(names = "--uniform", description = "Make all collections equally busy.")
  boolean uniform;

  @Option(names = "--whole-rows", description = "For prices: send whole rows in place of patches.")
  boolean wholeRows;

  @Option(
      names = "--launcher",
      paramLabel = "FILE",
      description = "Run the servers of the release that has this tidemark script.")
  @Nullable Path launcher;

  @Option(
      names = "--server-flag",
      paramLabel = "ROLE=FLAG",
      description = "A further flag for each coordinator, worker or node, as in worker=--slots=4.")
  List<String> serverFlags = new ArrayList<>();

  @Option(
      names = "--jvm-flag",
      paramLabel = "ROLE=FLAG",
      description = "The same for their JVMs, as in coordinator=-Xmx8g.")
  List<String> jvmFlags = new ArrayList<>();

  @Option(
      names = "--fault",
      paramLabel = "WHAT:WHOM@SECOND[+SECONDS]",
      description =
          "In place of a drill: kill, stop, pause or cut off the leader, a follower, a worker, the"
              + " busiest node or a process by its id, for 5 s unless it says. For example"
              + " kill:leader@20 or cut:node@60+10. For prices, wipe:coordinators@20 takes all their disks and"
              + " restores from the archive.")
  List<String> faults = new ArrayList<>();

  @Option(names = "--seconds", description = "How long to time the load.")
  @Nullable Integer seconds;

  @Option(names = "--warmup", paramLabel = "SECONDS", description = "Untimed load before that.")
  @Nullable Integer warmup;

  @Option(names = "--slow-store", description = "Make the store as slow as a cloud's.")
  boolean slowStore;

  @Option(names = "--seed", description = "Of rows and load. Default: the record's, or a new one.")
  @Nullable Long seed;

  @Option(
      names = "--record",
      paramLabel = "FILE",
      description = "Keeps what was written, so that the next run need not load again.")
  @Nullable Path record;

  @Option(
      names = "--part",
      paramLabel = "I/N",
      description = "Be generator I of N, which all need the same workload and --seed.")
  String part = Part.WHOLE.toString();

  @Option(
      names = "--start-at",
      paramLabel = "UNIX_SECONDS",
      description = "When the warm-up begins. Default: once the rows are loaded.")
  @Nullable Long startAt;

  @Option(
      names = "--pid",
      split = ",",
      description = "A running cluster's processes on this machine, to measure CPU and memory.")
  List<Long> pids = new ArrayList<>();

  Benchmark benchmark(Output output) {
    Instant start = startAt == null ? null : Instant.ofEpochSecond(startAt);
    long chosen = seed();
    return new Benchmark(
        new Plan(workload(chosen), chosen, Part.parse(part)), record, start, output::note);
  }

  /** Every machine must arrive at the same rows before they have met to agree on a seed. */
  Workload workloadOn(Topology topology) {
    if (nodeMemory == null) {
      return workloadWith(Map.of());
    }
    if (nodeMemory != topology.memoryBytes()) {
      throw new IllegalArgumentException(
          "--node-memory is %d bytes, but the topology's memory_bytes is %d"
              .formatted(nodeMemory, topology.memoryBytes()));
    }
    if (seed == null) {
      throw new IllegalArgumentException("with --node-memory, every machine needs the same --seed");
    }
    return workload(seed);
  }

  private Workload workload(long chosenSeed) {
    Workload plain = workloadWith(Map.of());
    if (nodeMemory == null) {
      return plain;
    }
    if (nodeMemory < LEAST_NODE_BYTES) {
      throw new IllegalArgumentException("--node-memory must be at least 1m");
    }
    double times = new Sizing().rowsTimes(plain, chosenSeed, nodeMemory);
    return workloadWith(
        Map.of(
            "cluster.budget_bytes", nodeMemory.toString(),
            "data.rows_times", Double.toString(times)));
  }

  private Workload workloadWith(Map<String, String> sizes) {
    var named = new LinkedHashMap<String, @Nullable Object>();
    named.put("seconds", seconds);
    named.put("warmup_seconds", warmup);
    named.put(Workloads.LOAD, load);
    named.put("searches.rate", searches);
    named.put("searches.collection_skew", uniform ? 0 : null);
    named.put("seals.rate", writes.isEmpty() ? null : writes.getFirst());
    named.put("data.collections", collections);
    named.put("cluster.nodes", nodes);
    named.put("cluster.store", slowStore ? "slow" : null);
    named.put("cluster.launcher", launcher);
    named.put("prices.patch_share", wholeRows ? 0 : null);
    named.put("prices.later_rates", writes.size() < 2 ? null : writes.subList(1, writes.size()));
    named.put("drill", faults.isEmpty() ? null : json(Map.of("name", "faults", "faults", faults)));
    Workload plain = Workloads.of(name, scale, Map.of());
    if (plain.prices() == null && (wholeRows || writes.size() > 1)) {
      throw new IllegalArgumentException("only prices takes --whole-rows or several --writes");
    }
    named.put("cluster.arguments", json(plus(plain.cluster().arguments(), serverFlags)));
    named.put("cluster.jvm_flags", json(plus(plain.cluster().jvmFlags(), jvmFlags)));

    var all = new LinkedHashMap<String, String>();
    named.forEach(
        (key, value) -> {
          if (value != null) {
            all.put(key, value.toString());
          }
        });
    all.putAll(settings);
    all.putAll(sizes);
    return Workloads.of(name, scale, all);
  }

  private static Map<Role, List<String>> plus(Map<Role, List<String>> own, List<String> more) {
    var all = new TreeMap<Role, List<String>>();
    own.forEach((role, flags) -> all.put(role, new ArrayList<>(flags)));
    for (String given : more) {
      Role role =
          Stream.of(Role.values())
              .filter(each -> given.startsWith(each.command() + "="))
              .findFirst()
              .orElseThrow(
                  () ->
                      new IllegalArgumentException(
                          given + " must start with coordinator=, worker= or node="));
      all.computeIfAbsent(role, _ -> new ArrayList<>())
          .add(given.substring(given.indexOf('=') + 1));
    }
    return all;
  }

  private static String json(Object value) {
    return Json.MAPPER.writeValueAsString(value);
  }

  private long seed() {
    Optional<Long> known =
        Optional.ofNullable(seed).or(() -> RecordFile.read(record).map(RecordFile::seed));
    if (known.isEmpty() && Part.parse(part).count() > 1) {
      throw new IllegalArgumentException("every --part needs the same --seed");
    }
    return known.orElseGet(() -> new SecureRandom().nextLong(1L << 48));
  }
}
