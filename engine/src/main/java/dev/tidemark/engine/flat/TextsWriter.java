package dev.tidemark.engine.flat;

import dev.tidemark.engine.SpillOutput;
import java.nio.IntBuffer;
import java.util.Arrays;
import java.util.function.IntConsumer;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;

/**
 * Writes {@link Texts}: as words if that halves them, and otherwise as they are. A hit waits for
 * each of its rare words to come from memory, which a smaller saving is not worth.
 */
final class TextsWriter {
  /** A smaller segment repeats few words, and will be compacted soon. */
  private static final int LEAST_ROWS_FOR_WORDS = 4_096;

  /** A longer run without a space is cut into no words. */
  private static final int MAX_WORD_BYTES = 16 << 10;

  private final Origins rows;
  private final RowTexts texts;
  private final BytesRefBuilder text = new BytesRefBuilder();
  private final Distinct words = new Distinct();

  /** Every word of every row, by its number in {@link #words}. */
  private final SpillOutput arrivals;

  /** By word, how often it has come. */
  private int[] counts = {};

  /** By source, what takes the numbers of its words. */
  private final @Nullable IntConsumer[] copiers;

  private TextsWriter(Origins rows, int place, SpillOutput arrivals) {
    this.arrivals = arrivals;
    this.rows = rows;
    texts = new RowTexts(rows, place);
    copiers = new IntConsumer[rows.sources.size()];
  }

  static void write(SpillOutput out, Origins rows, int place) {
    var writer = new TextsWriter(rows, place, out.newSibling());
    boolean asWords = rows.size() >= LEAST_ROWS_FOR_WORDS && writer.writeWords(out);
    writer.arrivals.discard();
    if (!asWords) {
      writer.writePlain(out);
    }
  }

  private void writePlain(SpillOutput out) {
    out.writeByte(Texts.PLAIN);
    var plain = new Strings.Writer(out);
    for (int row = 0; row < rows.size(); row++) {
      text.clear();
      texts.append(row, text);
      plain.add(text.get());
    }
    plain.finish();
  }

  /** Numbers the words by falling count, so that common ones take a byte. Says if that paid. */
  private boolean writeWords(SpillOutput out) {
    int[] starts = findWords();
    var keys = new long[words.size()];
    Arrays.setAll(keys, arrival -> (long) -counts[arrival] << Integer.SIZE | arrival);
    Arrays.sort(keys);
    var byCount = new int[keys.length];
    var numberOf = new int[keys.length];
    long plainBytes = 0;
    long codedBytes = 0;
    for (int number = 0; number < keys.length; number++) {
      int arrival = (int) keys[number];
      if (words.length(arrival) > MAX_WORD_BYTES) {
        return false;
      }
      byCount[number] = arrival;
      numberOf[arrival] = number;
      plainBytes += counts[arrival] * (words.length(arrival) + 1L);
      codedBytes += (long) counts[arrival] * Texts.codeLength(number);
    }
    for (int row = 0; row < rows.size(); row++) {
      plainBytes -= starts[row] < starts[row + 1] ? 1 : 0; // No space follows its last word.
    }
    if (words.totalLength() + Integer.BYTES * (long) words.size() + codedBytes > plainBytes / 2) {
      return false;
    }
    out.writeByte(Texts.WORDS);
    Strings.write(out, words, byCount);
    writeCoded(out, starts, numberOf);
    return true;
  }

  /** Writes each row's words as one of some {@link Strings}. */
  private void writeCoded(SpillOutput out, int[] starts, int[] numberOf) {
    IntBuffer all = arrivals.read().asIntBuffer();
    var offsets = new int[starts.length];
    for (int row = 0, at = 0; row < rows.size(); row++) {
      for (int i = starts[row]; i < starts[row + 1]; i++) {
        at += Texts.codeLength(numberOf[all.get(i)]);
      }
      offsets[row + 1] = at;
    }
    Strings.writeOffsets(out, offsets);
    for (int i = 0; i < all.limit(); i++) {
      Texts.writeWord(out, numberOf[all.get(i)]);
    }
  }

  /** Fills {@link #arrivals}, and returns where each row's start, and where the last's end. */
  private int[] findWords() {
    var starts = new int[rows.size() + 1];

    for (int row = 0; row < rows.size(); row++) {
      findWords(row);
      starts[row + 1] = arrivals.size() / Integer.BYTES;
    }
    return starts;
  }

  private void findWords(int row) {
    Texts stored = texts.storedIn(row);
    Strings known = stored == null ? null : stored.words();
    if (stored == null || known == null) {
      text.clear();
      texts.append(row, text);
      split(text.bytes(), text.length());
      return;
    }
    IntConsumer copier = copiers[rows.sourceOf[row]];
    if (copier == null) {
      copier = copierOf(known);
      copiers[rows.sourceOf[row]] = copier;
    }
    stored.forEachWord(rows.rowOf[row], copier);
  }

  /** Stored words go from number to number, and each distinct one is read once. */
  private IntConsumer copierOf(Strings known) {
    var arrivalOf = new int[known.size()];
    return number -> {
      if (arrivalOf[number] == 0) {
        text.clear();
        known.append(number, text);
        arrivalOf[number] = words.numberOf(text.get()) + 1;
      }
      note(arrivalOf[number] - 1);
    };
  }

  private void split(byte[] bytes, int end) {
    for (int from = 0, to; from <= end && end > 0; from = to + 1) {
      to = from;
      while (to < end && bytes[to] != ' ') {
        to++;
      }
      note(words.numberOf(bytes, from, to - from));
    }
  }

  private void note(int arrival) {
    counts = arrival < counts.length ? counts : ArrayUtil.grow(counts, arrival + arrival / 2 + 1);
    counts[arrival]++;
    arrivals.writeInt(arrival);
  }
}
