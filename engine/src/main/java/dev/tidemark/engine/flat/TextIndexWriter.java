package dev.tidemark.engine.flat;

import dev.tidemark.engine.Engine;
import dev.tidemark.engine.FieldValues;
import dev.tidemark.engine.IndexLabel;
import dev.tidemark.engine.ShardHash;
import dev.tidemark.engine.analysis.Analysis;
import dev.tidemark.engine.analysis.EnglishForms;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.apache.lucene.store.ByteBuffersDataOutput;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;

/**
 * Writes the body of a {@link TextIndex}. Terms are numbered as they arrive. A <em>posting</em> is
 * one term in one row: all are noted in order of row, and then each goes straight to its place.
 */
final class TextIndexWriter {
  private static final int FEWEST_GUIDED_ROWS = 1_024;
  private static final int FEWEST_URGENT_GUIDED_ROWS = 16_384;

  /** What the guides of format 6 aim to add to the size in format 3 at most, and what they may. */
  private static final double USUAL_GUIDES_SHARE = 0.22;

  private static final double MOST_GUIDES_SHARE = 0.25;

  private final Analysis analysis;
  private final TextTerms analysed;
  private int format;
  private final boolean format2;
  private final int rowWidth;
  private final Distinct terms;
  private final BytesRef spelling = new BytesRef();
  private final BytesRefBuilder text = new BytesRefBuilder();

  /** By term: how many rows have it, its last posting plus one, and its most repeats in a row. */
  private int[] counts = {};

  private int[] lastPosting = {};
  private int[] mostRepeats = {};

  /** By posting: its term, and how many more times than once the row has it. */
  private int[] termOf = {};

  private char[] repeats = {};
  private int postings;

  /** By row: where its postings start, and how many words it has. */
  private final int[] starts;

  private final long[] lengths;
  private int row;

  private TextIndexWriter(Analysis analysis, int rows, int format) {
    this.analysis = analysis;
    analysed = new TextTerms(analysis, this::count);
    terms = analysed.terms;
    this.format = format;
    format2 = format == IndexObject.FORMAT_2;
    rowWidth = TextIndex.rowWidth(rows, format2);
    starts = new int[rows + 1];
    lengths = new long[rows];
  }

  /**
   * Guides pay only among many terms. A writer waits for an urgent build, and unless it is large, a
   * compaction soon replaces it.
   */
  static boolean wantsGuides(IndexLabel label, boolean urgent) {
    return label.rowCount() >= (urgent ? FEWEST_URGENT_GUIDED_ROWS : FEWEST_GUIDED_ROWS);
  }

  /**
   * Writes into an empty {@code out}, and returns the format. That is 3 in place of 6 if even the
   * least guides would be too large, as when nearly every term is short, rare and has a stem.
   *
   * @param texts each is a string, a list of them, or null
   */
  static int write(
      ByteBuffersDataOutput out,
      String analyzer,
      List<@Nullable Object> texts,
      Engine.EarlierIndexes earlier,
      int format) {
    var writer = new TextIndexWriter(Analysis.named(analyzer), texts.size(), format);
    if (texts instanceof FieldValues field) {
      writer.addRows(new Origins(field.rows), field.place, earlier);
    } else {
      for (Object text : texts) {
        RowTexts.append(text, writer.text);
        writer.addText();
      }
    }
    writer.write(out);
    if (format == IndexObject.FORMAT_6 && !writer.addGuides(out)) {
      out.reset();
      writer.format = IndexObject.FORMAT;
      writer.write(out);
    }
    return writer.format;
  }

  /** An index on the heap of the words of a keyword's values, whose row 0 is ordinal 1. */
  static TextIndex ofValues(Column column, IntPredicate wanted) {
    var writer =
        new TextIndexWriter(
            Analysis.named(OpenSegment.KEYWORD_ANALYZER), column.distinct(), IndexObject.FORMAT);
    for (int value = 0; value < column.distinct(); value++) {
      if (wanted.test(value)) {
        column.values().append(value, writer.text);
      }
      writer.addText();
    }
    var out = new ByteBuffersDataOutput();
    writer.write(out);
    return writer.read(out);
  }

  private TextIndex read(ByteBuffersDataOutput written) {
    ByteBuffer bytes = ByteBuffer.wrap(written.toArrayCopy()).order(ByteOrder.LITTLE_ENDIAN);
    return new TextIndex(null, lengths.length, bytes, 0, format);
  }

  private void addRows(Origins rows, int place, Engine.EarlierIndexes earlier) {
    var texts = new RowTexts(rows, place);
    @Nullable RowTerms[] copied = RowTerms.of(rows, earlier, terms);
    growTerms();
    while (row < rows.size()) {
      RowTerms source = rows.sourceOf[row] == Origins.NONE ? null : copied[rows.sourceOf[row]];
      if (source == null) {
        texts.append(row, text);
        addText();
      } else {
        copy(source, rows.rowOf[row]);
      }
    }
  }

