package dev.tidemark.core.protocol;

import dev.tidemark.model.Copy;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import java.util.List;

/**
 * A version together with the copies that can serve it: what an entry acknowledges, admits searches
 * at and pins. A shard that has no ready copy is missing from {@code copies}.
 *
 * @param id tells it from every other route, of this term or a recent one
 * @param whole false while a draft is being filled. Searches then wait for a later route.
 */
public record Route(long id, long version, List<Copy> copies, boolean whole) {
  public Route(long id, long version, List<Copy> copies) {
    this(id, version, copies, true);
  }

  /** The refusal of a read that would have been answered from part of a draft's rows. */
  public static TidemarkException notWhole(String draft) {
    return new TidemarkException(
        ErrorCode.BEHIND, draft + " is still being filled, and its status says what it waits for");
  }
}
