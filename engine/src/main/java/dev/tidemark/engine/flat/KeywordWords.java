package dev.tidemark.engine.flat;

import dev.tidemark.api.Checks;
import dev.tidemark.api.Limits;
import dev.tidemark.engine.HeapAllowance;
import dev.tidemark.engine.Query;
import dev.tidemark.engine.flat.SearchedFields.Searched;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.ShardSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The indexes of the words in keywords' values, for one search. No segment stores one: each is
 * built when a query first looks in that field, and kept in the {@link SearchCache}.
 *
 * <p>Each part of a column has an index of all its values, unless together they would pass the
 * limit. Then only the values of live rows are indexed, and each {@linkplain SharedValues once}. So
 * neither rewritten rows nor many segments get a search refused ({@code KeywordQueryTest}).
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

  private record SharedKey(Object slice, int place) {}

  /** A part of a column, in the slice's segment of this number. */
  private record Source(int segment, ColumnPart part) {}

  /** The parts of one field that are not small, and how they share their values. */
  private record Shared(List<Source> sources, SharedValues values) {}

  private final SearchedSegments slice;
  private final SearchCache cache;
  private final HeapAllowance heap;

  /** By the place of a field. It is empty unless the stored values pass the limit. */
  private final Map<Integer, Shared> crowded = new HashMap<>(0);

  KeywordWords(SearchedSegments slice, SearchCache cache, HeapAllowance heap) {
    this.slice = slice;
    this.cache = cache;
    this.heap = heap;
  }

  /** Refuses a query whose indexes would take seconds to build, and not fit the cache. */
  void checkLimit(Query query, Runnable checkDeadline) {
    List<Searched> keywords =
        SearchedFields.of(query).stream()
            .filter(each -> each.field().type() == FieldType.KEYWORD)
            .toList();
    long stored = 0;
    for (Searched searched : keywords) {
      for (Source source : largeParts(searched.place())) {
        stored += source.part.column().values().totalLength();
      }
    }
    if (stored <= Limits.MAX_SEARCHED_KEYWORD_BYTES) {
      return;
    }
    long bytes = 0;
    for (Searched searched : keywords) {
      List<Source> sources = largeParts(searched.place());
      SharedValues values = share(searched.place(), sources, checkDeadline);
      crowded.put(searched.place(), new Shared(sources, values));
      bytes += values.bytes();
      if (bytes > Limits.MAX_SEARCHED_KEYWORD_BYTES) {
        throw Checks.bad(
            ("words are looked for in at most %d bytes of different keyword values, and %s passes"
                    + " that: leave it out of weights, or make it a text field in a draft")
                .formatted(
                    Limits.MAX_SEARCHED_KEYWORD_BYTES, Checks.quote(searched.field().name())));
      }
    }
  }

  private List<Source> largeParts(int place) {
    var sources = new ArrayList<Source>();
    for (int at = 0; at < slice.segments().size(); at++) {
      ColumnReader column = slice.segments().get(at).rows.reader(place);
      for (int number = 0; number < column.parts(); number++) {
        if (!isSmall(column.part(number))) {
          sources.add(new Source(at, column.part(number)));
        }
      }
    }
    return sources;
  }

  private static boolean isSmall(ColumnPart part) {
    return part.column().values().totalLength() <= SMALL_BYTES;
  }

  private SharedValues share(int place, List<Source> sources, Runnable checkDeadline) {
    var key = new SharedKey(slice.identity, place);
    SharedValues known = cache.find(key, SharedValues.class);
    if (known != null) {
      return known;
    }
    heap.requireUnlimited();
    var live = new ArrayList<BitSet>();
    for (Source source : sources) {
      checkDeadline.run();
      live.add(liveIn(source));
    }
    List<Column> columns = sources.stream().map(source -> source.part.column()).toList();
    var values = SharedValues.of(columns, live, Limits.MAX_SEARCHED_KEYWORD_BYTES, checkDeadline);
    cache.keep(key, values, values.heapBytes());
    return values;
  }

  /** The values that live rows have, from 0. */
  private BitSet liveIn(Source source) {
    OpenSegment segment = slice.segments().get(source.segment);
    ColumnPart part = source.part;
    Column column = part.column();
    BitSet dead = slice.deadIn(source.segment);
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
    return values;
  }

  /** Indexes that together have each value of a segment's live rows once. */
  List<ValueWords> of(OpenSegment segment, int place) {
    var indexes = new ArrayList<ValueWords>();
    ColumnReader column = segment.rows.reader(place);
    Shared shared = crowded.get(place);
    for (int number = 0; number < column.parts(); number++) {
      ColumnPart part = column.part(number);
      if (shared == null || isSmall(part)) {
        indexes.add(new ValueWords(indexOf(segment, place, part, null), part.column(), part));
      }
    }
    for (int at = 0; shared != null && at < shared.sources.size(); at++) {
      if (slice.segments().get(shared.sources.get(at).segment).equals(segment)) {
        addShared(shared, at, place, indexes);
      }
    }
    return indexes;
  }

  private void addShared(Shared shared, int at, int place, List<ValueWords> indexes) {
    var owners = (BitSet) shared.values.lenders().get(at).clone();
    owners.set(at, !shared.values.owned().get(at).isEmpty());
    for (int each = owners.nextSetBit(0); each >= 0; each = owners.nextSetBit(each + 1)) {
      Source owner = shared.sources.get(each);
      OpenSegment segment = slice.segments().get(owner.segment);
      TextIndex index = indexOf(segment, place, owner.part, shared.values.owned().get(each));
      indexes.add(new ValueWords(index, owner.part.column(), shared.sources.get(at).part));
    }
  }

  private TextIndex indexOf(
      OpenSegment segment, int place, ColumnPart part, @Nullable BitSet only) {
    Layer.Cells cells = part.cells();
    var key =
        new Key(cells == null ? segment.piece.content().rows() : cells.identity(), place, only);
    TextIndex known = cache.find(key, TextIndex.class);
    if (known != null) {
      return known;
    }
    if (isSmall(part)) {
      return build(key, part.column());
    }
    heap.requireUnlimited();
    synchronized (cache.largeBuild) {
      known = cache.find(key, TextIndex.class);
      return known != null ? known : build(key, part.column());
    }
  }

  private TextIndex build(Key key, Column column) {
    BitSet only = key.only;
    TextIndex index = TextIndexWriter.ofValues(column, only == null ? _ -> true : only::get);
    cache.keep(key, index, index.byteSize() + (only == null ? 0L : only.size() / Byte.SIZE));
    return index;
  }
}
