package dev.tidemark.engine;

import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * An object of which only what is asked for need be fetched. Any thread may ask.
 *
 * @param rowBounds null until a reader has found them. That takes nearly all its parts, so one job
 *     leaves them here for the next.
 */
public record ObjectParts(
    int length, Reader reader, AtomicReference<@Nullable RowBounds> rowBounds) {
  /** Gives verified bytes from index 0 of a buffer, or throws an {@link UncheckedIOException}. */
  public interface Reader {
    ByteBuffer read(int from, int length);
  }

  public static ObjectParts of(ByteBuffer whole) {
    return new ObjectParts(whole.remaining(), whole.slice()::slice, new AtomicReference<>());
  }

  /** The bytes from one place to another, or to the object's end if that comes first. */
  public ByteBuffer read(int from, long to) {
    return reader.read(from, (int) Math.min(to, length) - from);
  }
}
