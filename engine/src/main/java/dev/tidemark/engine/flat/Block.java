package dev.tidemark.engine.flat;

import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Some matching rows of one segment, in order, with their scores. Each stage of a search takes a
 * whole block in one tight loop.
 */
final class Block {
  static final int CAPACITY = 256;

  final int[] rows = new int[CAPACITY];
  final float[] scores = new float[CAPACITY];

  /** One number for each row, which any stage may overwrite. */
  final int[] scratch = new int[CAPACITY];

  int size;

  private SparseRows.@Nullable Found found;

  /** Scratch space for {@link SparseRows#among}. */
  SparseRows.Found found() {
    if (found == null) {
      found = new SparseRows.Found();
    }
    return found;
  }

  boolean isFull() {
    return size == CAPACITY;
  }

  int room() {
    return CAPACITY - size;
  }

  void add(int row, float score) {
    rows[size] = row;
    scores[size++] = score;
  }

  /** Adds unscored rows from {@code from} until it is full, and returns the first one left out. */
  int addRange(int from, int to) {
    int count = Math.min(room(), to - from);
    for (int i = 0; i < count; i++) {
      rows[size + i] = from + i;
    }
    size += count;
    return from + count;
  }

  /** Adds an unscored row for each bit of a word, of which it has room for all. */
  void addMarked(int first, long word) {
    int end = size + Long.bitCount(word);
    long left = word;
    for (int i = size; i < end; i++, left &= left - 1) {
      rows[i] = first + Long.numberOfTrailingZeros(left);
    }
    size = end;
  }

  void drop(BitSet dead) {
    if (dead.isEmpty()) {
      return;
    }
    int kept = 0;
    for (int i = 0; i < size; i++) {
      int live = dead.get(rows[i]) ? 0 : 1;
      move(i, kept);
      kept += live;
    }
    size = kept;
  }

  /** Keeps the rows that have 1 in {@code verdicts}, and drops those that have 0. */
  void keep(int[] verdicts) {
    int kept = 0;
    for (int i = 0; i < size; i++) {
      move(i, kept);
      kept += verdicts[i];
    }
    size = kept;
  }

  /** Keeps the rows that are among {@code sorted}, or else those that are not. */
  void keep(int[] sorted, boolean among) {
    int kept = 0;
    for (int i = 0; i < size; i++) {
      if ((Arrays.binarySearch(sorted, rows[i]) >= 0) == among) {
        move(i, kept++);
      }
    }
    size = kept;
  }

  /** Moves the row at {@code from} to {@code to}, as a stage drops those before it. */
  void move(int from, int to) {
    rows[to] = rows[from];
    scores[to] = scores[from];
  }
}
