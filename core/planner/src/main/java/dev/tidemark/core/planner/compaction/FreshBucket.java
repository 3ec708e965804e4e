package dev.tidemark.core.planner.compaction;

import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.Piece;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The small seals, whatever their shards. A run of them becomes one segment, which is fresh again.
 * Once the bucket is large it is split by group, or by a coarser {@link Cut} where the nodes lack
 * the room for that.
 */
final class FreshBucket extends Bucket {
  /** An eager run comes to this many times its largest segment. */
  private static final int FRESH_GROWTH = 4;

  /** A minor compaction joins at least so many segments, unless memory is tight. */
  private static final int MINOR_RUN = 4;

  /** However short memory is, fresh rows may be one part in so many of their collection. */
  private static final int LEAST_SHARE = 64;

  /** Where it is tight, they are split at this fraction of their usual limit. */
  private static final int TIGHT_SHARE = 4;

  /** Fresh vectors are scanned, so they are split at this share of their collection. */
  private static final int UNREFINED_SHARE = 16;

  /**
   * Writers wait once fresh segments take this many steps of a node's ledger. A shard can move only
   * with all of them, and a full node has no room to split them (MemoryTest).
   */
  private static final int FRESH_STEPS = 4;

  private final long maxSpanningBytes;
  private final boolean tight;

  /** The length at which it is split. */
  private final long limit;

  FreshBucket(Segments segments, List<Piece> pieces) {
    super(segments, pieces);
    maxSpanningBytes = segments.situation.rules().maxSpanningBytes();
    tight = segments.pressure.isTight();
    limit = usualLimit() / (tight ? TIGHT_SHARE : 1);
  }

  /**
   * Fresh rows are split once they are about as much of the collection as waste may be. Their parts
   * then reach each group when it is about due anyway.
   */
  private long usualLimit() {
    boolean unrefined =
        segments.situation.state().spec().indexes().values().stream()
            .anyMatch(IndexSettings::refinedByCompaction);
    int share =
        Math.clamp(
            segments.pressure.bytesPerByteFreed(), unrefined ? UNREFINED_SHARE : 0, LEAST_SHARE);
    long most = Math.min(segments.situation.step(), FRESH_GROWTH * maxSpanningBytes);
    return Math.min(
        most, Math.max(2 * Segments.TINY_BYTES, Segments.length(segments.pieces) / share));
  }

  @Override
  List<Run> choose() {
    // A full run is split once whenever that is, so even a pair gains nothing by waiting.
    takeTiers(TIER, 2);
    boolean busy = takeDue() || hasJob();
    if (busy || !splitIfLarge()) {
      List<Piece> run = eagerRun(maxSpanningBytes, tight ? GROWTH : FRESH_GROWTH);
      if (run.size() >= (tight ? 2 : MINOR_RUN)) {
        add(run, true);
      }
    }
    return runs;
  }

  /** What nodes have built from patches counts as fresh, since a split is what settles those. */
  private boolean splitIfLarge() {
    boolean edits = free.stream().anyMatch(piece -> piece.content().editCount() > 0);
    long length = Segments.length(free);
    if (length + (edits ? segments.situation.conditions().patchedBytes() : 0) <= limit) {
      return false;
    }
    var splittable = new ArrayList<>(free.stream().filter(this::canSplit).toList());
    if (splittable.isEmpty()) {
      return false;
    }
    List<Piece> run = withSmaller(splittable.removeLast(), splittable);
    boolean eager = !edits && length <= segments.maxRunBytes;
    return runs.add(split(segments.canSplit(run) ? run : run.subList(0, 1), eager));
  }

  /** Those that are too large to be joined here, and that the nodes lack the room to split. */
  @Override
  Stream<Piece> scraps() {
    return free.stream()
        .filter(piece -> Segments.length(piece) > maxSpanningBytes / 2 && !canSplit(piece))
        .filter(piece -> piece.content().editCount() == 0)
        .filter(piece -> piece.shards().equals(piece.content().shards()))
        .filter(piece -> segments.nodeRuns.stream().anyMatch(it -> it.containsAll(piece.shards())));
  }

  /** Its bytes past the limit count too, up to the debt that stops writers. */
  @Override
  int debt() {
    if (pieces.isEmpty() || !segments.canSplit(pieces)) {
      return smallSegments();
    }
    long over = Math.max(0, Segments.length(pieces) - limit);
    long allowed = Math.max(1, FRESH_STEPS * segments.situation.step() - limit);
    return smallSegments() + (int) (Compaction.MAX_DEBT * over / allowed);
  }

  /** Whether a user has ordered a compaction whose first step is a split of this bucket. */
  boolean awaitsOrderedSplit() {
    return pieces.stream().anyMatch(piece -> segments.isOrdered(piece) && canSplit(piece));
  }

  @Override
  boolean isWasteful(Piece piece) {
    boolean soonRewrittenAnyway =
        (!tight && canSplit(piece)) || Segments.length(piece) <= Segments.TINY_BYTES / TIER_RATIO;
    return (!soonRewrittenAnyway || segments.pressure.isLastResort()) && segments.isWasteful(piece);
  }

  @Override
  long maxRunBytes(Piece first) {
    return canSplit(first) ? segments.maxRunBytes : maxSpanningBytes;
  }

  @Override
  @Nullable Run rewrite(List<Piece> inputs, boolean eager) {
    boolean cleans = inputs.stream().anyMatch(this::needsCleaning);
    long length = Segments.length(inputs);
    if ((cleans || length > Math.min(limit, maxSpanningBytes)) && segments.canSplit(inputs)) {
      return split(inputs, eager);
    }
    Run minor = Run.minorOf(inputs, shardsOf(inputs), eager);
    if (cleans) {
      return minor.cleaning(hiddenBytes(inputs));
    }
    return inputs.size() == 1 || length <= maxSpanningBytes ? minor : null;
  }

  private boolean canSplit(Piece piece) {
    return segments.canSplit(List.of(piece));
  }

  private Run split(List<Piece> inputs, boolean eager) {
    Run split = Run.split(inputs, segments.partsOf(inputs), eager);
    boolean folds =
        inputs.stream()
            .anyMatch(it -> segments.isToFold(it) || (segments.isOrdered(it) && hasPatches()));
    return folds ? split.cleaning(hiddenBytes(inputs)) : split;
  }

  private boolean hasPatches() {
    return !segments.patches.isEmpty();
  }
}
