package dev.tidemark.engine.flat;

import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.BitSetIterator;
import org.apache.lucene.util.SparseFixedBitSet;

/**
 * The rows of all a keyword's values that have one term, as one set. With a list for each value, a
 * few searches for a word of 400,000 values used up the heap ({@code KeywordQueryTest}).
 */
final class KeywordPostings implements PostingList {
  private final SparseFixedBitSet rows;
  private int size;

  /** How many more of a row's values have the term. Set 0 has the lowest binary digit. */
  private final List<SparseFixedBitSet> repeats = new ArrayList<>(0);

  KeywordPostings(TextMatcher values, ValueWords words) {
    rows = new SparseFixedBitSet(words.part().segmentRows());
    words.forEachRow(values, this::add);
  }

  private void add(int row) {
    if (!rows.getAndSet(row)) {
      size++;
      return;
    }
    for (SparseFixedBitSet digit : repeats) {
      if (!digit.getAndSet(row)) {
        return;
      }
      digit.clear(row);
    }
    repeats.add(new SparseFixedBitSet(rows.length()));
    repeats.getLast().set(row);
  }

  boolean hasRepeats() {
    return !repeats.isEmpty();
  }

  int repeatsIn(int row) {
    int count = 0;
    for (int digit = 0; digit < repeats.size(); digit++) {
      count |= repeats.get(digit).get(row) ? 1 << digit : 0;
    }
    return count;
  }

  long heapBytes() {
    return rows.ramBytesUsed() + repeats.stream().mapToLong(SparseFixedBitSet::ramBytesUsed).sum();
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public void markAll(RowSet into) {
    var each = new BitSetIterator(rows, size);
    while (each.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
      into.add(each.docID());
    }
  }

  @Override
  public void score(CandidateBatch batch) {
    batch.found = 0;
    for (int i = 0; i < batch.size; i++) {
      if (rows.get(batch.rows[i])) {
        batch.places[batch.found] = i;
        batch.scores[batch.found++] = 1;
      }
    }
  }
}
