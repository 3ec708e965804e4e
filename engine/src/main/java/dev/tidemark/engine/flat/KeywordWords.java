package dev.tidemark.engine.flat;

import dev.tidemark.api.Checks;
import dev.tidemark.api.Limits;
import dev.tidemark.engine.HeapAllowance;
import dev.tidemark.engine.Query;
import dev.tidemark.engine.flat.SearchedFields.Searched;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.ShardSet;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The indexes of the words in keywords' values, for one search. No segment stores one: each is
 * built when a query first looks in that field, and kept in the {@link SearchCache}.
 */
final class KeywordWords {
  /** Larger values are indexed one segment at a time, where a search may take much heap. */
  private static final int SMALL_BYTES = 32 << 10;

  /**
   * Names an index in the cache.
   *
   * @param values stands for them: a rows object, or a layer's {@link Layer.Cells#identity}
   * @param only null for an index of all the values
   */
  private record Key(Object values, int place, @Nullable BitSet only) {}

  /** The values of a column that live rows have, from 0, and their length. */
  private record Live(BitSet values, long bytes) {}

  private record LiveKey(Object slice, int segment, int place, int offset) {}

  private final SearchedSegments slice;
  private final SearchCache cache;
  private final HeapAllowance heap;

  /** Each segment's place in the slice, if only live rows' values are within the limit. */
  private final IdentityHashMap<OpenSegment, Integer> crowded = new IdentityHashMap<>(0);

  KeywordWords(SearchedSegments slice, SearchCache cache, HeapAllowance heap) {
    this.slice = slice;
    this.cache = cache;
    this.heap = heap;
  }

  /**
   * Refuses a query whose indexes would take seconds to build, judging all shards by these. Only
   * live rows count, or a rewrite of the rows got it refused until a compaction ({@code
   * KeywordQueryTest}).
   */
  void checkLimit(Query query) {
    long limit =
        (long) Limits.MAX_SEARCHED_KEYWORD_BYTES * slice.shards().size() / query.spec().shards();
    List<OpenSegment> segments = slice.segments();
    List<Searched> keywords =
        SearchedFields.of(query).stream()
            .filter(each -> each.field().type() == FieldType.KEYWORD)
            .toList();
    long stored = 0;
    for (Searched searched : keywords) {
      for (OpenSegment segment : segments) {
        ColumnReader column = segment.rows.reader(searched.place());
        for (int part = 0; part < column.parts(); part++) {
          stored += column.part(part).column().values().totalLength();
        }
      }
    }
    if (stored <= limit) {
      return;
    }
    segments.forEach(segment -> crowded.put(segment, crowded.size()));
    long bytes = 0;
    for (Searched searched : keywords) {
      for (int at = 0; at < segments.size() && bytes <= limit; at++) {
        ColumnReader column = segments.get(at).rows.reader(searched.place());
        for (int part = 0; part < column.parts(); part++) {
          bytes += liveIn(at, searched.place(), column.part(part)).bytes;
        }
      }
      if (bytes > limit) {
        throw Checks.bad(
            ("words are looked for in at most %d bytes of different keyword values, and %s passes"
                    + " that: leave it out of weights, or make it a text field in a draft")
                .formatted(
                    Limits.MAX_SEARCHED_KEYWORD_BYTES, Checks.quote(searched.field().name())));
      }
    }
  }

  private Live liveIn(int at, int place, ColumnPart part) {
    var key = new LiveKey(slice.identity, at, place, part.offset());
    Live known = cache.find(key, Live.class);
    if (known != null) {
      return known;
    }
    heap.requireUnlimited();
    OpenSegment segment = slice.segments().get(at);
    Column column = part.column();
    BitSet dead = slice.deadIn(at);
    var values = new BitSet();
    ShardSet shards = segment.piece.shards();
    for (int index = 0; index < column.rows(); index++) {
      int row = part.rowOf(index);
      if (!dead.get(row) && shards.contains(segment.rows.shard(row)) && part.isCurrent(row)) {
        for (int i = column.first(index), last = i + column.count(index); i < last; i++) {
          values.set(column.ordinalAt(i) - 1);
        }
      }
    }
    var live = new Live(values, values.stream().mapToLong(column.values()::length).sum());
    cache.keep(key, live, values.size() / Byte.SIZE);
    return live;
  }

  /** An index of a part's values, whose row 0 is ordinal 1. It may lack those of dead rows. */
  TextIndex of(OpenSegment segment, int place, ColumnPart part) {
    Column column = part.column();
    boolean small = column.values().totalLength() <= SMALL_BYTES;
    Integer at = small ? null : crowded.get(segment);
    Layer.Cells cells = part.cells();
    var key =
        new Key(
            cells == null ? segment.piece.content().rows() : cells.identity(),
            place,
            at == null ? null : liveIn(at, place, part).values);
    TextIndex known = cache.find(key, TextIndex.class);
    if (known != null) {
      return known;
    }
    if (small) {
      return build(key, column);
    }
    heap.requireUnlimited();
    synchronized (cache.largeBuild) {
      known = cache.find(key, TextIndex.class);
      return known != null ? known : build(key, column);
    }
  }

  private TextIndex build(Key key, Column column) {
    BitSet only = key.only;
    TextIndex index = TextIndexWriter.ofValues(column, only == null ? _ -> true : only::get);
    cache.keep(key, index, index.byteSize() + (only == null ? 0L : only.size() / Byte.SIZE));
    return index;
  }
}
