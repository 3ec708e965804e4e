package dev.tidemark.engine.flat;

import dev.tidemark.engine.Matches;
import dev.tidemark.engine.Neighbours.Neighbour;
import dev.tidemark.engine.ShardHash;
import dev.tidemark.model.ShardSet;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Collects the rows that a hybrid search's first round found to be nearest, by their ids. */
final class NearMatches {
  final Collector collector;
  private final SearchContext context;

  NearMatches(SearchContext context) {
    this.context = context;
    collector = new Collector(context, Matches.NEAREST);
  }

  /** Returns those of a segment, in order. {@code named} is as for {@link Collector#enter}. */
  int[] visit(OpenSegment segment, ShardSet shards, BitSet dead, int @Nullable [] named)
      throws IOException {
    var similarities = new TreeMap<Integer, Float>();
    for (Neighbour each : context.query.loosening().neighbours().ofAll()) {
      byte[] id = each.id().getBytes(StandardCharsets.UTF_8);
      int shard = ShardHash.shard(id, context.query.spec().shards());
      int row = shards.contains(shard) ? segment.rows.find(shard, id) : -1;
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
    return similarities.keySet().stream().mapToInt(row -> row).toArray();
  }
}
