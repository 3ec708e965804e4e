package dev.tidemark.engine.flat;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.api.RowFields;
import dev.tidemark.engine.Layers.Outcome;
import dev.tidemark.engine.RowMark;
import dev.tidemark.engine.SortableBytes;
import dev.tidemark.engine.flat.LayerWriter.Cell;
import dev.tidemark.engine.values.MeasuredFields;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.lucene.store.ByteArrayDataInput;
import org.apache.lucene.store.ByteArrayDataOutput;
import org.jspecify.annotations.Nullable;

/**
 * A stored row with the cells that layers have for it. One of them is its <em>state</em>: its seal
 * and mark, and its shape if that is no longer the stored one.
 */
final class LayeredRow implements MeasuredFields {
  /** Three numbers of varying length, and a byte. */
  private static final int MOST_MARK_BYTES = 31;

  private static final int RESHAPED = 0x40;

  private final RowsObject rows;
  private final int row;
  private final byte @Nullable [] shape;
  private @Nullable RowFields stored;

  private LayeredRow(RowsObject rows, int row, byte @Nullable [] shape) {
    this.rows = rows;
    this.row = row;
    this.shape = shape;
  }

  /** What the layers of {@code rows} have for a row, if anything. */
  static @Nullable Outcome find(RowsObject rows, int row) {
    byte[] state = note(rows, Layer.STATES, row);
    if (state == null) {
      return null;
    }
    try {
      var in = new ByteArrayDataInput(state);
      long seal = in.readVLong();
      int kind = in.readByte();
      var mark = new RowMark(RowMark.Kind.ofCode(kind & ~RESHAPED), in.readZLong(), in.readVLong());
      byte[] shape =
          (kind & RESHAPED) == 0 ? null : Arrays.copyOfRange(state, in.getPosition(), state.length);
      return new Outcome(seal, mark, new LayeredRow(rows, row, shape));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Gives the cells that say an outcome's state, and its values at some places. */
  static void toCells(RowsObject rows, int row, Outcome outcome, BitSet places, Consumer<Cell> to) {
    RowFields fields = outcome.fields();
    to.accept(new Cell(Layer.STATES, row, List.of(state(outcome, rows.storedFields(row).shape()))));
    for (int place = places.nextSetBit(0); place >= 0; place = places.nextSetBit(place + 1)) {
      List<?> values = RowFields.itemsOf(fields.at(place));
      var sortable = new ArrayList<byte[]>(values.size());
      values.forEach(value -> sortable.add(SortableBytes.of(value)));
      to.accept(new Cell(Layer.slotOfValues(place), row, sortable));
      if (rows.spec().fields().get(place).type() == FieldType.DATE) {
        String texts = values.stream().map(Object::toString).collect(Collectors.joining("\n"));
        to.accept(new Cell(Layer.slotOfTexts(place), row, List.of(texts.getBytes(UTF_8))));
      }
    }
  }

  private static byte[] state(Outcome outcome, byte[] storedShape) {
    byte[] shape = outcome.fields().shape();
    boolean reshaped = !Arrays.equals(shape, storedShape);
    var state = new byte[MOST_MARK_BYTES + shape.length];
    var out = new ByteArrayDataOutput(state);
    try {
      out.writeVLong(outcome.seal());
      out.writeByte((byte) (outcome.mark().kind().code() | (reshaped ? RESHAPED : 0)));
      out.writeZLong(outcome.mark().revision());
      out.writeVLong(outcome.mark().epoch());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    out.writeBytes(shape, 0, reshaped ? shape.length : 0);
    return Arrays.copyOf(state, out.getPosition());
  }

  private static byte @Nullable [] note(RowsObject rows, int slot, int row) {
    List<Layer> layers = rows.layers();
    for (int at = layers.size() - 1; at >= 0; at--) {
      if (layers.get(at).find(slot) instanceof Layer.Notes notes) {
        int index = notes.rows().indexOf(row);
        if (index >= 0) {
          return notes.byIndex().get(index);
        }
      }
    }
    return null;
  }

  /** The places at which it has cells. */
  BitSet patchedPlaces() {
    var places = new BitSet();
    for (Layer layer : rows.layers()) {
      for (int section = 0; section < layer.sections(); section++) {
        int slot = layer.slotOf(section);
        if (layer.find(slot) instanceof Layer.Cells cells && cells.rows().indexOf(row) >= 0) {
          places.set(Layer.placeOf(slot));
        }
      }
    }
    return places;
  }

  @Override
  public List<Field> fields() {
    return rows.spec().fields();
  }

  @Override
  public byte[] shape() {
    return shape == null ? stored().shape() : shape;
  }

  @Override
  public @Nullable Object at(int place) {
    ColumnPart part = rows.reader(place).partOfRow(row);
    if (part.cells() == null) {
      return stored().at(place);
    }
    for (byte field : shape()) {
      if (RowFields.placeOf(field) == place) {
        List<?> values = valuesIn(part, place);
        return (field & ARRAY) != 0 ? values : values.getFirst();
      }
    }
    return null;
  }

  private List<?> valuesIn(ColumnPart part, int place) {
    FieldType type = fields().get(place).type();
    if (type != FieldType.DATE) {
      return StoredRows.values(part.column(), part.indexOf(row), type);
    }
    byte[] texts = Objects.requireNonNull(note(rows, Layer.slotOfTexts(place), row));
    return StoredRows.dates(
        part.column(), part.indexOf(row), new String(texts, UTF_8).lines().toList());
  }

  /** It also counts the stored values that cells have replaced. */
  @Override
  public long rawBytes() {
    return cellBytes()
        + (stored() instanceof MeasuredFields it ? it.rawBytes() : stored().json().length);
  }

  @Override
  public long mostRawBytes() {
    return stored() instanceof MeasuredFields it ? mostCellBytes() + it.mostRawBytes() : rawBytes();
  }

  /** It looks for the row only in those layers whose cells may differ in length. */
  private long mostCellBytes() {
    long bytes = 0;
    for (Layer layer : rows.layers()) {
      for (int section = 0; section < layer.sections(); section++) {
        int slot = layer.slotOf(section);
        if (layer.find(slot) instanceof Layer.Cells cells) {
          if (cells.column().isMulti()
              || fields().get(Layer.placeOf(slot)).type() == FieldType.KEYWORD) {
            int index = cells.rows().indexOf(row);
            bytes += index < 0 ? 0 : StoredRows.valueBytes(cells.column(), index);
          } else {
            bytes += 1 + Long.BYTES;
          }
        }
      }
    }
    return bytes;
  }

  private long cellBytes() {
    long bytes = 0;
    BitSet places = patchedPlaces();
    for (int place = places.nextSetBit(0); place >= 0; place = places.nextSetBit(place + 1)) {
      ColumnPart part = rows.reader(place).partOfRow(row);
      bytes += StoredRows.valueBytes(part.column(), part.indexOf(row));
    }
    return bytes;
  }

  private RowFields stored() {
    if (stored == null) {
      stored = rows.storedFields(row);
    }
    return stored;
  }
}
