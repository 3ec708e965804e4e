package dev.tidemark.engine.flat;

import dev.tidemark.api.Checks;
import dev.tidemark.api.Limits;
import dev.tidemark.engine.HeapAllowance;
import dev.tidemark.engine.Query;
import dev.tidemark.engine.flat.SearchedFields.Searched;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import java.util.List;

/**
 * The indexes of the words in keywords' values. No segment stores one: each is built when a query
 * first looks in that field. They are kept in the {@link SearchCache}.
 */
final class KeywordWords {
  /** Larger values are indexed one segment at a time, where a search may take much heap. */
  private static final int SMALL_BYTES = 32 << 10;

  private record Key(StoredObject rows, int place) {}

  private KeywordWords() {}

  /** Refuses a query whose indexes would take seconds to build, judging all shards by these. */
  static void checkLimit(Query query, ShardSet shards, List<OpenSegment> segments) {
    long bytes = 0;
    for (Searched searched : SearchedFields.of(query)) {
      if (searched.field().type() != FieldType.KEYWORD) {
        continue;
      }
      for (OpenSegment segment : segments) {
        long values = segment.rows.column(searched.place()).values().totalLength();
        bytes += values * segment.piece.shards().size() / segment.piece.content().shards().size();
      }
      if (bytes * query.spec().shards()
          > (long) Limits.MAX_SEARCHED_KEYWORD_BYTES * shards.size()) {
        throw Checks.bad(
            ("words are looked for in at most %d bytes of different keyword values, and %s passes"
                    + " that: leave it out of weights, or make it a text field in a draft")
                .formatted(
                    Limits.MAX_SEARCHED_KEYWORD_BYTES, Checks.quote(searched.field().name())));
      }
    }
  }

  /** An index of a keyword's values, whose row 0 is ordinal 1. */
  static TextIndex of(OpenSegment segment, int place, SearchCache cache, HeapAllowance heap) {
    var key = new Key(segment.piece.content().rows(), place);
    TextIndex known = cache.find(key, TextIndex.class);
    if (known != null) {
      return known;
    }
    Column column = segment.rows.column(place);
    if (column.values().totalLength() <= SMALL_BYTES) {
      return build(key, column, cache);
    }
    heap.requireUnlimited();
    synchronized (cache.largeBuild) {
      known = cache.find(key, TextIndex.class);
      return known != null ? known : build(key, column, cache);
    }
  }

  private static TextIndex build(Key key, Column column, SearchCache cache) {
    TextIndex index = TextIndexWriter.ofValues(column);
    cache.keep(key, index, index.byteSize());
    return index;
  }
}
