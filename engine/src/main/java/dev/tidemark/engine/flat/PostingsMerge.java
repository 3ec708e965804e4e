package dev.tidemark.engine.flat;

import dev.tidemark.engine.SpillOutput;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;

/**
 * Merges text indexes a term at a time. Its heap goes with the numbers of rows and terms, and not
 * with that of postings.
 */
final class PostingsMerge {
  /** The new row of one that is left out. */
  static final int DROPPED = -1;

  /** A term's rows are ordered through bits once it has one in so many, which beats sorting. */
  private static final int DENSE_SHARE = 1_024;

  private final List<Source> sources = new ArrayList<>();
  private final int[] lengths;

  // The present term's rows, and by row how often it repeats there.
  private final int[] rows;
  private int count;
  private final char[] repeats;
  private int mostRepeats;
  private final long[] bits;

  PostingsMerge(int rowCount) {
    lengths = new int[rowCount];
    rows = new int[rowCount];
    repeats = new char[rowCount];
    bits = new long[Math.ceilDiv(rowCount, Long.SIZE)];
  }

  /** {@code newRows} says what each of its rows becomes. Those that are kept keep their order. */
  void add(TextIndex index, int[] newRows) {
    sources.add(new Source(index, newRows));
    for (int row = 0; row < newRows.length; row++) {
      if (newRows[row] != DROPPED) {
        lengths[newRows[row]] = index.length(row);
      }
    }
  }

  /** The result is read from {@code entries}, which must be empty. */
  SortedTerms merge(SpillOutput entries) {
    var places = new IntArrayList();
    SortedMerge.run(
        sources,
        (term, having) -> {
          gather(having);
          if (count > 0) {
            places.add(entries.size());
            writeEntry(entries, term);
          }
        });
    return new SortedTerms(entries.read(), places.toArray(), lengths);
  }

  private void gather(List<Source> having) {
    count = 0;
    mostRepeats = 0;
    having.forEach(Source::addRows);
    if (having.size() > 1 && count > rows.length / DENSE_SHARE) {
      orderThroughBits();
    } else if (having.size() > 1) {
      Arrays.sort(rows, 0, count);
    }
  }

  private void orderThroughBits() {
    for (int i = 0; i < count; i++) {
      bits[rows[i] >>> 6] |= 1L << rows[i];
    }
    for (int word = 0, i = 0; i < count; word++) {
      for (long left = bits[word]; left != 0; left &= left - 1) {
        rows[i++] = word * Long.SIZE + Long.numberOfTrailingZeros(left);
      }
      bits[word] = 0;
    }
  }

  private void writeEntry(SpillOutput out, BytesRef term) {
    int rowWidth = TextIndex.rowWidth(rows.length, false);
    int repeatsWidth = Numbers.widthOf(mostRepeats);
    out.writeInt(count);
    out.writeShort(TextIndex.lengthAndWidth(term.length, repeatsWidth));
    out.writeBytes(term.bytes, term.offset, term.length);
    for (int i = 0; i < count; i++) {
      out.writeLowBytes(rows[i], rowWidth);
    }
    for (int i = 0; repeatsWidth > 0 && i < count; i++) {
      out.writeLowBytes(repeats[rows[i]], repeatsWidth);
    }
  }

  private final class Source extends SortedMerge.Cursor implements TextIndex.Postings {
    private final TextIndex index;
    private final int[] newRows;
    private int term = -1;

    Source(TextIndex index, int[] newRows) {
      this.index = index;
      this.newRows = newRows;
    }

    @Override
    boolean next(BytesRefBuilder into) {
      if (++term == index.size()) {
        return false;
      }
      into.append(new BytesRef(index.term(term)));
      return true;
    }

    void addRows() {
      index.forEachPosting(index.placeOf(term), this);
    }

    @Override
    public void accept(int row, int repeated) {
      int moved = newRows[row];
      if (moved != DROPPED) {
        rows[count++] = moved;
        repeats[moved] = (char) repeated;
        mostRepeats = Math.max(mostRepeats, repeated);
      }
    }
  }
}
