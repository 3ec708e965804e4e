package dev.tidemark.core.planner.compaction;

import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import dev.tidemark.model.ShardSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Segments that may be rewritten together. Smallest first, a run of them is:
 *
 * <ol>
 *   <li>a segment that is <em>due</em>, with all that are smaller; or
 *   <li>a full tier: many segments of about one size, so that a row is rewritten only a few times
 *       however fast rows arrive; or
 *   <li>eagerly, as many of the smallest as come to a good deal more than the largest of them. No
 *       byte is then rewritten again until its segment has grown by as much.
 * </ol>
 */
abstract sealed class Bucket permits FreshBucket, GroupBucket, PatchBucket {
  /** With tiers of so many segments, an imported row is compacted about twice. */
  static final int TIER = 32;

  /** The segments of a tier are at most this many times its smallest. */
  static final int TIER_RATIO = 4;

  /** An eager run comes to this many times its largest segment, unless it is fresh. */
  static final double GROWTH = 1.5;

  /** A backlog is cut into runs of this many segments, so that all workers share it. */
  static final int MAX_INPUTS = 64;

  final Segments segments;
  final List<Piece> pieces;

  /** Those that no job and no run has yet, smallest first. */
  final List<Piece> free;

  final List<Run> runs = new ArrayList<>();

  Bucket(Segments segments, List<Piece> pieces) {
    this.segments = segments;
    this.pieces = pieces;
    free = new ArrayList<>(pieces);
    free.removeIf(piece -> segments.isTaken(piece) || segments.isLeftAlone(piece));
    free.sort(Comparator.comparingLong(segments::liveBytes));
  }

  /** The runs that could start now. No two share a segment. */
  abstract List<Run> choose();

  /** How many more segments it has than compaction would leave if it kept up. */
  abstract int debt();

  /** Whether a segment's waste is reason enough to rewrite it. */
  abstract boolean isWasteful(Piece piece);

  /** Whether a segment is not yet in the form that it should have. */
  boolean isUnfinished(Piece piece) {
    return false;
  }

  /** The most that a run may come to, which starts with this segment. */
  abstract long maxRunBytes(Piece first);

  /** How these are rewritten, or null if they cannot be. */
  abstract @Nullable Run rewrite(List<Piece> inputs, boolean eager);

  /** Those that {@link Scraps} may have while it has nothing to do. */
  Stream<Piece> scraps() {
    return Stream.empty();
  }

  private boolean isDue(Piece piece) {
    return needsCleaning(piece)
        || segments.isOversize(piece)
        || segments.hidesRowSizes(piece)
        || isUnfinished(piece);
  }

  boolean needsCleaning(Piece piece) {
    return segments.isOrdered(piece) || segments.isToFold(piece) || isWasteful(piece);
  }

  boolean hasJob() {
    return pieces.stream().anyMatch(segments::isBeingRewritten);
  }

  int smallSegments() {
    long small = segments.maxRunBytes / TIER_RATIO;
    return (int) pieces.stream().filter(piece -> Segments.length(piece) <= small).count();
  }

  /** Says whether any was due. */
  boolean takeDue() {
    boolean any = false;
    for (Piece piece : List.copyOf(free.reversed())) {
      if (isDue(piece) && free.remove(piece)) {
        add(withSmaller(piece, free), false);
        any = true;
      }
    }
    return any;
  }

  /** Starts a run with one piece, and moves to it the smaller ones of {@code others} that fit. */
  List<Piece> withSmaller(Piece first, List<Piece> others) {
    long most = maxRunBytes(first);
    long largest = Math.max(Segments.TINY_BYTES, segments.liveBytes(first));
    var run = new ArrayList<>(List.of(first));
    long bytes = segments.liveBytes(first);
    while (!others.isEmpty() && run.size() < MAX_INPUTS) {
      long next = segments.liveBytes(others.getFirst());
      if (next > largest || bytes + next > most) {
        break;
      }
      run.add(others.removeFirst());
      bytes += next;
    }
    return run;
  }

  /**
   * Says whether it found any.
   *
   * @param least how many segments make a tier
   * @param leastIfFull how many segments make a tier if no more would fit in a run
   */
  boolean takeTiers(int least, int leastIfFull) {
    int before = runs.size();
    for (int from = 0; from < free.size(); ) {
      long largest = Math.max(Segments.TINY_BYTES, TIER_RATIO * segments.liveBytes(free.get(from)));
      long bytes = 0;
      int to = from;
      boolean full = false;
      while (to < free.size() && segments.liveBytes(free.get(to)) <= largest && !full) {
        bytes += segments.liveBytes(free.get(to));
        full = bytes > segments.maxRunBytes || to - from == MAX_INPUTS;
        to += full ? 0 : 1;
      }
      List<Piece> tier = free.subList(from, to);
      if (tier.size() >= (full ? leastIfFull : least) && add(List.copyOf(tier), false)) {
        tier.clear();
      } else {
        from = Math.max(to, from + 1);
      }
    }
    return runs.size() > before;
  }

  /** The most of the smallest that fit, and come to {@code growth} times the largest of them. */
  List<Piece> eagerRun(long most, double growth) {
    long bytes = 0;
    int count = 0;
    for (int at = 0; at < Math.min(free.size(), MAX_INPUTS); at++) {
      long largest = segments.liveBytes(free.get(at));
      bytes += largest;
      if (bytes <= most && (largest <= Segments.TINY_BYTES || bytes >= growth * largest)) {
        count = at + 1;
      }
    }
    return List.copyOf(free.subList(0, count));
  }

  /** Says whether the run is one that can be done. */
  boolean add(List<Piece> inputs, boolean eager) {
    if (areOfOneJob(inputs) && inputs.stream().noneMatch(this::isDue)) {
      return false; // That job has cut them itself. It would do so again, for ever.
    }
    Run run =
        inputs.stream().anyMatch(segments::isOversize)
            ? splitOversize(inputs)
            : rewrite(inputs, eager);
    return run != null && runs.add(run);
  }

  private static boolean areOfOneJob(List<Piece> inputs) {
    Segment first = inputs.getFirst().segment();
    return first.origin() != Segment.Origin.SEAL
        && inputs.stream().allMatch(piece -> piece.segment().change() == first.change());
  }

  /** No finer than need be, since each segment has its overhead and the nodes may be full. */
  private Run splitOversize(List<Piece> inputs) {
    List<ShardSet> parts =
        segments.nodeRuns.stream()
            .flatMap(run -> ShardGroups.evenly(run, inputs, 2 * segments.maxRunBytes).stream())
            .filter(shardsOf(inputs)::intersects)
            .toList();
    return Run.split(inputs, parts, false);
  }

  static ShardSet shardsOf(List<Piece> inputs) {
    return inputs.stream().map(Piece::shards).reduce(ShardSet.EMPTY, ShardSet::union);
  }

  long hiddenBytes(List<Piece> inputs) {
    return inputs.stream().mapToLong(segments::hiddenBytes).sum();
  }
}
