package dev.tidemark.bench.workload;

import dev.tidemark.api.CreateRequest;
import dev.tidemark.api.Row;
import dev.tidemark.api.RowParser;
import dev.tidemark.engine.BuiltSegment;
import dev.tidemark.engine.Engine;
import dev.tidemark.engine.SegmentBuilder;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.CollectionSpec;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * Foretells what compacted collections will count against node budgets. The rows of a small segment
 * share fewer words and values, and so each takes more. It therefore works out how compaction will
 * cut each collection, and builds sample segments of about that size.
 */
public final class Sizing {
  /** Rows take hardly fewer bytes in a segment that is larger than this much JSON. */
  private static final int MOST_SAMPLED_BYTES = 12 << 20;

  /** The most that compaction puts into a segment of several shards. */
  private static final long SPAN_BYTES = 4 << 20;

  /** No segment may take more of a node's budget than one part in this many. */
  private static final int SEGMENTS_A_BUDGET = 50;

  /** A compacted row keeps its seal's number, which the sample's rows lack. */
  private static final int SEAL_BYTES = 1;

  private static final int FITTING_ROUNDS = 6;

  private record Sampled(int dimensions, int rows) {}

  private record Sample(double bytesPerRow, long overhead) {}

  private final Map<Sampled, Sample> samples = new ConcurrentHashMap<>();

  /** By dimensions, the mean length of a row. */
  private final Map<Integer, Integer> jsonBytes = new ConcurrentHashMap<>();

  /** About the charge of one compacted copy, whatever the nodes. */
  public long bytes(Dataset dataset) {
    double ofShard = (double) dataset.rows() / dataset.shards();
    double rows = Math.clamp((double) SPAN_BYTES / jsonBytes(dataset), ofShard, dataset.rows());
    return (long) (charge(dataset, rows) * (dataset.rows() / rows));
  }

  /** Each node's budget: the one that is set, or that which the data fills as far as is wanted. */
  public long budget(Workload.Cluster cluster, List<Dataset> datasets) {
    if (cluster.budgetBytes() > 0) {
      return cluster.budgetBytes();
    }
    // The budget bounds the segments, whose size in turn sets the budget.
    long budget = budget(cluster, datasets, this::bytes);
    for (int round = 0; round < 2; round++) {
      long largest = Math.max(1, budget / SEGMENTS_A_BUDGET);
      budget = budget(cluster, datasets, each -> bytes(each, each.shards(), largest));
    }
    return budget;
  }

  /**
   * The {@link Workload.Data#rowsTimes} at which a seed's collections take the workload's fill of
   * nodes with this budget. A row's charge depends on its segment's size, so it takes a few rounds.
   */
  public double rowsTimes(Workload workload, long seed, long budgetBytes) {
    long largest = Math.max(1, budgetBytes / SEGMENTS_A_BUDGET);
    double times = 1;
    for (int round = 0; round < FITTING_ROUNDS; round++) {
      List<Dataset> datasets = Dataset.allOf(workload, seed, times);
      long filled =
          budget(workload.cluster(), datasets, each -> bytes(each, each.shards(), largest));
      times *= (double) budgetBytes / filled;
    }
    return times;
  }

  private static long budget(
      Workload.Cluster cluster, List<Dataset> datasets, ToLongFunction<Dataset> bytes) {
    long all = datasets.stream().mapToLong(each -> each.copies() * bytes.applyAsLong(each)).sum();
    return (long) (all / cluster.fill() / cluster.nodes());
  }

  /** Halves a run of shards as the planner does, until it fits a segment or is one shard. */
  private long bytes(Dataset dataset, int shards, long largestSegment) {
    double rows = (double) dataset.rows() * shards / dataset.shards();
    if (shards == 1) {
      long segments = Math.ceilDiv(charge(dataset, rows), largestSegment);
      return segments * charge(dataset, rows / segments);
    }
    long limit = Math.min(SPAN_BYTES, largestSegment / 2);
    // Few rows take under half of its JSON, so larger runs need no sample.
    return rows * jsonBytes(dataset) / 2 < limit && charge(dataset, rows) < limit
        ? charge(dataset, rows)
        : bytes(dataset, shards / 2, largestSegment)
            + bytes(dataset, shards - shards / 2, largestSegment);
  }

  /** One segment's charge. Samples are a third of a doubling apart. */
  private long charge(Dataset dataset, double rows) {
    double sampled = Math.clamp(rows, 1, Math.max(1, MOST_SAMPLED_BYTES / jsonBytes(dataset)));
    double doublings = Math.rint(3 * Math.log(sampled) / Math.log(2)) / 3;
    Sample sample = sample(dataset, (int) Math.pow(2, doublings));
    return (long) ((sample.bytesPerRow() + SEAL_BYTES) * rows) + sample.overhead();
  }

  private int jsonBytes(Dataset dataset) {
    return jsonBytes.computeIfAbsent(
        dataset.dimensions(), _ -> dataset.upserts(IntStream.range(0, 100), 0).length / 100);
  }

  private Sample sample(Dataset dataset, int rows) {
    return samples.computeIfAbsent(
        new Sampled(dataset.dimensions(), rows), _ -> build(dataset, rows));
  }

  private static Sample build(Dataset dataset, int count) {
    CollectionSpec spec = CreateRequest.of(1, 1, dataset.fields()).toSpec(dataset.name());
    var parser = new RowParser(spec);
    List<Row> rows =
        IntStream.range(0, count)
            .mapToObj(row -> dataset.upserts(IntStream.of(row), 0))
            .map(line -> parser.parseLine(line, 0, line.length))
            .toList();
    var rules = new BuildRules(spec, 0, Long.MAX_VALUE, 0);
    BuiltSegment segment = new SegmentBuilder(Engine.configured(), rules).seal(rows).getFirst();
    return new Sample((double) segment.length() / count, segment.charge() - segment.length());
  }
}
