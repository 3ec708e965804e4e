package dev.tidemark.engine.flat;

import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.StoredObject;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The {@link SharedOrdinals} of a slice's large segments, for each keyword whose values are many
 * and recur. Slices that differ only in small segments share one of these.
 *
 * <p>It lives in the heap that those segments' rows are charged for and that their marks leave
 * over. A field that does not fit is counted without it, more slowly.
 */
final class SharedFacets {
  static final SharedFacets NONE = new SharedFacets(List.of(), Map.of());

  private static final int LEAST_ROWS = 8_192;
  private static final int LEAST_VALUES = 128;

  /** Four bits: whether a row is dead and whether it is hidden, in current and in next. */
  private static final int ROWS_PER_BYTE_OF_MARKS = 2;

  private final List<OpenSegment> large;
  private final Map<Integer, SharedOrdinals> byPlace;

  private SharedFacets(List<OpenSegment> large, Map<Integer, SharedOrdinals> byPlace) {
    this.large = large;
    this.byPlace = byPlace;
  }

  @Nullable SharedOrdinals of(int place) {
    return byPlace.get(place);
  }

  /** The one for the slice that follows. */
  SharedFacets next(CollectionSpec spec, List<OpenSegment> segments) {
    List<OpenSegment> now = segments.stream().filter(it -> it.rows.size() >= LEAST_ROWS).toList();
    if (now.equals(large)) {
      return this;
    }
    long room = now.stream().mapToLong(SharedFacets::spareBytes).sum();
    var fields = new HashMap<Integer, SharedOrdinals>();
    for (int place = 0; place < spec.fields().size(); place++) {
      if (spec.fields().get(place).type() == FieldType.KEYWORD) {
        room -= share(place, now, room, fields);
      }
    }
    return new SharedFacets(now, fields);
  }

  /** Adds a field if that pays and it fits, and returns the bytes that it takes. */
  private long share(
      int place, List<OpenSegment> now, long room, Map<Integer, SharedOrdinals> fields) {
    List<RowsObject> sharing =
        now.stream().map(it -> it.rows).filter(rows -> recurs(rows.column(place))).toList();
    long numberBytes =
        Character.BYTES * sharing.stream().mapToLong(it -> it.column(place).distinct() + 1L).sum();
    long left = room - numberBytes;
    if (sharing.size() < 2 || left <= 0) {
      return 0;
    }
    var shared = new SharedOrdinals(place, sharing, left, byPlace.get(place));
    if (shared.valueBytes() > left) {
      shared =
          new SharedOrdinals(place, sharing, left, null); // Segments that paid for it have gone.
    }
    fields.put(place, shared);
    return numberBytes + shared.valueBytes();
  }

  /** A value that one segment seldom repeats, such as a product's code, is seldom in another. */
  private static boolean recurs(Column column) {
    return column.distinct() >= LEAST_VALUES && column.distinct() <= column.rows() / 2;
  }

  private static long spareBytes(OpenSegment segment) {
    long charged = segment.piece.content().rows().length() / StoredObject.BYTES_PER_MARK;
    return Math.max(0, charged - segment.rows.size() / ROWS_PER_BYTE_OF_MARKS);
  }
}
