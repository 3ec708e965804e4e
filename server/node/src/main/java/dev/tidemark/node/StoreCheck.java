package dev.tidemark.node;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.store.ObjectStore;
import dev.tidemark.store.StoreId;
import dev.tidemark.wire.CoordinatorLink;
import dev.tidemark.wire.Wire;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a node from being ready until it has once reached its store. A new node holds nothing, so
 * it would look caught up, and a rollout with a wrong bucket or key would go on to replace them
 * all. It also learns which store is the cluster's, and confines the node to that one.
 */
final class StoreCheck implements AutoCloseable {
  private static final Duration RETRY = Duration.ofSeconds(1);

  private static final long CALL_MS = 10_000;

  private volatile @Nullable Thread thread;
  private volatile @Nullable String obstacle = "it has yet to reach the store";

  private final ObjectStore store;
  private volatile @Nullable StoreId id;

  StoreCheck(ObjectStore store) {
    this.store = store;
    store.confineTo(this::id);
  }

  void start(Wire wire, CoordinatorLink link) {
    thread = Thread.ofPlatform().daemon().name("store-check").start(() -> untilProven(wire, link));
  }

  private StoreId id() throws IOException {
    StoreId known = id;
    if (known == null) {
      throw new IOException("this node has yet to hear which store is the cluster's");
    }
    return known;
  }

  private void untilProven(Wire wire, CoordinatorLink link) {
    try {
      while (!proves(wire, link)) {
        Thread.sleep(RETRY);
      }
    } catch (InterruptedException _) {
      // The node is stopping.
    }
  }

  /** A cluster has no mark until its first worker starts, and any store will do until then. */
  private boolean proves(Wire wire, CoordinatorLink link) throws InterruptedException {
    try {
      store.check();
      if (id == null) {
        long mark = link.call(new Call.WhichStore(0), CALL_MS).get().mark();
        id = mark == 0 ? null : new StoreId(wire.cluster(), mark);
      }
      if (id != null) {
        store.prove();
      }
      obstacle = null;
      return id != null;
    } catch (IOException e) {
      obstacle = "cannot use the store: " + e.getMessage();
    } catch (ExecutionException _) {
      // No coordinator leads, which the node reports by itself.
    }
    return false;
  }

  CompletableFuture<Boolean> hasStamp(long cluster, long stamp) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            boolean has = store.tenancy().hasStamp(cluster, stamp);
            if (!has) {
              store.prove();
            }
            return has;
          } catch (IOException e) {
            throw new TidemarkException(ErrorCode.UNAVAILABLE, "the store failed: " + e, e);
          }
        },
        Thread::startVirtualThread);
  }

  Optional<String> obstacle() {
    return Optional.ofNullable(obstacle);
  }

  @Override
  public void close() {
    Optional.ofNullable(thread).ifPresent(Thread::interrupt);
  }
}
