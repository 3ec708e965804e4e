package dev.tidemark.coordinator.log;

import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;

/**
 * Ratis 3.3.0 closes its log under a lock, and waits there for a thread that may need that lock to
 * evict its cache. The coordinator would then never exit, though its log is as safe as after a kill
 * ({@code BoundedCloseTest}).
 */
final class BoundedClose {
  /** Below the 45 s after which the Kubernetes manifests have a pod killed. */
  static final Duration LIMIT = Duration.ofSeconds(30);

  private BoundedClose() {}

  static void close(Closeable server, Duration limit) throws IOException {
    var closed = new CompletableFuture<Void>();
    Thread.ofPlatform()
        .daemon()
        .name("log-close")
        .start(
            () -> {
              try {
                server.close();
                closed.complete(null);
              } catch (IOException | RuntimeException e) {
                closed.completeExceptionally(e);
              }
            });
    try {
      closed.orTimeout(limit.toMillis(), TimeUnit.MILLISECONDS).join();
    } catch (CompletionException e) {
      throw new IOException("the log did not close", e.getCause());
    }
  }
}
