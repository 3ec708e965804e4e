package dev.tidemark.engine.flat;

import java.util.function.Consumer;

/**
 * The indexes of the words in keywords' values, for one search. No segment stores one: each is
 * built when a query first looks in that field, and kept in the {@link SearchCache}.
 *
 * <p>Each is of a short run of values, and a search holds one at a time. So its heap does not grow
 * with the values, and it needs no limit on them ({@code KeywordQueryTest}).
 */
final class KeywordWords {
  /** Larger values are indexed only where a search may take much heap. */
  private static final int SMALL_BYTES = 32 << 10;

  private static final int RUN_BYTES = 1 << 20;

  /** A search that kept more would push out its own first indexes, and never find any again. */
  private static final long MOST_KEPT_BYTES = SearchCache.ROOM_BYTES * 7 / 8;

  /** An index of some of a part's values, whose row 0 is the ordinal {@code first}. */
  record Run(ColumnPart part, int first, TextIndex index) {}

  /**
   * Names an index in the cache.
   *
   * @param values stands for them: a rows object, or a layer's {@link Layer.Cells#identity}
   */
  private record Key(Object values, int place, int from) {}

  private final SearchCache cache;
  private final SearchContext context;
  private long usedBytes;

  KeywordWords(SearchCache cache, SearchContext context) {
    this.cache = cache;
    this.context = context;
  }

  /** Gives the runs of all a keyword's values in turn. {@code each} must keep no index. */
  void forEachRun(OpenSegment segment, int place, Consumer<Run> each) {
    ColumnReader all = segment.rows.reader(place);
    for (int number = 0; number < all.parts(); number++) {
      ColumnPart part = all.part(number);
      Layer.Cells cells = part.cells();
      Object values = cells == null ? segment.piece.content().rows() : cells.identity();
      for (int from = 0; from < part.column().distinct(); ) {
        TextIndex index = indexOf(new Key(values, place, from), part.column());
        usedBytes += index.byteSize();
        each.accept(new Run(part, from + 1, index));
        from += index.rows();
      }
    }
  }

  private TextIndex indexOf(Key key, Column column) {
    TextIndex known = cache.find(key, TextIndex.class);
    if (known != null) {
      return known;
    }
    if (column.values().totalLength() > SMALL_BYTES) {
      context.heap.requireUnlimited();
    }
    context.checkDeadline();
    int to = key.from;
    for (long bytes = 0; to < column.distinct() && bytes < RUN_BYTES; to++) {
      bytes += column.values().length(to);
    }
    TextIndex index = TextIndexWriter.ofValues(column, key.from, to);
    if (usedBytes + index.byteSize() <= MOST_KEPT_BYTES) {
      cache.keep(key, index, index.byteSize());
    }
    return index;
  }
}
