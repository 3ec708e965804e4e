package dev.tidemark.store;

import java.io.IOException;
import java.io.InputStream;
import java.util.OptionalDouble;

/** Measures how fast one read from the store goes. That falls as more of them share a full link. */
public final class StreamMeter {
  private long bytes;
  private long nanos;

  StreamMeter() {}

  /** The bytes a second of the mean stream since this was last asked, if any has read anything. */
  public synchronized OptionalDouble takeSpeed() {
    OptionalDouble speed =
        nanos == 0 ? OptionalDouble.empty() : OptionalDouble.of(bytes * 1e9 / nanos);
    bytes = 0;
    nanos = 0;
    return speed;
  }

  private synchronized void add(long moreBytes, long moreNanos) {
    bytes += moreBytes;
    nanos += moreNanos;
  }

  /** The wait for a stream's first bytes counts, since they have arrived by the time it is open. */
  Source measure(Source source) {
    return (offset, length) -> {
      long askedAtNanos = System.nanoTime();
      return measure(source.open(offset, length), askedAtNanos);
    };
  }

  private InputStream measure(InputStream stream, long askedAtNanos) {
    return new BulkStream(stream) {
      private long readAtNanos = askedAtNanos;

      @Override
      public int read(byte[] buffer, int offset, int length) throws IOException {
        int read = source.read(buffer, offset, length);
        long nowNanos = System.nanoTime();
        add(Math.max(0, read), nowNanos - readAtNanos);
        readAtNanos = nowNanos;
        return read;
      }
    };
  }
}
