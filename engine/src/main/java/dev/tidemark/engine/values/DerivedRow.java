package dev.tidemark.engine.values;

import dev.tidemark.api.Limits;
import dev.tidemark.api.RowFields;
import dev.tidemark.model.Field;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A row that a patch or a conversion has made from a stored one. It holds only the values that
 * changed. The others stay in their object, where a keyword that many rows share takes a byte or
 * two: parsed, such rows took 35 times their segment ({@code SmallHeapTest}).
 */
public final class DerivedRow implements RowFields {
  /** Stands for the value at a place of the source. */
  public record Unchanged(int place) {
    private static final Unchanged[] ALL =
        IntStream.range(0, Limits.MAX_FIELDS).mapToObj(Unchanged::new).toArray(Unchanged[]::new);

    public static Unchanged at(int place) {
      return ALL[place];
    }
  }

  private final List<Field> fields;
  private final byte[] shape;
  private final @Nullable RowFields source;

  /** In the order of the shape. */
  private final Object[] values;

  public DerivedRow(List<Field> fields, byte[] shape, Object[] values, @Nullable RowFields source) {
    this.fields = fields;
    this.shape = shape;
    this.values = values;
    this.source = source;
  }

  @Override
  public List<Field> fields() {
    return fields;
  }

  @Override
  public byte[] shape() {
    return shape;
  }

  @Override
  public @Nullable Object at(int place) {
    for (int at = 0; at < shape.length; at++) {
      if (RowFields.placeOf(shape[at]) == place) {
        return values[at] instanceof Unchanged(int from) && source != null
            ? source.at(from)
            : values[at];
      }
    }
    return null;
  }

  /** The row that it has the value at a place from, as that same field. It may be this one. */
  RowFields ownerOf(int place) {
    for (int at = 0; at < shape.length; at++) {
      if (RowFields.placeOf(shape[at]) == place
          && values[at] instanceof Unchanged(int from)
          && from == place
          && source != null
          && source.fields().get(place).equals(fields.get(place))) {
        return source instanceof DerivedRow earlier ? earlier.ownerOf(place) : source;
      }
    }
    return this;
  }

  /** Whether the value at an index of the {@link #shape} is on the heap. */
  public boolean holds(int index) {
    return !(values[index] instanceof Unchanged);
  }

  /** The places whose values differ from the source. A feed often repeats what a row has. */
  public BitSet changedPlaces() {
    var changed = new BitSet();
    for (byte field : source == null ? shape : source.shape()) {
      changed.set(RowFields.placeOf(field));
    }
    for (int at = 0; at < shape.length; at++) {
      int place = RowFields.placeOf(shape[at]);
      changed.set(place, holds(at) && (source == null || !values[at].equals(source.at(place))));
    }
    return changed;
  }
}
