package dev.tidemark.store;

import dev.tidemark.store.StoreObserver.Request;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;

/** Applies {@link StoreConditions} to another backend. With none, it only passes calls on. */
final class ConditionedBackend implements Backend {
  /** The 99th percentile of the standard normal distribution. */
  private static final double Z_99 = 2.326;

  /** The most that one request takes of the link in a turn. */
  private static final int TURN_BYTES = 64 << 10;

  private static final int PACKET_BYTES = 1_500;

  private final Backend backend;
  private final Pacer downlink = new Pacer();
  private final Pacer uplink = new Pacer();
  private volatile Setting setting = new Setting(StoreConditions.NONE, new CountDownLatch(1));

  private record Setting(StoreConditions conditions, CountDownLatch replaced) {}

  ConditionedBackend(Backend backend) {
    this.backend = backend;
  }

  synchronized void set(StoreConditions conditions) {
    Setting old = setting;
    setting = new Setting(conditions, new CountDownLatch(1));
    old.replaced.countDown();
  }

  @Override
  public void put(String key, Payload payload) throws IOException {
    write(
        Request.PUT,
        key,
        payload.length(),
        () -> {
          backend.put(key, payload);
          return key;
        });
  }

  private <T> T write(Request unusedKind, String unusedKey, long bytes, Hedger.Attempt<T> call)
      throws IOException {
    boolean fails = happens(awaitFirstByte().error());
    failIf(fails && happens(0.5));
    var request = new Pacer();
    for (long left = bytes; left > 0; left -= TURN_BYTES) {
      pace(request, uplink, Math.min(left, TURN_BYTES));
    }
    T result = call.make();
    failIf(fails);
    return result;
  }

  @Override
  public void requireSafeRetries() throws IOException {
    backend.requireSafeRetries();
  }

  @Override
  public Multipart multipart() {
    return backend.multipart().through(this::write);
  }

  @Override
  public Optional<InputStream> open(String key, long offset, long length) throws IOException {
    StoreConditions conditions = awaitFirstByte();
    failIf(happens(conditions.error()));
    Optional<InputStream> range = backend.open(key, offset, length);
    return conditions.equals(StoreConditions.NONE)
        ? range
        : range.map(source -> new Download(source, length, conditions));
  }

  @Override
  public void delete(List<String> keys) throws IOException {
    failIf(happens(awaitFirstByte().error()));
    backend.delete(keys);
  }

  @Override
  public List<String> list(String folder, String after, int limit) throws IOException {
    failIf(happens(awaitFirstByte().error()));
    return backend.list(folder, after, limit);
  }

  @Override
  public void close() throws IOException {
    set(StoreConditions.NONE);
    backend.close();
  }

  private StoreConditions awaitFirstByte() throws IOException {
    Setting now = setting;
    StoreConditions conditions = now.conditions;
    if (happens(conditions.hang())) {
      try {
        now.replaced.await();
      } catch (InterruptedException e) {
        throw interrupted();
      }
      failIf(true);
    }
    if (conditions.p50Ms() > 0) {
      double sigma = Math.log(conditions.p99Ms() / conditions.p50Ms()) / Z_99;
      double ms = conditions.p50Ms() * Math.exp(sigma * ThreadLocalRandom.current().nextGaussian());
      sleep((long) (ms * 1e6));
    }
    return conditions;
  }

  /** A slow link takes turns of 10 ms, or of a packet, as a real one interleaves its streams. */
  private int turnBytes() {
    double link = setting.conditions.linkMbS();
    return link == 0 ? TURN_BYTES : Math.clamp((long) (link * 1e4), PACKET_BYTES, TURN_BYTES);
  }

  private void pace(Pacer request, Pacer link, long bytes) throws IOException {
    StoreConditions conditions = setting.conditions;
    long passed =
        Math.max(
            request.reserve(bytes, conditions.requestMbS()),
            link.reserve(bytes, conditions.linkMbS()));
    sleep(passed - System.nanoTime());
  }

  private static void sleep(long nanos) throws IOException {
    try {
      if (nanos > 0) {
        Thread.sleep(Duration.ofNanos(nanos));
      }
    } catch (InterruptedException e) {
      throw interrupted();
    }
  }

  private static IOException interrupted() {
    Thread.currentThread().interrupt();
    return new InterruptedIOException("interrupted while waiting for the store");
  }

  private static boolean happens(double share) {
    return share > 0 && ThreadLocalRandom.current().nextDouble() < share;
  }

  private static void failIf(boolean fails) throws IOException {
    if (fails) {
      throw new IOException("injected store fault");
    }
  }

  /** A paced read, perhaps cut short or with one bit flipped. */
  private final class Download extends BulkStream {
    private final Pacer request = new Pacer();
    private final long end;
    private final long flipAt;
    private long position;

    Download(InputStream source, long length, StoreConditions conditions) {
      super(source);
      long somewhere = ThreadLocalRandom.current().nextLong(length);
      end = happens(conditions.truncate()) ? somewhere : length;
      flipAt = happens(conditions.corrupt()) ? somewhere : -1;
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
      if (position == end) {
        return -1;
      }
      int most = (int) Math.min(Math.min(length, turnBytes()), end - position);
      int read = source.read(buffer, offset, most);
      if (read > 0) {
        if (flipAt >= position && flipAt < position + read) {
          buffer[offset + (int) (flipAt - position)] ^= 1;
        }
        position += read;
        pace(request, downlink, read);
      }
      return read;
    }
  }
}
