package dev.tidemark.coordinator.archive;

import dev.tidemark.store.ArchiveStore;
import dev.tidemark.store.ObjectStore;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Tells empty coordinators whether their store has another cluster's claim. If every process has
 * restarted, nothing else shows that they have lost their disks ({@code LostDisksTest}). That
 * cluster may have been lost before its first snapshot, so no archive is asked for.
 */
public final class FormerTenant {
  private static final long PATIENCE_MS = 3_000;

  /** It goes only towards {@code NONE}. */
  public enum Sighting {
    UNKNOWN,
    FOUND,
    NONE
  }

  private final ArchiveStore store;
  private final CompletableFuture<Boolean> looked = new CompletableFuture<>();
  private volatile Sighting sighting = Sighting.UNKNOWN;

  FormerTenant(ArchiveStore store) {
    this.store = store;
  }

  /** Looks again, unless it has found that there is none. */
  void look(long ownCluster) throws IOException {
    if (sighting == Sighting.NONE) {
      return;
    }
    boolean found =
        store.claims().stream().anyMatch(key -> !key.equals(ObjectStore.claimKey(ownCluster)));
    sighting = found ? Sighting.FOUND : Sighting.NONE;
    looked.complete(true);
  }

  /** It waits a little for the first look. */
  public CompletableFuture<Sighting> sighting() {
    return looked
        .copy()
        .completeOnTimeout(false, PATIENCE_MS, TimeUnit.MILLISECONDS)
        .thenApply(_ -> sighting);
  }
}
