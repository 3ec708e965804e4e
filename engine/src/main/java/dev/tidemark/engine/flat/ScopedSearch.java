package dev.tidemark.engine.flat;

import dev.tidemark.engine.Census;
import dev.tidemark.engine.Matches;
import dev.tidemark.model.ShardSet;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;

/**
 * Shows a query the rows outside its {@code scope} as dead. No dead row bears on how it loosens, so
 * it matches what it would in a collection of just the others.
 */
record ScopedSearch(RowFilter scope, SegmentSearch search) implements SegmentSearch {
  @Override
  public void visit(OpenSegment segment, ShardSet shards, BitSet dead) throws IOException {
    BitSet unseen = BitSet.valueOf(scope.mask(segment.rows).getBits());
    if (!unseen.isEmpty()) {
      unseen.flip(0, segment.rows.size());
      unseen.or(dead);
      search.visit(segment, shards, unseen);
    }
  }

  @Override
  public List<Matches> finish() {
    return search.finish();
  }

  @Override
  public Census census() {
    return search.census();
  }
}
