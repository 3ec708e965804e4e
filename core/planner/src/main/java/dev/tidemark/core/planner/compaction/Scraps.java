package dev.tidemark.core.planner.compaction;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;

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
import java.util.Set;
import java.util.stream.Stream;

/**
 * The segments that their buckets have no use for, and that are small enough for their overhead to
 * matter. Once writes are refused, neighbours are joined, wide ones are made narrower, and those
 * too large to be joined are packed.
 *
 * <p>Groups change as a collection grows and moves, and each leaves segments whose shards no later
 * one has. With many shards on small nodes those came to a thousand, each alone in its bucket.
 * Writes were refused for their overhead, and no move freed one ({@code MemoryTest}).
 *
 * <p>Each run leaves fewer segments that are not full, or segments of fewer shards, so this comes
 * to an end.
 *
 * <p>A rollback needs room for each segment that the collection no longer shares with its
 * checkpoint. A neighbour's refused writes had all of them packed for a few percent, and the
 * rollback then never fitted ({@code PackingTest}). So those are not packed, and only what
 * compactions have left, where overhead may be most of the charge, is joined or made narrower.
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

  /** The outputs of a pair may share two shards, and leave a remainder whose packing adds two. */
  private static final int LEAST_SHARED = 5;

  private final Segments segments;
  private final FullSegments full;

  /** The rows objects of the collection's checkpoints. */
  private final Set<StoredObject> inCheckpoints;

  /** A worker would cut a larger output by shard. */
  private final long maxCharge;

  private final List<Run> runs = new ArrayList<>();

  private Scraps(Segments segments, FullSegments full) {
    this.segments = segments;
    this.full = full;
    inCheckpoints =
        segments.situation.state().checkpoints().stream()
            .flatMap(checkpoint -> checkpoint.rows().pieces().stream())
            .map(piece -> piece.content().rows())
            .collect(toSet());
    maxCharge = segments.situation.rules().maxSegmentBytes() / 16 * 15;
  }

  /** {@code idle} are what the buckets that have nothing to do offer. */
  static List<Run> runs(Segments segments, List<Piece> idle, FullSegments full) {
    var scraps = new Scraps(segments, full);
    Map<Kind, List<Piece>> kinds =
        idle.stream()
            .filter(piece -> Segments.overheadMatters(piece, Segments.length(piece)))
            .filter(
                it -> it.segment().origin() == Segment.Origin.COMPACT || !scraps.isInCheckpoint(it))
            .sorted(Comparator.comparingInt(piece -> piece.shards().first()))
            .collect(groupingBy(scraps::kindOf, LinkedHashMap::new, toList()));
    List<List<Piece>> left = kinds.values().stream().map(scraps::join).toList();
    left.forEach(scraps::narrow);
    kinds.forEach(scraps::pack);
    return scraps.runs;
  }

  private boolean isInCheckpoint(Piece piece) {
    return inCheckpoints.contains(piece.content().rows());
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
      int shared = pair.getFirst().shards().intersection(pair.getLast().shards()).size();
      if (shared >= LEAST_SHARED && 3 * shared >= Bucket.shardsOf(pair).size() && passes(pair)) {
        runs.add(Run.pack(pair));
        at++;
      }
    }
  }

  /**
   * Turns five segments into four, two at a time, as a full node has room for no more. Each pair
   * becomes a full segment and a remainder, which shrinks until it fits beside its neighbour.
   */
  private void pack(Kind kind, List<Piece> alike) {
    List<Piece> open =
        alike.stream().filter(piece -> !isFull(piece) && !isInCheckpoint(piece)).toList();
    for (int from = 0, to; from < open.size(); from = to) {
      to = from + 1;
      while (to < open.size() && touch(open.get(to - 1), open.get(to))) {
        to++;
      }
      List<Piece> row = open.subList(from, to);
      if (fitInFewer(row) && isCalm(kind.nodeRun()) && passes(row.subList(0, 2))) {
        runs.add(Run.pack(row.subList(0, 2)));
      }
    }
  }

  /** Only neighbours are packed together, since a shard moves with all its segments. */
  private static boolean touch(Piece first, Piece second) {
    return second.shards().first() <= first.shards().stream().max().orElseThrow() + 1;
  }

  /** One that is over the limit is not, since it takes its excess from the node's slot too. */
  private boolean isFull(Piece piece) {
    long charge = piece.content().charge();
    return full.contains(piece)
        || (charge > maxCharge && charge <= segments.situation.rules().maxSegmentBytes());
  }

  private boolean fitInFewer(List<Piece> pieces) {
    long overhead =
        pieces.stream()
            .mapToLong(piece -> piece.content().charge() - Segments.length(piece))
            .min()
            .orElse(0);
    return pieces.size() > 1 && charge(pieces) - overhead <= (pieces.size() - 1) * maxCharge;
  }

  /** Any other rewrite gains more, and would wait for the room that a pair passes through. */
  private boolean isCalm(ShardSet nodeRun) {
    return Stream.concat(
            segments.pieces.stream().filter(segments::isBeingRewritten),
            runs.stream().flatMap(run -> run.inputs().stream()))
        .noneMatch(piece -> piece.shards().intersects(nodeRun));
  }

  /** Whether the outputs can be loaded beside these, in the slot and the room for deletes. */
  private boolean passes(List<Piece> inputs) {
    Situation now = segments.situation;
    long slot =
        inputs.stream().mapToLong(it -> it.content().charge()).reduce(now.step(), Math::max);
    return charge(inputs) - slot - now.step() <= now.room();
  }

  private static long charge(List<Piece> pieces) {
    return pieces.stream().mapToLong(piece -> piece.content().charge()).sum();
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
