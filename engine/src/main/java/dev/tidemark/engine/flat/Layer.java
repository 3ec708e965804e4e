package dev.tidemark.engine.flat;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * What some column patches have made of one segment's rows, read in place. It has <em>cells</em>
 * for just the fields and rows that they changed. {@link LayerWriter} writes it. It never leaves
 * its node or outlasts its process, so its format has no number.
 *
 * <p>It has a section for each <em>slot</em> that it fills. After them come each one's slot and
 * offset, and their count.
 */
final class Layer {
  /** Has a {@link LayeredRow#state} for each of the layer's rows. */
  static final int STATES = 0;

  private static final int ENTRY_BYTES = Short.BYTES + Integer.BYTES;

  /** One slot's cells. */
  sealed interface Section permits Notes, Cells {
    SparseRows rows();
  }

  /** Bytes that are only read by row. */
  record Notes(SparseRows rows, Strings byIndex) implements Section {}

  /**
   * One field's values.
   *
   * @param column has a row for each index of {@code rows}
   * @param places for each of its values, the {@link Column#place} in the stored column
   * @param replaced for each cell, the lowest ordinal that its row has beneath this layer, plus
   *     that {@link ColumnPart#offset}. They are sorted, so rows are counted without being read.
   * @param identity stands for it in a cache, which must not refer to its bytes
   */
  record Cells(SparseRows rows, Column column, Numbers places, Numbers replaced, Object identity)
      implements Section {
    /** How many of {@link #replaced} are below an ordinal. */
    int replacedBelow(int ordinal) {
      int low = 0;
      for (int high = rows.size(); low < high; ) {
        int middle = (low + high) >>> 1;
        if (replaced.get(middle) < ordinal) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      return low;
    }
  }

  private final ByteBuffer bytes;
  private final int rows;
  private final @Nullable Section[] sections;

  /** The layer that fills {@code bytes}, over a segment of so many rows. */
  Layer(ByteBuffer bytes, int rows) {
    this.bytes = bytes.slice().order(ByteOrder.LITTLE_ENDIAN);
    this.rows = rows;
    sections = new Section[this.bytes.getShort(length() - Short.BYTES)];
  }

  static int slotOfValues(int place) {
    return 2 * place + 1;
  }

  /** Has a field's dates as they were written. */
  static int slotOfTexts(int place) {
    return 2 * place + 2;
  }

  static int placeOf(int slot) {
    return (slot - 1) / 2;
  }

  static boolean hasValues(int slot) {
    return slot % 2 == 1;
  }

  int length() {
    return bytes.limit();
  }

  ByteBuffer bytes() {
    return bytes.duplicate();
  }

  /** The same layer in a copy of its bytes. */
  Layer movedTo(ByteBuffer copy) {
    return new Layer(copy, rows);
  }

  int sections() {
    return sections.length;
  }

  int slotOf(int section) {
    return bytes.getShort(entryOf(section));
  }

  @Nullable Section find(int slot) {
    for (int at = 0; at < sections.length; at++) {
      if (slotOf(at) == slot) {
        // A section's fields are all final, so threads may race here.
        Section section = sections[at];
        if (section == null) {
          section = read(slot, bytes.getInt(entryOf(at) + Short.BYTES));
          sections[at] = section;
        }
        return section;
      }
    }
    return null;
  }

  private int entryOf(int section) {
    return length() - Short.BYTES - ENTRY_BYTES * (sections.length - section);
  }

  private Section read(int slot, int at) {
    var members = new SparseRows(bytes, at, rows);
    if (!hasValues(slot)) {
      return new Notes(members, new Strings(bytes, members.end()));
    }
    Numbers replaced = Numbers.readWithWidth(bytes, members.end());
    int distinctAt = replaced.end(members.size());
    Numbers places = Numbers.readWithWidth(bytes, distinctAt + Integer.BYTES);
    int columnAt = places.end(bytes.getInt(distinctAt));
    var column = new Column(bytes.get(columnAt), bytes, columnAt + 1, members.size());
    return new Cells(members, column, places, replaced, new Object());
  }
}
