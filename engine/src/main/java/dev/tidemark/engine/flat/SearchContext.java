package dev.tidemark.engine.flat;

import dev.tidemark.api.Filter;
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
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the parts of one search of one slice share. */
final class SearchContext {
  @SuppressWarnings("ArrayRecordComponent")
  record WantedId(int shard, byte[] id) {
    /** Negative unless one of these shards has it, and it is live. */
    int rowIn(RowsObject rows, ShardSet shards, BitSet dead) {
      return shards.contains(shard) ? rows.findLive(shard, id, dead) : -1;
    }
  }

  private record Lengths(StoredObject rows, IndexLabel index) {}

  final Query query;
  final HeapAllowance heap;
  final SharedFacets facets;

  /** What all of a query's levels filter by. Those that read rows' texts come last. */
  final List<Restriction> filters = new ArrayList<>();

  /** The rows of the present segment that a {@link PromotingSearch} has counted already. */
  final BitSet promotedRows = new BitSet(0);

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
    SearchRequest request = query.request();
    addFilters(request.filter());
    if (!query.loosens()) {
      addFilters(request.scope());
    }
    PhraseFilter.addAll(request.without(), false, this, filters);
    PhraseFilter.addAll(request.phrases(), true, this, filters);
    List<String> given = request.ids();
    ids = given == null ? null : given.stream().distinct().map(this::locate).toList();
  }

  private void addFilters(List<Filter> all) {
    for (Filter filter : all) {
      filters.add(RowFilter.of(filter, query.spec()));
    }
  }

  SegmentSearch search() {
    SearchRequest request = query.request();
    boolean ranked = query.ranksWords();
    SegmentSearch search = ranked ? new RankedSearch(this) : new SingleLevelSearch(this);
    if (ranked || query.filtersByWords()) {
      keywords.checkLimit(query, this::checkDeadline);
    }
    if (!query.promoted().ids().isEmpty()) {
      search = new PromotingSearch(this, search);
    }
    return query.loosens() && !request.scope().isEmpty()
        ? new ScopedSearch(RowFilter.allOf(request.scope(), query.spec()), search)
        : search;
  }

  QueryWords words() {
    if (words == null) {
      words = new QueryWords(query, vocabulary);
    }
    return words;
  }

  /** The indexes of the words in a keyword's column. */
  List<ValueWords> wordsOf(OpenSegment segment, int place) {
    return keywords.of(segment, place);
  }

  /** What a segment's text index lacks, or null if it {@link TextIndex#hasLengths}. */
  @Nullable Recount recountOf(OpenSegment segment, TermIndex terms) {
    if (!(terms instanceof TextIndex index) || index.hasLengths()) {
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

  /** The live rows of a segment that have the search's ids, in order, or null if it names none. */
  int @Nullable [] lookUp(RowsObject rows, ShardSet shards, BitSet dead) {
    if (ids == null) {
      return null;
    }
    var found = new int[ids.size()];
    int count = 0;
    for (WantedId id : ids) {
      int row = id.rowIn(rows, shards, dead);
      if (row >= 0) {
        found[count++] = row;
      }
    }
    Arrays.sort(found, 0, count);
    return Arrays.copyOf(found, count);
  }

  void checkDeadline() {
    check(deadline);
  }

  static void check(Deadline deadline) {
    if (deadline.hasPassed()) {
      throw new TidemarkException(ErrorCode.TIMEOUT, "the search ran past its deadline");
    }
  }

  WantedId locate(String id) {
    byte[] bytes = id.getBytes(StandardCharsets.UTF_8);
    return new WantedId(ShardHash.shard(bytes, query.spec().shards()), bytes);
  }
}
