package dev.tidemark.engine.flat;

import dev.tidemark.engine.Scratch;
import dev.tidemark.engine.SpillOutput;
import dev.tidemark.engine.analysis.Analysis;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/**
 * For each start of a word that has many {@link Completions}, their rows, joined when the index is
 * built. One letter starts a tenth of all terms.
 *
 * <p>A list has a bit for each row of the segment, and then those rows that repeat one of the
 * terms, with the most that they repeat any.
 */
final class PrefixLists {
  /** Joining costs as much for each term as for this many of its rows. */
  private static final int TERM_COST = 8;

  /** A start gets a list if joining costs at least one for every this many rows of the segment. */
  private static final int ROWS_PER_COST = 8;

  private static final int FEWEST_TERMS = 8;
  private static final int LONGEST_BYTES = 8;

  private final ByteBuffer bytes;
  private final Strings starts;
  private final Strings lists;

  PrefixLists(ByteBuffer bytes, int at) {
    this.bytes = bytes;
    starts = new Strings(bytes, at);
    lists = new Strings(bytes, starts.end());
  }

  /** The number of a start's list, or less than 0 if it has none. */
  int find(Completions completions) {
    return starts.find(0, starts.size(), completions.start());
  }

  /** Reads a list's rows into a set of the segment's size, and returns those that repeat a term. */
  PostingList read(int list, RowSet into, RowLengths lengths, LengthNorms norms) {
    lists.slice(list).order(ByteOrder.LITTLE_ENDIAN).asLongBuffer().get(into.words, 0, into.length);
    int at = lists.offset(list) + Long.BYTES * into.length;
    int count = bytes.getInt(at);
    Numbers rows = Numbers.readWithWidth(bytes, at + Integer.BYTES);
    Numbers repeats = Numbers.readWithWidth(bytes, rows.end(count));
    return new ListedPostings(count, rows, repeats, lengths, norms);
  }

  /** Writes the lists that save most, until the next would pass {@code room} bytes. */
  static void write(SpillOutput out, TextIndex index, Analysis analysis, long room) {
    var costBefore = new long[index.size() + 1];
    for (int t = 0; t < index.size(); t++) {
      costBefore[t + 1] = costBefore[t] + TERM_COST + index.count(t);
    }
    ToLongFunction<TermRun> cost = run -> costBefore[run.to()] - costBefore[run.from()];
    var dearest =
        new PriorityQueue<>(
            Comparator.comparingLong(cost).reversed().thenComparingInt(TermRun::from));
    dearest.addAll(TermRun.all(index).children(index));
    var lists = new TreeMap<byte[], byte[]>(Arrays::compareUnsigned);
    var mostRepeats = new char[index.rows()];
    for (long left = room; left > 0 && !dearest.isEmpty(); ) {
      TermRun run = dearest.remove();
      if (run.size() < FEWEST_TERMS
          || run.depth() > LONGEST_BYTES
          || cost.applyAsLong(run) < index.rows() / ROWS_PER_COST) {
        continue;
      }
      dearest.addAll(run.children(index));
      if (!continuesLetter(index.byteAt(run.from(), run.depth()))) {
        byte[] start = Arrays.copyOf(index.term(run.from()), run.depth());
        byte[] list = join(index, new Completions(start, analysis), mostRepeats);
        left -= start.length + list.length + 2L * Integer.BYTES;
        if (left >= 0) {
          lists.put(start, list);
        }
      }
    }
    Strings.write(out, new ArrayList<>(lists.keySet()));
    Strings.write(out, new ArrayList<>(lists.values()));
  }

  private static boolean continuesLetter(int utf8) {
    return utf8 >> 6 == 0b10;
  }

  /** {@code mostRepeats} has a zero for each row, before and after. */
  private static byte[] join(TextIndex index, Completions completions, char[] mostRepeats) {
    RowSet all = new RowSet().reset(index.rows());
    RowSet repeating = new RowSet().reset(index.rows());
    TextIndex.Postings note =
        (row, repeats) -> {
          repeating.add(row);
          mostRepeats[row] = (char) Math.max(mostRepeats[row], repeats);
        };
    index.findAll(
        completions,
        new Prefetch(),
        place -> {
          index.markRowsAt(place, all);
          index.forEachRepeat(place, note);
        });
    var rows = new int[repeating.size()];
    var repeats = new int[rows.length];
    for (int i = 0, row = -1; i < rows.length; i++) {
      row = repeating.next(row + 1);
      rows[i] = row;
      repeats[i] = mostRepeats[row];
      mostRepeats[row] = 0;
    }
    var out = Scratch.HEAP.newOutput();
    Arrays.stream(all.words, 0, all.length).forEach(out::writeLong);
    out.writeInt(rows.length);
    Numbers.writeWithWidth(out, rows);
    Numbers.writeWithWidth(out, repeats);
    return SpillOutput.arrayOf(out.read());
  }
}
