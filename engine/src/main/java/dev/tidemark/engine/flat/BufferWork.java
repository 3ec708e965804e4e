package dev.tidemark.engine.flat;

import dev.tidemark.engine.Deadline;
import dev.tidemark.engine.HeapAllowance;
import java.util.function.Supplier;

/**
 * The limits of the search that this thread is running, for the readers of a write buffer that it
 * has to make. Any filter, sort or counter may be the first to read a field, and none of them knows
 * of the buffer, so the limits go with the thread.
 *
 * <p>Readers are made in steps, each of which is kept. So a search that runs out of time leaves
 * less for the next ({@code WriteBufferTest}).
 */
record BufferWork(Deadline deadline, HeapAllowance heap) {
  /** A step reads about so many bytes of lines, which takes a few milliseconds. */
  static final int STEP_BYTES = 128 << 10;

  private static final ScopedValue<BufferWork> PRESENT = ScopedValue.newInstance();

  <T> T run(Supplier<T> search) {
    return ScopedValue.where(PRESENT, this).call(search::get);
  }

  /** Ends the search if it has no time for another step. */
  static void beginStep() {
    SearchContext.check(PRESENT.get().deadline);
  }

  /** Ends the attempt unless a step may use so much heap. */
  static void needs(long bytes) {
    PRESENT.get().heap.requireRoomFor(bytes);
  }
}
