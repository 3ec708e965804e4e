package dev.tidemark.core.planner.memory;

import dev.tidemark.model.ShardSet;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * What one record asks of a copy of some shards: its objects, and all that a node builds from them.
 * {@link RoomCheck} says whether that fits.
 */
sealed interface Growth {
  /** The charge of the largest segment that it brings. */
  ToLongFunction<ShardSet> largestSegment();

  /**
   * A write, which a node that is down does not stop if its shards have another copy.
   *
   * @param behindDebt what counts with it on a copy whose earlier writes wait for room
   */
  record Write(
      Intake intake,
      ToLongFunction<ShardSet> bytes,
      ToLongFunction<ShardSet> largestSegment,
      ToLongFunction<ShardSet> behindDebt)
      implements Growth {}

  /** Saved rows in another form. A node that is down must find room for it on its return. */
  record Rewrite(ToLongFunction<ShardSet> bytes, ToLongFunction<ShardSet> largestSegment)
      implements Growth {}

  /** Other synonyms, which each node of the collection keeps whole. */
  record Synonyms(List<List<String>> groups) implements Growth {
    @Override
    public ToLongFunction<ShardSet> largestSegment() {
      return _ -> 0;
    }
  }

  /**
   * A publish or rollback, which takes the place of all rows. A node that is down counts too.
   *
   * @param after what a copy comes to in the end
   * @param withCurrent what it holds before current has gone, but for current's patched rows
   */
  record Edition(
      ToLongFunction<ShardSet> after,
      ToLongFunction<ShardSet> withCurrent,
      ToLongFunction<ShardSet> largestSegment)
      implements Growth {}
}
