package dev.tidemark.store;

import dev.tidemark.model.StoredObject;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/**
 * One object on its way into a file or an array, in ranges that fill side by side. It outlasts the
 * attempts to complete it, so each goes on from the byte where the last stopped, from any source.
 *
 * <p>It is <em>whole</em> once its ranges' checksums add up to the object's, and is never written
 * to after that. Until then nobody may use its bytes. Any thread may call it.
 */
public final class ObjectTransfer {
  /** Below this, a range would spend most of its time waiting for its first byte. */
  static final long MIN_RANGE_BYTES = 4 << 20;

  private static final long MAX_RANGE_BYTES = 32 << 20;
  private static final int MAX_RANGES = 1_024;

  /** Where the bytes go. Ranges write at the same time. */
  interface Sink {
    void write(long position, ByteBuffer bytes) throws IOException;
  }

  final StoredObject object;
  final List<TransferRange> ranges = new ArrayList<>();

  volatile Streams streams = Streams.DOWN;

  private final Sink sink;
  private final CompletableFuture<Boolean> whole = new CompletableFuture<>();
  private volatile LongConsumer progress = _ -> {};

  ObjectTransfer(StoredObject object, Sink sink) {
    this.object = object;
    this.sink = sink;
    long length = object.length();
    int count = Math.clamp(Math.ceilDiv(length, MAX_RANGE_BYTES), streamsFor(object), MAX_RANGES);
    long each = length / count;
    for (int i = 1; i <= count; i++) {
      ranges.add(new TransferRange((i - 1) * each, i == count ? length : i * each));
    }
  }

  /** How many threads read an object side by side. */
  public static int streamsFor(StoredObject object) {
    return Math.clamp(object.length() / MIN_RANGE_BYTES, 1, Streams.PER_OBJECT);
  }

  public static ObjectTransfer into(StoredObject object, byte[] target) {
    return new ObjectTransfer(
        object, (position, bytes) -> bytes.get(target, (int) position, bytes.remaining()));
  }

  /**
   * Writes to an existing file. Each write opens it anew: an interrupt would close a shared channel
   * for all ranges, and a transfer that waits for its next attempt then holds no descriptor.
   */
  public static ObjectTransfer into(StoredObject object, Path target) {
    return new ObjectTransfer(
        object,
        (position, bytes) -> {
          try (var file = FileChannel.open(target, StandardOpenOption.WRITE)) {
            for (long at = position; bytes.hasRemaining(); ) {
              at += file.write(bytes, at);
            }
          }
        });
  }

  /** From now on, tells {@code listener} how many bytes it has whenever more arrive. */
  public void reportTo(LongConsumer listener) {
    progress = listener;
  }

  /** Says whether its next attempts are made before anybody waits for it. */
  public void setAhead(boolean ahead) {
    streams = ahead ? Streams.AHEAD : Streams.DOWN;
  }

  /** Takes those of the bytes at {@code position} that some range needs next. */
  public void take(long position, ByteBuffer bytes) throws IOException {
    for (TransferRange range : ranges) {
      boolean overlaps = range.start < position + bytes.remaining() && position < range.end;
      if (overlaps && range.take(position, bytes, sink)) {
        grew();
      }
    }
  }

  private synchronized void grew() {
    progress.accept(bytes());
    verify();
  }

  /** Empties a range so that it can be read again, unless all has turned out to be right. */
  synchronized void clear(TransferRange range) {
    verify();
    if (!isWhole()) {
      range.clear();
    }
  }

  private void verify() {
    if (bytes() == object.length() && crc32c() == object.crc32c()) {
      whole.complete(true);
    }
  }

  int crc32c() {
    int crc = 0;
    for (TransferRange range : ranges) {
      TransferRange.Content content = range.content();
      crc = Checksums.join(crc, content.crc32c(), content.length());
    }
    return crc;
  }

  /**
   * Reads what is missing or damaged from {@code source}, and returns once it is whole.
   *
   * @throws LostObjectException if that source's copy is missing or bad
   */
  public void completeFrom(Source source) throws IOException {
    new RangedRead(this, source).run();
  }

  /** How many bytes it has, right or not. */
  public long bytes() {
    long bytes = 0;
    for (TransferRange range : ranges) {
      bytes += range.next() - range.start;
    }
    return bytes;
  }

  public long missingBytes() {
    return object.length() - bytes();
  }

  public boolean isWhole() {
    return whole.isDone();
  }

  public CompletableFuture<?> whenWhole() {
    return whole.copy();
  }
}
