package dev.tidemark.core.planner.compaction;

import dev.tidemark.model.Piece;
import dev.tidemark.model.ShardSet;
import java.util.List;

/**
 * Whole segments that one job rewrites.
 *
 * @param parts the outputs are cut at these runs of shards
 * @param minor whether the output is fresh again, to be joined with later seals
 * @param cleans whether the job reads the shards' other segments, to drop hidden rows and deletes
 * @param eager whether it only tidies up, and so can wait while the collection is busy
 * @param freedBytes the waste that it drops
 * @param packs whether its outputs are filled one after another, across shards
 */
record Run(
    List<Piece> inputs,
    List<ShardSet> parts,
    boolean minor,
    boolean cleans,
    boolean eager,
    long freedBytes,
    boolean packs) {

  /** Its outputs go to their groups. */
  static Run split(List<Piece> inputs, List<ShardSet> parts, boolean eager) {
    return new Run(inputs, parts, false, false, eager, 0, false);
  }

  /** Segments of one group become one. */
  static Run merge(List<Piece> inputs, ShardSet shards, boolean eager) {
    return new Run(inputs, List.of(shards), false, false, eager, 0, false);
  }

  /** Segments become full ones, and one with what is left. */
  static Run pack(List<Piece> inputs) {
    return new Run(inputs, List.of(Bucket.shardsOf(inputs)), false, false, true, 0, true);
  }

  /** Fresh segments become one, which is fresh again. */
  static Run minorOf(List<Piece> inputs, ShardSet shards, boolean eager) {
    return new Run(inputs, List.of(shards), true, false, eager, 0, false);
  }

  Run cleaning(long waste) {
    return new Run(inputs, parts, minor, true, eager, waste, packs);
  }

  /** The bytes that it frees for each that it reads. */
  double gain() {
    return (double) freedBytes / Segments.length(inputs);
  }
}
