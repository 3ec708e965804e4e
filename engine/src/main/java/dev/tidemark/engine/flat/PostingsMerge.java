package dev.tidemark.engine.flat;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import dev.tidemark.engine.SpillOutput;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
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

  /** A {@link Bundle} takes indexes of fewer terms, until it has as many. */
  private static final int BUNDLE_TERMS =
      Math.clamp(Runtime.getRuntime().maxMemory() / 8_192, 1, 1 << 20);

  /** So few indexes pass through the queue sooner than their terms are hashed and sorted. */
  private static final int FEW_SOURCES = 3;

  private final List<Terms> sources = new ArrayList<>();
  private Bundle bundle = new Bundle();
  private final int[] lengths;

  // The present term's rows.
  private final int[] rows;
  private int count;
  private int lists;
  private final long[] bits;

  /**
   * Those of them that repeat it, each above how often. An array by row would cost two misses of
   * the cache for every posting.
   */
  private final LongArrayList repeating = new LongArrayList();

  private int mostRepeats;

  PostingsMerge(int rowCount) {
    lengths = new int[rowCount];
    rows = new int[rowCount];

    bits = new long[Math.ceilDiv(rowCount, Long.SIZE)];
  }

  /** {@code newRows} says what each of its rows becomes. Those that are kept keep their order. */
  void add(TextIndex index, int[] newRows) {
    var source = new Source(index, newRows);
    if (index.size() >= BUNDLE_TERMS || sources.size() < FEW_SOURCES) {
      sources.add(source);
    } else if (bundle.add(source) >= BUNDLE_TERMS) {
      closeBundle();
    }
    for (int row = 0; row < newRows.length; row++) {
      if (newRows[row] != DROPPED) {
        lengths[newRows[row]] = index.length(row);
      }
    }
  }

  private void closeBundle() {
    bundle.sort();
    sources.add(bundle);
    bundle = new Bundle();
  }

  /** The result is read from {@code entries}, which must be empty. */
  SortedTerms merge(SpillOutput entries) {
    closeBundle();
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

  private void gather(List<Terms> having) {
    count = 0;
    mostRepeats = 0;
    lists = 0;
    repeating.elementsCount = 0;
    having.forEach(Terms::addRows);
    if (lists > 1 && count > rows.length / DENSE_SHARE) {
      orderThroughBits();
    } else if (lists > 1) {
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
    Arrays.sort(repeating.buffer, 0, repeating.size());
    for (int i = 0, next = 0; repeatsWidth > 0 && i < count; i++) {
      boolean repeats =
          next < repeating.size() && repeating.get(next) >>> Character.SIZE == rows[i];
      out.writeLowBytes(repeats ? (char) repeating.get(next++) : 0, repeatsWidth);
    }
  }

  private abstract static class Terms extends SortedMerge.Cursor {
    /** Adds the rows of its present term. */
    abstract void addRows();
  }

  /**
   * Small indexes whose terms are matched by hashing. They share most of them, and passing each
   * through a queue of 200 indexes tripled the time of a compaction.
   */
  private static final class Bundle extends Terms {
    private static final int NONE = -1;

    private Distinct terms = new Distinct();

    /** By term, its last entry. They are in the order of arrival until they are sorted. */
    private IntArrayList lastEntries = new IntArrayList();

    // By entry: its index, its place there, and the entry before it of the same term.
    private final List<Source> owners = new ArrayList<>();
    private final IntArrayList places = new IntArrayList();
    private final IntArrayList earlier = new IntArrayList();
    private int present = -1;

    /** Returns how many terms it then has. */
    int add(Source source) {
      for (int number = 0; number < source.index.size(); number++) {
        int place = source.index.placeOf(number);
        if (source.keepsRowAt(place)) {
          int term = terms.numberOf(new BytesRef(source.index.textAt(place)));
          if (term == lastEntries.size()) {
            lastEntries.add(NONE);
          }
          earlier.add(lastEntries.set(term, places.size()));
          owners.add(source);
          places.add(place);
        }
      }
      return terms.size();
    }

    void sort() {
      lastEntries =
          IntArrayList.from(Arrays.stream(terms.sorted()).map(lastEntries::get).toArray());
      terms = new Distinct();
    }

    @Override
    boolean next(BytesRefBuilder into) {
      if (++present == lastEntries.size()) {
        return false;
      }
      int entry = lastEntries.get(present);
      into.append(new BytesRef(owners.get(entry).index.textAt(places.get(entry))));
      return true;
    }

    @Override
    void addRows() {
      for (int entry = lastEntries.get(present); entry != NONE; entry = earlier.get(entry)) {
        owners.get(entry).addRowsAt(places.get(entry));
      }
    }
  }

  private final class Source extends Terms {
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

    @Override
    void addRows() {
      addRowsAt(index.placeOf(term));
    }

    boolean keepsRowAt(int place) {
      Numbers listed = index.listedAt(place);
      for (int i = 0, end = index.countAt(place); i < end; i++) {
        if (newRows[listed.get(i)] != DROPPED) {
          return true;
        }
      }
      return false;
    }

    void addRowsAt(int place) {
      lists++;
      Numbers listed = index.listedAt(place);
      int kept = count;
      for (int i = 0, end = index.countAt(place); i < end; i++) {
        int moved = newRows[listed.get(i)];
        if (moved != DROPPED) {
          rows[kept++] = moved;
        }
      }
      count = kept;
      index.forEachRepeat(place, this::addRepeat);
    }

    private void addRepeat(int row, int repeats) {
      if (newRows[row] != DROPPED) {
        repeating.add((long) newRows[row] << Character.SIZE | repeats);
        mostRepeats = Math.max(mostRepeats, repeats);
      }
    }
  }
}
