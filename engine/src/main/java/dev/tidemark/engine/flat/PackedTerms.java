package dev.tidemark.engine.flat;

import com.carrotsearch.hppc.IntArrayList;
import dev.tidemark.engine.analysis.Dictionary;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** An immutable dictionary on the heap, with all its terms in one array. */
final class PackedTerms implements Dictionary {
  static final PackedTerms EMPTY = new PackedTerms(0, 0);

  private final byte[] text;

  /** Where each term starts, and the last ends. */
  private final int[] starts;

  private PackedTerms(int terms, int length) {
    text = new byte[length];
    starts = new int[terms + 1];
  }

  long bytes() {
    return text.length + (long) Integer.BYTES * size();
  }

  /** It with the wanted terms of another, or null if that would take over {@code room} bytes. */
  @Nullable PackedTerms with(Dictionary other, IntPredicate wanted, long room) {
    var numbers = new IntArrayList();
    var places = new IntArrayList();
    int length = 0;
    for (int t = 0, at = 0; t < other.size(); t++) {
      byte[] term = other.term(t);
      at = ceiling(term, at);
      if (at < size() && compare(at, term) == 0) {
        at++;
      } else if (wanted.test(t)) {
        numbers.add(t);
        places.add(at);
        length += term.length;
        if (bytes() + length + (long) Integer.BYTES * numbers.size() > room) {
          return null;
        }
      }
    }
    if (numbers.isEmpty()) {
      return this;
    }
    var merged = new PackedTerms(size() + numbers.size(), text.length + length);
    for (int t = 0, added = 0; t < merged.size(); t++) {
      if (added < numbers.size() && places.get(added) == t - added) {
        byte[] term = other.term(numbers.get(added++));
        merged.put(t, term, 0, term.length);
      } else {
        merged.put(t, text, starts[t - added], starts[t - added + 1]);
      }
    }
    return merged;
  }

  private void put(int number, byte[] source, int from, int to) {
    System.arraycopy(source, from, text, starts[number], to - from);
    starts[number + 1] = starts[number] + to - from;
  }

  @Override
  public int size() {
    return starts.length - 1;
  }

  @Override
  public byte[] term(int number) {
    return Arrays.copyOfRange(text, starts[number], starts[number + 1]);
  }

  @Override
  public int compare(int number, byte[] other) {
    return Arrays.compareUnsigned(text, starts[number], starts[number + 1], other, 0, other.length);
  }

  @Override
  public int byteAt(int number, int offset) {
    int at = starts[number] + offset;
    return at < starts[number + 1] ? Byte.toUnsignedInt(text[at]) : ENDED;
  }
}
