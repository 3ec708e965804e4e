package dev.tidemark.node.load;

import dev.tidemark.core.keeper.Append;
import dev.tidemark.engine.WriteBuffer;
import dev.tidemark.engine.tail.BuiltTail;
import dev.tidemark.engine.tail.SegmentedBuffer;
import dev.tidemark.model.Piece;
import dev.tidemark.model.ShardLines;
import dev.tidemark.model.TailEntry;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Appends tail entries to the engine's buffers. A few lines take less time than waking another
 * thread, so the caller appends those. A replay goes to a lane, and so does whatever may be slow:
 * one id may have 200,000 edits, on a row of 1 MiB, and on the caller's event loop those stopped
 * the whole node ({@code EventLoopTest}).
 */
final class Appender {
  private static final int INLINE_LINES = 32;
  private static final int INLINE_BYTES = 16 << 10;

  /** A line reads the row that it names, and that row's edits in the base. */
  private static final int HEAVY_ROW_BYTES = 64 << 10;

  private static final long HEAVY_EDITS = 50_000;

  private final Executor lightLane;
  private final Executor heavyLane;

  Appender(Executor lightLane, Executor heavyLane) {
    this.lightLane = lightLane;
    this.heavyLane = heavyLane;
  }

  CompletableFuture<View> append(Append<View> append, boolean mayInline) {
    BuiltTail.Base base = ((View.Segments) append.slice().opened()).base();
    View.Buffered earlier = (View.Buffered) append.buffer();
    long lines = 0;
    long bytes = 0;
    long longest = 0;
    for (TailEntry entry : append.entries()) {
      for (ShardLines each : entry.lines()) {
        lines += each.rows();
        bytes += each.bytes().length;
        longest = Math.max(longest, each.bytes().length);
      }
    }
    boolean light =
        longest < HEAVY_ROW_BYTES && (earlier == null ? isLight(base) : earlier.light());
    boolean inline = mayInline && lines <= INLINE_LINES && bytes <= INLINE_BYTES;
    return CompletableFuture.supplyAsync(
        () -> {
          long startNanos = System.nanoTime(); // Reading the CPU time would be a system call.
          WriteBuffer buffer = earlier == null ? newBuffer(base) : earlier.buffer();
          appendTo(buffer, append.entries());
          append.slice().applied((System.nanoTime() - startNanos) / 1_000);
          return new View.Buffered(buffer, light);
        },
        !light ? heavyLane : inline ? Runnable::run : lightLane);
  }

  private static WriteBuffer newBuffer(BuiltTail.Base base) {
    return base.engine().hasWriteBuffer() ? base.slice().newBuffer() : new SegmentedBuffer(base);
  }

  private static void appendTo(WriteBuffer buffer, List<TailEntry> entries) {
    entries.forEach(buffer::append);
    if (buffer instanceof SegmentedBuffer) {
      var _ = buffer.at(buffer.length()); // Or the next search or count would build it.
    }
  }

  private static boolean isLight(BuiltTail.Base base) {
    long edits = 0;
    for (Piece piece : base.pieces()) {
      edits += piece.content().editCount();
      if (piece.content().largeRows().stream()
          .anyMatch(large -> large.bytes() >= large.rows() * HEAVY_ROW_BYTES)) {
        return false;
      }
    }
    return edits < HEAVY_EDITS && base.engine().hasWriteBuffer();
  }
}
