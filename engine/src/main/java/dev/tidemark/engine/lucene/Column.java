package dev.tidemark.engine.lucene;

import dev.tidemark.engine.SealedRow;
import dev.tidemark.engine.SortableBytes;
import dev.tidemark.model.Field;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import org.apache.lucene.store.ByteBuffersDataOutput;
import org.jspecify.annotations.Nullable;

/**
 * One field of every row: its distinct values in order, each row's <em>ordinal</em> among them,
 * counted from 1, and the list of all rows in order of ordinal. Filters, sorts and facets of every
 * type work on the ordinals alone.
 */
final class Column {
  static final int MISSING = 0;

  private final Strings values;
  private final Numbers ordinals;
  private final Numbers starts;
  private final Numbers byOrdinal;

  Column(ByteBuffer bytes, int at, int rows) {
    values = new Strings(bytes, at);
    // Every width follows from the counts, which spares a search three reads from memory.
    ordinals = new Numbers(bytes, values.end(), Numbers.widthOf(values.size()));
    starts = new Numbers(bytes, ordinals.end(rows), Numbers.widthOf(rows));
    byOrdinal = new Numbers(bytes, starts.end(values.size() + 2), Numbers.widthOf(rows));
  }

  /** A vector field's column only tells which rows have one. */
  static void write(ByteBuffersDataOutput out, Field field, List<SealedRow> rows) {
    var entries = new HashMap<Object, Entry>();
    var byRow = new Entry[rows.size()];
    for (int row = 0; row < byRow.length; row++) {
      Object value = rows.get(row).row().values().get(field.name());
      if (value != null) {
        byRow[row] = entries.computeIfAbsent(value instanceof float[] ? true : value, Entry::new);
      }
    }
    var sorted = new ArrayList<>(entries.values());
    sorted.sort((a, b) -> Arrays.compareUnsigned(a.value, b.value));
    for (int i = 0; i < sorted.size(); i++) {
      sorted.get(i).ordinal = i + 1;
    }
    Strings.write(out, sorted.stream().map(entry -> entry.value).toList());

    var ordinals = new int[byRow.length];
    var starts = new int[sorted.size() + 2];
    for (int row = 0; row < byRow.length; row++) {
      ordinals[row] = byRow[row] == null ? MISSING : byRow[row].ordinal;
      starts[ordinals[row] + 1]++;
    }
    for (int ordinal = 1; ordinal < starts.length; ordinal++) {
      starts[ordinal] += starts[ordinal - 1];
    }
    var byOrdinal = new int[byRow.length];
    int[] next = starts.clone();
    for (int row = 0; row < byRow.length; row++) {
      byOrdinal[next[ordinals[row]]++] = row;
    }
    Numbers.write(out, ordinals, Numbers.widthOf(sorted.size()));
    Numbers.write(out, starts, Numbers.widthOf(byRow.length));
    Numbers.write(out, byOrdinal, Numbers.widthOf(byRow.length));
  }

  /** The highest ordinal. */
  int distinct() {
    return values.size();
  }

  int ordinal(int row) {
    return ordinals.get(row);
  }

  /** Reads the ordinal of each row of a block into its scratch space, and returns that. */
  int[] ordinals(Block block) {
    ordinals.gather(block.rows, block.size, block.scratch);
    return block.scratch;
  }

  /** How many rows have a lower ordinal, which is where this one's rows start in the list. */
  int start(int ordinal) {
    return starts.get(ordinal);
  }

  /** A row of the list. Those of one ordinal are in order. */
  int listed(int index) {
    return byOrdinal.get(index);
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

  private static final class Entry {
    final byte[] value;
    int ordinal;

    Entry(Object value) {
      this.value = SortableBytes.of(value);
    }
  }
}
