package dev.tidemark.engine.flat;

import com.carrotsearch.hppc.IntArrayList;
import dev.tidemark.engine.analysis.Analysis;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;

/**
 * Indexes texts on the heap. Terms are numbered as they arrive. A <em>posting</em> is one term in
 * one row: all are noted in order of row, and then each goes straight to its place.
 */
final class PostingsBuffer {
  private static final int HEAP_PER_POSTING = 20;
  private static final int HEAP_PER_TERM = 256;

  private final TextTerms analysed;
  private final Distinct terms;
  private final boolean format2;

  /** By term: how many rows have it, its last posting plus one, and its most repeats in a row. */
  private int[] counts = {};

  private int[] lastPosting = {};
  private int[] mostRepeats = {};

  /** By posting: its term, and how many more times than once the row has it. */
  private int[] termOf;

  private char[] repeats;
  private int postings;

  /** By row: where its postings end, and how many words it has. */
  private final IntArrayList ends;

  private final IntArrayList lengths;
  private int rowStart;

  PostingsBuffer(Analysis analysis, int expectedRows, boolean format2) {
    analysed = new TextTerms(analysis, this::count);
    terms = analysed.terms;
    this.format2 = format2;
    int rows = Math.clamp(expectedRows, 1, 1 << 14);
    termOf = new int[8 * rows];
    repeats = new char[termOf.length];
    ends = new IntArrayList(rows);
    lengths = new IntArrayList(rows);
  }

  /** Adds a row with this text, or array of texts. */
  void add(BytesRefBuilder text) {
    endRow(analysed.count(text));
  }

  /** Adds a row whose text is stored as {@link Texts#words}. */
  void add(Texts texts, int row) {
    endRow(analysed.count(texts, row));
  }

  private void endRow(int length) {
    lengths.add(length);
    ends.add(postings);
    rowStart = postings;
  }

  /** About the most of the heap that it takes, until it has been {@link #sorted}. */
  long heapBytes() {
    return HEAP_PER_POSTING * ((long) postings + ends.size())
        + (long) HEAP_PER_TERM * analysed.size()
        + 3 * analysed.totalLength();
  }

  private void count(int term) {
    growTerms();
    int last = lastPosting[term] - 1;
    if (last >= rowStart) {
      repeats[last] = (char) Math.min(repeats[last] + 1, Character.MAX_VALUE);
      mostRepeats[term] = Math.max(mostRepeats[term], repeats[last]);
    } else {
      addPosting(term);
    }
  }

  private void addPosting(int term) {
    if (postings == termOf.length) {
      termOf = Arrays.copyOf(termOf, 2 * postings);
      repeats = Arrays.copyOf(repeats, termOf.length);
    }
    termOf[postings++] = term;
    lastPosting[term] = postings;
    counts[term]++;
  }

  private void growTerms() {
    if (terms.size() > counts.length) {
      counts = Arrays.copyOf(counts, 2 * terms.size());
      lastPosting = Arrays.copyOf(lastPosting, counts.length);
      mostRepeats = Arrays.copyOf(mostRepeats, counts.length);
    }
  }

  private int repeatsWidth(int term) {
    return format2 ? Character.BYTES : Numbers.widthOf(mostRepeats[term]);
  }

  SortedTerms sorted() {
    int rowWidth = TextIndex.rowWidth(ends.size(), format2);
    int[] sorted = terms.sorted();
    var places = new int[sorted.length];
    int length = 0;
    for (int t = 0; t < sorted.length; t++) {
      int term = sorted[t];
      places[t] = length;
      int own =
          TextIndex.entryLength(terms.length(term), counts[term], rowWidth + repeatsWidth(term));
      length = Math.addExact(length, own);
    }
    var entries = ByteBuffer.allocate(length).order(ByteOrder.LITTLE_ENDIAN);
    var nextRow = new int[sorted.length];
    var nextRepeats = new int[sorted.length];
    var text = new BytesRef();
    for (int t = 0; t < sorted.length; t++) {
      int term = sorted[t];
      terms.get(term, text);
      entries.position(places[t]).putInt(counts[term]);
      entries.putShort(TextIndex.lengthAndWidth(text.length, format2 ? 0 : repeatsWidth(term)));
      nextRow[term] = entries.put(text.bytes, text.offset, text.length).position();
      nextRepeats[term] = nextRow[term] + counts[term] * rowWidth;
    }
    for (int row = 0; row < ends.size(); row++) {
      putPostings(entries, row, rowWidth, nextRow, nextRepeats);
    }
    return new SortedTerms(entries, places, lengths.toArray());
  }

  private void putPostings(
      ByteBuffer entries, int row, int rowWidth, int[] nextRow, int[] nextRepeats) {
    for (int posting = row == 0 ? 0 : ends.get(row - 1), end = ends.get(row);
        posting < end;
        posting++) {
      int term = termOf[posting];
      nextRow[term] = put(entries, nextRow[term], row, rowWidth);
      if (format2 || mostRepeats[term] > 0) {
        int value =
            format2 ? TextIndex.weight(1 + repeats[posting], lengths.get(row)) : repeats[posting];
        nextRepeats[term] = put(entries, nextRepeats[term], value, repeatsWidth(term));
      }
    }
  }

  private static int put(ByteBuffer entries, int at, int value, int width) {
    switch (width) {
      case 1 -> entries.put(at, (byte) value);
      case 2 -> entries.putChar(at, (char) value);
      case 3 -> entries.putChar(at, (char) value).put(at + 2, (byte) (value >>> Character.SIZE));
      default -> entries.putInt(at, value);
    }
    return at + width;
  }
}
