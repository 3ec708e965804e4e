package dev.tidemark.model;

import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Some large rows whose sizes lie between two powers of two. A list of them, one for each such band
 * and the largest first, tells the planner what a patch may cost at worst.
 *
 * @param band the power of two that each has reached
 * @param bytes about what they take, with their indexes
 */
public record LargeRows(int band, long rows, long bytes) {
  public static final int ALWAYS_LARGE_BYTES = 8 << 10;
  private static final int NEVER_LARGE_BYTES = 64;

  /** From what size a row is large among rows of this mean. Others are known by their average. */
  public static long leastAmong(long meanBytes) {
    return Math.clamp(2 * meanBytes, NEVER_LARGE_BYTES, ALWAYS_LARGE_BYTES);
  }

  public static LargeRows one(long bytes) {
    return new LargeRows(Long.SIZE - 1 - Long.numberOfLeadingZeros(bytes), 1, bytes);
  }

  public boolean isPossibleIn(Content content) {
    return rows > 0
        && rows <= content.rowCount()
        && bytes / rows >= NEVER_LARGE_BYTES
        && bytes / rows <= Integer.MAX_VALUE
        && band == one(bytes / rows).band;
  }

  public LargeRows negated() {
    return new LargeRows(band, -rows, -bytes);
  }

  /** Joins those of each band. */
  public static List<LargeRows> sum(Stream<LargeRows> all) {
    var bands = new TreeMap<Integer, LargeRows>();
    all.forEach(
        each ->
            bands.merge(
                each.band,
                each,
                (a, b) -> new LargeRows(a.band, a.rows + b.rows, a.bytes + b.bytes)));
    return bands.reversed().values().stream().filter(each -> each.rows > 0).toList();
  }
}
