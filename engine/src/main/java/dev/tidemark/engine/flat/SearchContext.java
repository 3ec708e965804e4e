package dev.tidemark.engine.flat;

import dev.tidemark.api.SearchRequest;
import dev.tidemark.engine.Deadline;
import dev.tidemark.engine.HeapAllowance;
import dev.tidemark.engine.IndexLabel;
import dev.tidemark.engine.Query;
import dev.tidemark.engine.ShardHash;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TidemarkException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the parts of one search of one slice share. */
final class SearchContext {
  @SuppressWarnings("ArrayRecordComponent")
  private record WantedId(int shard, byte[] id) {}

  private record Lengths(StoredObject rows, IndexLabel index) {}

  final Query query;
  final HeapAllowance heap;
  final SharedFacets facets;

  /** The request's filters, which all of a query's levels share. */
  final List<RowFilter> filters;

  private final Vocabulary vocabulary;
  private final KeywordWords keywords;
  private final Deadline deadline;
  private final @Nullable List<WantedId> ids;
  private @Nullable QueryWords words;

  SearchContext(
      Query query,
      Vocabulary vocabulary,
      KeywordWords keywords,
      SharedFacets facets,
      Deadline deadline,
      HeapAllowance heap) {
    this.keywords = keywords;
    this.heap = heap;
    this.facets = facets;
    this.query = query;
    this.vocabulary = vocabulary;
    this.deadline = deadline;
    filters =
        query.request().filter().stream().map(each -> RowFilter.of(each, query.spec())).toList();
    List<String> given = query.request().ids();
    ids = given == null ? null : given.stream().distinct().map(this::locate).toList();
  }

  SegmentSearch search() {
    SearchRequest request = query.request();
    boolean ranked = request.query() != null || !request.weights().isEmpty();
    return ranked && !query.words().isEmpty() ? new RankedSearch(this) : new Search(this);
  }

  QueryWords words() {
    if (words == null) {
      words = new QueryWords(query, vocabulary);
    }
    return words;
  }

  /** The index of the words in one part of a keyword's column. */
  TextIndex wordsOf(OpenSegment segment, int place, ColumnPart part) {
    return keywords.of(segment, place, part);
  }

  /** What a segment's text index lacks, or null if it {@link TextIndex#hasLengths}. */
  @Nullable Recount recountOf(OpenSegment segment, TextIndex index) {
    if (index.hasLengths()) {
      return null;
    }
    var key = new Lengths(segment.piece.content().rows(), index.label());
    int[] lengths = vocabulary.cache.find(key, int[].class);
    if (lengths == null) {
      heap.requireUnlimited();
      lengths = new int[index.rows()];
      vocabulary.cache.keep(key, lengths, (long) Integer.BYTES * lengths.length);
    }
    return new Recount(
        query.spec(),
        segment.rows,
        index,
        lengths,
        () -> {
          heap.requireUnlimited();
          checkDeadline();
        });
  }

  /** The rows of a segment that have the search's ids, in order, or null if it names none. */
  int @Nullable [] lookUp(RowsObject rows, ShardSet shards) {
    if (ids == null) {
      return null;
    }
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

  void checkDeadline() {
    if (deadline.hasPassed()) {
      throw new TidemarkException(ErrorCode.TIMEOUT, "the search ran past its deadline");
    }
  }

  private WantedId locate(String id) {
    byte[] bytes = id.getBytes(StandardCharsets.UTF_8);
    return new WantedId(ShardHash.shard(bytes, query.spec().shards()), bytes);
  }
}
