package dev.tidemark.core.planner.memory;

import dev.tidemark.model.Content;
import dev.tidemark.model.LargeRows;
import dev.tidemark.model.ShardSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * What a segment's entry in the catalog says of the rows that patches give. Where its builder has
 * not said, the worst is assumed: such a patch was once saved, and could never be loaded ({@code
 * WriteAdmissionTest}).
 */
final class PatchedSizes {
  private static final long LARGEST_ROW = 1 << 20;

  /** How many times their lines' length the values of patches may take, if nobody has measured. */
  private static final int UNMEASURED_GROWTH = 4;

  /**
   * The patches that some segments have for some shards.
   *
   * @param count of those that each give a row
   * @param addedBytes what they add to the rows that they meet
   * @param layerBytes what the column patches take
   */
  record Sum(double count, long addedBytes, long layerBytes) {}

  private PatchedSizes() {}

  static Sum sum(List<Content> contents, ShardSet shards) {
    double count = 0;
    double added = 0;
    long layers = 0;
    for (Content content : contents) {
      if (patchesIn(content) > 0) {
        double part =
            (double) content.shards().intersection(shards).size() / content.shards().size();
        count += part * patchesIn(content);
        added += part * addedBy(content);
      }
      Content.Patches patches = content.patches();
      if (patches != null && content.shards().intersects(shards)) {
        layers += patches.layerBytes();
      }
    }
    return new Sum(count, (long) added, layers);
  }

  /**
   * How many rows its nodes may have to build. A whole row with a revision needs none, and nor does
   * a column patch.
   */
  static int patchesIn(Content content) {
    return content.isOfPatches() || Objects.equals(content.patchBytes(), 0L)
        ? 0
        : Math.min(content.editCount(), content.rowCount() - content.deleteCount());
  }

  /** What its patches add to the rows that they meet. */
  static long addedBy(Content content) {
    return Objects.requireNonNullElse(
        content.patchBytes(), UNMEASURED_GROWTH * content.lengthOf(patchesIn(content)));
  }

  /** Its rows by size, for the later patches that may meet them. */
  static List<LargeRows> ofRows(Content content) {
    long rows = (long) content.rowCount() - content.deleteCount();
    long bytes = Math.max(content.lengthOf(content.rowCount()), addedBy(content));
    var sizes = new ArrayList<>(content.largeRows());
    for (LargeRows band : content.largeRows()) {
      rows -= band.rows();
      bytes -= band.bytes();
    }
    if (rows > 0 && bytes >= rows) {
      // Rows of one size may have segments to themselves, in which none of them is large.
      long few = content.hasRowSizes() ? rows : Math.ceilDiv(bytes, largestUnlisted(content));
      long count = Math.min(rows, few);
      sizes.add(new LargeRows(LargeRows.one(bytes / count).band(), count, bytes));
    }
    return sizes;
  }

  /** 0.4.0 listed rows from a fixed size on, and was the first to say either of these things. */
  private static long largestUnlisted(Content content) {
    return content.noSettledRevisions() || !content.largeRows().isEmpty()
        ? LargeRows.ALWAYS_LARGE_BYTES
        : LARGEST_ROW;
  }
}
