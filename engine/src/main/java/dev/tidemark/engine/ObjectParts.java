package dev.tidemark.engine;

import java.io.UncheckedIOException;
import java.nio.ByteBuffer;

/** An object of which only what is asked for need be fetched. Any thread may ask. */
public record ObjectParts(int length, Reader reader) {
  /** Gives verified bytes from index 0 of a buffer, or throws an {@link UncheckedIOException}. */
  public interface Reader {
    ByteBuffer read(int from, int length);
  }

  public static ObjectParts of(ByteBuffer whole) {
    return new ObjectParts(whole.remaining(), whole.slice()::slice);
  }

  /** The bytes from one place to another, or to the object's end if that comes first. */
  public ByteBuffer read(int from, long to) {
    return reader.read(from, (int) Math.min(to, length) - from);
  }
}
