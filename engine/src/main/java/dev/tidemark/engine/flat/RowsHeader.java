package dev.tidemark.engine.flat;

import static dev.tidemark.engine.InvalidObjectException.require;

import dev.tidemark.engine.InvalidObjectException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Objects;

/**
 * The start of a rows object, which says where its parts are. {@code docs/engines.md} gives the
 * formats.
 *
 * @param layout the digest of its {@link dev.tidemark.model.RowLayout}
 * @param starts the first row of each shard, and the row count
 * @param parts where each part starts, counted from the end of the header
 */
@SuppressWarnings("ArrayRecordComponent")
record RowsHeader(int format, int layout, long newestSeal, int[] starts, int[] parts) {
  /** Keeps each row's JSON beside its columns. */
  static final int FORMAT_2 = 2;

  static final int FORMAT = 3;

  /** Format 3 with steps that rows share. Only a segment that gains by it has it. */
  static final int FORMAT_4 = 4;

  /**
   * Format 4 with conditions as written, expiring revisions and patches that are measured by their
   * shortest JSON. Only a segment with one has it.
   */
  static final int FORMAT_5 = 5;

  /**
   * Format 5 with vectors in 8 bits. Only the segments of a collection with such a field have it.
   */
  static final int FORMAT_6 = 6;

  /** Format 6 with {@link ListedMarks}. Only a rewritten segment that gains by them has it. */
  static final int FORMAT_7 = 7;

  /** Format 6 with patches that leave their revision without a row. Only a draft is given those. */
  static final int FORMAT_8 = 8;

  /** The parts that follow those of the fields. Format 2 has only its JSON there. */
  static final int SHAPES = 0;

  static final int MARKS = 1;
  static final int ID_FILTER = 2;
  static final int LAST_PARTS = 3;

  private static final int MAGIC = 'T' | 'D' << 8 | 'M' << 16 | 'R' << 24;

  static boolean isAtStartOf(ByteBuffer object) {
    return object.remaining() >= Integer.BYTES
        && object.duplicate().order(ByteOrder.LITTLE_ENDIAN).getInt() == MAGIC;
  }

  static RowsHeader read(ByteBuffer object) {
    require(isAtStartOf(object), "not a rows object");
    ByteBuffer in = object.slice().order(ByteOrder.LITTLE_ENDIAN).position(Integer.BYTES);
    try {
      int format = in.getInt();
      require(
          format >= FORMAT_2 && format <= FORMAT_8,
          "a rows object has format %d, and this release reads 2 to 8",
          format);
      return new RowsHeader(format, in.getInt(), in.getLong(), readInts(in), readInts(in));
    } catch (IndexOutOfBoundsException | BufferUnderflowException e) {
      throw new InvalidObjectException("a rows object is malformed", e);
    }
  }

  void write(ByteBuffer out) {
    out.putInt(MAGIC).putInt(format).putInt(layout).putLong(newestSeal);
    writeInts(out, starts);
    writeInts(out, parts);
  }

  int length() {
    return Long.BYTES + Integer.BYTES * (5 + starts.length + parts.length);
  }

  /** How many fields the collection had when it was built. */
  int fields() {
    return format == FORMAT_2 ? parts.length - 1 : (parts.length - LAST_PARTS) / 2;
  }

  int columnAt(int place) {
    return length() + parts[format == FORMAT_2 ? place : 2 * place];
  }

  /** Where a field's texts or vectors are. */
  int storedAt(int place) {
    return length() + parts[2 * place + 1];
  }

  int lastPartAt(int part) {
    return length() + parts[format == FORMAT_2 ? fields() : 2 * fields() + part];
  }

  private static void writeInts(ByteBuffer out, int[] values) {
    out.putInt(values.length);
    for (int value : values) {
      out.putInt(value);
    }
  }

  private static int[] readInts(ByteBuffer in) {
    var values = new int[Objects.checkIndex(in.getInt(), in.remaining() / Integer.BYTES)];
    Arrays.setAll(values, _ -> in.getInt());
    return values;
  }
}
