package dev.tidemark.engine.flat;

import dev.tidemark.api.Hit;
import dev.tidemark.api.Limits;
import dev.tidemark.engine.Census;
import dev.tidemark.engine.Matches;
import dev.tidemark.engine.Partial;
import dev.tidemark.engine.PromotedIds;
import dev.tidemark.engine.Query;
import dev.tidemark.model.ShardSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Adds the level of the {@link PromotedIds} to a search, and keeps their rows out of its others.
 * Most searches are shown them as dead. A query must loosen just as it would without {@code
 * promote}, so its collectors drop them only once it has taken its census. Likewise, a graph is
 * walked with them ({@code VectorRecallTest}).
 */
final class PromotingSearch implements SegmentSearch {
  private record Found(OpenSegment segment, int row) {}

  private final SearchContext context;
  private final Query query;
  private final SegmentSearch others;
  private final List<SearchContext.WantedId> ids;
  private final Collector collector;

  /** The rows that pass, by their places in {@link #ids}. */
  private final TreeMap<Integer, Found> passing = new TreeMap<>();

  PromotingSearch(SearchContext context, SegmentSearch others) {
    this.context = context;
    this.others = others;
    query = context.query;
    ids = query.promoted().ids().stream().map(context::locate).toList();
    collector = new Collector(context, Matches.PROMOTED);
  }

  @Override
  public void prefetch(List<OpenSegment> segments) {
    others.prefetch(segments);
  }

  @Override
  public void visit(OpenSegment segment, ShardSet shards, BitSet dead) throws IOException {
    var placeOfRow = new TreeMap<Integer, Integer>();
    for (int place = 0; place < ids.size(); place++) {
      int row = ids.get(place).rowIn(segment.rows, shards, dead);
      if (row >= 0) {
        placeOfRow.put(row, place);
      }
    }
    if (placeOfRow.isEmpty()) {
      others.visit(segment, shards, dead);
      return;
    }
    var rows = new BitSet();
    placeOfRow.keySet().forEach(rows::set);
    collector.enter(segment, dead);
    collector.countUnranked(rows, row -> passing.put(placeOfRow.get(row), new Found(segment, row)));
    collector.leave();
    if (query.loosens() || query.request().vector() != null) {
      context.promotedRows.or(rows);
      others.visit(segment, shards, dead);
      context.promotedRows.clear();
    } else {
      rows.or(dead);
      others.visit(segment, shards, rows);
    }
  }

  @Override
  public List<Matches> finish() {
    var levels = new ArrayList<>(List.of(collector.finish(hits())));
    levels.addAll(others.finish());
    return levels;
  }

  /** As {@link TopHits#fetch}. */
  private List<Partial.Ranked> hits() {
    var hits = new ArrayList<Partial.Ranked>();
    var writer = new HitWriter(context);
    var groups = new HashSet<BytesRef>();
    long bytes = 0;
    for (Map.Entry<Integer, Found> each : passing.tailMap(query.promoted().shown()).entrySet()) {
      if (hits.size() == query.wanted() || bytes > Limits.MAX_PAGE_BYTES) {
        break;
      }
      Found found = each.getValue();
      byte[] group = groupOf(found);
      if (group == null || groups.add(new BytesRef(group))) {
        Hit hit =
            writer.hit(query.promoted().ids().get(each.getKey()), 0, found.segment, found.row);
        hits.add(
            new Partial.Ranked(PromotedIds.position(query.ordering(), each.getKey()), hit, group));
        bytes += hits.getLast().bytes();
        context.heap.take(hits.getLast().bytes());
      }
    }
    return hits;
  }

  private byte @Nullable [] groupOf(Found found) {
    String groupBy = query.request().groupBy();
    if (groupBy == null) {
      return null;
    }
    ColumnReader groups = found.segment.rows.reader(RowsObject.placeOf(query.spec(), groupBy));
    return groups.value(groups.lowest(found.row));
  }

  @Override
  public Census census() {
    return others.census();
  }
}
