package dev.tidemark.engine.flat;

import dev.tidemark.engine.SpillOutput;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.NumericUtils;

/**
 * The distinct values of a new column. Each gets a number as it arrives, and an ordinal once all
 * have. A stored column's values are in order already, so they are merged where they lie, and only
 * the others are copied to the heap.
 */
final class ColumnValues {
  /** More values would take much heap as longs, and more columns would be merged slowly. */
  private static final int MOST_MERGED_NUMBERS = 1 << 16;

  private static final int MOST_MERGED_COLUMNS = 8;

  private final Column[] stored;

  /** By stored column, the number of its first value. Last comes that of the first new value. */
  private final int[] bases;

  private final Distinct fresh;

  /** By number: its ordinal. Until they are written, any but 0 marks a stored value in use. */
  private int[] ordinals;

  private int count;

  ColumnValues(Column[] stored, Distinct fresh) {
    this.fresh = fresh;
    this.stored = stored;
    bases = new int[stored.length + 1];
    for (int source = 0; source < stored.length; source++) {
      bases[source + 1] = Math.addExact(bases[source], stored[source].distinct());
    }
    ordinals = new int[bases[stored.length]];
  }

  int numberOf(int source, int ordinal) {
    int number = bases[source] + ordinal - 1;
    ordinals[number] = 1;
    return number;
  }

  int numberOf(BytesRef value) {
    return bases[stored.length] + fresh.numberOf(value);
  }

  /** Writes the values in order, as {@link Strings}, and returns the ordinal of each number. */
  int[] write(SpillOutput out) {
    int[] sorted = fresh.sorted();
    ordinals = Arrays.copyOf(ordinals, ordinals.length + sorted.length);
    if (stored.length == 0) {
      for (int number : sorted) {
        ordinals[number] = ++count;
      }
      Strings.write(out, fresh, sorted);
    } else if (areFewNumbers()) {
      mergeNumbers(out, sorted);
    } else {
      merge(out, sorted);
    }
    return ordinals;
  }

  /** How many were written. */
  int count() {
    return count;
  }

  private boolean areFewNumbers() {
    boolean numbers =
        ordinals.length <= MOST_MERGED_NUMBERS && stored.length <= MOST_MERGED_COLUMNS;
    for (int source = 0; numbers && source < stored.length; source++) {
      numbers = stored[source].values().areAllOfLength(Long.BYTES);
    }
    for (int number = 0; numbers && number < fresh.size(); number++) {
      numbers = fresh.length(number) == Long.BYTES;
    }
    return numbers;
  }

  /** A search may wait for this, and as longs they take a fifth of the time. */
  private void mergeNumbers(SpillOutput out, int[] sorted) {
    var all = new long[ordinals.length];
    var value = new BytesRef();
    for (int number = 0; number < fresh.size(); number++) {
      fresh.get(number, value);
      all[bases[stored.length] + number] =
          NumericUtils.sortableBytesToLong(value.bytes, value.offset);
    }
    int[] order = sorted;
    for (int at = 0; at < order.length; at++) {
      order[at] += bases[stored.length];
    }
    int size = order.length;
    for (int source = stored.length - 1; source >= 0; source--) {
      var longer = new int[size + stored[source].distinct()];
      int taken = 0;
      int given = 0;
      for (int number = bases[source]; number < bases[source + 1]; number++) {
        if (ordinals[number] != 0) {
          all[number] = stored[source].values().getLong(number - bases[source]);
          while (taken < size && all[order[taken]] < all[number]) {
            longer[given++] = order[taken++];
          }
          longer[given++] = number;
        }
      }
      System.arraycopy(order, taken, longer, given, size - taken);
      size += given - taken;
      order = longer;
    }
    for (int at = 0; at < size; at++) {
      count += at == 0 || all[order[at]] != all[order[at - 1]] ? 1 : 0;
      ordinals[order[at]] = count;
    }
    Strings.writeCommonLength(out, count, Long.BYTES);
    for (int at = 0; at < size; at++) {
      if (at == 0 || all[order[at]] != all[order[at - 1]]) {
        out.writeLong(Long.reverseBytes(all[order[at]] ^ Long.MIN_VALUE));
      }
    }
  }

  private void merge(SpillOutput out, int[] sorted) {
    var cursors = new ArrayList<Cursor>(List.of(new Fresh(sorted)));
    for (int source = 0; source < stored.length; source++) {
      cursors.add(new Stored(source));
    }
    var values = new Strings.Writer(out);
    SortedMerge.run(
        cursors,
        (value, having) -> {
          values.add(value);
          count++;
          for (int i = 0; i < having.size(); i++) {
            ordinals[having.get(i).number] = count;
          }
        });
    values.finish();
  }

  private abstract static class Cursor extends SortedMerge.Cursor {
    int number;
  }

  private final class Stored extends Cursor {
    private final int source;

    Stored(int source) {
      this.source = source;
      number = bases[source] - 1;
    }

    @Override
    boolean next(BytesRefBuilder into) {
      while (++number < bases[source + 1]) {
        if (ordinals[number] != 0) {
          stored[source].values().append(number - bases[source], into);
          return true;
        }
      }
      return false;
    }
  }

  private final class Fresh extends Cursor {
    private final int[] sorted;
    private final BytesRef value = new BytesRef();
    private int taken;

    Fresh(int[] sorted) {
      this.sorted = sorted;
    }

    @Override
    boolean next(BytesRefBuilder into) {
      if (taken == sorted.length) {
        return false;
      }
      number = bases[stored.length] + sorted[taken];
      into.append(fresh.get(sorted[taken++], value));
      return true;
    }
  }
}
