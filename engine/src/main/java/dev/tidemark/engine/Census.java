package dev.tidemark.engine;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;

/**
 * What one round of a query found out in some shards, from which {@link Loosening} decides on the
 * next. Its counts decide only for {@link CountedLoosening}. They are exact, of the live rows in
 * the scope, and ignore the search's filters and ids.
 *
 * @param rows all the live rows, if it has {@code withWord}
 * @param withWord the rows that have each word, or nothing if these shards alone settle the query
 * @param byLevel the rows of each level, as far as the one that these shards alone settle on
 * @param firstPassing the first level with a row that passes the filters, or {@link #NO_LEVEL}
 */
public record Census(
    long rows, List<Long> withWord, List<Long> byLevel, int firstPassing, Neighbours neighbours) {
  /** Past every level. */
  public static final int NO_LEVEL = Byte.MAX_VALUE;

  /** Of a search that has only one round. */
  public static final Census NONE = of(Neighbours.NONE);

  public static Census of(Neighbours neighbours) {
    return new Census(0, List.of(), List.of(), NO_LEVEL, neighbours);
  }

  /** BM25's weight for what {@code count} of so many rows have. It is the same on every machine. */
  public static float rarity(long count, long rows) {
    if (rows == 0) {
      return 1;
    }
    long some = Math.clamp(count, 1, rows);
    return (float) StrictMath.log(1 + (rows - some + 0.5) / (some + 0.5));
  }

  public static Census sum(List<Census> parts, Query query) {
    long rows = 0;
    var withWord = new ArrayList<Long>();
    var byLevel = new ArrayList<Long>();
    int firstPassing = NO_LEVEL;
    boolean settled = false;
    for (Census part : parts) {
      rows += part.rows;
      add(part.withWord, withWord);
      add(part.byLevel, byLevel);
      firstPassing = Math.min(firstPassing, part.firstPassing);
      settled |= part.withWord.isEmpty();
    }
    Neighbours nearest =
        query.loosening().round() == Loosening.Round.NEIGHBOURS
            ? Neighbours.nearestOf(parts.stream().map(Census::neighbours).toList(), query)
            : Neighbours.NONE;
    return new Census(rows, settled ? List.of() : withWord, byLevel, firstPassing, nearest);
  }

  private static void add(List<Long> counts, List<Long> sums) {
    for (int at = 0; at < counts.size(); at++) {
      if (at == sums.size()) {
        sums.add(0L);
      }
      sums.set(at, sums.get(at) + counts.get(at));
    }
  }

  /** The level that a query {@link Query#settles settles} on, or {@link #NO_LEVEL}. */
  public int settledLevel(Query query) {
    long sum = 0;
    for (int level = 0; level < byLevel.size(); level++) {
      sum += byLevel.get(level);
      if (query.settles(level, sum, firstPassing <= level)) {
        return level;
      }
    }
    return NO_LEVEL;
  }

  void write(DataOutput out) throws IOException {
    out.writeVLong(rows);
    writeCounts(out, withWord);
    writeCounts(out, byLevel);
    out.writeZInt(firstPassing);
    neighbours.write(out);
  }

  static Census read(DataInput in) throws IOException {
    return new Census(
        in.readVLong(), readCounts(in), readCounts(in), in.readZInt(), Neighbours.read(in));
  }

  private static void writeCounts(DataOutput out, List<Long> counts) throws IOException {
    out.writeVInt(counts.size());
    for (long count : counts) {
      out.writeVLong(count);
    }
  }

  private static List<Long> readCounts(DataInput in) throws IOException {
    var counts = new ArrayList<Long>();
    for (int left = in.readVInt(); left > 0; left--) {
      counts.add(in.readVLong());
    }
    return counts;
  }
}
