package dev.tidemark.core.planner.compaction;

import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import java.util.List;
import java.util.Optional;

/**
 * Rewrites all of a small collection at once, where memory is short. Its fresh rows and patches are
 * in tiny segments, which take several times the room of the dead rows that they hide. One job
 * frees all of that, where the buckets would take three or four. See
 * journal/tails-on-full-nodes.md.
 */
final class WholeRewrite {
  /**
   * In a segment of up to this length, about half is dictionaries that a larger one would share.
   */
  private static final long FRAGMENT_BYTES = 4 * Segments.TINY_BYTES;

  /** A run that is due anyway is widened if it has one part in so many of the collection. */
  private static final int LEAST_SHARE = 3;

  private WholeRewrite() {}

  /** The one run to start in place of all others, if there is one. */
  static Optional<Run> of(Segments segments, List<Run> runs) {
    if (segments.pressure.equals(Pressure.NONE) || segments.nodeRuns.size() > 1) {
      return Optional.empty();
    }
    List<Piece> all = segments.situation.state().current().rowPieces();
    long length = Segments.length(all);
    long most = Math.min(segments.maxRunBytes, 2 * segments.situation.rules().maxSpanningBytes());
    if (length > most) {
      return Optional.empty();
    }
    List<Piece> free = all.stream().filter(piece -> !segments.isTaken(piece)).toList();
    List<Piece> fragments = free.stream().filter(WholeRewrite::isFragment).toList();
    if (fragments.isEmpty()) {
      return Optional.empty();
    }
    long freed = Segments.length(fragments) / 2;
    Pressure price = segments.pressure.isTight() ? Pressure.TIGHT : segments.pressure;
    boolean pays =
        price.isWorth(freed, length)
            && 2 * (Segments.length(free) - Segments.length(fragments)) >= length
            && fragments.stream().anyMatch(it -> it.segment().origin() != Segment.Origin.COMPACT);
    if (!(pays || runs.stream().anyMatch(run -> cleansMuchOf(length, run)))
        || free.size() > Bucket.MAX_INPUTS
        || free.stream().anyMatch(segments::isLeftAlone)
        || free.stream().map(segments::keptSettings).distinct().count() > 1
        || !segments.partsOf(free).equals(segments.groups)) {
      return Optional.empty();
    }
    long dead = runs.stream().mapToLong(Run::freedBytes).sum();
    return Optional.of(Run.split(free, segments.groups, false).cleaning(freed + dead));
  }

  private static boolean cleansMuchOf(long length, Run run) {
    return run.cleans() && !run.eager() && LEAST_SHARE * Segments.length(run.inputs()) >= length;
  }

  private static boolean isFragment(Piece piece) {
    return piece.content().isOfPatches()
        || (piece.segment().origin() != Segment.Origin.COMPACT
            && Segments.length(piece) <= FRAGMENT_BYTES);
  }
}
