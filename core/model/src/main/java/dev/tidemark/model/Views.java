package dev.tidemark.model;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.RandomAccess;

/** A version's view of each shard: an immutable list whose numbers lie side by side. */
public final class Views extends AbstractList<Long> implements RandomAccess {
  private final long[] byShard;

  private Views(long[] byShard) {
    this.byShard = byShard;
  }

  public static Views of(List<Long> views) {
    if (views instanceof Views same) {
      return same;
    }
    var byShard = new long[views.size()];
    Arrays.setAll(byShard, views::get);
    return new Views(byShard);
  }

  /** With {@code view} for each of {@code shards}. */
  public Views with(ShardSet shards, long view) {
    long[] changed = byShard.clone();
    for (int shard = shards.first(); shard >= 0; shard = shards.next(shard + 1)) {
      changed[shard] = view;
    }
    return new Views(changed);
  }

  /** The newest view of any of {@code shards}. */
  long newest(ShardSet shards) {
    long newest = 0;
    for (int word = 0; word < ShardSet.WORDS; word++) {
      for (long bits = shards.word(word); bits != 0; bits &= bits - 1) {
        newest = Math.max(newest, byShard[Long.SIZE * word + Long.numberOfTrailingZeros(bits)]);
      }
    }
    return newest;
  }

  @Override
  public Long get(int shard) {
    return byShard[shard];
  }

  @Override
  public int size() {
    return byShard.length;
  }
}
