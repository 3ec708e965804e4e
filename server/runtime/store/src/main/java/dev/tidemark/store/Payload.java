package dev.tidemark.store;

import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** Bytes to upload. A retry opens them again. */
public record Payload(long length, Opener opener) {
  public interface Opener {
    InputStream open() throws IOException;
  }

  public static Payload of(byte[] bytes) {
    return new Payload(bytes.length, () -> new ByteArrayInputStream(bytes));
  }

  public static Payload of(Path file) throws IOException {
    return new Payload(Files.size(file), () -> Files.newInputStream(file));
  }

  Payload slice(long start, long count) {
    return new Payload(count, () -> new Slice(opener.open(), start, count));
  }

  private static final class Slice extends BulkStream {
    private long toSkip;
    private long left;

    Slice(InputStream whole, long start, long count) {
      super(whole);
      toSkip = start;
      left = count;
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
      source.skipNBytes(toSkip);
      toSkip = 0;
      if (left == 0) {
        return -1;
      }
      int read = source.read(buffer, offset, (int) Math.min(length, left));
      if (read < 0) {
        throw new EOFException("the file has shrunk during its upload");
      }
      left -= read;
      return read;
    }
  }
}
