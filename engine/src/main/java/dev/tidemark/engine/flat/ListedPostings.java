package dev.tidemark.engine.flat;

/** A stored list of rows, with how often each repeats the term. */
final class ListedPostings implements PostingList {
  /** Seeking a row costs as much as reading this many. */
  private static final int SEEK_COST = 24;

  private final int count;
  private final Numbers rows;
  private final Numbers repeats;
  private final RowLengths lengths;
  private final LengthNorms norms;
  private RowList unscored;

  ListedPostings(int count, Numbers rows, Numbers repeats, RowLengths lengths, LengthNorms norms) {
    this.count = count;
    this.rows = rows;
    this.repeats = repeats;
    this.lengths = lengths;
    this.norms = norms;
    unscored = new RowList(rows, 0, count);
  }

  @Override
  public int size() {
    return count;
  }

  @Override
  public void markAll(RowSet into) {
    into.addAll(rows, count);
  }

  @Override
  public void mark(RowSet wanted, int wantedCount, RowSet into) {
    if (count <= (long) SEEK_COST * wantedCount + wanted.length / 2) {
      markAll(into);
      return;
    }
    var list = new RowList(rows, 0, count);
    for (int row = wanted.next(0); row != CandidateSource.END; row = wanted.next(row + 1)) {
      if (list.seek(row) == row) {
        into.add(row);
      }
    }
  }

  @Override
  public void score(CandidateBatch batch) {
    int found = unscored.seek(batch.rows[0]) < batch.end() ? find(batch) : 0;
    batch.found = found;
    // In loops of their own, the reads wait for memory together.
    rows.gather(batch.scratch, 0, found, batch.places);
    repeats.gather(batch.scratch, 0, found, batch.scratch);
    lengths.gather(batch.places, 0, found, batch.lengths);
    for (int i = 0; i < found; i++) {
      batch.places[i] = batch.placeOf(batch.places[i]);
      batch.scores[i] = norms.score(batch.scratch[i], batch.lengths[i]);
    }
  }

  @Override
  public void rewind() {
    unscored = new RowList(rows, 0, count);
  }

  /** Puts the places in this list of a batch's rows into its scratch space, and counts them. */
  private int find(CandidateBatch batch) {
    int from = unscored.place();
    int to = unscored.placeOf(batch.end());
    int found = 0;
    if (to - from > SEEK_COST * batch.size) {
      for (int i = 0; i < batch.size; i++) {
        if (unscored.seek(batch.rows[i]) == batch.rows[i]) {
          batch.scratch[found++] = unscored.place();
        }
      }
    } else {
      // Whether a row is a candidate is hard to predict, so nothing branches on it.
      for (int place = from; place < to; place++) {
        batch.scratch[found] = place;
        found += batch.count(rows.get(place));
      }
    }
    return found;
  }
}
