package dev.tidemark.core.planner.compaction;

import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.protocol.Job;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.Piece;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Decides whether a flush rewrites all of a small collection. Flushed alone, a short tail becomes
 * tiny segments that take nearly as much room as it did, and it takes three or four more jobs to
 * free that. See journal/tails-on-full-nodes.md.
 */
final class TailMerge {
  private TailMerge() {}

  /**
   * @param last the last entry of the flush
   * @param charge what its entries take on a copy
   * @param room the most that its outputs may take on their way into service
   */
  static Optional<Job.Flush.Merge> of(
      CollectionState state,
      Set<Long> taken,
      BuildRules rules,
      Pressure price,
      long last,
      long charge,
      long room) {
    List<Piece> all = state.current().rowPieces();
    List<Piece> pieces = all.stream().filter(piece -> !taken.contains(piece.id())).toList();
    long stored = pieces.stream().mapToLong(piece -> piece.content().charge()).sum();
    long most = Math.min(rules.maxSegmentBytes(), room);
    // A seal's edits can be settled only together with every entry that came before it.
    boolean hasAllWrites = last >= state.current().tail().through();
    boolean small =
        stored < most && pieces.size() <= Bucket.MAX_INPUTS && Compaction.isQuick(all.stream());
    // Under other index settings a rewrite may grow, which is for a rebuild to find room for.
    boolean rebuilt =
        pieces.stream()
            .flatMap(piece -> piece.content().indexes().stream())
            .allMatch(rules.spec()::wants);
    if (pieces.isEmpty() || !hasAllWrites || !small || !rebuilt || !price.isWorth(charge, stored)) {
      return Optional.empty();
    }
    return Optional.of(
        new Job.Flush.Merge(
            pieces,
            all.stream().filter(piece -> taken.contains(piece.id())).toList(),
            ShardGroups.bySize(ShardGroups.byNodes(state), all, rules.maxSpanningBytes()),
            Math.min(most, stored + charge)));
  }
}
