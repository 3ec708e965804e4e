package dev.tidemark.model;

import java.nio.ByteBuffer;
import java.util.List;

/**
 * One collection's small writes, in order of their change numbers. It is an immutable value, so
 * whoever holds one may read it on any thread.
 *
 * <p>It hides how the lines are kept. Only the methods whose names begin with {@code read} give
 * them, and the rest answer from numbers and sums. An entry that is read is a copy, which takes
 * heap of its own for as long as it is kept.
 */
public interface WriteLog {
  static WriteLog empty() {
    return PagedLog.EMPTY;
  }

  /** It copies nothing if {@code entries} came from {@link #readAll}. */
  static WriteLog of(List<TailEntry> entries) {
    return entries instanceof PagedLog same ? same : empty().appendAll(entries);
  }

  /**
   * With one more entry.
   *
   * @throws IllegalArgumentException unless its number is above all others
   */
  WriteLog append(TailEntry later);

  default WriteLog appendAll(List<TailEntry> later) {
    WriteLog longer = this;
    for (TailEntry entry : later) {
      longer = longer.append(entry);
    }
    return longer;
  }

  /** With the entries in what {@link #readBytes} gave. It leaves the buffer as it is. */
  WriteLog appendBytes(ByteBuffer entries);

  /** Without the entries above a length. */
  WriteLog freeze(long length);

  /** Without the entries up to a change. */
  WriteLog trim(long flushed);

  /** The entries whose numbers are above {@code after}, and at most {@code through}. */
  List<TailEntry> read(long after, long through);

  default List<TailEntry> readAfter(long change) {
    return read(change, Long.MAX_VALUE);
  }

  List<TailEntry> readAll();

  /** The entries that {@link #read} would give, as they are kept. It copies nothing. */
  List<Slice> readBytes(long after, long through);

  /** How many entries have a number up to {@code change}. */
  int countThrough(long change);

  default int count() {
    return countThrough(Long.MAX_VALUE);
  }

  boolean isEmpty();

  /** The lowest number, or 0. */
  long first();

  /** The highest number, or 0. */
  default long last() {
    return lastThrough(Long.MAX_VALUE);
  }

  /** The highest number that is at most {@code change}, or 0. */
  long lastThrough(long change);

  default boolean has(long change) {
    return change > 0 && lastThrough(change) == change;
  }

  /** Whether it was made from another, which is not empty, by appending alone. */
  boolean continues(WriteLog earlier);

  /** The sum of the entries' {@link TailEntry#heapBytes}. */
  long heapBytes();

  /** The sum of the entries' {@link TailEntry#charge}s. */
  long charge();

  /** The same for the entries up to a change. */
  long chargeThrough(long change);

  /** The sum of its {@link ShardLines#patches}. */
  long patches();

  long rows();

  boolean hasEdits();

  /** The most that so many of its lines can take. */
  long bytesOfLongest(double count);

  /**
   * Whole entries of one page.
   *
   * @param first the number of the first of them
   * @param bytes the caller may move its position, but must not write to it
   */
  record Slice(long first, long last, ByteBuffer bytes) {}
}
