package dev.tidemark.engine.flat;

/**
 * A list without the rows whose text a buffered patch has replaced.
 *
 * @param scratch shared with other lists
 */
record CurrentPostings(PostingList all, RowSet replaced, RowSet scratch) implements PostingList {
  @Override
  public int size() {
    return all.size();
  }

  @Override
  public void markAll(RowSet into) {
    all.markAll(emptyScratch());
    addCurrent(into);
  }

  @Override
  public void mark(RowSet wanted, int count, RowSet into) {
    all.mark(wanted, count, emptyScratch());
    addCurrent(into);
  }

  @Override
  public void rewind() {
    all.rewind();
  }

  private RowSet emptyScratch() {
    return scratch.reset(Long.SIZE * replaced.length);
  }

  private void addCurrent(RowSet into) {
    for (int w = 0; w < replaced.length; w++) {
      into.words[w] |= scratch.words[w] & ~replaced.words[w];
    }
  }

  @Override
  public void score(CandidateBatch batch) {
    all.score(batch);
    int kept = 0;
    for (int i = 0; i < batch.found; i++) {
      int row = batch.rows[batch.places[i]];
      batch.places[kept] = batch.places[i];
      batch.scores[kept] = batch.scores[i];
      kept += (int) (~replaced.words[row >>> 6] >>> row) & 1;
    }
    batch.found = kept;
  }
}
