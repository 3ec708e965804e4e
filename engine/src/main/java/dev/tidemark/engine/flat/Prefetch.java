package dev.tidemark.engine.flat;

import java.nio.ByteBuffer;
import java.util.function.IntUnaryOperator;

/**
 * Brings scattered bytes into the processor's cache together. A read that the next one must wait
 * for takes ten to twenty times as long as one of many that are asked for in a tight loop. So what
 * lies at the end of a chain of reads is fetched a link at a time, for many chains at once.
 */
final class Prefetch {
  static final int CAPACITY = 64;

  static final int LINE_BYTES = 64;

  private final ByteBuffer[] buffers = new ByteBuffer[CAPACITY];
  private final int[] places = new int[CAPACITY];
  private int size;

  /** Keeps the compiler from dropping the reads. */
  @SuppressWarnings("unused")
  private int sum;

  void add(ByteBuffer bytes, int at) {
    buffers[size] = bytes;
    places[size++] = at;
    if (size == CAPACITY) {
      flush();
    }
  }

  /**
   * Fetches records of one length. It takes a line of each in turn, since they lie in different
   * pages and each page is a long wait.
   */
  void fetchRecords(ByteBuffer bytes, int length, int count, IntUnaryOperator startOf) {
    flush();
    int read = 0;
    for (int first = 0; first < count; first += CAPACITY) {
      int some = Math.min(CAPACITY, count - first);
      for (int i = 0; i < some; i++) {
        places[i] = startOf.applyAsInt(first + i);
      }
      for (int line = 0; line < length + LINE_BYTES - 1; line += LINE_BYTES) {
        int offset = Math.min(line, length - 1);
        for (int i = 0; i < some; i++) {
          read += bytes.get(places[i] + offset);
        }
      }
    }
    sum += read;
  }

  /** Reads all that were added. */
  void flush() {
    int read = 0;
    for (int i = 0; i < size; i++) {
      read += buffers[i].get(places[i]);
    }
    sum += read;
    size = 0;
  }
}
