package dev.tidemark.api;

import dev.tidemark.model.Field;
import java.util.AbstractMap;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One row's checked values, in the order that they were given. A batch holds very many of these, so
 * they are two arrays, and the names are the collection's.
 */
public final class RowValues extends AbstractMap<String, Object> implements RowFields {
  static final RowValues NONE = new RowValues(List.of(), Map.of());

  /** A row of a wide collection has no place for each field until it has more values than this. */
  private static final int FEW = 8;

  private final List<Field> fields;
  private final Map<String, Integer> places;

  /** If not {@link #byPlace}, they are in the order of {@link #shape}. */
  private @Nullable Object[] values;

  private boolean byPlace;
  private byte[] shape;
  private int size;

  /** {@code places} gives each field's index in {@code fields}. */
  RowValues(List<Field> fields, Map<String, Integer> places) {
    this.fields = fields;
    this.places = places;
    byPlace = fields.size() <= 4 * FEW;
    values = new Object[byPlace ? fields.size() : FEW];
    shape = new byte[values.length];
  }

  /** Checks and adds the value of a field that has none yet. Null is the same as none. */
  void add(int place, @Nullable Object value) {
    if (value != null) {
      Object checked = Values.inRow(fields.get(place), value);
      if (!byPlace && size == FEW) {
        spread();
      }
      values[byPlace ? place : size] = checked;
      shape[size++] = (byte) (checked instanceof List<?> ? place | ARRAY : place);
    }
  }

  private void spread() {
    @Nullable Object[] few = values;
    values = new Object[fields.size()];
    for (int at = 0; at < size; at++) {
      values[RowFields.placeOf(shape[at])] = few[at];
    }
    shape = Arrays.copyOf(shape, fields.size());
    byPlace = true;
  }

  @Override
  public List<Field> fields() {
    return fields;
  }

  @Override
  public byte[] shape() {
    return size == shape.length ? shape : Arrays.copyOf(shape, size);
  }

  @Override
  public @Nullable Object at(int place) {
    if (byPlace) {
      return values[place];
    }
    for (int at = 0; at < size; at++) {
      if (RowFields.placeOf(shape[at]) == place) {
        return values[at];
      }
    }
    return null;
  }

  @Override
  public @Nullable Object get(Object name) {
    Integer place = places.get(name);
    return place == null ? null : at(place);
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public Set<Entry<String, Object>> entrySet() {
    return Collections.unmodifiableMap(byName(this)).entrySet();
  }

  /** A new map of a row's values, in their order. */
  public static Map<String, Object> byName(RowFields row) {
    var values = new LinkedHashMap<String, Object>();
    for (byte field : row.shape()) {
      int place = RowFields.placeOf(field);
      values.put(row.fields().get(place).name(), row.at(place));
    }
    return values;
  }
}
