package dev.tidemark.engine.lucene;

import dev.tidemark.engine.IndexLabel;
import dev.tidemark.engine.ShardHash;
import dev.tidemark.model.IndexSettings;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import org.apache.lucene.store.ByteBuffersDataOutput;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/**
 * The rows of each term of one field, with the term's <em>weight</em> in each. Terms are in hash
 * buckets, and each is followed by its rows, so finding them takes two reads from memory.
 *
 * <p>A weight is BM25's term-frequency part with a fixed average length, in thousandths. It depends
 * on the row alone, so a score is a sum of whole numbers that no split of the rows can change.
 */
final class TextIndex implements IndexObject {
  private static final int UNIT = 1000;
  private static final double AVERAGE_LENGTH = 10;

  private final IndexLabel label;
  private final ByteBuffer bytes;
  private final int buckets;
  private final int offsets;
  private final int entries;
  private final int rowWidth;

  TextIndex(IndexLabel label, ByteBuffer bytes, int at) {
    this.label = label;
    this.bytes = bytes;
    buckets = bytes.getInt(at);
    offsets = at + Integer.BYTES;
    entries = offsets + Integer.BYTES * (buckets + 1);
    rowWidth = rowWidth(label.rowCount());
  }

  static float score(int weights) {
    return (float) (weights / (double) UNIT);
  }

  static void write(
      ByteBuffersDataOutput out, IndexSettings.Text settings, List<@Nullable Object> texts) {
    List<Entry> terms = new ArrayList<>(invert(Analysis.named(settings.analyzer()), texts));
    int buckets = Math.max(1, terms.size());
    terms.forEach(entry -> entry.bucket = ShardHash.shard(entry.term, buckets));
    terms.sort(
        (a, b) ->
            a.bucket != b.bucket ? a.bucket - b.bucket : Arrays.compareUnsigned(a.term, b.term));
    int width = rowWidth(texts.size());
    var lengths = new int[buckets];
    terms.forEach(
        entry -> lengths[entry.bucket] += entryLength(entry.term.length, entry.count, width));
    out.writeInt(buckets);
    int offset = 0;
    for (int length : lengths) {
      out.writeInt(offset);
      offset = Math.addExact(offset, length);
    }
    out.writeInt(offset);
    terms.forEach(entry -> entry.write(out, width));
  }

  @Override
  public IndexLabel label() {
    return label;
  }

  /** The rows that have a term, or null if none has. */
  @Nullable TextMatcher rowsOf(byte[] term) {
    int slot = offsets + Integer.BYTES * ShardHash.shard(term, buckets);
    int end = entries + bytes.getInt(slot + Integer.BYTES);
    for (int at = entries + bytes.getInt(slot); at < end; ) {
      int count = bytes.getInt(at);
      int length = bytes.getChar(at + Integer.BYTES);
      int text = at + Integer.BYTES + Character.BYTES;
      if (Strings.compare(bytes, text, length, term) == 0) {
        var rows = new Numbers(bytes, text + length, rowWidth);
        return TextMatcher.of(count, rows, new Numbers(bytes, rows.end(count), Character.BYTES));
      }
      at += entryLength(length, count, rowWidth);
    }
    return null;
  }

  private static Collection<Entry> invert(Analysis analysis, List<@Nullable Object> texts) {
    var entries = new HashMap<String, Entry>();
    var inRow = new ArrayList<Entry>();
    for (int row = 0; row < texts.size(); row++) {
      if (texts.get(row) instanceof String text) {
        List<String> terms = analysis.terms(text);
        for (String term : terms) {
          Entry entry = entries.computeIfAbsent(term, Entry::new);
          if (entry.frequency++ == 0) {
            inRow.add(entry);
          }
        }
        for (Entry entry : inRow) {
          entry.endRow(row, terms.size());
        }
        inRow.clear();
      }
    }
    return entries.values();
  }

  private static int rowWidth(int rows) {
    return rows <= 1 << Character.SIZE ? Character.BYTES : Integer.BYTES;
  }

  private static int entryLength(int termLength, int count, int rowWidth) {
    return Integer.BYTES + Character.BYTES + termLength + count * (rowWidth + Character.BYTES);
  }

  /** One term while the index is built. */
  private static final class Entry {
    final byte[] term;
    int bucket;

    /** In the present row. */
    int frequency;

    int count;
    int[] rowsAndWeights = new int[2];

    Entry(String term) {
      this.term = term.getBytes(StandardCharsets.UTF_8);
    }

    void endRow(int row, int length) {
      double saturation = 1.2 * (0.25 + 0.75 * length / AVERAGE_LENGTH);
      long weight = Math.max(1, Math.round(UNIT * frequency * 2.2 / (frequency + saturation)));
      rowsAndWeights = ArrayUtil.grow(rowsAndWeights, 2 * count + 2);
      rowsAndWeights[2 * count] = row;
      rowsAndWeights[2 * count + 1] = (int) weight;
      count++;
      frequency = 0;
    }

    void write(ByteBuffersDataOutput out, int rowWidth) {
      out.writeInt(count);
      // Every analyzer cuts a term at 255 characters.
      out.writeShort((short) term.length);
      out.writeBytes(term);
      for (int i = 0; i < count; i++) {
        Numbers.writeOne(out, rowsAndWeights[2 * i], rowWidth);
      }
      for (int i = 0; i < count; i++) {
        Numbers.writeOne(out, rowsAndWeights[2 * i + 1], Character.BYTES);
      }
    }
  }
}
