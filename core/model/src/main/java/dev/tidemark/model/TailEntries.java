package dev.tidemark.model;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Entries in order of number: an immutable list that grows in constant time. A longer list shares
 * the array of the one that it was made from, unless another has taken the next place there.
 */
public final class TailEntries extends AbstractList<TailEntry> implements RandomAccess {
  public static final TailEntries NONE =
      new TailEntries(
          new TailEntry[0], new long[0], new long[0], new AtomicInteger(), 0, Sums.NONE);

  private static final int TOTALS = 3;

  /**
   * The sums over a run of entries.
   *
   * @param charge of their {@link TailEntry#charge}s
   * @param lineBytes of the lengths of their lines
   * @param valueRows of their lines that are no deletes
   */
  public record Totals(long charge, long lineBytes, long valueRows) {
    public static final Totals NONE = new Totals(0, 0, 0);

    /** With the lines that an entry has for some shards. */
    public Totals plus(TailEntry entry, ShardSet shards) {
      Totals sum = this;
      for (ShardLines lines : entry.lines()) {
        if (shards.contains(lines.shard())) {
          sum = sum.plus(entry, lines);
        }
      }
      return sum;
    }

    public Totals plus(TailEntry entry, ShardLines lines) {
      return new Totals(
          charge + entry.chargeOf(lines),
          lineBytes + lines.bytes().length,
          valueRows + lines.rows() - lines.deletes());
    }
  }

  private final TailEntry[] array;

  /**
   * For each entry, {@link #TOTALS} sums up to and including it, so that a run's sums read no
   * entry.
   */
  private final long[] totals;

  /** The entries' numbers, and the last again. Reading each from its entry is a cache miss. */
  private final long[] changes;

  private final long last;

  /** How many places of the array any list has taken. */
  private final AtomicInteger taken;

  private final int size;
  private final Sums sums;

  private record Sums(long heapBytes, long charge, long rows, int longestLine, boolean edits) {
    static final Sums NONE = new Sums(0, 0, 0, 0, false);

    Sums with(TailEntry entry) {
      int longest = longestLine;
      for (ShardLines lines : entry.lines()) {
        longest = Math.max(longest, lines.longest());
      }
      return new Sums(
          heapBytes + entry.heapBytes(),
          charge + entry.charge(),
          rows + entry.rows(),
          longest,
          edits || entry.hasEdits());
    }
  }

  private TailEntries(
      TailEntry[] array, long[] changes, long[] totals, AtomicInteger taken, int size, Sums sums) {
    this.totals = totals;
    this.array = array;
    this.changes = changes;
    this.last = size == 0 ? 0 : changes[size - 1];
    this.taken = taken;
    this.size = size;
    this.sums = sums;
  }

  public static TailEntries of(List<TailEntry> entries) {
    return entries instanceof TailEntries same ? same : NONE.withAll(entries);
  }

  public TailEntries withAll(List<TailEntry> later) {
    TailEntries result = this;
    for (TailEntry entry : later) {
      result = result.with(entry);
    }
    return result;
  }

  public TailEntries with(TailEntry later) {
    if (size > 0 && later.change() <= last) {
      throw new IllegalArgumentException("change " + later.change() + " is out of order");
    }
    boolean shares = size < array.length && taken.compareAndSet(size, size + 1);
    TailEntry[] longer = array;
    long[] numbers = changes;
    long[] running = totals;
    if (!shares) {
      longer = new TailEntry[2 * size + 2];
      System.arraycopy(array, 0, longer, 0, size);
      numbers = Arrays.copyOf(changes, longer.length);
      running = Arrays.copyOf(totals, TOTALS * longer.length);
    }
    longer[size] = later;
    numbers[size] = later.change();
    Totals all = totalsOfFirst(size);
    for (ShardLines lines : later.lines()) {
      all = all.plus(later, lines);
    }
    running[TOTALS * size] = all.charge();
    running[TOTALS * size + 1] = all.lineBytes();
    running[TOTALS * size + 2] = all.valueRows();
    return new TailEntries(
        longer,
        numbers,
        running,
        shares ? taken : new AtomicInteger(size + 1),
        size + 1,
        sums.with(later));
  }

  /** Those whose numbers are above {@code after}, and at most {@code through}. */
  public List<TailEntry> between(long after, long through) {
    return after >= through ? List.of() : subList(countThrough(after), countThrough(through));
  }

  /** The sums over the entries {@link #between} two changes. It reads none of them. */
  public Totals totalsBetween(long after, long through) {
    Totals low = totalsOfFirst(countThrough(after));
    Totals high = totalsOfFirst(countThrough(Math.max(after, through)));
    return new Totals(
        high.charge - low.charge, high.lineBytes - low.lineBytes, high.valueRows - low.valueRows);
  }

  private Totals totalsOfFirst(int count) {
    int at = TOTALS * (count - 1);
    return count == 0 ? Totals.NONE : new Totals(totals[at], totals[at + 1], totals[at + 2]);
  }

  public List<TailEntry> after(long change) {
    return subList(countThrough(change), size);
  }

  /** The highest number that is at most {@code change}, or 0. */
  public long lastThrough(long change) {
    if (change >= last) {
      return last;
    }
    int count = countThrough(change);
    return count == 0 ? 0 : changes[count - 1];
  }

  public boolean has(long change) {
    return change > 0 && lastThrough(change) == change;
  }

  /** Nearly every question is about the newest few, so it strides back from the end. */
  private int countThrough(long change) {
    if (change >= last) {
      return size;
    }
    int high = size;
    int low = high;
    for (int stride = 1; low > 0 && changes[low - 1] > change; stride *= 2) {
      high = low - 1;
      low = Math.max(0, low - stride);
    }
    return Math.abs(Arrays.binarySearch(changes, low, high, change) + 1);
  }

  /** How many of some entries, which are in order, have a number up to {@code change}. */
  public static int countThrough(List<TailEntry> entries, long change) {
    int low = 0;
    int high = entries.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (entries.get(middle).change() <= change) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** The sum of their {@link TailEntry#heapBytes}. */
  public long heapBytes() {
    return sums.heapBytes();
  }

  /** The sum of their {@link TailEntry#charge}s. */
  public long charge() {
    return sums.charge();
  }

  public boolean hasEdits() {
    return sums.edits();
  }

  public long rows() {
    return sums.rows();
  }

  /** The most that so many of its lines can take. */
  public long bytesOfLongest(double count) {
    return (long) Math.min(count * sums.longestLine(), (double) sums.heapBytes());
  }

  @Override
  public TailEntry get(int index) {
    return array[Objects.checkIndex(index, size)];
  }

  @Override
  public int size() {
    return size;
  }
}
