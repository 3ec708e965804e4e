package dev.tidemark.core.planner.compaction;

import dev.tidemark.core.catalog.CollectionState;
import dev.tidemark.model.Copy;
import dev.tidemark.model.Piece;
import dev.tidemark.model.ShardSet;
import java.util.ArrayList;
import java.util.List;

/**
 * Cuts a collection's shards into groups. A group is a run of shards that is on the same nodes and
 * small enough to be one segment, or one larger shard.
 */
final class Groups {
  private Groups() {}

  /** The runs of shards that are on the same nodes. Copies for heat have no say in that. */
  static List<ShardSet> byNodes(CollectionState state) {
    var runs = new ArrayList<ShardSet>();
    int shards = state.spec().shards();
    List<Copy> asked = state.placement().asked(state.spec().copies());
    int from = 0;
    for (int shard = 1; shard <= shards; shard++) {
      boolean ends = shard == shards;
      for (Copy copy : asked) {
        ends |= copy.shards().contains(shard) != copy.shards().contains(shard - 1);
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
    long[] bytesOf = new long[ShardSet.MAX_SHARDS];
    for (Piece piece : pieces) {
      long each = Segments.length(piece) / piece.content().shards().size();
      ShardSet read = piece.shards();
      for (int shard = read.first(); shard >= 0; shard = read.next(shard + 1)) {
        bytesOf[shard] += each;
      }
    }
    var groups = new ArrayList<ShardSet>();
    runs.forEach(run -> halve(run.first(), run.first() + run.size(), bytesOf, spanBytes, groups));
    return groups;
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
