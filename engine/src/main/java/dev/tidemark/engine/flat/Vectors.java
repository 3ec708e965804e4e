package dev.tidemark.engine.flat;

import dev.tidemark.api.Int8Vector;
import dev.tidemark.engine.SealedRow;
import dev.tidemark.engine.SpillOutput;
import dev.tidemark.model.Field;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.apache.lucene.codecs.lucene95.HasIndexSlice;
import org.apache.lucene.index.FloatVectorValues;
import org.apache.lucene.store.IndexInput;
import org.jspecify.annotations.Nullable;

/**
 * One field's vectors exactly as they were saved, read in place: for each row, how many rows before
 * it have one, and then their floats. In a quantized field, each is an {@link Int8Vector}'s step
 * and digits.
 */
final class Vectors extends FloatVectorValues implements HasIndexSlice {
  static final ValueLayout.OfFloat FLOAT =
      ValueLayout.JAVA_FLOAT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  private final ByteBuffer bytes;
  private final MemorySegment segment;
  private final int rows;
  private final Numbers before;
  private final int start;
  private final int dimensions;
  private final int length;
  private final boolean quantized;
  private final int size;

  Vectors(ByteBuffer bytes, int at, int rows, Field field) {
    this.bytes = bytes;
    this.rows = rows;
    this.segment = MemorySegment.ofBuffer(bytes);
    this.before = Numbers.readWithWidth(bytes, at);
    this.start = before.end(rows + 1);
    dimensions = field.dimensions();
    length = field.vectorBytes();
    quantized = field.quantize() != null;
    size = before.get(rows);
  }

  static void write(SpillOutput out, List<SealedRow> rows, int place, Field field) {
    IntPredicate has = row -> ColumnWriter.has(rows.get(row), place);
    write(out, rows.size(), has, row -> rows.get(row).value(place), field);
  }

  static void write(
      SpillOutput out,
      int rows,
      IntPredicate has,
      IntFunction<@Nullable Object> values,
      Field field) {
    var before = new long[rows + 1];
    for (int row = 0; row < rows; row++) {
      before[row + 1] = before[row] + (has.test(row) ? 1 : 0);
    }
    Numbers.writeWithWidth(out, before);
    var stored = ByteBuffer.allocate(field.vectorBytes()).order(ByteOrder.LITTLE_ENDIAN);
    for (int row = 0; row < rows; row++) {
      if (values.apply(row) instanceof float[] vector) {
        if (field.quantize() == null) {
          stored.asFloatBuffer().put(vector);
        } else {
          var rounded = Int8Vector.of(vector);
          stored.putFloat(0, rounded.step()).put(Float.BYTES, rounded.digits());
        }
        out.writeBytes(stored.array());
      }
    }
  }

  boolean has(int row) {
    return before.get(row + 1) > before.get(row);
  }

  /** Copies the vector of a row that {@link #has} one, and returns {@code into}. */
  float[] read(int row, float[] into) {
    if (!quantized) {
      return readAt(ordinalOf(row), into);
    }
    var digits = new byte[dimensions];
    return new Int8Vector(readDigits(row, digits), digits).floats(into);
  }

  boolean isQuantized() {
    return quantized;
  }

  /** Copies the digits of a row's quantized vector, and returns its step. */
  float readDigits(int row, byte[] into) {
    int at = startOf(row);
    bytes.get(at + Float.BYTES, into);
    return bytes.getFloat(at);
  }

  void prefetch(int[] wanted, int count, Prefetch batch) {
    batch.fetchRecords(bytes, length, count, i -> startOf(wanted[i]));
  }

  private int startOf(int row) {
    return start + length * ordinalOf(row);
  }

  private int ordinalOf(int row) {
    return size == rows ? row : before.get(row);
  }

  private float[] readAt(int ordinal, float[] into) {
    long offset = start + (long) Float.BYTES * dimensions * ordinal;
    MemorySegment.copy(segment, FLOAT, offset, into, 0, dimensions);
    return into;
  }

  /**
   * Whether Lucene can score them where they lie, which it does well only for floats off the heap.
   */
  boolean areFloatsOffHeap() {
    return bytes.isDirect() && !quantized;
  }

  /** Lucene knows a vector by how many come before it. It may use the scratch space. */
  int[] ordinals(Block block) {
    if (size() == rows) {
      return block.rows;
    }
    before.gather(block.rows, 0, block.size, block.scratch);
    return block.scratch;
  }

  @Override
  public IndexInput getSlice() {
    return new BufferInput(bytes, start, Float.BYTES * dimensions * size());
  }

  @Override
  public float[] vectorValue(int ordinal) {
    return readAt(ordinal, new float[dimensions]);
  }

  @Override
  public int dimension() {
    return dimensions;
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public Vectors copy() {
    return this;
  }
}
