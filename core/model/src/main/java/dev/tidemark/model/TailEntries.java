package dev.tidemark.model;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A write log on the heap: an immutable list that grows in constant time. A longer list shares the
 * array of the one that it was made from, unless another has taken the next place there.
 */
final class TailEntries extends AbstractList<TailEntry> implements WriteLog, RandomAccess {
  static final TailEntries NONE =
      new TailEntries(
          new TailEntry[0], new long[0], new long[0], new AtomicInteger(), 0, Sums.NONE);

  private static final int TOTALS = 3;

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

  @Override
  public WriteLog append(TailEntry later) {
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

  @Override
  public WriteLog freeze(long length) {
    return WriteLog.of(read(0, length));
  }

  @Override
  public WriteLog trim(long flushed) {
    return WriteLog.of(readAfter(flushed));
  }

  @Override
  public List<TailEntry> readAll() {
    return this;
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // Comparing two entries would read all their lines.
  public boolean continues(WriteLog earlier) {
    int known = earlier.count();
    return known > 0 && known <= size && array[known - 1] == earlier.readAll().getLast();
  }

  @Override
  public long first() {
    return size == 0 ? 0 : changes[0];
  }

  @Override
  public List<TailEntry> read(long after, long through) {
    return after >= through ? List.of() : subList(countThrough(after), countThrough(through));
  }

  @Override
  public Totals totalsBetween(long after, long through) {
    Totals low = totalsOfFirst(countThrough(after));
    Totals high = totalsOfFirst(countThrough(Math.max(after, through)));
    return new Totals(
        high.charge() - low.charge(),
        high.lineBytes() - low.lineBytes(),
        high.valueRows() - low.valueRows());
  }

  private Totals totalsOfFirst(int count) {
    int at = TOTALS * (count - 1);
    return count == 0 ? Totals.NONE : new Totals(totals[at], totals[at + 1], totals[at + 2]);
  }

  @Override
  public long lastThrough(long change) {
    if (change >= last) {
      return last;
    }
    int count = countThrough(change);
    return count == 0 ? 0 : changes[count - 1];
  }

  /** Nearly every question is about the newest few, so it strides back from the end. */
  @Override
  public int countThrough(long change) {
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

  @Override
  public long heapBytes() {
    return sums.heapBytes();
  }

  @Override
  public long charge() {
    return sums.charge();
  }

  @Override
  public boolean hasEdits() {
    return sums.edits();
  }

  @Override
  public long rows() {
    return sums.rows();
  }

  @Override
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
