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
 * One field of every row: its distinct values in order, and each row's <em>ordinal</em> among them,
 * counted from 1. Filters, sorts and facets of every type work on the ordinals alone.
 */
final class Column {
  static final int MISSING = 0;

  private final Strings values;
  private final Numbers ordinals;

  Column(ByteBuffer bytes, int at) {
    values = new Strings(bytes, at);
    ordinals = new Numbers(bytes, values.end());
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
    var ordinals = new long[byRow.length];
    Arrays.setAll(ordinals, row -> byRow[row] == null ? MISSING : byRow[row].ordinal);
    Strings.write(out, sorted.stream().map(entry -> entry.value).toList());
    Numbers.write(out, ordinals);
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

  byte @Nullable [] value(int ordinal) {
    return ordinal == MISSING ? null : values.get(ordinal - 1);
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
