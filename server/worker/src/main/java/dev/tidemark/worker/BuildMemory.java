package dev.tidemark.worker;

import dev.tidemark.store.Interruptible;
import java.io.IOException;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;

/** A share of the heap that builds take turns to use, in order of arrival. */
final class BuildMemory {
  /** Parsed rows, the engine's buffers and the output, for each byte of rows. */
  static final int HEAP_PER_BYTE = 16;

  /** A word that no other row has takes as much of the heap as so many other bytes. */
  private static final int BYTES_PER_WORD = 16;

  /** So does a field of a row, although it is empty. */
  private static final int BYTES_PER_CELL = 2;

  /** By byte, 1 if it {@link #startsWord}. A branch at each word was 4% of an import. */
  private static final int[] WORD_STARTS =
      IntStream.range(0, 256).map(utf8 -> startsWord((byte) utf8) ? 1 : 0).toArray();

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
      words += WORD_STARTS[Byte.toUnsignedInt(each)];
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
    try (Turn turn = turn(bytes * HEAP_PER_BYTE, false)) {
      return work.run();
    }
  }

  /**
   * A turn with so much of the heap.
   *
   * @param onlyToBuild whether it lasts just from {@link Turn#take} to {@link Turn#built}.
   *     Otherwise it is waited for at once, and lasts until it is closed.
   */
  Turn turn(long heapBytes, boolean onlyToBuild) throws IOException {
    var turn = new Turn(Math.clamp(heapBytes >> 10, 1, totalKb), onlyToBuild);
    if (!onlyToBuild) {
      turn.take();
    }
    return turn;
  }

  /** For a build that shares the heap with no other. */
  static Turn alone() throws IOException {
    return new BuildMemory(0).turn(0, true);
  }

  /** One build's use of the share, on one thread. */
  final class Turn implements AutoCloseable {
    private final int kb;
    private final boolean onlyToBuild;
    private boolean taken;

    private Turn(int kb, boolean onlyToBuild) {
      this.kb = kb;
      this.onlyToBuild = onlyToBuild;
    }

    void take() throws IOException {
      try {
        if (!taken) {
          freeKb.acquire(kb);
          taken = true;
        }
      } catch (InterruptedException e) {
        throw Interruptible.interrupted(e);
      }
    }

    void built() {
      if (onlyToBuild) {
        close();
      }
    }

    @Override
    public void close() {
      if (taken) {
        freeKb.release(kb);
        taken = false;
      }
    }
  }
}
