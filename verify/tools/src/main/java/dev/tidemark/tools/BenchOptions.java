package dev.tidemark.tools;

import dev.tidemark.bench.Benchmark;
import dev.tidemark.bench.run.Plan;
import dev.tidemark.bench.run.RecordFile;
import dev.tidemark.bench.workload.Part;
import dev.tidemark.bench.workload.Workload;
import dev.tidemark.bench.workload.Workloads;
import dev.tidemark.cli.Output;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** What every {@code bench} command needs to arrive at the same workload. */
final class BenchOptions {
  @Parameters(
      arity = "0..1",
      paramLabel = "WORKLOAD",
      description = {
        "tidewell (the default), text, tiny, storefront, large, churn, slow-compaction, bad-store, roll, swap,"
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
    return new Benchmark(
        new Plan(workload(), seed(), Part.parse(part)), record, start, output::note);
  }

  Workload workload() {
    var all = new LinkedHashMap<String, String>();
    if (seconds != null) {
      all.put("seconds", seconds.toString());
    }
    if (warmup != null) {
      all.put("warmup_seconds", warmup.toString());
    }
    if (load != null) {
      all.put(Workloads.LOAD, load.toString());
    }
    if (slowStore) {
      all.put("cluster.store", "slow");
    }
    all.putAll(settings);
    return Workloads.of(name, scale, all);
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
