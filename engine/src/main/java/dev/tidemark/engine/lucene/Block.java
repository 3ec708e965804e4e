package dev.tidemark.engine.lucene;

import java.util.BitSet;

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

  boolean isFull() {
    return size == CAPACITY;
  }

  void add(int row, float score) {
    rows[size] = row;
    scores[size++] = score;
  }

  /** Adds unscored rows from {@code from} until it is full, and returns the first one left out. */
  int addLive(int from, int to, BitSet dead) {
    int row = from;
    while (row < to && !isFull()) {
      int nextDead = dead.nextSetBit(row);
      int count = Math.min(CAPACITY - size, (nextDead < 0 ? to : Math.min(to, nextDead)) - row);
      for (int i = 0; i < count; i++) {
        rows[size + i] = row + i;
      }
      size += count;
      row += count;
      row += row == nextDead ? 1 : 0;
    }
    return row;
  }

  /** Moves the row at {@code from} to {@code to}, as a stage drops those before it. */
  void move(int from, int to) {
    rows[to] = rows[from];
    scores[to] = scores[from];
  }
}
