package dev.tidemark.engine.values;

import dev.tidemark.api.RowFields;
import dev.tidemark.engine.SealedRow;
import java.util.AbstractList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One field of each row, with null where it is missing. Each is read when it is asked for, and an
 * engine that knows where the rows are kept can go there instead.
 */
public final class FieldValues extends AbstractList<@Nullable Object> {
  public final int place;
  public final List<SealedRow> rows;

  public FieldValues(int place, List<SealedRow> rows) {
    this.place = place;
    this.rows = rows;
  }

  @Override
  public @Nullable Object get(int row) {
    return rows.get(row).value(place);
  }

  /** A row, or the stored one beneath it if its patches have left this field alone. */
  public @Nullable RowFields ownerOf(int row) {
    RowFields fields = rows.get(row).fields();
    return fields instanceof DerivedRow derived ? derived.ownerOf(place) : fields;
  }

  @Override
  public int size() {
    return rows.size();
  }
}
