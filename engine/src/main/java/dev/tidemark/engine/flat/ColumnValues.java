package dev.tidemark.engine.flat;

import dev.tidemark.engine.SpillOutput;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;

/**
 * The distinct values of a new column. Each gets a number as it arrives, and an ordinal once all
 * have. A stored column's values are in order already, so they are merged where they lie, and only
 * the others are copied to the heap.
 */
final class ColumnValues {
  private final Column[] stored;

  /** By stored column, the number of its first value. Last comes that of the first new value. */
  private final int[] bases;

  private final Distinct fresh;
  private int[] freshInOrder = {};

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

  /** The values that are not stored, by their numbers in their own table. */
  int[] freshInOrder() {
    if (freshInOrder.length < fresh.size()) {
      freshInOrder = fresh.sorted();
    }
    return freshInOrder;
  }

  /** Writes the values in order, as {@link Strings}, and returns the ordinal of each number. */
  int[] write(SpillOutput out) {
    int[] sorted = freshInOrder();
    ordinals = Arrays.copyOf(ordinals, ordinals.length + sorted.length);
    if (stored.length == 0) {
      for (int number : sorted) {
        ordinals[number] = ++count;
      }
      Strings.write(out, fresh, sorted);
    } else {
      merge(out, sorted);
    }
    return ordinals;
  }

  /** How many were written. */
  int count() {
    return count;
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
