package dev.tidemark.engine.flat;

import com.carrotsearch.hppc.IntArrayList;
import dev.tidemark.engine.IndexLabel;
import dev.tidemark.engine.ShardHash;
import dev.tidemark.engine.analysis.EnglishForms;
import dev.tidemark.engine.analysis.TypoAutomaton;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of each term of one field. Terms are found by their hashes, and each is followed by its
 * rows, so finding them takes two reads from memory. After them come the terms' places in order of
 * their bytes, and each row's length. A term's <em>weight</em> in a row follows from that length
 * and from how often the row has it, which is stored only for a term that some row repeats.
 *
 * <p>In formats 2 and 3 the terms stand in hash buckets. Format 6, which is for larger segments,
 * has them in order, so that a word's completions are neighbours, and adds the {@link Guides}.
 *
 * <p>A weight is BM25's term-frequency part with a fixed average length, in thousandths. It depends
 * on the row alone, so a score is a sum of whole numbers that no split of the rows can change.
 */
final class TextIndex extends TermIndex implements IndexObject {
  private static final int UNIT = 1000;
  static final int TEXT_AT = Integer.BYTES + Character.BYTES;

  /** The top bits of a term's stored length are the width of its repeats. */
  private static final int WIDTH_SHIFT = 14;

  private static final int LONG_FIELD = 1 << 9;

  private static final int FEW_TIMES = 4;

  /** The weights of short fields, by length and then by frequency less one. */
  private static final int[] WEIGHTS =
      IntStream.range(0, LONG_FIELD * FEW_TIMES)
          .map(n -> rounded(1 + n % FEW_TIMES, n / FEW_TIMES))
          .toArray();

  private static final float[] SCORES = new float[WEIGHTS.length];

  static {
    for (int n = 0; n < SCORES.length; n++) {
      SCORES[n] = score(WEIGHTS[n]);
    }
  }

  /** A longer run is mostly of codes, which a scan jumps over. */
  private static final int MOST_PREFETCHED_TERMS = 4_096;

  /** Null if it is of a column's values and was never stored. */
  private final @Nullable IndexLabel label;

  private final ByteBuffer bytes;
  private final int rows;
  private final int size;

  /** Where the offsets of its buckets start, if it has no {@link #guides}. */
  private final int offsets;

  private final int entries;
  private final int entriesLength;
  private final int rowWidth;

  /** Format 2 has no lengths, and its terms are sorted on the heap when first needed. */
  private final @Nullable Numbers lengths;

  private volatile @Nullable Numbers sorted;

  /** What spares a {@code query} from reading terms that it does not want. */
  private record Guides(TermSlots slots, TermTrie trie, PrefixLists prefixes) {}

  private final @Nullable Guides guides;

  TextIndex(@Nullable IndexLabel label, int rows, ByteBuffer bytes, int at, int format) {
    this.label = label;
    this.rows = rows;
    this.bytes = bytes;
    boolean format2 = format == FORMAT_2;
    int buckets = format == FORMAT_6 ? 0 : bytes.getInt(at);
    offsets = at + Integer.BYTES;
    entries = offsets + Integer.BYTES * (buckets + 1);
    entriesLength = bytes.getInt(entries - Integer.BYTES);
    size = entriesLength == 0 ? 0 : bytes.getInt(at);
    rowWidth = rowWidth(rows, format2);
    var places = new Numbers(bytes, entries + entriesLength, placeWidth(entriesLength, format));
    sorted = format2 ? null : places;
    lengths = format2 ? null : Numbers.readWithWidth(bytes, places.end(size));
    guides = format == FORMAT_6 ? guidesAt(lengths().end(rows)) : null;
  }

  /** Null while they are being written, from the rest. */
  private @Nullable Guides guidesAt(int at) {
    if (label == null) {
      return null;
    }
    var slots = new TermSlots(bytes, at, entriesLength);
    var trie = new TermTrie(bytes, slots.end(), size);
    return new Guides(slots, trie, new PrefixLists(bytes, trie.end()));
  }

  @Override
  @Nullable PrefixLists prefixLists() {
    return guides == null ? null : guides.prefixes;
  }

  int termsLength() {
    return entriesLength;
  }

  int byteSize() {
    return bytes.capacity();
  }

  static float score(int weights) {
    return (float) (weights / (double) UNIT);
  }

  /** The score of a row of that length for one term. */
  static float score(int repeats, int length) {
    return repeats < FEW_TIMES && length < LONG_FIELD
        ? SCORES[length * FEW_TIMES + repeats]
        : score(rounded(1 + repeats, length));
  }

