package dev.tidemark.core.planner.compaction;

import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.model.Piece;
import dev.tidemark.model.ShardSet;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/**
 * Cuts a collection's shards into groups. A group is a run of shards that is on the same nodes and
 * small enough to be one segment, or one larger shard.
 */
final class ShardGroups {
  private ShardGroups() {}

  /** The runs of shards that are on the same nodes. Copies for heat have no say in that. */
  static List<ShardSet> byNodes(CollectionState state) {
    return byNodes(state, List.of());
  }

  /** The same once each of {@code leaving} has moved to another node. */
  static List<ShardSet> byNodes(CollectionState state, List<ShardSet> leaving) {
    var runs = new ArrayList<ShardSet>();
    int shards = state.spec().shards();
    var held = new ArrayList<>(leaving);
    state.placement().asked(state.spec().copies()).forEach(copy -> held.add(copy.shards()));
    int from = 0;
    for (int shard = 1; shard <= shards; shard++) {
      boolean ends = shard == shards;
      for (ShardSet each : held) {
        ends |= each.contains(shard) != each.contains(shard - 1);
      }
      if (ends) {
        runs.add(ShardSet.range(from, shard));
        from = shard;
      }
    }
    return runs;
  }

  /** Halves each of {@code runs} until it is under {@code spanBytes}. */
  static List<ShardSet> bySize(List<ShardSet> runs, List<Piece> pieces, long spanBytes) {
    long[] bytesOf = bytesByShard(pieces);
    var groups = new ArrayList<ShardSet>();
    runs.forEach(run -> halve(run.first(), run.first() + run.size(), bytesOf, spanBytes, groups));
    return groups;
  }

  /** Cuts a run into the fewest parts, of about one size, that are each under {@code spanBytes}. */
  static List<ShardSet> evenly(ShardSet run, List<Piece> pieces, long spanBytes) {
    long[] bytesOf = bytesByShard(pieces);
    long bytes = run.stream().mapToLong(shard -> bytesOf[shard]).sum();
    for (long count = Math.max(1, Math.ceilDiv(bytes, spanBytes)); count < run.size(); count++) {
      List<ShardSet> parts = into((int) count, run, bytesOf);
      if (parts.stream()
          .allMatch(
              part ->
                  part.size() == 1
                      || part.stream().mapToLong(shard -> bytesOf[shard]).sum() < spanBytes)) {
        return parts;
      }
    }
    return run.stream().mapToObj(ShardSet::of).toList();
  }

  /** Cuts a run into at most so many parts, each with about as much of {@code pieces}. */
  static List<ShardSet> into(int count, ShardSet run, List<Piece> pieces) {
    return into(count, run, bytesByShard(pieces));
  }

  private static List<ShardSet> into(int count, ShardSet run, long[] bytesOf) {
    long bytes = 1 + run.stream().mapToLong(shard -> bytesOf[shard]).sum();
    var parts = new TreeMap<Long, ShardSet>();
    long before = 0;
    for (int shard = run.first(); shard >= 0; shard = run.next(shard + 1)) {
      long part = (before + bytesOf[shard] / 2) * count / bytes;
      parts.merge(part, ShardSet.of(shard), ShardSet::union);
      before += bytesOf[shard];
    }
    return List.copyOf(parts.values());
  }

  private static long[] bytesByShard(List<Piece> pieces) {
    long[] bytesOf = new long[ShardSet.MAX_SHARDS];
    for (Piece piece : pieces) {
      long each = Segments.length(piece) / piece.content().shards().size();
      ShardSet read = piece.shards();
      for (int shard = read.first(); shard >= 0; shard = read.next(shard + 1)) {
        bytesOf[shard] += each;
      }
    }
    return bytesOf;
  }

  private static void halve(
      int from, int to, long[] bytesOf, long spanBytes, List<ShardSet> groups) {
    long bytes = 0;
    for (int shard = from; shard < to; shard++) {
      bytes += bytesOf[shard];
    }
    if (to - from == 1 || bytes < spanBytes) {
      groups.add(ShardSet.range(from, to));
    } else {
      halve(from, (from + to) / 2, bytesOf, spanBytes, groups);
      halve((from + to) / 2, to, bytesOf, spanBytes, groups);
    }
  }
}
