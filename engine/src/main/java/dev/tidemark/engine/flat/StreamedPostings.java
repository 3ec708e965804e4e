package dev.tidemark.engine.flat;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Rows that are worked out as they are read: those of a phrase, a keyword, or format 2. */
final class StreamedPostings implements PostingList {
  private final int size;
  private final Block block;
  private final Supplier<CandidateSource> rows;
  private @Nullable CandidateSource unscored;

  /**
   * @param block empty, and shared with other lists
   * @param rows gives them from the start, with their scores
   */
  StreamedPostings(int size, Block block, Supplier<CandidateSource> rows) {
    this.size = size;
    this.block = block;
    this.rows = rows;
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public void markAll(RowSet into) {
    into.addAll(rows.get(), block);
  }

  @Override
  public void rewind() {
    unscored = null;
  }

  @Override
  public void score(CandidateBatch batch) {
    unscored = unscored == null ? rows.get() : unscored;
    batch.found = 0;
    for (int next = batch.rows[0]; next < batch.end(); block.size = 0) {
      next = unscored.fill(block, next, batch.end());
      for (int i = 0; i < block.size; i++) {
        if (batch.count(block.rows[i]) == 1) {
          batch.places[batch.found] = batch.placeOf(block.rows[i]);
          batch.scores[batch.found++] = block.scores[i];
        }
      }
    }
  }
}
