package dev.tidemark.core.protocol;

import java.util.List;

/**
 * How far a node has got with a collection's tail, where its position does not say that. A copy is
 * listed when its feed begins, when it falls behind, as it catches up, and with a count of its
 * rows.
 *
 * @param feed that of the last {@link TailNews.Begin}
 * @param after it has its shards' entries above this change, up to {@code held}
 * @param readable the longest tail that each of its ready slices of current can be searched at
 * @param lags whether its node's position does not count for it, until it is listed again
 * @param built what it has counted since it last said
 */
public record TailProgress(
    String collection,
    long feed,
    long after,
    long held,
    long readable,
    boolean lags,
    List<Built> built) {
  /**
   * A slice with a part of the tail. It is the same at every length from {@code length} to {@code
   * reach}.
   */
  public record Built(SliceRows rows, long length, long reach) {
    public boolean isAt(long other) {
      return length <= other && other <= reach;
    }
  }
}
