package dev.tidemark.core.planner.compaction;

import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import java.util.List;
import java.util.stream.Stream;

/** The segments of one of the {@link ShardGroups}. A run of them becomes one segment. */
final class GroupBucket extends Bucket {
  /** A merge also drops waste once that is one part in so many of its inputs. */
  private static final int DIRTY_SHARE = 32;

  GroupBucket(Segments segments, List<Piece> pieces) {
    super(segments, pieces);
  }

  @Override
  List<Run> choose() {
    boolean busy = hasJob();
    busy |= takeDue();
    busy |= takeTiers(TIER, TIER_RATIO);
    if (!busy) {
      // Each segment has its overhead, and waste that is too little to be reported.
      double growth = segments.pressure.isDemand() ? 1 : GROWTH;
      List<Piece> run = eagerRun(segments.maxRunBytes, growth);
      if (run.size() >= 2) {
        add(run, true);
      }
    }
    return runs;
  }

  @Override
  Stream<Piece> scraps() {
    return free.stream();
  }

  /** Two tiers may be filling. */
  @Override
  int debt() {
    return Math.max(0, smallSegments() - 2 * TIER);
  }

  /** Until a job has resolved an edit, every node works its row out on the heap. */
  @Override
  boolean isWasteful(Piece piece) {
    return piece.content().editCount() > 0 || segments.isWasteful(piece);
  }

  /** A seal's index may be a quick one, which keeps its writer waiting less. */
  @Override
  boolean isUnfinished(Piece piece) {
    return piece.segment().origin() != Segment.Origin.COMPACT
        && piece.content().indexes().stream()
            .anyMatch(index -> index.settings().refinedByCompaction());
  }

  @Override
  long maxRunBytes(Piece first) {
    return segments.maxRunBytes;
  }

  @Override
  Run rewrite(List<Piece> inputs, boolean eager) {
    long freed = hiddenBytes(inputs);
    long dirty = freed + inputs.stream().mapToLong(GroupBucket::unresolvedBytes).sum();
    boolean cleans =
        inputs.stream().anyMatch(this::needsCleaning)
            || dirty * DIRTY_SHARE >= Segments.length(inputs)
            || segments.pressure.isDemand();
    Run merge = Run.merge(inputs, shardsOf(inputs), eager);
    return cleans ? merge.cleaning(freed) : merge;
  }

  /** Its rows that stand for a change to rows elsewhere. */
  private static long unresolvedBytes(Piece piece) {
    return piece.content().lengthOf(piece.content().deleteCount() + piece.content().editCount());
  }
}
