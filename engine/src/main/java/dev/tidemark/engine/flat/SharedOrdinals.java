package dev.tidemark.engine.flat;

import dev.tidemark.engine.Scratch;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Gives the values of one keyword field a <em>number</em> that several segments share. A facet adds
 * their counts up by it, and then reads each value once, and not once for each segment.
 *
 * <p>It is immutable. Its successor keeps the numbers of the segments that stay, so that only new
 * segments' values are looked up, and gives out again the numbers that none of them uses.
 */
final class SharedOrdinals {
  /** The number of a value for which there was no room, and of {@link Column#MISSING}. */
  static final char UNSHARED = 0;

  private static final byte[] UNUSED = {};

  /** For each segment, the number of each of its ordinals. */
  private final IdentityHashMap<RowsObject, char[]> numbers = new IdentityHashMap<>();

  private final Strings values;

  /** Takes in new values until all have {@code roomBytes} between them. */
  SharedOrdinals(
      int place, List<RowsObject> segments, long roomBytes, @Nullable SharedOrdinals earlier) {
    var numbering = new Numbering(roomBytes);
    if (earlier != null) {
      var used = new boolean[earlier.values.size()];
      for (RowsObject rows : segments) {
        char[] known = earlier.numbers.get(rows);
        if (known != null) {
          numbers.put(rows, known);
          for (char number : known) {
            used[number] = true;
          }
        }
      }
      numbering.keep(earlier.values, used);
    }
    for (RowsObject rows : segments) {
      numbers.computeIfAbsent(rows, _ -> numbering.numbersOf(rows.column(place).values()));
    }
    values = numbering.packed();
  }

  /** By ordinal, or null if the segment takes no part. */
  char @Nullable [] numbersOf(RowsObject rows) {
    return numbers.get(rows);
  }

  /** By number. */
  Strings values() {
    return values;
  }

  /** What its values take. Each segment takes two bytes more for each of its own. */
  long valueBytes() {
    return values.totalLength() + (long) Integer.BYTES * (values.size() - 1);
  }

  private static final class Numbering {
    private final List<byte[]> values = new ArrayList<>(List.of(UNUSED));
    private final Map<BytesRef, Character> known = new HashMap<>();
    private final BitSet free = new BitSet();
    private long roomBytes;

    Numbering(long roomBytes) {
      this.roomBytes = roomBytes;
    }

    void keep(Strings earlier, boolean[] used) {
      for (int number = 1; number < used.length; number++) {
        values.add(used[number] ? earlier.get(number) : UNUSED);
        roomBytes -= Integer.BYTES + values.getLast().length;
        if (used[number]) {
          known.put(new BytesRef(values.getLast()), (char) number);
        } else {
          free.set(number);
        }
      }
    }

    char[] numbersOf(Strings own) {
      var byOrdinal = new char[own.size() + 1];
      for (int ordinal = 1; ordinal < byOrdinal.length; ordinal++) {
        var value = new BytesRef(own.get(ordinal - 1));
        Character number = known.get(value);
        byOrdinal[ordinal] = number != null ? number : add(value);
      }
      return byOrdinal;
    }

    private char add(BytesRef value) {
      int number = free.isEmpty() ? values.size() : free.length() - 1;
      int bytes = value.length + (free.isEmpty() ? Integer.BYTES : 0);
      if (number > Character.MAX_VALUE || bytes > roomBytes) {
        return UNSHARED;
      }
      roomBytes -= bytes;
      if (free.isEmpty()) {
        values.add(value.bytes);
      } else {
        values.set(number, value.bytes);
        free.clear(number);
      }
      known.put(value, (char) number);
      return (char) number;
    }

    Strings packed() {
      var out = Scratch.HEAP.newOutput();
      Strings.write(out, values);
      out.writeLong(0); // The last value is read as whole words too.
      return new Strings(out.finish(), 0);
    }
  }
}
