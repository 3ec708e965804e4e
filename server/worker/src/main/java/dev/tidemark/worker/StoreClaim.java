package dev.tidemark.worker;

import dev.tidemark.store.ObjectStore;
import dev.tidemark.wire.Wire;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps clusters that were given one store by mistake from sweeping each other's files, which look
 * just like abandoned uploads. Each leaves a claim there. Writing it also shows that this worker
 * can use the store.
 */
final class StoreClaim implements AutoCloseable {
  private static final long RETRY_MS = 100;
  private static final long LOOK_MS = 60_000;

  private final ObjectStore store;
  private final Wire wire;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(Threads.named("claim"));
  private volatile @Nullable String whyUnclaimed = "it has yet to claim the store";
  private volatile List<String> others = List.of();

  /** Claims the store in the background, as soon as the cluster is known. */
  StoreClaim(ObjectStore store, Wire wire) {
    this.store = store;
    this.wire = wire;
    thread.execute(this::round);
  }

  private void round() {
    long pauseMs = RETRY_MS;
    if (wire.cluster() != Wire.NO_CLUSTER) {
      try {
        if (whyUnclaimed != null) {
          store.claim(wire.cluster());
        }
        var _ = isShared();
        whyUnclaimed = null;
        pauseMs = LOOK_MS;
      } catch (IOException | RuntimeException e) {
        failed("cannot use the store: " + e.getMessage());
        pauseMs = 10 * RETRY_MS;
      }
    }
    var _ = thread.schedule(this::round, pauseMs, TimeUnit.MILLISECONDS);
  }

  private void failed(String why) {
    if (whyUnclaimed != null) {
      whyUnclaimed = why;
    }
  }

  /** Why this worker has yet to show that it can write and list the store. */
  Optional<String> whyUnclaimed() {
    return Optional.ofNullable(whyUnclaimed);
  }

  /** Looks whether another cluster has claimed the store. */
  boolean isShared() throws IOException {
    List<String> found = store.otherClaims(wire.cluster());
    others = found;
    return !found.isEmpty();
  }

  Optional<String> warning() {
    List<String> known = others;
    return known.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "another cluster has used this store, so only files with this one's mark are swept; if it is gone for good, delete "
                + known
                + " from the store");
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }
}
