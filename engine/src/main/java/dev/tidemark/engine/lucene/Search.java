package dev.tidemark.engine.lucene;

import dev.tidemark.api.Filter;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.ShardView;
import dev.tidemark.api.VectorQuery;
import dev.tidemark.engine.FacetCounts;
import dev.tidemark.engine.Partial;
import dev.tidemark.engine.Query;
import dev.tidemark.engine.ShardHash;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.TidemarkException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One search of one slice. For each segment it finds the live rows that have the ids and the text,
 * and passes them in blocks through the filters to the count, the facets and the top hits.
 */
final class Search {
  private final Query query;
  private final long deadlineNanos;
  private final @Nullable List<WantedId> ids;
  private final @Nullable TextPlans text;
  private final List<ColumnFilter> filters = new ArrayList<>();
  private final List<FacetCounter> facets = new ArrayList<>();
  private final TopHits top;
  private final @Nullable NearestRows nearest;
  private final Block block = new Block();
  private long total;

  @SuppressWarnings("ArrayRecordComponent")
  private record WantedId(int shard, byte[] id) {}

  Search(Query query, long deadlineNanos) {
    this.query = query;
    this.deadlineNanos = deadlineNanos;
    SearchRequest request = query.request();
    CollectionSpec spec = query.spec();
    ids =
        request.ids() == null ? null : request.ids().stream().distinct().map(this::locate).toList();
    text = query.words().isEmpty() ? null : new TextPlans(query.words());
    request.filter().forEach(f -> filters.add(new ColumnFilter(column(spec, f.field()), f)));
    query.facets().forEach(field -> facets.add(new FacetCounter(column(spec, field.name()))));
    top = new TopHits(query);
    VectorQuery vector = request.vector();
    nearest =
        vector == null ? null : new NearestRows(vector, request.limit(), top, this::checkDeadline);
    if (vector != null) {
      filters.add(
          new ColumnFilter(column(spec, vector.field()), Filter.exists(vector.field(), true)));
    }
  }

  /** The place of a field's column in a rows object. */
  static int column(CollectionSpec spec, String field) {
    int place = 0;
    while (!spec.fields().get(place).name().equals(field)) {
      place++;
    }
    return place;
  }

  void visit(OpenSegment segment, ShardSet shards, BitSet dead) throws IOException {
    checkDeadline();
    RowsObject rows = segment.rows;
    int[] found = ids == null ? null : lookUp(ids, rows, shards);
    if (found != null && found.length == 0) {
      return;
    }
    TextMatcher matcher = text == null ? null : text.matcher(segment);
    if (text != null && matcher == null) {
      return;
    }
    for (ColumnFilter filter : filters) {
      if (!filter.enter(rows)) {
        return;
      }
    }
    facets.forEach(facet -> facet.enter(rows));
    top.enter(rows);
    if (found != null) {
      for (int row : found) {
        scan(row, row + 1, matcher, dead);
      }
    } else if (filters.isEmpty() && facets.isEmpty() && query.ordering().keys().isEmpty()) {
      listById(rows, shards, dead);
    } else {
      for (int first = shards.first(), end; first >= 0; first = shards.next(end)) {
        for (end = first + 1; shards.contains(end); ) {
          end++;
        }
        scan(rows.start(first), rows.start(end), matcher, dead);
      }
    }
    flush();
    facets.forEach(FacetCounter::leave);
    if (nearest != null) {
      nearest.rank(segment, block);
    }
  }

  Partial finish(ShardSet shards, List<ShardView> explain) {
    List<FacetCounts> counts = facets.stream().map(FacetCounter::counts).toList();
    return new Partial(shards, total, top.fetch(), counts, explain);
  }

  private void scan(int from, int to, @Nullable TextMatcher matcher, BitSet dead)
      throws IOException {
    for (int row = from; row < to; ) {
      row = matcher == null ? block.addLive(row, to, dead) : matcher.fill(block, row, to, dead);
      if (block.isFull()) {
        flush();
      }
    }
  }

  private void flush() {
    checkDeadline();
    for (ColumnFilter filter : filters) {
      filter.apply(block);
    }
    total += block.size;
    for (FacetCounter facet : facets) {
      facet.count(block);
    }
    if (nearest == null) {
      top.offer(block);
    } else {
      nearest.admit(block);
    }
    block.size = 0;
  }

  /**
   * Every row matches and the order is by id, as each shard's rows are stored. So a page reads only
   * the few rows of each shard after the cursor, and a whole collection pages in linear time.
   */
  private void listById(RowsObject rows, ShardSet shards, BitSet dead) {
    byte[] after = query.after();
    for (int shard = shards.first(); shard >= 0; shard = shards.next(shard + 1)) {
      int row = after == null ? rows.start(shard) : rows.firstAfter(shard, after);
      int end = rows.start(shard + 1);
      total += end - rows.start(shard) - dead.get(rows.start(shard), end).cardinality();
      while (row < end && top.wantsId(row)) {
        row = block.addLive(row, Math.min(end, row + query.request().limit()), dead);
        top.offer(block);
        block.size = 0;
      }
    }
  }

  private WantedId locate(String id) {
    byte[] bytes = id.getBytes(StandardCharsets.UTF_8);
    return new WantedId(ShardHash.shard(bytes, query.spec().shards()), bytes);
  }

  private static int[] lookUp(List<WantedId> ids, RowsObject rows, ShardSet shards) {
    var found = new int[ids.size()];
    int count = 0;
    for (WantedId id : ids) {
      int row = shards.contains(id.shard) ? rows.find(id.shard, id.id) : -1;
      if (row >= 0) {
        found[count++] = row;
      }
    }
    Arrays.sort(found, 0, count);
    return Arrays.copyOf(found, count);
  }

  private void checkDeadline() {
    if (System.nanoTime() - deadlineNanos > 0) {
      throw new TidemarkException(ErrorCode.TIMEOUT, "the search ran past its deadline");
    }
  }
}
