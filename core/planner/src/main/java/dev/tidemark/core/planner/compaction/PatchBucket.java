package dev.tidemark.core.planner.compaction;

import dev.tidemark.model.Piece;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The patch segments of one of the {@link ShardGroups}, or all those that span several. They are
 * merged in tiers, which reads no row, and pruned when {@link StoredPatches} says so. Those that
 * span groups are split once they are large.
 */
final class PatchBucket extends Bucket {
  /** Each tier writes a patch once more, and each segment costs a copy a look-up for a new id. */
  private static final int PATCH_TIER = 8;

  private final StoredPatches patches;

  PatchBucket(Segments segments, StoredPatches patches) {
    super(segments, patches.pieces());
    this.patches = patches;
  }

  @Override
  List<Run> choose() {
    // Their numbers say which rows have taken them in, so they keep those until all have.
    free.removeIf(patches::isBeingFolded);
    if (takeDue() || takeTiers(PATCH_TIER, PATCH_TIER) || hasJob()) {
      return runs;
    }
    if (isTooWide(free)) {
      add(withSmaller(free.removeLast(), free), false);
    } else {
      List<Piece> tiny = eagerRun(Segments.TINY_BYTES, GROWTH);
      if (patches.isWorthJoining(tiny)) {
        add(tiny, true);
      }
    }
    return runs;
  }

  /** A shard moves only with all of a segment, and that must stay a small part of a node. */
  private boolean isTooWide(List<Piece> some) {
    return Segments.length(some) > Math.min(segments.situation.step(), segments.maxRunBytes)
        && isSplittable(some);
  }

  private boolean isSplittable(List<Piece> some) {
    return some.stream().allMatch(piece -> segments.partsOf(List.of(piece)).size() > 1)
        && segments.canSplit(some);
  }

  @Override
  int debt() {
    return Math.max(0, smallSegments() - TIER);
  }

  @Override
  boolean needsCleaning(Piece piece) {
    return !patches.awaitsRows() && super.needsCleaning(piece);
  }

  @Override
  boolean isWasteful(Piece piece) {
    return !hasJob() && patches.needsPruning(piece);
  }

  @Override
  long maxRunBytes(Piece first) {
    return segments.maxRunBytes;
  }

  @Override
  @Nullable Run rewrite(List<Piece> inputs, boolean eager) {
    boolean large =
        Segments.length(inputs) > segments.situation.rules().maxSpanningBytes()
            || isTooWide(pieces);
    Run run =
        large && isSplittable(inputs)
            ? Run.split(inputs, segments.partsOf(inputs), eager)
            : Run.merge(inputs, shardsOf(inputs), eager);
    if (inputs.stream().anyMatch(this::needsCleaning)) {
      return run.cleaning(inputs.stream().mapToLong(patches::prunableBytes).sum());
    }
    return inputs.size() > 1 || run.parts().size() > 1 ? run : null;
  }
}
