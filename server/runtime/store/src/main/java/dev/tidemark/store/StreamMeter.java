package dev.tidemark.store;

import java.io.IOException;
import java.io.InputStream;
import java.util.OptionalDouble;

/** Measures how fast one read from the store goes. That falls as more of them share a full link. */
public final class StreamMeter {
  /** Less reading than this may only have emptied a socket's buffer. */
  private static final long LEAST_NANOS = 50_000_000;

  private long bytes;
  private long nanos;

  StreamMeter() {}

  /** The bytes a second of the mean stream since this was last asked, if that can be told. */
  public synchronized OptionalDouble takeSpeed() {
    OptionalDouble speed =
        nanos < LEAST_NANOS ? OptionalDouble.empty() : OptionalDouble.of(bytes * 1e9 / nanos);
    bytes = 0;
    nanos = 0;
    return speed;
  }

  private synchronized void add(long moreBytes, long moreNanos) {
    bytes += moreBytes;
    nanos += moreNanos;
  }

  /**
   * A stream counts from its first bytes on. With the wait for those, opening more streams would
   * itself look like filling the link.
   */
  Source measure(Source source) {
    return (offset, length) -> measure(source.open(offset, length));
  }

  private InputStream measure(InputStream stream) {
    return new BulkStream(stream) {
      private boolean flowing;
      private long readAtNanos;

      @Override
      public int read(byte[] buffer, int offset, int length) throws IOException {
        int read = source.read(buffer, offset, length);
        long nowNanos = System.nanoTime();
        if (flowing && read > 0) {
          add(read, nowNanos - readAtNanos);
        }
        flowing = true;
        readAtNanos = nowNanos;
        return read;
      }
    };
  }
}
