package dev.tidemark.store;

import dev.tidemark.store.StoreObserver.Request;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Gives each kind of request to its {@link Hedger}. Every request is safe to repeat, since a key is
 * only ever given the same bytes. Reads race to their first bytes, and one that breaks later goes
 * on from where it was.
 */
final class HedgedBackend implements Backend {
  private static final int FIRST_BYTES = 64 << 10;

  private final Backend backend;
  private final ExecutorService threads =
      Executors.newCachedThreadPool(
          Thread.ofPlatform().daemon().name("store-request-", 1).factory());
  private final Hedger puts = new Hedger(threads);
  private final Hedger reads = new Hedger(threads);
  private final Hedger deletes = new Hedger(threads);
  private final Hedger lists = new Hedger(threads);

  HedgedBackend(Backend backend) {
    this.backend = backend;
  }

  /** Why some kind of request keeps failing, if one does. */
  Optional<String> trouble() {
    return puts.trouble().or(reads::trouble).or(deletes::trouble).or(lists::trouble);
  }

  @Override
  public void put(String key, Payload payload) throws IOException {
    if (UploadInParts.suits(payload)) {
      UploadInParts.run(multipart(), key, payload);
      return;
    }
    puts.run(
        key,
        payload.length(),
        () -> {
          backend.put(key, payload);
          return key;
        },
        _ -> {});
  }

  @Override
  public void requireSafeRetries() throws IOException {
    puts.runPatiently(
        "",
        () -> {
          backend.requireSafeRetries();
          return true;
        });
  }

  @Override
  public Multipart multipart() {
    return backend.multipart().through(this::retried);
  }

  /**
   * None of these is hedged, since a second beginning would leave an upload behind. A part shares
   * the link with the others, so it has the time of them all before it is taken to hang.
   */
  private <T> T retried(Request kind, String key, long bytes, Hedger.Attempt<T> request)
      throws IOException {
    return switch (kind) {
      case PUT ->
          puts.run(key, Hedger.UNHEDGED_BYTES + Streams.PER_OBJECT * bytes, request, _ -> {});
      case DELETE -> deletes.runPatiently(key, request);
      case GET, LIST -> lists.runPatiently(key, request);
    };
  }

  @Override
  public Optional<InputStream> open(String key, long offset, long length) throws IOException {
    return begin(key, offset, length).map(first -> new Resuming(first, key, offset, length));
  }

  private Optional<Begun> begin(String key, long offset, long length) throws IOException {
    return reads.run(
        key,
        0,
        () -> {
          Optional<InputStream> range = backend.open(key, offset, length);
          return range.isEmpty() ? Optional.empty() : Optional.of(Begun.of(range.get(), length));
        },
        late -> late.ifPresent(Begun::close));
  }

  /** A read whose first bytes have arrived. */
  private record Begun(ByteBuffer first, InputStream rest) {
    static Begun of(InputStream range, long length) throws IOException {
      byte[] first = new byte[(int) Math.min(length, FIRST_BYTES)];
      try {
        return new Begun(ByteBuffer.wrap(first, 0, Math.max(0, range.read(first))), range);
      } catch (IOException | RuntimeException e) {
        range.close();
        throw e;
      }
    }

    int read(byte[] buffer, int offset, int length) throws IOException {
      if (!first.hasRemaining()) {
        return rest.read(buffer, offset, length);
      }
      int read = Math.min(length, first.remaining());
      first.get(buffer, offset, read);
      return read;
    }

    void close() {
      try {
        rest.close();
      } catch (IOException _) {
        // Nothing was written, so nothing is lost.
      }
    }
  }

  private final class Resuming extends BulkStream {
    private final String key;
    private final long end;
    private Begun part;
    private long position;
    private int breaks;

    Resuming(Begun first, String key, long offset, long length) {
      super(InputStream.nullInputStream());
      this.part = first;
      this.key = key;
      this.position = offset;
      this.end = offset + length;
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
      while (position < end) {
        try {
          int read = part.read(buffer, offset, length);
          position += Math.max(read, 0);
          return read;
        } catch (IOException broken) {
          if (++breaks == Hedger.MAX_ATTEMPTS || Thread.currentThread().isInterrupted()) {
            throw broken;
          }
          part.close();
          part = begin(key, position, end - position).orElseThrow(() -> broken);
        }
      }
      return -1;
    }

    @Override
    public void close() {
      part.close();
    }
  }

  /** A retry names only the keys that the store has kept. */
  @Override
  public void delete(List<String> keys) throws IOException {
    if (!keys.isEmpty()) {
      var left = new AtomicReference<>(keys);
      deletes.runPatiently(
          keys.getFirst(),
          () -> {
            try {
              backend.delete(Objects.requireNonNull(left.get()));
              return keys;
            } catch (PartialDeleteException e) {
              left.set(e.kept);
              throw e.reason;
            }
          });
    }
  }

  /**
   * An empty page is asked for twice. Restores and deletes take it for proof that the archive ends
   * there, or that no other cluster uses the store (S3FailureTest).
   */
  @Override
  public List<String> list(String folder, String after, int limit) throws IOException {
    Hedger.Attempt<List<String>> request = () -> backend.list(folder, after, limit);
    List<String> keys = listing(folder, request);
    return keys.isEmpty() ? listing(folder, request) : keys;
  }

  <T> T listing(String folder, Hedger.Attempt<T> request) throws IOException {
    return lists.runPatiently(folder, request);
  }

  @Override
  public void close() throws IOException {
    threads.shutdownNow();
    backend.close();
  }
}
