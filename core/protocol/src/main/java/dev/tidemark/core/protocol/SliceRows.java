package dev.tidemark.core.protocol;

import dev.tidemark.model.IgnoredLines;
import dev.tidemark.model.Version;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How many rows a search of an open slice can find.
 *
 * @param live one count for each of its shards, in order
 */
public record SliceRows(SliceId slice, List<Long> live, IgnoredLines ignored) {
  private static final long UNKNOWN = -1;

  /** The exact rows of a version, or null unless every one of its shards has been reported. */
  public static @Nullable Long total(Version version, Iterable<SliceRows> reports) {
    var byShard = new long[version.views().size()];
    Arrays.fill(byShard, UNKNOWN);
    for (SliceRows report : reports) {
      if (report.slice.isOf(version)) {
        int shard = -1;
        for (long rows : report.live) {
          shard = report.slice.shards().next(shard + 1);
          byShard[shard] = rows;
        }
      }
    }
    return Arrays.stream(byShard).anyMatch(rows -> rows == UNKNOWN)
        ? null
        : Long.valueOf(Arrays.stream(byShard).sum());
  }
}
