package dev.tidemark.coordinator.cells;

import dev.tidemark.coordinator.group.Witness;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.store.ObjectStore;
import dev.tidemark.store.Tenancy;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops a cluster whose store a restore has given to another. Small writes need no store, so it
 * would otherwise go on acknowledging them (EvictionTest).
 *
 * <p>The restore leaves a note where a group that has restarted looks before it does anything. A
 * lone coordinator is made to look too, and one that runs looks every few seconds.
 */
public final class Eviction implements Witness {
  private static final Logger LOG = LoggerFactory.getLogger(Eviction.class);

  private static final String EVICTED =
      "a restore has given this cluster's store to another cluster; stop this one";

  private final Witness store;
  private final BooleanSupplier mustLookFirst;
  private volatile boolean looked;
  private volatile boolean evicted;

  // Confined to the thread that calls tick.
  private CompletableFuture<?> look = CompletableFuture.completedFuture(null);
  private long dueMs;

  /**
   * Has yet to look.
   *
   * @param mustLookFirst whether this is a lone coordinator that has restarted, and has a store
   */
  public Eviction(Witness store, BooleanSupplier mustLookFirst) {
    this.store = store;
    this.mustLookFirst = mustLookFirst;
  }

  /** The notes about replaced members. It fails for an evicted group, which thus never starts. */
  @Override
  public CompletableFuture<List<String>> exchange(long group, List<String> notes) {
    return store
        .exchange(group, notes)
        .thenApply(
            all -> {
              if (all.contains(Tenancy.EVICTED)) {
                if (!evicted) {
                  LOG.error("This coordinator takes no more calls: {}", EVICTED);
                }
                evicted = true;
                throw new TidemarkException(ErrorCode.FORBIDDEN, EVICTED);
              }
              looked = true;
              return all;
            });
  }

  /** Looks in the store if that is due. It does not block. */
  void tick(long group, long nowMs) {
    if (!evicted && look.isDone() && (nowMs >= dueMs || isHeld())) {
      dueMs = nowMs + ObjectStore.CLAIM_PERIOD.toMillis();
      look = exchange(group, List.of());
    }
  }

  private boolean isHeld() {
    return !looked && mustLookFirst.getAsBoolean();
  }

  /** Why the cluster's processes must stop serving, if they must. */
  @Nullable String whyEvicted() {
    return evicted ? EVICTED : null;
  }

  /** Why no call may be answered, if none may. */
  public Optional<String> obstacle() {
    if (evicted) {
      return Optional.of(EVICTED);
    }
    return isHeld()
        ? Optional.of(
            "the coordinator has restarted, and waits until a query node or a worker has looked in the store")
        : Optional.empty();
  }
}
