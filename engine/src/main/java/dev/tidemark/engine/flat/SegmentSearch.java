package dev.tidemark.engine.flat;

import dev.tidemark.engine.Census;
import dev.tidemark.engine.Matches;
import dev.tidemark.model.ShardSet;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;

/** One way of searching a slice, which is shown each of its segments in turn. */
sealed interface SegmentSearch
    permits SingleLevelSearch, RankedSearch, ScopedSearch, PromotingSearch {
  /** Is shown them all beforehand, to ask for what it will read of each. */
  default void prefetch(List<OpenSegment> segments) {}

  void visit(OpenSegment segment, ShardSet shards, BitSet dead) throws IOException;

  List<Matches> finish();

  /** Of the segments that it was shown. */
  default Census census() {
    return Census.NONE;
  }
}