  private void copy(RowTerms source, int from) {
    lengths[row] = source.index.length(from);
    for (int posting = source.start(from); posting < source.start(from + 1); posting++) {
      int term = source.term(posting);
      addPosting(term);
      repeats[postings - 1] = source.repeats(posting);
      if (source.repeats(posting) > 0) {
        mostRepeats[term] = Math.max(mostRepeats[term], source.repeats(posting));
      }
    }
    starts[++row] = postings;
  }

  /** Adds the row whose text, or array of texts, is in {@link #text}. */
  private void addText() {
    lengths[row] = analysed.count(text);
    text.clear();
    starts[++row] = postings;
  }

  private void count(int term) {
    growTerms();
    int last = lastPosting[term] - 1;
    if (last >= starts[row]) {
      repeats[last] = (char) Math.min(repeats[last] + 1, Character.MAX_VALUE);
      mostRepeats[term] = Math.max(mostRepeats[term], repeats[last]);
    } else {
      addPosting(term);
    }
  }

  private void addPosting(int term) {
    if (postings == termOf.length) {
      termOf = Arrays.copyOf(termOf, Math.max(2 * postings, 8 * Math.min(lengths.length, 1 << 20)));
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

  private void write(ByteBuffersDataOutput out) {
    boolean inOrder = format == IndexObject.FORMAT_6;
    int buckets = inOrder ? 1 : Math.max(1, terms.size());
    var bucketOf = new int[terms.size()];
    var offsets = new int[buckets + 1];
    for (int term = 0; term < terms.size(); term++) {
      terms.get(term, spelling);
      bucketOf[term] = ShardHash.shard(spelling.bytes, spelling.offset, spelling.length, buckets);
      offsets[bucketOf[term] + 1] +=
          TextIndex.entryLength(spelling.length, counts[term], rowWidth + repeatsWidth(term));
    }
    for (int bucket = 0; bucket < buckets; bucket++) {
      offsets[bucket + 1] = Math.addExact(offsets[bucket + 1], offsets[bucket]);
    }
    out.writeInt(inOrder ? terms.size() : buckets);
    Numbers.write(out, inOrder ? new int[] {offsets[buckets]} : offsets, Integer.BYTES);

    var entries = ByteBuffer.allocate(offsets[buckets]).order(ByteOrder.LITTLE_ENDIAN);
    var nextRow = new int[terms.size()];
    var nextRepeats = new int[terms.size()];
    var places = new int[terms.size()];
    int[] sorted = terms.sorted();
    // Within a bucket, terms stand in the order of their bytes.
    for (int t = 0; t < sorted.length; t++) {
      int term = sorted[t];
      places[t] = offsets[bucketOf[term]];
      nextRow[term] = putHead(entries, places[t], term);
      nextRepeats[term] = nextRow[term] + counts[term] * rowWidth;
      offsets[bucketOf[term]] = nextRepeats[term] + counts[term] * repeatsWidth(term);
    }
    for (int r = 0; r < lengths.length; r++) {
      putPostings(entries, r, nextRow, nextRepeats);
    }
    out.writeBytes(entries.array());
    if (!format2) {
      Numbers.write(out, places, TextIndex.placeWidth(entries.capacity(), format));
      Numbers.writeWithWidth(out, lengths);
    }
  }

  /** Says whether they keep to their share. */
  private boolean addGuides(ByteBuffersDataOutput out) {
    TextIndex index = read(out);
    int length = index.termsLength();
    long savedByTerm =
        Integer.BYTES + (long) Numbers.widthOf(length) - TextIndex.placeWidth(length, format);
    long inFormat3 = out.size() + savedByTerm * index.size();
    long most = (long) (inFormat3 * (1 + USUAL_GUIDES_SHARE));
    var slots = new TermSlots.Writer();
    for (int t = 0; t < index.size(); t++) {
      byte[] term = index.term(t);
      byte[] stem = analysis.stems() ? null : EnglishForms.stemOf(term);
      int offset = index.placeOf(t) - index.placeOf(0);
      slots.add(term, offset);
      if (stem != null && !Arrays.equals(stem, term)) {
        slots.add(stem, offset);
      }
    }
    slots.write(out, index.termsLength());
    TermTrie.write(out, index, (most - out.size()) * 3 / 4);
    PrefixLists.write(out, index, analysis, most - out.size());
    return out.size() <= inFormat3 * (1 + MOST_GUIDES_SHARE);
  }

  /** Puts a term's count and text, and returns where they end. */
  private int putHead(ByteBuffer entries, int at, int term) {
    // No analyzer makes a term of more than about a thousand characters.
    int width = format2 ? 0 : repeatsWidth(term) << TextIndex.WIDTH_SHIFT;
    terms.get(term, spelling);
    entries.position(at).putInt(counts[term]).putChar((char) (width | spelling.length));
    return entries.put(spelling.bytes, spelling.offset, spelling.length).position();
  }

  private void putPostings(ByteBuffer entries, int r, int[] nextRow, int[] nextRepeats) {
    for (int posting = starts[r]; posting < starts[r + 1]; posting++) {
      int term = termOf[posting];
      nextRow[term] = put(entries, nextRow[term], r, rowWidth);
      if (format2 || mostRepeats[term] > 0) {
        int value =
            format2 ? TextIndex.weight(1 + repeats[posting], (int) lengths[r]) : repeats[posting];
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
