package dev.tidemark.engine.flat;

import dev.tidemark.engine.Loosening;
import dev.tidemark.engine.Matches;
import dev.tidemark.engine.Neighbours.Neighbour;
import dev.tidemark.engine.Query;
import dev.tidemark.engine.ShardHash;
import dev.tidemark.model.ShardSet;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Collects a hybrid search's near rows. Its first round found the nearest, which are fused with the
 * best by words. The rest are found by comparing every row that passes the filters: a graph misses
 * other rows under each filter, and a facet's count would not hold.
 */
final class NearMatches {
  /** The rows of the present segment that match otherwise. */
  final BitSet taken = new BitSet();

  private final SearchContext context;
  private final Collector collector;

  /** Null in a round whose tier has no near rows. */
  private final @Nullable Collector rest;

  NearMatches(SearchContext context) {
    this.context = context;
    collector = new Collector(context, Matches.NEAREST);
    Loosening loosening = context.query.loosening();
    boolean hasRest = loosening.byTiers() && loosening.round() == Loosening.Round.ALL_WORDS;
    rest = hasRest ? Collector.ofNearRows(context) : null;
  }

  /**
   * Returns the nearest of a segment, in order. {@code named} is as for {@link Collector#enter}.
   */
  int[] visit(OpenSegment segment, ShardSet shards, BitSet dead, int @Nullable [] named)
      throws IOException {
    var similarities = new TreeMap<Integer, Float>();
    for (Neighbour each : context.query.loosening().neighbours().ofAll()) {
      byte[] id = each.id().getBytes(StandardCharsets.UTF_8);
      int shard = ShardHash.shard(id, context.query.spec().shards());
      int row = shards.contains(shard) ? segment.rows.findLive(shard, id, dead) : -1;
      if (row >= 0) {
        similarities.put(row, (float) each.similarity());
      }
    }
    for (Map.Entry<Integer, Float> each : similarities.entrySet()) {
      collector.enter(segment, dead, named, null);
      collector.block.add(each.getKey(), each.getValue());
      if (collector.block.isFull()) {
        collector.flush();
      }
    }
    collector.leave();
    taken.clear();
    similarities.keySet().forEach(taken::set);
    return similarities.keySet().stream().mapToInt(row -> row).toArray();
  }

  /** Collects the other near rows of the segment that was last visited, unless they are taken. */
  void visitRest(OpenSegment segment, ShardSet shards, BitSet dead, int @Nullable [] named)
      throws IOException {
    if (rest == null || hadAllAmongNearest(segment)) {
      return;
    }
    taken.or(dead);
    rest.enter(segment, taken, named, null);
    for (int shard = shards.first(); shard >= 0; shard = shards.next(shard + 1)) {
      int end = segment.rows.start(shard + 1);
      for (int row = segment.rows.start(shard); row < end; rest.flush()) {
        context.checkDeadline();
        row = rest.block.addRange(row, end);
      }
    }
    rest.leave();
  }

  /**
   * Without a graph, the first round has compared every row already. If its list had room for more
   * near rows, there are none.
   */
  private boolean hadAllAmongNearest(OpenSegment segment) {
    Query query = context.query;
    return query.loosening().neighbours().ofAll().size() < query.fusedRows()
        && !segment.hasGraph(Objects.requireNonNull(query.request().vector()).field());
  }

  boolean anyPasses() {
    return collector.anyPasses() || (rest != null && rest.anyPasses());
  }

  List<Matches> finish() {
    return rest == null ? List.of(collector.finish()) : List.of(collector.finish(), rest.finish());
  }
}
