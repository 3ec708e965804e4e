package dev.tidemark.bench.coordinators;

import dev.tidemark.core.protocol.Job;
import dev.tidemark.core.protocol.ReplicaReport;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.Change;
import dev.tidemark.model.Content;
import dev.tidemark.model.FileName;
import dev.tidemark.model.Index;
import dev.tidemark.model.Piece;
import dev.tidemark.model.ShardLines;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TailEntry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Stands for the store and the engine's builders. A whole row takes {@link #ROW_BYTES} and hides an
 * earlier one, and a patch takes nothing once it is flushed. Thread-safe.
 */
final class Segments {
  static final int ROW_BYTES = 1_000;

  /** By the file of a segment's rows, and then by shard. */
  private final Map<String, Map<Integer, ShardSum>> files = new ConcurrentHashMap<>();

  private final AtomicLong named = new AtomicLong();

  /** The rows that a collection is loaded with. */
  Change seal(BuildRules rules, List<ShardSet> parts, long shardRows) {
    var sums = new HashMap<Integer, ShardSum>();
    rules.spec().allShards().stream().forEach(it -> sums.put(it, new ShardSum(0, 0, shardRows)));
    return new Change.Seal(build(rules, parts, sums));
  }

  Change compact(Job.Compact job, long shardRows) {
    List<Piece> context = Objects.requireNonNullElse(job.context(), List.of());
    Map<Integer, ShardSum> sums = read(job.inputs(), List.of());
    dropHidden(sums, context, shardRows);
    return new Change.Compact(
        job.inputs().stream().map(piece -> new Change.Input(piece.id(), piece.shards())).toList(),
        build(job.rules(), job.parts(), sums),
        job.gather());
  }

  Change flush(Job.Flush job, long shardRows) {
    Map<Integer, ShardSum> sums = read(job.inputs(), job.entries());
    Job.Flush.Merge merge = job.merge();
    if (merge == null) {
      ShardSet all = job.rules().spec().allShards();
      boolean spans = ROW_BYTES * total(sums).rows() <= job.rules().maxSpanningBytes();
      List<ShardSet> parts = spans ? List.of(all) : all.stream().mapToObj(ShardSet::of).toList();
      return job.changeOf(build(job.rules(), parts, sums));
    }
    dropHidden(sums, merge.context(), shardRows);
    List<Content> outputs = build(job.rules(), merge.parts(), sums);
    if (outputs.stream().mapToLong(Content::charge).sum() > merge.maxCharge()) {
      delete(outputs.stream().map(each -> each.rows().file()).toList());
      return flush(job.withoutMerge(), shardRows);
    }
    return job.changeOf(outputs);
  }

  Change summarize(Job.Summarize job) {
    return job.changeOf(new StoredObject(newFile(job.rules()), 0, 1 + job.basis().rows(), 0));
  }

  void delete(List<String> names) {
    names.forEach(files::remove);
  }

  /** What some pieces and entries hold, by shard. */
  Map<Integer, ShardSum> read(List<Piece> pieces, List<TailEntry> entries) {
    var sums = new HashMap<Integer, ShardSum>();
    for (Piece piece : pieces) {
      if (!piece.isSummary()) {
        String file = piece.content().rows().file();
        Objects.requireNonNull(files.get(file), () -> file + " is read, and is not in the store")
            .forEach(
                (shard, sum) -> {
                  if (piece.shards().contains(shard)) {
                    sums.merge(shard, sum, ShardSum::plus);
                  }
                });
      }
    }
    for (TailEntry entry : entries) {
      for (ShardLines lines : entry.lines()) {
        sums.merge(lines.shard(), ShardSum.of(entry.change(), lines), ShardSum::plus);
      }
    }
    return sums;
  }

  static ShardSum total(Map<Integer, ShardSum> sums) {
    return sums.values().stream().reduce(ShardSum.NONE, ShardSum::plus);
  }

  /** Spreads a slice's hidden rows evenly over its segments. */
  static List<ReplicaReport.Waste> waste(List<Piece> pieces, long rows, long liveRows) {
    var waste = new ArrayList<ReplicaReport.Waste>();
    for (Piece piece : pieces) {
      int hidden = (int) (piece.content().rowCount() * (rows - liveRows) / Math.max(1, rows));
      if (hidden > 0) {
        waste.add(new ReplicaReport.Waste(piece.id(), hidden, piece.content().lengthOf(hidden)));
      }
    }
    return waste;
  }

  private void dropHidden(Map<Integer, ShardSum> sums, List<Piece> context, long shardRows) {
    Map<Integer, ShardSum> others = read(context, List.of());
    sums.replaceAll(
        (shard, sum) -> {
          long all = sum.rows() + others.getOrDefault(shard, ShardSum.NONE).rows();
          return all <= shardRows ? sum : sum.withRows(Math.ceilDiv(sum.rows() * shardRows, all));
        });
  }

  /** As few segments for each part as the rules allow. The first has its shards' checksums. */
  private List<Content> build(BuildRules rules, List<ShardSet> parts, Map<Integer, ShardSum> sums) {
    var outputs = new ArrayList<Content>();
    for (ShardSet part : parts) {
      var its = new HashMap<>(sums);
      its.keySet().removeIf(shard -> !part.contains(shard));
      long bytes = ROW_BYTES * total(its).rows();
      long count = its.isEmpty() ? 0 : 1 + bytes / Math.max(1, rules.maxSegmentBytes() * 9 / 10);
      its.replaceAll((_, sum) -> sum.withRows(Math.ceilDiv(sum.rows(), count)));
      for (long i = 0; i < count; i++) {
        outputs.add(segment(rules, Map.copyOf(its)));
        its.replaceAll((_, sum) -> ShardSum.NONE.withRows(sum.rows()));
      }
    }
    return outputs;
  }

  /** Each index takes a tenth of its bytes. */
  private Content segment(BuildRules rules, Map<Integer, ShardSum> sums) {
    String file = newFile(rules);
    files.put(file, sums);
    int rows = (int) Math.max(1, total(sums).rows());
    long indexBytes = (long) rows * ROW_BYTES / 10;
    long offset = 0;
    var indexes = new ArrayList<Index>();
    for (var index : rules.spec().indexes().entrySet()) {
      var object = new StoredObject(file, offset, indexBytes, 0);
      indexes.add(new Index(index.getKey(), index.getValue(), object));
      offset += indexBytes;
    }
    ShardSet shards =
        sums.keySet().stream().map(ShardSet::of).reduce(ShardSet.EMPTY, ShardSet::union);
    var object = new StoredObject(file, offset, (long) rows * ROW_BYTES - offset, 0);
    return new Content(shards, rows, 0, object, indexes, 0, true, List.of(), 0L, null);
  }

  private String newFile(BuildRules rules) {
    String unique = "f" + named.incrementAndGet();
    return new FileName(rules.spec().id(), rules.uploadEpoch(), unique).toString();
  }
}
