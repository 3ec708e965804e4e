package dev.tidemark.engine.flat;

/**
 * The rows of one segment that have some term of a query in one field. It is read twice: without
 * scores to find the {@link Candidates}, and then with scores, for just those.
 */
sealed interface PostingList
    permits CurrentPostings, KeywordPostings, ListedPostings, MarkedPostings, StreamedPostings {
  /** About how many rows it has. */
  int size();

  void markAll(RowSet into);

  /** Marks its rows, and may leave out any that are not among the {@code count} wanted. */
  default void mark(RowSet wanted, int count, RowSet into) {
    markAll(into);
  }

  /**
   * Has a batch {@link CandidateBatch#found note} those of its rows that it has. Batches come in
   * order.
   */
  void score(CandidateBatch batch);

  /** Lets the batches start again from the segment's first row. */
  default void rewind() {}
}
