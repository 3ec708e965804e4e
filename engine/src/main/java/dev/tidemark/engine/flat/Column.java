package dev.tidemark.engine.flat;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IntsRef;
import org.jspecify.annotations.Nullable;

/**
 * One field of every row: its distinct values in order, each row's <em>ordinal</em> among them,
 * counted from 1, and the list of all rows in order of ordinal. Filters, sorts and facets of every
 * type work on the ordinals alone.
 *
 * <p>If any row has several values, the column is <em>multi</em>. A row is then listed under each
 * of its ordinals, and they are kept in the order that they were given.
 */
final class Column {
  static final int MISSING = 0;

  /** The kinds of column. */
  static final byte EMPTY = 0;

  static final byte SINGLE = 1;
  static final byte MULTI = 2;

  private final int rows;
  private final Strings values;
  private final Numbers ordinals;
  private final Numbers starts;
  private final Numbers byOrdinal;

  /** Where each row's values start in {@link #all}, if it is multi. */
  private final @Nullable Numbers firsts;

  /** Twice each value's ordinal, plus one if its row has had that value already. */
  private final Numbers all;

  /** The column whose body is at {@code at}. An empty one has none. */
  Column(byte kind, ByteBuffer bytes, int at, int rows) {
    this.rows = rows;
    if (kind == EMPTY) {
      ByteBuffer none = ByteBuffer.allocate(16).order(ByteOrder.LITTLE_ENDIAN).putInt(12, rows);
      values = new Strings(none, 0);
      ordinals = new Numbers(none, 8, 0);
      starts = new Numbers(none, 8, Integer.BYTES);
      byOrdinal = new Numbers(none, 8, Numbers.COUNTING);
      firsts = null;
      all = ordinals;
      return;
    }
    int listed = kind == MULTI ? bytes.getInt(at) : rows;
    values = new Strings(bytes, kind == MULTI ? at + Integer.BYTES : at);
    // Every width follows from the counts, which spares a search three reads from memory.
    ordinals = new Numbers(bytes, values.end(), Numbers.widthOf(values.size()));
    starts = new Numbers(bytes, ordinals.end(rows), Numbers.widthOf(listed));
    byOrdinal = new Numbers(bytes, starts.end(values.size() + 2), Numbers.widthOf(rows));
    firsts = kind == MULTI ? Numbers.readWithWidth(bytes, byOrdinal.end(listed)) : null;
    all = firsts == null ? ordinals : Numbers.readWithWidth(bytes, firsts.end(rows + 1));
  }

  int rows() {
    return rows;
  }

  boolean isMulti() {
    return firsts != null;
  }

  /** How many values a row was given. */
  int count(int row) {
    return firsts == null ? Math.min(1, ordinals.get(row)) : firsts.get(row + 1) - firsts.get(row);
  }

  /** The index of a row's first value, for {@link #ordinalAt}. Its others follow. */
  int first(int row) {
    return firsts == null ? row : firsts.get(row);
  }

  int ordinalAt(int index) {
    return firsts == null ? all.get(index) : all.get(index) >>> 1;
  }

  /** As {@link #ordinalAt}, but {@link #MISSING} for a value that its row has had already. */
  int distinctAt(int index) {
    return firsts != null && (all.get(index) & 1) == 1 ? MISSING : ordinalAt(index);
  }

  /** Each row's lowest ordinal. */
  Numbers ordinals() {
    return ordinals;
  }

  /** A row's highest ordinal. */
  int highest(int row) {
    int highest = MISSING;
    for (int i = first(row), end = i + count(row); i < end; i++) {
      highest = Math.max(highest, ordinalAt(i));
    }
    return highest;
  }

  /** The highest ordinal. */
  int distinct() {
    return values.size();
  }

  /** A row's lowest ordinal. */
  int ordinal(int row) {
    return ordinals.get(row);
  }

  /** Reads the lowest ordinal of each row of a block into its scratch space, and returns that. */
  int[] ordinals(Block block) {
    ordinals.gather(block.rows, 0, block.size, block.scratch);
    return block.scratch;
  }

  /**
   * Reads every ordinal of a block's rows, with {@link #MISSING} for a value that its row has had
   * already. It may overwrite the block's scratch space.
   */
  void distinctOrdinals(Block block, IntsRef into) {
    if (firsts == null) {
      into.ints = ArrayUtil.growNoCopy(into.ints, block.size);
      ordinals.gather(block.rows, 0, block.size, into.ints);
      into.length = block.size;
      return;
    }
    int[] indexes = into.ints;
    firsts.gather(block.rows, 0, block.size, block.scratch);
    int length = 0;
    for (int i = 0; i < block.size; i++) {
      int first = block.scratch[i];
      int count = firsts.get(block.rows[i] + 1) - first;
      indexes = ArrayUtil.grow(indexes, length + count + 4);
      // How many values a row has is hard to predict, so four are written whatever it has.
      indexes[length] = first;
      indexes[length + 1] = first + 1;
      indexes[length + 2] = first + 2;
      indexes[length + 3] = first + 3;
      for (int more = 4; more < count; more++) {
        indexes[length + more] = first + more;
      }
      length += count;
    }
    all.gather(indexes, 0, length, indexes);
    for (int i = 0; i < length; i++) {
      indexes[i] = (indexes[i] >>> 1) & ((indexes[i] & 1) - 1);
    }
    into.ints = indexes;
    into.length = length;
  }

  /** The rows whose lowest ordinal is in a range of its own. It must have a value. */
  FixedBitSet rowsBetween(int lowest, int highest) {
    return RangeMask.of(ordinals, rows, lowest, highest);
  }

  /** Where the rows of an ordinal start in the list. */
  int start(int ordinal) {
    return starts.get(ordinal);
  }

  /** A row of the list. Those of one ordinal are in order. */
  int listed(int index) {
    return byOrdinal.get(index);
  }

  /** The first place in a part of one ordinal's list whose row is at least {@code row}. */
  int placeOf(int row, int from, int to) {
    return new RowList(byOrdinal, from, to).placeOf(row);
  }

  /** The rows of one ordinal. */
  CandidateSource rowsOf(int ordinal) {
    return new RowList(byOrdinal, start(ordinal), start(ordinal + 1));
  }

  /** The distinct values. That of ordinal 1 comes first. */
  Strings values() {
    return values;
  }

  byte @Nullable [] value(int ordinal) {
    return ordinal == MISSING ? null : values.get(ordinal - 1);
  }

  /** Compares the value of an ordinal, which must not be {@link #MISSING}, with another. */
  int compare(int ordinal, byte[] other) {
    return values.compare(ordinal - 1, other);
  }

  /** Twice the ordinal of a value, or the odd number between its neighbours' if no row has it. */
  int place(byte[] value) {
    int found = values.find(0, values.size(), value);
    return found >= 0 ? 2 * (found + 1) : 2 * (-1 - found) + 1;
  }
}
