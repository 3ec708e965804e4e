package dev.tidemark.core.planner.compaction;

import dev.tidemark.model.Content;
import dev.tidemark.model.Piece;
import dev.tidemark.model.ShardSet;
import java.util.List;
import java.util.Objects;

/**
 * Weighs some {@linkplain Content.Patches patch segments} against the rows of their shards. Two
 * kinds of rewrite make them smaller, and each is due once it frees enough of what it reads, at the
 * {@link Pressure}'s price. So what a patch costs follows its own size, and not its row's.
 *
 * <ol>
 *   <li><em>Pruning</em> rewrites the patches, and drops those that no longer matter.
 *   <li><em>Folding</em> rewrites the rows with their patches, which the next pruning then drops.
 *       Only pruned patches count towards it, since the others may all be of one row.
 * </ol>
 */
final class StoredPatches {
  /** A new copy must carry out every patch, so they are pruned at no less than this price. */
  private static final Pressure LEAST_FOR_PRUNING = new Pressure(12);

  private final Segments segments;
  private final List<Piece> pieces;

  /** The other segments of their shards. */
  private final List<Piece> rows;

  /** The segments of rows from before this change are to be folded, which are none if it is 0. */
  private final long foldsBefore;

  private final boolean awaitsRows;
  private final boolean worthPruning;

  StoredPatches(Segments segments, List<Piece> pieces) {
    this.segments = segments;
    this.pieces = pieces;
    ShardSet shards = Bucket.shardsOf(pieces);
    rows = segments.pieces.stream().filter(piece -> piece.shards().intersects(shards)).toList();
    foldsBefore = foldsBefore();
    awaitsRows =
        rows.stream()
            .anyMatch(it -> (folds(it) || segments.isOrdered(it)) && segments.canBeRewritten(it));
    long prunable = pieces.stream().mapToLong(this::prunableBytes).sum();
    long read = rows.stream().mapToLong(piece -> piece.content().rows().length()).sum();
    worthPruning = segments.pressure.or(LEAST_FOR_PRUNING).isWorth(prunable, read);
  }

  private long foldsBefore() {
    List<Piece> pruned =
        pieces.stream()
            .filter(piece -> unprunedBytes(piece) == 0 && !segments.wasRewrittenInVain(piece))
            .toList();
    return segments.pressure.isWorth(Segments.length(pruned), Segments.length(rows))
            && rows.stream().allMatch(segments::canBeRewritten)
        ? pruned.stream().mapToLong(StoredPatches::change).min().orElse(0)
        : 0;
  }

  List<Piece> pieces() {
    return pieces;
  }

  /** The segments of rows that are due to take their patches in. */
  List<Piece> rowsToFold() {
    return rows.stream().filter(this::folds).toList();
  }

  private boolean folds(Piece ofRows) {
    return change(ofRows) < foldsBefore;
  }

  /** Whether their rows are about to be rewritten, so that a pruning would have to be repeated. */
  boolean awaitsRows() {
    return awaitsRows;
  }

  boolean isBeingFolded(Piece piece) {
    return awaitsRows
        && (unprunedBytes(piece) == 0 || segments.isOrdered(piece))
        && !segments.isDueFromLog(piece);
  }

  /** Once most rows have been written again, reading them once more is a small price. */
  boolean needsPruning(Piece piece) {
    return worthPruning || shareOfRowsSince(piece) > 0.5;
  }

  /** The most that pruning is likely to free. */
  long prunableBytes(Piece piece) {
    return Math.max(
        unprunedBytes(piece), (long) (shareOfRowsSince(piece) * Segments.length(piece)));
  }

  /** Those rows have replaced the ones that it patches, or have taken its patches in. */
  private double shareOfRowsSince(Piece piece) {
    long all = 0;
    long later = 0;
    for (Piece each : rows) {
      all += each.content().rowCount();
      later += change(each) > change(piece) ? each.content().rowCount() : 0;
    }
    return all > 0 ? (double) later / all : segments.wasRewrittenInVain(piece) ? 0 : 1;
  }

  private static long unprunedBytes(Piece piece) {
    return Objects.requireNonNull(piece.content().patches()).unprunedBytes();
  }

  private static long change(Piece piece) {
    return piece.segment().change();
  }
}
