package dev.tidemark.engine;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.util.BitUtil;
import org.jspecify.annotations.Nullable;

/**
 * Bytes that are written once, little-endian, and then read in place. They move from the heap to a
 * file of their {@link Scratch} once they are many. A disk that fails gives an {@link
 * UncheckedIOException}.
 */
public final class SpillOutput extends DataOutput {
  private static final int FIRST_BUFFER_BYTES = 256;

  /** Stays in a core's cache. The JDK also keeps a native copy of it for each thread. */
  private static final int FILE_BUFFER_BYTES = 128 << 10;

  private static final int NUMBERS_AT_ONCE = 1 << 10;

  private final Scratch scratch;
  private Scratch.@Nullable File file;
  private int inFile;
  private byte[] buffer = new byte[FIRST_BUFFER_BYTES];
  private int buffered;

  SpillOutput(Scratch scratch) {
    this.scratch = scratch;
  }

  /** A buffer's bytes: its own array if it has just that, which must then be left as it is. */
  public static byte[] arrayOf(ByteBuffer bytes) {
    if (bytes.hasArray() && bytes.arrayOffset() == 0 && bytes.array().length == bytes.remaining()) {
      return bytes.array();
    }
    var copy = new byte[bytes.remaining()];
    bytes.get(bytes.position(), copy);
    return copy;
  }

  /** Another output in the same scratch space. */
  public SpillOutput newSibling() {
    return scratch.newOutput();
  }

  public int size() {
    return Math.addExact(inFile, buffered);
  }

  @Override
  public void writeByte(byte value) {
    makeRoom(1);
    buffer[buffered++] = value;
  }

  @Override
  public void writeShort(short value) {
    writeLowBytes(value, Short.BYTES);
  }

  @Override
  public void writeInt(int value) {
    writeLowBytes(value, Integer.BYTES);
  }

  @Override
  public void writeLong(long value) {
    writeLowBytes(value, Long.BYTES);
  }

  /** Writes a number in 0 to 8 bytes. */
  public void writeLowBytes(long value, int width) {
    makeRoom(Long.BYTES);
    BitUtil.VH_LE_LONG.set(buffer, buffered, value);
    buffered += width;
  }

  /** The same for each of some numbers, which are not negative. */
  public void writeLowBytes(int[] values, int width) {
    for (int from = 0; from < values.length; from += NUMBERS_AT_ONCE) {
      int to = Math.min(values.length, from + NUMBERS_AT_ONCE);
      makeRoom((to - from) * width + Long.BYTES);
      byte[] into = buffer;
      int at = buffered;
      for (int i = from; i < to; i++, at += width) {
        BitUtil.VH_LE_LONG.set(into, at, (long) values[i]);
      }
      buffered = at;
    }
  }

  public void writeBytes(byte[] bytes) {
    writeBytes(bytes, 0, bytes.length);
  }

  @Override
  public void writeBytes(byte[] bytes, int offset, int length) {
    if (length <= buffer.length - buffered) {
      System.arraycopy(bytes, offset, buffer, buffered, length);
      buffered += length;
    } else {
      writeBytes(ByteBuffer.wrap(bytes), offset, length);
    }
  }

  public void writeBytes(ByteBuffer bytes, int offset, int length) {
    for (int done = 0, count; done < length; done += count) {
      makeRoom(length - done);
      count = Math.min(length - done, buffer.length - buffered);
      bytes.get(offset + done, buffer, buffered, count);
      buffered += count;
    }
  }

  /** Appends all of another output, which is then {@link #discard discarded}. */
  public void take(SpillOutput other) {
    writeBytes(other.read(), 0, other.size());
    other.discard();
  }

  /** Replaces its first bytes, for a header that says where the rest are. */
  public void overwriteStart(byte[] bytes) {
    if (file == null) {
      System.arraycopy(bytes, 0, buffer, 0, bytes.length);
      return;
    }
    try {
      flush().overwriteStart(bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** What has been written so far, until this is discarded or its scratch space is closed. */
  public ByteBuffer read() {
    try {
      return (file == null ? ByteBuffer.wrap(buffer).slice(0, buffered) : flush().map(size()))
          .order(ByteOrder.LITTLE_ENDIAN);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** As {@link #read}, for bytes that are to be kept: on the heap, they take no spare room. */
  public ByteBuffer finish() {
    if (file == null && buffered < buffer.length) {
      buffer = Arrays.copyOf(buffer, buffered);
    }
    return read();
  }

  /**
   * Empties it, and gives its room back. It throws if what was read of it may have been damaged.
   */
  public void discard() {
    if (file != null) {
      try {
        file.requireIntact();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      file.delete();
    }
    file = null;
    inFile = 0;
    buffer = SealedRow.NOTHING;
    buffered = 0;
  }

  /** Leaves room for so many bytes in the buffer, or for a whole {@link #FILE_BUFFER_BYTES}. */
  private void makeRoom(int bytes) {
    if (buffer.length - buffered < bytes) {
      growOrFlush((long) buffered + bytes);
    }
  }

  private void growOrFlush(long wanted) {
    if (file == null && wanted <= scratch.heapBytes) {
      buffer = Arrays.copyOf(buffer, (int) Math.clamp(2L * buffered, wanted, scratch.heapBytes));
      return;
    }
    boolean wasOnHeap = file == null;
    try {
      var _ = flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (wasOnHeap) {
      buffer = new byte[FILE_BUFFER_BYTES]; // The old one may still be read.
    }
  }

  private Scratch.File flush() throws IOException {
    Scratch.File target = file == null ? scratch.newFile() : file;
    file = target;
    for (int from = 0; from < buffered; from += FILE_BUFFER_BYTES) {
      int count = Math.min(FILE_BUFFER_BYTES, buffered - from);
      target.append(ByteBuffer.wrap(buffer, from, count));
    }
    inFile = size();
    buffered = 0;
    return target;
  }
}
