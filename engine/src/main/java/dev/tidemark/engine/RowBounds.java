package dev.tidemark.engine;

import java.util.Map;

/**
 * Bounds on the raw bytes of an object's rows.
 *
 * @param usual holds for every row that is not among {@code longer}
 * @param longer the bytes of the others, by row
 */
public record RowBounds(long usual, Map<Integer, Long> longer) {
  public long of(int row) {
    return longer.getOrDefault(row, usual);
  }
}
