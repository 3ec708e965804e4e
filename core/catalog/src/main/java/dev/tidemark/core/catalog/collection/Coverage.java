package dev.tidemark.core.catalog.collection;

import dev.tidemark.model.Copy;
import dev.tidemark.model.ShardSet;
import java.util.ArrayList;
import java.util.List;

/** Counts, shard by shard, how many sets have it. A collection's copy may be split over nodes. */
public final class Coverage {
  /** At each index, the shards that are in more sets than that. */
  private final List<ShardSet> above = new ArrayList<>(4);

  public static Coverage of(List<Copy> copies) {
    var coverage = new Coverage();
    copies.forEach(copy -> coverage.add(copy.shards()));
    return coverage;
  }

  public void add(ShardSet shards) {
    ShardSet carried = shards;
    for (int count = 0; count < above.size(); count++) {
      ShardSet had = above.get(count);
      above.set(count, had.union(carried));
      carried = had.intersection(carried);
    }
    if (!carried.isEmpty()) {
      above.add(carried);
    }
  }

  /** The shards that are in at least {@code count} sets, which is 1 or more. */
  public ShardSet atLeast(int count) {
    return count <= above.size() ? above.get(count - 1) : ShardSet.EMPTY;
  }

  /** How many sets each of {@code shards} is in, at the least. */
  public int fewest(ShardSet shards) {
    return (int) above.stream().takeWhile(level -> level.containsAll(shards)).count();
  }

  /** The sum over all shards of their count, taking none as more than {@code most}. */
  public int total(int most) {
    int total = 0;
    for (int count = 0; count < Math.min(most, above.size()); count++) {
      total += above.get(count).size();
    }
    return total;
  }
}
