package dev.tidemark.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * One range of a {@link ObjectTransfer}. It fills from its start, and has a checksum of its own.
 */
final class TransferRange {
  /** What a range has. Two reads that leave the same have brought the same bytes. */
  record Content(long length, int crc32c) {}

  final long start;
  final long end;

  private final CRC32C crc = new CRC32C();

  /** The position in the object of the first byte that it lacks. */
  private volatile long next;

  TransferRange(long start, long end) {
    this.start = start;
    this.end = end;
    this.next = start;
  }

  long next() {
    return next;
  }

  boolean isFull() {
    return next == end;
  }

  synchronized Content content() {
    return new Content(next - start, (int) crc.getValue());
  }

  /** Takes those of the bytes at {@code position} that come next, and says if there were any. */
  synchronized boolean take(long position, ByteBuffer bytes, ObjectTransfer.Sink sink)
      throws IOException {
    long to = Math.min(end, position + bytes.remaining());
    if (position > next || to <= next) {
      return false;
    }
    ByteBuffer fresh = bytes.slice(bytes.position() + (int) (next - position), (int) (to - next));
    sink.write(next, fresh.duplicate());
    crc.update(fresh);
    next = to;
    return true;
  }

  synchronized void clear() {
    crc.reset();
    next = start;
  }
}
