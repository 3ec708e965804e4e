package dev.tidemark.store;

import dev.tidemark.model.StoredObject;
import dev.tidemark.store.LostObjectException.Reason;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/**
 * One attempt to complete a {@link ObjectTransfer} from one source.
 *
 * <p>The object's checksum does not say which range is wrong. So ranges are read again, the least
 * confirmed first, until it is met. The copy is corrupt only if several reads in a row give the
 * same bad bytes. Reads that differ were damaged on the way, which says nothing of the copy.
 */
final class RangedRead {
  /** With fewer, damage on the way would too often hit the same byte of a short object. */
  private static final int BAD_READS = 4;

  /** The kernel takes twice as long over small writes. */
  private static final int WRITE_BYTES = 128 << 10;

  /** A slow stream hands over what it has this often, so that it is seen to progress. */
  private static final long WRITE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** What a range's last read gave, and how many in a row gave that. */
  private record Streak(TransferRange.Content content, int reads) {
    Streak then(Streak next) {
      return content.equals(next.content) ? new Streak(content, reads + 1) : next;
    }
  }

  private final ObjectTransfer transfer;
  private final StoredObject object;
  private final Source source;
  private final Map<TransferRange, Streak> streaks = new HashMap<>();

  RangedRead(ObjectTransfer transfer, Source source) {
    this.transfer = transfer;
    this.object = transfer.object;
    this.source = source;
  }

  void run() throws IOException {
    transfer.streams.forEach(unfilled(), source.streams(), this::readRest);
    List<TransferRange> read = transfer.ranges;
    // The more ranges there are, the longer the unluckiest takes to arrive undamaged.
    int maxRounds = Math.min(BAD_READS - 1 + read.size(), 4 * BAD_READS);
    for (int rounds = 1; !transfer.isWhole(); rounds++) {
      read.forEach(range -> streaks.merge(range, new Streak(range.content(), 1), Streak::then));
      read = leastConfirmed();
      if (reads(read.getFirst()) >= BAD_READS) {
        throw new LostObjectException(object, Reason.CORRUPT, flawOf(read.getFirst()));
      }
      if (rounds == maxRounds) {
        throw new IOException("each read of object " + object.id() + " arrives damaged otherwise");
      }
      transfer.streams.forEach(read, source.streams(), this::readAgain);
    }
  }

  private List<TransferRange> unfilled() {
    return transfer.ranges.stream().filter(range -> !range.isFull()).toList();
  }

  /** A range that ended early is surely wrong, so while there is one the others are left alone. */
  private List<TransferRange> leastConfirmed() {
    List<TransferRange> cutShort = unfilled();
    List<TransferRange> suspects = cutShort.isEmpty() ? transfer.ranges : cutShort;
    int least = suspects.stream().mapToInt(this::reads).min().orElseThrow();
    return suspects.stream().filter(range -> reads(range) == least).toList();
  }

  private int reads(TransferRange range) {
    return Objects.requireNonNull(streaks.get(range)).reads();
  }

  private String flawOf(TransferRange range) {
    return range.isFull()
        ? "fails its checksum: its CRC-32C is " + transfer.crc32c()
        : "ends after " + range.next() + " of its " + object.length() + " bytes";
  }

  private void readAgain(TransferRange range) throws IOException {
    transfer.clear(range);
    readRest(range);
  }

  private void readRest(TransferRange range) throws IOException {
    long position = range.next();
    if (position == range.end) {
      return;
    }
    byte[] buffer = new byte[(int) Math.min(WRITE_BYTES, range.end - position)];
    try (InputStream in = source.open(position, range.end - position)) {
      while (position < range.end) {
        int length =
            gather(
                in,
                buffer,
                (int) Math.min(buffer.length, range.end - position),
                position == range.start);
        if (length == 0) {
          return;
        }
        transfer.take(position, ByteBuffer.wrap(buffer, 0, length));
        position += length;
      }
    }
  }

  /**
   * Reads up to {@code most} bytes, and none only at the end. It never waits to add to the first.
   */
  private static int gather(InputStream in, byte[] buffer, int most, boolean first)
      throws IOException {
    if (Thread.currentThread().isInterrupted()) {
      throw new InterruptedIOException("interrupted");
    }
    long begunNanos = System.nanoTime();
    int length = 0;
    do {
      int read = in.read(buffer, length, most - length);
      if (read < 0) {
        break;
      }
      length += read;
    } while (!first && length < most && System.nanoTime() - begunNanos < WRITE_NANOS);
    return length;
  }
}
