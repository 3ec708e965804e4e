package dev.tidemark.worker;

import dev.tidemark.store.Interruptible;
import java.io.IOException;
import java.util.concurrent.Semaphore;

/** A share of the heap that builds take turns to use, in order of arrival. */
final class BuildMemory {
  /** Parsed rows, the engine's buffers and the output, for each byte of rows. */
  static final int HEAP_PER_BYTE = 16;

  /** A word that no other row has takes as much of the heap as so many other bytes. */
  private static final int BYTES_PER_WORD = 16;

  /** So does a field of a row, although it is empty. */
  private static final int BYTES_PER_CELL = 2;

  /** A build. */
  interface Work<T> {
    T run() throws IOException;
  }

  private final int totalKb;
  private final Semaphore freeKb;

  BuildMemory(long bytes) {
    totalKb = Math.clamp(bytes >> 10, 1, Integer.MAX_VALUE);
    freeKb = new Semaphore(totalKb, true);
  }

  /**
   * The bytes of ordinary rows that would take as much of the heap as these JSON lines. Each row
   * has a place for each of its collection's fields, however few it fills.
   */
  static long weigh(byte[] lines, int fields) {
    int rows = 0;
    int words = 0;
    for (byte each : lines) {
      rows += each == '\n' ? 1 : 0;
      words += startsWord(each) ? 1 : 0;
    }
    return Math.max(
        lines.length,
        Math.max((long) rows * fields * BYTES_PER_CELL, (long) words * BYTES_PER_WORD));
  }

  /** Each part of a hyphenated code is a term, and so is each character of an unspaced script. */
  private static boolean startsWord(byte utf8) {
    return utf8 == ' ' || utf8 == '-' || (utf8 & 0xE0) == 0xE0;
  }

  /**
   * Waits for room to build from {@code bytes} of rows. One that needs more than all runs alone.
   */
  <T> T with(long bytes, Work<T> work) throws IOException {
    int kb = Math.clamp((bytes >> 10) * HEAP_PER_BYTE, 1, totalKb);
    try {
      freeKb.acquire(kb);
    } catch (InterruptedException e) {
      throw Interruptible.interrupted(e);
    }
    try {
      return work.run();
    } finally {
      freeKb.release(kb);
    }
  }
}
