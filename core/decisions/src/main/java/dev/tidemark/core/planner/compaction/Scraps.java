package dev.tidemark.core.planner.compaction;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.tidemark.model.Index;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The segments that their buckets have no use for, and that are small enough for their overhead to
 * matter. Once writes are refused, neighbours are joined, and wide ones are made narrower.
 *
 * <p>Groups change as a collection grows and moves, and each leaves segments whose shards no later
 * one has. With many shards on small nodes those came to a thousand, each alone in its bucket.
 * Writes were refused for their overhead, and no move freed one ({@code MemoryTest}).
 *
 * <p>Each run leaves fewer segments, or as many that span fewer shards, so this comes to an end.
 */
final class Scraps {
  /**
   * Only these share a run, so that no node loads rows of a shard that it lacks, and no narrow
   * segment is tied to a wide one.
   *
   * @param width the logarithm of the number of shards that they span
   */
  private record Kind(ShardSet nodeRun, int width, Map<String, IndexSettings> keptSettings) {}

  private static final int WIDTH_RATIO = 4;

  private final Segments segments;

  /** A worker would cut a larger output by shard. */
  private final long maxCharge;

  private final List<Run> runs = new ArrayList<>();

  private Scraps(Segments segments) {
    this.segments = segments;
    maxCharge = segments.situation.rules().maxSegmentBytes() / 16 * 15;
  }

  /** {@code idle} are the free segments of the group buckets that have nothing to do. */
  static List<Run> runs(Segments segments, List<Piece> idle) {
    var scraps = new Scraps(segments);
    idle.stream()
        .filter(piece -> piece.segment().origin() == Segment.Origin.COMPACT)
        .filter(piece -> Segments.overheadMatters(piece, Segments.length(piece)))
        .sorted(Comparator.comparingInt(piece -> piece.shards().first()))
        .collect(groupingBy(scraps::kindOf, LinkedHashMap::new, toList()))
        .values()
        .forEach(alike -> scraps.narrow(scraps.join(alike)));
    return scraps.runs;
  }

  private Kind kindOf(Piece piece) {
    return new Kind(
        segments.nodeRuns.stream().filter(piece.shards()::intersects).findFirst().orElseThrow(),
        (int) (Math.log(spanOf(List.of(piece)).size()) / Math.log(WIDTH_RATIO)),
        segments.keptSettings(piece));
  }

  private static ShardSet spanOf(List<Piece> pieces) {
    ShardSet shards = Bucket.shardsOf(pieces);
    return ShardSet.range(shards.first(), shards.stream().max().orElseThrow() + 1);
  }

  /** Neighbours share a run while it fits a segment. It returns those that are left. */
  private List<Piece> join(List<Piece> alike) {
    var left = new ArrayList<>(alike);
    List<Piece> small =
        alike.stream().filter(piece -> chargeJoined(List.of(piece, piece)) <= maxCharge).toList();
    for (int from = 0, to; from < small.size(); from = to) {
      to = from + 1;
      while (to < Math.min(small.size(), from + Bucket.MAX_INPUTS)
          && chargeJoined(small.subList(from, to + 1)) <= maxCharge) {
        to++;
      }
      List<Piece> inputs = small.subList(from, to);
      if (inputs.size() > 1) {
        runs.add(Run.merge(inputs, Bucket.shardsOf(inputs), true));
        left.removeAll(inputs);
      }
    }
    return left;
  }

  /** Two that lie over each other become two that lie side by side. */
  private void narrow(List<Piece> alike) {
    for (int at = 0; at + 1 < alike.size(); at++) {
      List<Piece> pair = alike.subList(at, at + 2);
      int apart = spanOf(pair.subList(0, 1)).size() + spanOf(pair.subList(1, 2)).size();
      ShardSet span = spanOf(pair);
      if (span.size() >= WIDTH_RATIO && 4 * span.size() <= 3 * apart) {
        List<ShardSet> halves = ShardGroups.into(2, span, pair);
        if (halves.size() == 2 && halves.stream().allMatch(half -> fits(pair, half))) {
          runs.add(Run.split(pair, halves, true));
          at++;
        }
      }
    }
  }

  /** Whether a part of some pieces is about a segment at most, if their shards are alike. */
  private boolean fits(List<Piece> pieces, ShardSet part) {
    long charge = 0;
    for (Piece piece : pieces) {
      ShardSet its = piece.shards();
      charge += piece.content().charge() * its.intersection(part).size() / its.size();
    }
    return charge <= maxCharge;
  }

  private static long chargeJoined(List<Piece> inputs) {
    var indexes = new HashMap<String, Long>();
    long rows = 0;
    for (Piece input : inputs) {
      rows += input.content().rows().length();
      for (Index index : input.content().indexes()) {
        indexes.merge(index.field(), index.object().length(), Long::sum);
      }
    }
    return chargeOf(rows) + indexes.values().stream().mapToLong(Scraps::chargeOf).sum();
  }

  private static long chargeOf(long length) {
    return new StoredObject("", 0, length, 0).charge();
  }
}
