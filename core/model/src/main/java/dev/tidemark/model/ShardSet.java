package dev.tidemark.model;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.StringJoiner;
import java.util.stream.IntStream;

/** A set of shard numbers below {@link #MAX_SHARDS}. Its text form is {@code 0-15,20}. */
public record ShardSet(long w0, long w1, long w2, long w3) {
  public static final int MAX_SHARDS = 256;
  static final int WORDS = 4;
  public static final ShardSet EMPTY = new ShardSet(0, 0, 0, 0);

  public static ShardSet of(int shard) {
    return range(shard, shard + 1);
  }

  /** Every shard of a collection that has {@code count} shards. */
  public static ShardSet all(int count) {
    return range(0, count);
  }

  /** The shards from {@code from} up to, but without, {@code to}. */
  public static ShardSet range(int from, int to) {
    if (from < 0 || to < from || to > MAX_SHARDS) {
      throw new IllegalArgumentException("shards are numbered from 0 to " + (MAX_SHARDS - 1));
    }
    return below(to).minus(below(from));
  }

  private static ShardSet below(int n) {
    return new ShardSet(lowBits(n), lowBits(n - 64), lowBits(n - 128), lowBits(n - 192));
  }

  private static long lowBits(int n) {
    return n <= 0 ? 0 : n >= 64 ? -1L : (1L << n) - 1;
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static ShardSet parse(String text) {
    ShardSet set = EMPTY;
    for (String run : text.isEmpty() ? new String[0] : text.split(",", -1)) {
      int dash = run.indexOf('-');
      int first = Integer.parseInt(dash < 0 ? run : run.substring(0, dash));
      set = set.union(range(first, Integer.parseInt(run.substring(dash + 1)) + 1));
    }
    return set;
  }

  public ShardSet union(ShardSet o) {
    return isEmpty() ? o : new ShardSet(w0 | o.w0, w1 | o.w1, w2 | o.w2, w3 | o.w3);
  }

  public ShardSet intersection(ShardSet o) {
    return new ShardSet(w0 & o.w0, w1 & o.w1, w2 & o.w2, w3 & o.w3);
  }

  public ShardSet minus(ShardSet o) {
    return new ShardSet(w0 & ~o.w0, w1 & ~o.w1, w2 & ~o.w2, w3 & ~o.w3);
  }

  public boolean intersects(ShardSet o) {
    return ((w0 & o.w0) | (w1 & o.w1) | (w2 & o.w2) | (w3 & o.w3)) != 0;
  }

  public boolean containsAll(ShardSet o) {
    return ((o.w0 & ~w0) | (o.w1 & ~w1) | (o.w2 & ~w2) | (o.w3 & ~w3)) == 0;
  }

  public boolean contains(int shard) {
    return (word(shard >> 6) & (1L << shard)) != 0;
  }

  public boolean isEmpty() {
    return (w0 | w1 | w2 | w3) == 0;
  }

  public int size() {
    return Long.bitCount(w0) + Long.bitCount(w1) + Long.bitCount(w2) + Long.bitCount(w3);
  }

  /** The lowest shard, or -1 if there is none. */
  public int first() {
    return next(0);
  }

  /** The lowest shard that is at least {@code from}, or -1 if there is none. */
  public int next(int from) {
    for (int index = from >> 6; index < WORDS; index++) {
      long bits = word(index) & ~lowBits(from - 64 * index);
      if (bits != 0) {
        return 64 * index + Long.numberOfTrailingZeros(bits);
      }
    }
    return -1;
  }

  /**
   * The same share of {@code to} shards as this is of {@code from}. Sets that cover the one count
   * so many times cover the other as often.
   */
  public ShardSet scaled(int from, int to) {
    if (from == to) {
      return this;
    }
    ShardSet scaled = EMPTY;
    for (int shard = 0; shard < to; shard++) {
      scaled = contains(shard * from / to) ? scaled.union(of(shard)) : scaled;
    }
    return scaled;
  }

  public IntStream stream() {
    return IntStream.iterate(first(), shard -> shard >= 0, shard -> next(shard + 1));
  }

  long word(int index) {
    return switch (index) {
      case 0 -> w0;
      case 1 -> w1;
      case 2 -> w2;
      case 3 -> w3;
      default -> 0;
    };
  }

  @JsonValue
  @Override
  public String toString() {
    var text = new StringJoiner(",");
    for (int first = first(); first >= 0; ) {
      int last = first;
      while (contains(last + 1)) {
        last++;
      }
      text.add(first == last ? Integer.toString(first) : first + "-" + last);
      first = next(last + 1);
    }
    return text.toString();
  }
}
