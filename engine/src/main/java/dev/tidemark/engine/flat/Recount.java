package dev.tidemark.engine.flat;

import dev.tidemark.api.RowParser;
import dev.tidemark.engine.analysis.Analysis;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.IndexSettings;
import java.util.function.Supplier;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;

/**
 * What a text index of format 2 lacks, counted from the rows' texts as a compaction would. That
 * index stores only a term's weight, and once in 10 words weighs the same as four times in 50. A
 * {@code query} tells the two apart, so its scores changed with a compaction ({@code
 * OlderTextIndexTest}). It is for one thread.
 */
final class Recount implements TextTerms.Counter {
  /** Bounds the phrases and terms that its analysis remembers. */
  private static final int REMEMBERED_BYTES = 64 << 10;

  /** An index counts no further. */
  private static final int MOST_TIMES = Character.MAX_VALUE + 1;

  private static final int NO_TERM = -1;

  private final RowsObject rows;
  private final RowParser parser;
  private final int place;
  private final Analysis analysis;
  private final int[] lengths;
  private final Runnable beforeReading;
  private final BytesRefBuilder text = new BytesRefBuilder();
  private @Nullable TextTerms analysed;
  private long analysedBytes;
  private int sought;
  private int found;

  /**
   * @param lengths by row, or 0 where it is not known. Threads may share it, since all write the
   *     same, and it may be empty.
   * @param beforeReading is run before each row is read, and may throw
   */
  Recount(
      CollectionSpec spec,
      RowsObject rows,
      TextIndex index,
      int[] lengths,
      Runnable beforeReading) {
    this.rows = rows;
    this.parser = new RowParser(spec);
    this.place = RowsObject.placeOf(spec, index.label().field().name());
    this.analysis = Analysis.named(((IndexSettings.Text) index.label().settings()).fullName());
    this.lengths = lengths;
    this.beforeReading = beforeReading;
  }

  /** How many words a row has. */
  int length(int row) {
    if (row < lengths.length && lengths[row] != 0) {
      return lengths[row];
    }
    int length = rows.isDelete(row) ? 0 : read(row, null);
    if (row < lengths.length) {
      lengths[row] = length;
    }
    return length;
  }

  /**
   * How many more times than once a row of that length has a term of that weight. Only in a very
   * long row do two frequencies have one weight, and that row is read.
   */
  int repeats(int row, int length, int weight, Supplier<byte[]> term) {
    int frequency = 1;
    for (int most = TextIndex.weight(1, length) == weight ? 1 : MOST_TIMES; frequency < most; ) {
      int middle = (frequency + most) >>> 1;
      if (TextIndex.weight(middle, length) < weight) {
        frequency = middle + 1;
      } else {
        most = middle;
      }
    }
    if (TextIndex.weight(frequency, length) == weight
        && TextIndex.weight(frequency + 1, length) != weight) {
      return frequency - 1;
    }
    read(row, term.get());
    return Math.min(found, MOST_TIMES) - 1;
  }

  /** Returns the row's length, and counts {@code term} in it. */
  private int read(int row, byte @Nullable [] term) {
    beforeReading.run();
    text.clear();
    RowTexts.append(rows.fields(row, parser).at(place), text);
    if (analysed == null || analysedBytes > REMEMBERED_BYTES) {
      analysed = new TextTerms(analysis, this);
      analysedBytes = 0;
    }
    analysedBytes += text.length();
    sought = term == null ? NO_TERM : analysed.terms.numberOf(term, 0, term.length);
    found = 0;
    return analysed.count(text);
  }

  @Override
  public void count(int term) {
    found += term == sought ? 1 : 0;
  }
}
