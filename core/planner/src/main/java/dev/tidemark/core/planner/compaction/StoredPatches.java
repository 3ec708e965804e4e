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
  /** Pruning reads a row's id and columns. It takes those to be no longer than this. */
  private static final long READ_BYTES_PER_ROW = 256;

  /** So many joins of tiny segments are taken to cost as much as one rewrite of the rows. */
  private static final int JOINS_PER_REWRITE = 8;

  /**
   * The highest price of a fold while writes still come. At any price, a node that refused writes
   * had all of a collection's rows rewritten for each few patches that it took.
   */
  private static final Pressure MOST_WHILE_WRITTEN = new Pressure(128);

  private final Segments segments;
  private final List<Piece> pieces;

  /** Those of them that pruning would not shrink, as long as their rows stay. */
  private final List<Piece> pruned;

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
    pruned = prunedAmong(pieces, segments.maxRunBytes);
    foldsBefore = foldsBefore();
    awaitsRows =
        rows.stream()
            .anyMatch(it -> (folds(it) || segments.isOrdered(it)) && segments.canBeRewritten(it));
    worthPruning = isWorthPruning();
  }

  /**
   * The outputs of two prunings may be of the same ids, which a third would find if they fit it.
   */
  private static List<Piece> prunedAmong(List<Piece> pieces, long maxRunBytes) {
    List<Piece> pruned = pieces.stream().filter(StoredPatches::isPruned).toList();
    long first = pruned.stream().mapToLong(StoredPatches::change).min().orElse(0);
    return Segments.length(pruned) > maxRunBytes
        ? pruned
        : pruned.stream().filter(piece -> change(piece) == first).toList();
  }

  /** Unless memory is short, it must also stand to free as much as it writes again. */
  private boolean isWorthPruning() {
    long prunable = pieces.stream().mapToLong(this::prunableBytes).sum();
    long cost = Pressure.NONE.bytesPerByteFreed() * (Segments.length(pieces) - prunable);
    for (Piece piece : rows) {
      Content content = piece.content();
      cost += Math.min(content.rows().length(), READ_BYTES_PER_ROW * content.rowCount());
    }
    return segments.pressure.isWorth(prunable, cost);
  }

  private long foldsBefore() {
    long freed = Segments.length(pruned);
    boolean paused = segments.situation.conditions().stopped();
    return segments.pressure.isWorth(freed, Segments.length(rows))
            && (paused || MOST_WHILE_WRITTEN.isWorth(freed, Segments.length(rows)))
            && !pruned.stream().allMatch(segments::wasRewrittenInVain)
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
    return awaitsRows && (pruned.contains(piece) || segments.isOrdered(piece));
  }

  /** Once most rows have been written again, reading them once more is a small price. */
  boolean needsPruning(Piece piece) {
    return worthPruning || shareOfRowsSince(piece) > 0.5;
  }

  /** A tiny segment is charged several times its length, which matters in a small collection. */
  boolean isWorthJoining(List<Piece> tiny) {
    long overhead =
        tiny.stream().skip(1).mapToLong(it -> it.content().charge() - Segments.length(it)).sum();
    return segments.pressure.isWorth(JOINS_PER_REWRITE * overhead, Segments.length(rows));
  }

  /** The most that pruning is likely to free. */
  long prunableBytes(Piece piece) {
    double share = pruned.contains(piece) ? shareOfRowsSince(piece) : 1;
    return (long) (share * Segments.length(piece));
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

  private static boolean isPruned(Piece piece) {
    return Objects.requireNonNull(piece.content().patches()).pruned();
  }

  private static long change(Piece piece) {
    return piece.segment().change();
  }
}
