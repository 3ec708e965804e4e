package dev.tidemark.engine.flat;

import dev.tidemark.engine.SpillOutput;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An array of numbers, most of which lie close together. It stores a base and each one's distance
 * above that, and lists the few that are far from it. A deleted row's new seal number and epoch
 * otherwise widened those of every row, so that a full node could not be emptied ({@code
 * RewriteSizeTest}).
 */
record Offsets(long base, Numbers above, @Nullable Outliers outliers) {
  /** In the place of a width, it says that outliers come first. */
  private static final byte HAS_OUTLIERS = -2;

  /** The numbers that are far from the base, by their ascending places. */
  record Outliers(int count, Offsets places, Numbers values) {}

  /** The numbers from {@code base} to {@code span} above it. */
  private record Window(long base, long span) {
    boolean has(long number) {
      return Long.compareUnsigned(number - base, span) <= 0;
    }
  }

  static Offsets read(ByteBuffer bytes, int at) {
    int next = at + Long.BYTES;
    if (bytes.get(next) != HAS_OUTLIERS) {
      return new Offsets(bytes.getLong(at), Numbers.readWithWidth(bytes, next), null);
    }
    int count = bytes.getInt(next + 1);
    var places = new Offsets(0, Numbers.readWithWidth(bytes, next + 1 + Integer.BYTES), null);
    Numbers values = Numbers.readWithWidth(bytes, places.end(count));
    return new Offsets(
        bytes.getLong(at),
        Numbers.readWithWidth(bytes, values.end(count)),
        new Outliers(count, places, values));
  }

  static void write(SpillOutput out, long[] numbers) {
    if (IntStream.range(0, numbers.length).allMatch(at -> numbers[at] == at)) {
      out.writeLong(0);
      out.writeByte((byte) Numbers.COUNTING);
      return;
    }
    Window window = cheapestFor(numbers);
    int[] far = IntStream.range(0, numbers.length).filter(at -> !window.has(numbers[at])).toArray();
    out.writeLong(window.base());
    if (far.length > 0) {
      out.writeByte(HAS_OUTLIERS);
      out.writeInt(far.length);
      Numbers.writeWithWidth(out, far);
      Numbers.writeWithWidth(out, Arrays.stream(far).mapToLong(at -> numbers[at]).toArray());
    }
    Numbers.writeWithWidth(
        out,
        Arrays.stream(numbers).map(each -> window.has(each) ? each - window.base() : 0).toArray());
  }

  private static Window cheapestFor(long[] numbers) {
    long[] sorted = numbers.clone();
    Arrays.sort(sorted);
    int count = sorted.length;
    int perOutlier = Numbers.widthOf(count) + Numbers.widthOf(sorted[0] | sorted[count - 1]);
    var best = new Window(sorted[0], sorted[count - 1] - sorted[0]);
    long least = (long) count * Numbers.widthOf(best.span());
    for (long span : new long[] {0, 0xff, 0xffff, Integer.MAX_VALUE}) {
      for (int from = 0, to = 0; to < count; from++) {
        var window = new Window(sorted[from], span);
        while (to < count && window.has(sorted[to])) {
          to++;
        }
        long bytes = (long) count * Numbers.widthOf(span) + (long) perOutlier * (count - to + from);
        if (bytes < least) {
          least = bytes;
          best = window;
        }
      }
    }
    return best;
  }

  long get(int index) {
    if (outliers != null) {
      int found = outliers.places().indexOf(index, outliers.count());
      if (found >= 0) {
        return outliers.values().getLong(found);
      }
    }
    return base + above.getLong(index);
  }

  /** Where a number is among the first {@code count}, which must ascend, or else -1. */
  int indexOf(long number, int count) {
    int low = 0;
    for (int high = count; low < high; ) {
      int middle = (low + high) >>> 1;
      if (get(middle) < number) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low < count && get(low) == number ? low : -1;
  }

  /** Where an array of {@code count} numbers ends. */
  int end(int count) {
    return above.end(count);
  }
}
