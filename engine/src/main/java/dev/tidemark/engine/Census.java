package dev.tidemark.engine;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;

/**
 * Exactly how many live rows one round of a query found with each word: see {@link Loosening}.
 *
 * @param rows all the live rows
 */
public record Census(long rows, long withAllWords, List<Long> withWord) {
  /** Of a round that is known to be the last. */
  public static final Census NONE = new Census(0, 0, List.of());

  /** BM25's weight for what {@code count} of so many rows have. It is the same on every machine. */
  public static float rarity(long count, long rows) {
    if (rows == 0) {
      return 1;
    }
    long some = Math.clamp(count, 1, rows);
    return (float) StrictMath.log(1 + (rows - some + 0.5) / (some + 0.5));
  }

  Census plus(Census other) {
    if (withWord.isEmpty() || other.withWord.isEmpty()) {
      return NONE;
    }
    var sums = new ArrayList<Long>(withWord.size());
    for (long count : withWord) {
      sums.add(count + other.withWord.get(sums.size()));
    }
    return new Census(rows + other.rows, withAllWords + other.withAllWords, sums);
  }

  void write(DataOutput out) throws IOException {
    out.writeVLong(rows);
    out.writeVLong(withAllWords);
    out.writeVInt(withWord.size());
    for (long count : withWord) {
      out.writeVLong(count);
    }
  }

  static Census read(DataInput in) throws IOException {
    long rows = in.readVLong();
    long withAllWords = in.readVLong();
    var withWord = new ArrayList<Long>();
    for (int left = in.readVInt(); left > 0; left--) {
      withWord.add(in.readVLong());
    }
    return new Census(rows, withAllWords, withWord);
  }
}
