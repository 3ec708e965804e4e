package dev.tidemark.engine.flat;

import org.jspecify.annotations.Nullable;

/**
 * The rows of many terms as one set, each scored as having one of them once.
 *
 * @param lengths null for a keyword, whose rows all score 1
 */
record MarkedPostings(RowSet rows, int size, @Nullable RowLengths lengths, LengthNorms norms)
    implements PostingList {
  MarkedPostings(RowSet rows, @Nullable RowLengths lengths, LengthNorms norms) {
    this(rows, rows.size(), lengths, norms);
  }

  @Override
  public void markAll(RowSet into) {
    into.addAll(rows);
  }

  @Override
  public void score(CandidateBatch batch) {
    long[] words = rows.words;
    int found = 0;
    for (int i = 0; i < batch.size; i++) {
      int row = batch.rows[i];
      batch.places[found] = i;
      batch.scratch[found] = row;
      found += (int) (words[row >>> 6] >>> row) & 1;
    }
    batch.found = found;
    if (lengths != null) {
      lengths.gather(batch.scratch, 0, found, batch.scratch);
    }
    for (int i = 0; i < found; i++) {
      batch.scores[i] = lengths == null ? 1 : norms.score(0, batch.scratch[i]);
    }
  }
}