  @Override
  public IndexLabel label() {
    return Objects.requireNonNull(label);
  }

  @Override
  int rows() {
    return rows;
  }

  /** How many words a row has, in an index that {@link #hasLengths}. */
  int length(int row) {
    return Objects.requireNonNull(lengths).get(row);
  }

  @Override
  int find(byte[] term) {
    if (guides != null) {
      int offset = guides.slots.find(term, at -> isAt(entries + at, term));
      return offset < 0 ? ABSENT : entries + offset;
    }
    int slot = slotOf(term);
    int end = entries + bytes.getInt(slot + Integer.BYTES);
    for (int at = entries + bytes.getInt(slot); at < end; at = after(at)) {
      if (isAt(at, term)) {
        return at;
      }
    }
    return ABSENT;
  }

  private boolean isAt(int place, byte[] term) {
    return Strings.compare(bytes, place + TEXT_AT, textLength(place), term) == 0;
  }

  @Override
  void findCandidates(EnglishForms forms, IntConsumer found) {
    if (guides == null) {
      super.findCandidates(forms, found);
      return;
    }
    // A term's slot under its own text may pass for the one under its stem.
    var seen = new IntArrayList(4);
    guides.slots.find(
        forms.stem(),
        at -> {
          if (!seen.contains(at)) {
            seen.add(at);
            found.accept(entries + at);
          }
          return false;
        });
  }

  @Override
  void findAll(Completions completions, Prefetch batch, IntConsumer found) {
    byte[] start = completions.start();
    TermRun run =
        (guides == null ? TermRun.all(this) : guides.trie.runWith(start)).narrowedTo(start, this);
    for (int t = run.from(); t < run.from() + Math.min(run.size(), MOST_PREFETCHED_TERMS); t++) {
      batch.add(bytes, placeOf(t) + TEXT_AT - 1);
    }
    batch.flush();
    completions.scan(this, run, t -> found.accept(placeOf(t)));
  }

  @Override
  public void scanTypos(TypoAutomaton typos, TypoAutomaton.Found found) {
    if (guides == null) {
      typos.scan(this, found);
    } else {
      guides.trie.scan(this, typos, found);
    }
  }

  @Override
  void prefetch(byte[] term, boolean beyond, Prefetch batch) {
    if (guides == null) {
      // The bucket may be empty and last.
      batch.add(bytes, beyond ? entries + bytes.getInt(slotOf(term)) - 1 : slotOf(term));
    } else if (beyond) {
      batch.add(bytes, entries + guides.slots.guess(term));
    } else {
      guides.slots.prefetch(term, batch);
    }
  }

  private int slotOf(byte[] term) {
    return offsets + Integer.BYTES * ShardHash.shard(term, Math.max(1, size));
  }

  @Override
  boolean hasLengths() {
    return lengths != null;
  }

  /** Takes a row that has a term, and how often the term repeats there. */
  interface Postings {
    void accept(int row, int repeats);
  }

  /**
   * Goes through the rows that repeat the term at a place, in an index that {@link #hasLengths}.
   */
  void forEachRepeat(int at, Postings each) {
    if (!isRepeated(at)) {
      return;
    }
    int count = countAt(at);
    Numbers listed = listedAt(at);
    var repeats = new Numbers(bytes, listed.end(count), repeatsWidth(at));
    for (int i = 0; i < count; i++) {
      if (repeats.get(i) > 0) {
        each.accept(listed.get(i), repeats.get(i));
      }
    }
  }

  /**
   * Each term's own bytes are split among those of its rows that {@code share} of all would have.
   */
  float[] bytesByRow(double share) {
    var byRow = new float[rows];
    for (int at = entries; at < entries + entriesLength; at = after(at)) {
      int count = bytes.getInt(at);
      int own = TEXT_AT + textLength(at) + Integer.BYTES + Numbers.widthOf(entriesLength);
      float each = (float) (rowWidth + repeatsWidth(at) + own / Math.max(1, count * share));
      Numbers listed = listedAt(at);
      for (int i = 0; i < count; i++) {
        byRow[listed.get(i)] += each;
      }
    }
    return byRow;
  }

  int count(int number) {
    return countAt(placeOf(number));
  }

  int countAt(int at) {
    return bytes.getInt(at);
  }

