package dev.tidemark.engine.flat;

import dev.tidemark.api.RowFields;
import dev.tidemark.engine.SealedRow;
import dev.tidemark.engine.values.FieldValues;
import dev.tidemark.engine.values.PackedRows;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.IntFunction;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Where the rows of a new segment are now. Each part of the segment is a pass over all rows, and
 * two arrays are read far sooner than an object for each row.
 */
final class Origins {
  /** The source of a delete, and of a row that is on the heap. */
  static final int NONE = -1;

  final List<SealedRow> rows;
  final List<RowsObject> sources = new ArrayList<>();

  /** By row: its place in {@link #sources}, and its number there. */
  final int[] sourceOf;

  final int[] rowOf;

  /** By row, in place of a source. It is empty if no row is packed. */
  private @Nullable PackedRows[] packedIn = {};

  Origins(List<SealedRow> rows) {
    this(rows, row -> rows.get(row).fields());
  }

  /** Where one field of each row is. */
  Origins(FieldValues field) {
    this(field.rows, field::ownerOf);
  }

  private Origins(List<SealedRow> rows, IntFunction<@Nullable RowFields> fields) {
    this.rows = rows;
    sourceOf = new int[rows.size()];
    rowOf = new int[rows.size()];
    var places = new IdentityHashMap<RowsObject, Integer>(2);
    for (int row = 0; row < sourceOf.length; row++) {
      find(row, fields.apply(row), places);
    }
  }

  private void find(
      int row, @Nullable RowFields fields, IdentityHashMap<RowsObject, Integer> places) {
    sourceOf[row] = NONE;
    if (fields instanceof PackedRows.Fields packed) {
      packedIn = packedIn.length > 0 ? packedIn : new PackedRows[sourceOf.length];
      packedIn[row] = packed.owner();
      rowOf[row] = packed.row;
    } else if (fields instanceof StoredRows.Fields stored) {
      Integer place = places.get(stored.table());
      if (place == null) {
        place = sources.size();
        places.put(stored.table(), place);
        sources.add(stored.table());
      }
      sourceOf[row] = place;
      rowOf[row] = stored.row;
    }
  }

  /** As {@link PackedRows#read}. */
  boolean packed(int row, int place, BytesRef into) {
    PackedRows packed = packedIn.length == 0 ? null : packedIn[row];
    return packed != null && packed.read(rowOf[row], place, into);
  }

  int size() {
    return sourceOf.length;
  }
}
