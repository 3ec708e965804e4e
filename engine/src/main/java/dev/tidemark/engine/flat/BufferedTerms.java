package dev.tidemark.engine.flat;

import com.carrotsearch.hppc.IntArrayList;
import dev.tidemark.engine.analysis.Analysis;
import dev.tidemark.engine.analysis.Dictionary;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;

/**
 * The terms of some texts of a write buffer, which are numbered as they came. Those numbers never
 * change, as rows' would. So to join two of these is little more than to copy their bytes, and only
 * a term that a search asks for has its texts turned into rows.
 *
 * <p>The terms stand in order. Each has a length, its bytes, and the number of each text as often
 * as that has it, counted from the first. Lengths and numbers take two bytes.
 */
final class BufferedTerms implements Dictionary {
  /** As in a stored index. */
  private static final int MOST_REPEATS = Character.MAX_VALUE;

  /** What analysing a text takes of the heap for each of its bytes, if it is of short codes. */
  private static final int HEAP_PER_BYTE = 32;

  private static final int USUAL_WORD_BYTES = 6;
  private static final int MOST_EXPECTED = 1 << 10;

  /** The number of its first text. */
  private final int first;

  /** How many words each text has. */
  private final int[] lengths;

  /** Eight bytes can be read at any term. */
  private final byte[] entries;

  /** Where each term's entry starts, and where the last ends. */
  private final int[] starts;

  private BufferedTerms(int first, int[] lengths, byte[] entries, int[] starts) {
    this.first = first;
    this.lengths = lengths;
    this.entries = entries;
    this.starts = starts;
  }

  /** Analyses the texts from one number to below another. Each is a string, a list or null. */
  static BufferedTerms of(
      Analysis analysis, int from, int to, IntFunction<@Nullable Object> texts) {
    var met = new IntArrayList(128);
    var analysed = new TextTerms(analysis, met::add);
    var lengths = new int[to - from];
    var ends = new int[to - from];
    var text = new BytesRefBuilder();
    long bytes = 0;
    for (int at = 0; at < lengths.length; at++) {
      text.clear();
      RowTexts.append(texts.apply(from + at), text);
      bytes += text.length();
      BufferWork.needs(HEAP_PER_BYTE * bytes);
      analysed.terms.expect(
          at == 0 ? Math.min(text.length() / USUAL_WORD_BYTES, MOST_EXPECTED) : 0);
      lengths[at] = analysed.count(text);
      ends[at] = met.size();
    }
    return layOut(from, lengths, analysed.terms, met.buffer, ends);
  }

  /**
   * {@code met} has the terms of each text in turn, and {@code ends} says where each text's end.
   */
  private static BufferedTerms layOut(
      int first, int[] lengths, Distinct terms, int[] met, int[] ends) {
    int total = ends[ends.length - 1];
    var next = new int[terms.size()];
    for (int at = 0; at < total; at++) {
      next[met[at]] += Short.BYTES;
    }
    var entries = new byte[terms.totalLength() + Short.BYTES * (next.length + total) + Long.BYTES];
    var starts = new int[next.length + 1];
    var term = new BytesRef();
    int[] sorted = terms.sorted();
    for (int number = 0; number < sorted.length; number++) {
      terms.get(sorted[number], term);
      putNumber(entries, starts[number], term.length);
      int textAt = starts[number] + Short.BYTES;
      System.arraycopy(term.bytes, term.offset, entries, textAt, term.length);
      starts[number + 1] = textAt + term.length + next[sorted[number]];
      next[sorted[number]] = textAt + term.length;
    }
    for (int text = 0, at = 0; text < ends.length; text++) {
      for (; at < ends[text]; at++) {
        putNumber(entries, next[met[at]], text);
        next[met[at]] += Short.BYTES;
      }
    }
    return new BufferedTerms(first, lengths, entries, starts);
  }

  /** Each must begin at or after the end of the one before it. */
  static BufferedTerms join(List<BufferedTerms> all) {
    int half = all.size() / 2;
    return half == 0
        ? all.getFirst()
        : join(all.subList(0, half)).followedBy(join(all.subList(half, all.size())));
  }

  private BufferedTerms followedBy(BufferedTerms later) {
    int[] places = placesOf(later);
    int size = size() + places.length;
    int bytes = starts[size()] + later.starts[places.length];
    for (int term = 0; term < places.length; term++) {
      size -= places[term] >= 0 ? 1 : 0;
      bytes -= places[term] >= 0 ? later.textsAt(term) - later.starts[term] : 0;
    }
    int shift = later.first - first;
    int[] allLengths = Arrays.copyOf(lengths, shift + later.lengths.length);
    System.arraycopy(later.lengths, 0, allLengths, shift, later.lengths.length);
    var joined =
        new BufferedTerms(first, allLengths, new byte[bytes + Long.BYTES], new int[size + 1]);

    int copied = 0;
    int written = 0;
    for (int term = 0; term < places.length; term++) {
      int upTo = places[term] >= 0 ? places[term] + 1 : ~places[term];
      joined.append(written, this, copied, upTo);
      written += upTo - copied;
      copied = upTo;
      int end = joined.starts[written];
      if (places[term] < 0) {
        int head = later.textsAt(term) - later.starts[term];
        System.arraycopy(later.entries, later.starts[term], joined.entries, end, head);
        end += head;
        written++;
      }
      for (int at = later.textsAt(term); at < later.starts[term + 1]; at += Short.BYTES) {
        putNumber(joined.entries, end, shift + later.numberAt(at));
        end += Short.BYTES;
      }
      joined.starts[written] = end;
    }
    joined.append(written, this, copied, size());
    return joined;
  }