  /** The rows of the term at a place, of which there are {@link #countAt}. */
  Numbers listedAt(int at) {
    return new Numbers(bytes, at + TEXT_AT + textLength(at), rowWidth);
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public byte[] term(int number) {
    return textAt(placeOf(number));
  }

  @Override
  public int compare(int number, byte[] other) {
    int at = placeOf(number);
    return Strings.compare(bytes, at + TEXT_AT, textLength(at), other);
  }

  @Override
  public int byteAt(int number, int offset) {
    int at = placeOf(number);
    return offset < textLength(at) ? Byte.toUnsignedInt(bytes.get(at + TEXT_AT + offset)) : ENDED;
  }

  @Override
  public int endOfLetters(int number, int from) {
    int at = placeOf(number);
    int length = textLength(at);
    int end = from;
    while (end < length && bytes.get(at + TEXT_AT + end) >= 'a') {
      end++;
    }
    return end;
  }

  @Override
  int placeOf(int number) {
    Numbers places = sorted;
    if (places == null) {
      places = sortTerms();
      sorted = places;
    }
    return entries + places.get(number);
  }

  private Numbers sortTerms() {
    var places = new ArrayList<Integer>(size());
    for (int at = entries; at < entries + entriesLength; at = after(at)) {
      places.add(at);
    }
    places.sort((a, b) -> Arrays.compareUnsigned(textAt(a), textAt(b)));
    var heap = ByteBuffer.allocate(Integer.BYTES * places.size()).order(ByteOrder.LITTLE_ENDIAN);
    places.forEach(at -> heap.putInt(at - entries));
    return new Numbers(heap, 0, Integer.BYTES);
  }

  @Override
  PostingList postingsAt(int at, LengthNorms norms) {
    int count = bytes.getInt(at);
    Numbers listed = listedAt(at);
    var repeats = new Numbers(bytes, listed.end(count), repeatsWidth(at));
    return new ListedPostings(count, listed, repeats, lengths(), norms);
  }

  @Override
  Numbers lengths() {
    return Objects.requireNonNull(lengths);
  }

  @Override
  boolean isRepeated(int at) {
    return repeatsWidth(at) > 0;
  }

  @Override
  void markRowsAt(int at, RowSet into) {
    into.addAll(listedAt(at), bytes.getInt(at));
  }

  @Override
  TextMatcher rowsAt(int at) {
    int count = bytes.getInt(at);
    Numbers listed = listedAt(at);
    var repeats = new Numbers(bytes, listed.end(count), repeatsWidth(at));
    return lengths == null
        ? TextMatcher.weighed(count, listed, repeats, () -> textAt(at))
        : TextMatcher.of(count, listed, repeats, lengths);
  }

  @Override
  byte[] textAt(int at) {
    var text = new byte[textLength(at)];
    bytes.get(at + TEXT_AT, text);
    return text;
  }

  private int textLength(int at) {
    return textLength(bytes, at);
  }

  /** What follows an entry's count. No analyzer makes a term of much over a thousand characters. */
  static short lengthAndWidth(int textLength, int repeatsWidth) {
    return (short) (repeatsWidth << WIDTH_SHIFT | textLength);
  }

  static int textLength(ByteBuffer bytes, int at) {
    return bytes.getChar(at + Integer.BYTES) & ((1 << WIDTH_SHIFT) - 1);
  }

  /** Format 2 has each row's weight in place of its repeats. */
  private int repeatsWidth(int at) {
    return lengths == null ? Character.BYTES : bytes.getChar(at + Integer.BYTES) >>> WIDTH_SHIFT;
  }

  private int after(int at) {
    return at + entryLength(textLength(at), bytes.getInt(at), rowWidth + repeatsWidth(at));
  }

  static int weight(int frequency, int length) {
    return frequency <= FEW_TIMES && length < LONG_FIELD
        ? WEIGHTS[length * FEW_TIMES + frequency - 1]
        : rounded(frequency, length);
  }

  /** In this very order of operations, since format 2 stores the outcome. */
  private static int rounded(int frequency, int length) {
    double saturation = 1.2 * (0.25 + 0.75 * length / LengthNorms.USUAL_MEAN);
    return (int) Math.max(1, Math.round(UNIT * frequency * 2.2 / (frequency + saturation)));
  }

  static int rowWidth(int rows, boolean format2) {
    return rows <= 1 << 16 ? 2 : rows <= 1 << 24 && !format2 ? 3 : 4;
  }

  static int placeWidth(int entriesLength, int format) {
    return format == FORMAT_6 ? rowWidth(entriesLength, false) : Numbers.widthOf(entriesLength);
  }

  static int entryLength(int termLength, int count, int postingWidth) {
    return TEXT_AT + termLength + count * postingWidth;
  }
}
