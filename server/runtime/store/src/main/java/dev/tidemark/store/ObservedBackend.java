package dev.tidemark.store;

import dev.tidemark.store.StoreObserver.Request;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;

/** Times another backend's requests. */
record ObservedBackend(Backend backend, StoreObserver observer) implements Backend {
  @Override
  public void put(String key, Payload payload) throws IOException {
    timed(
        Request.PUT,
        payload.length(),
        () -> {
          backend.put(key, payload);
          return key;
        });
  }

  @Override
  public void requireSafeRetries() throws IOException {
    backend.requireSafeRetries();
  }

  @Override
  public Multipart multipart() {
    return backend.multipart().through(this::timed);
  }

  @Override
  public Optional<InputStream> open(String key, long offset, long length) throws IOException {
    return timed(Request.GET, length, () -> backend.open(key, offset, length));
  }

  @Override
  public void delete(List<String> keys) throws IOException {
    timed(
        Request.DELETE,
        0,
        () -> {
          backend.delete(keys);
          return keys;
        });
  }

  @Override
  public List<String> list(String folder, String after, int limit) throws IOException {
    return timed(Request.LIST, 0, () -> backend.list(folder, after, limit));
  }

  @Override
  public void close() throws IOException {
    backend.close();
  }

  private <T> T timed(Request request, String unusedKey, long bytes, Hedger.Attempt<T> call)
      throws IOException {
    return timed(request, bytes, call);
  }

  private <T> T timed(Request request, long bytes, Hedger.Attempt<T> call) throws IOException {
    long start = System.nanoTime();
    boolean succeeded = false;
    try {
      T result = call.make();
      succeeded = true;
      return result;
    } catch (ConflictException e) {
      succeeded = true; // A hedge has met the upload that it doubles: nothing is wrong.
      throw e;
    } finally {
      observer.ended(request, bytes, succeeded, System.nanoTime() - start);
    }
  }
}