  /** For each of another's terms, its number here, or else the complement of the next one's. */
  private int[] placesOf(BufferedTerms other) {
    var places = new int[other.size()];
    int usualStep = Math.max(1, size() / Math.max(1, places.length));
    for (int term = 0, low = 0; term < places.length; term++) {
      long head = other.headOf(term);
      int high = low + usualStep - 1;
      for (int step = usualStep; high < size() && compare(high, head, other, term) < 0; step *= 2) {
        low = high + 1;
        high += step;
      }
      for (high = Math.min(high, size()); low < high; ) {
        int middle = (low + high) >>> 1;
        boolean before = compare(middle, head, other, term) < 0;
        low = before ? middle + 1 : low;
        high = before ? high : middle;
      }
      places[term] = low < size() && compare(low, head, other, term) == 0 ? low++ : ~low;
    }
    return places;
  }

  /** Copies some of another's entries to the end of the first {@code written}. */
  private void append(int written, BufferedTerms source, int from, int to) {
    int start = source.starts[from];
    System.arraycopy(source.entries, start, entries, starts[written], source.starts[to] - start);
    int shift = starts[written] - start;
    for (int at = 1; at <= to - from; at++) {
      starts[written + at] = source.starts[from + at] + shift;
    }
  }

  /** A term's first eight bytes, padded with zeros. */
  private long headOf(int term) {
    int length = numberAt(starts[term]);
    long word = (long) BitUtil.VH_BE_LONG.get(entries, starts[term] + Short.BYTES);
    return length >= Long.BYTES ? word : word & ~(-1L >>> (Byte.SIZE * length));
  }

  private int compare(int term, long otherHead, BufferedTerms other, int otherTerm) {
    long head = headOf(term);
    if (head != otherHead) {
      return Long.compareUnsigned(head, otherHead);
    }
    int length = numberAt(starts[term]);
    int otherLength = other.numberAt(other.starts[otherTerm]);
    if (Math.min(length, otherLength) <= Long.BYTES) {
      return length - otherLength;
    }
    int from = other.starts[otherTerm] + Short.BYTES;
    return Arrays.compareUnsigned(
        entries,
        starts[term] + Short.BYTES,
        textsAt(term),
        other.entries,
        from,
        from + otherLength);
  }

  /** Takes a text that has a term, and how many more times than once. */
  interface Texts {
    void accept(int text, int repeats);
  }

  /** Gives them in order. */
  void forEachText(int term, Texts each) {
    for (int at = textsAt(term), end = starts[term + 1]; at < end; ) {
      int text = numberAt(at);
      int repeats = 0;
      for (at += Short.BYTES; at < end && numberAt(at) == text; at += Short.BYTES) {
        repeats++;
      }
      each.accept(first + text, Math.min(repeats, MOST_REPEATS));
    }
  }

  /** No more texts than this have a term. */
  int mostTexts(int term) {
    return Math.min(lengths.length, (starts[term + 1] - textsAt(term)) / Short.BYTES);
  }

  boolean isRepeated(int term) {
    for (int at = textsAt(term) + Short.BYTES; at < starts[term + 1]; at += Short.BYTES) {
      if (numberAt(at) == numberAt(at - Short.BYTES)) {
        return true;
      }
    }
    return false;
  }

  /** The number of its first text. */
  int from() {
    return first;
  }

  /** The number after that of its last. */
  int to() {
    return first + lengths.length;
  }

  /** How many words a text has. */
  int lengthOf(int text) {
    return lengths[text - first];
  }

  long bytes() {
    return 96L + entries.length + (long) Integer.BYTES * (starts.length + lengths.length);
  }

  @Override
  public int size() {
    return starts.length - 1;
  }

  @Override
  public byte[] term(int number) {
    return Arrays.copyOfRange(entries, starts[number] + Short.BYTES, textsAt(number));
  }

  @Override
  public int compare(int number, byte[] other) {
    int from = starts[number] + Short.BYTES;
    int length = numberAt(starts[number]);
    for (int at = 0, shared = Math.min(length, other.length); at < shared; at++) {
      if (entries[from + at] != other[at]) {
        return Byte.compareUnsigned(entries[from + at], other[at]);
      }
    }
    return length - other.length;
  }

  @Override
  public int byteAt(int number, int offset) {
    int start = starts[number];
    return offset < numberAt(start)
        ? Byte.toUnsignedInt(entries[start + Short.BYTES + offset])
        : ENDED;
  }

  private int textsAt(int term) {
    return starts[term] + Short.BYTES + numberAt(starts[term]);
  }

  private int numberAt(int at) {
    return Short.toUnsignedInt((short) BitUtil.VH_LE_SHORT.get(entries, at));
  }

  private static void putNumber(byte[] entries, int at, int number) {
    BitUtil.VH_LE_SHORT.set(entries, at, (short) number);
  }
}
