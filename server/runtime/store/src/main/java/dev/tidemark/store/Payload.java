package dev.tidemark.store;

import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Bytes to upload. A retry opens them again. */
public record Payload(long length, Opener opener) {
  public interface Opener {
    InputStream open() throws IOException;
  }

  public static Payload of(byte[] bytes) {
    return new Payload(bytes.length, () -> new ByteArrayInputStream(bytes));
  }

  /** The bytes that remain in some buffers, end to end. It leaves their positions alone. */
  public static Payload of(List<ByteBuffer> buffers) {
    return new Payload(
        buffers.stream().mapToLong(ByteBuffer::remaining).sum(),
        () -> new Buffers(buffers.stream().map(ByteBuffer::duplicate).toList()));
  }

  public static Payload of(Path file) throws IOException {
    return new Payload(Files.size(file), () -> Files.newInputStream(file));
  }

  Payload slice(long start, long count) {
    return new Payload(count, () -> new Slice(opener.open(), start, count));
  }

  private static final class Buffers extends InputStream {
    private final List<ByteBuffer> buffers;

    Buffers(List<ByteBuffer> buffers) {
      this.buffers = buffers;
    }

    private ByteBuffer present() {
      return buffers.stream()
          .filter(ByteBuffer::hasRemaining)
          .findFirst()
          .orElse(buffers.getLast());
    }

    @Override
    public int read() {
      return present().hasRemaining() ? Byte.toUnsignedInt(present().get()) : -1;
    }

    @Override
    public int read(byte[] into, int offset, int length) {
      ByteBuffer from = present();
      int count = Math.min(length, from.remaining());
      from.get(into, offset, count);
      return count == 0 && length > 0 ? -1 : count;
    }

    @Override
    public long skip(long bytes) {
      ByteBuffer from = present();
      int count = Math.clamp(bytes, 0, from.remaining());
      from.position(from.position() + count);
      return count;
    }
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
