package dev.tidemark.coordinator.archive;

import dev.tidemark.store.ArchiveStore;
import dev.tidemark.store.ObjectStore;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Tells empty coordinators whether their store has another cluster's claim and archive. If every
 * process has restarted, nothing else shows that they have lost their disks ({@code
 * LostDisksTest}).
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
    List<String> others =
        store.claims().stream()
            .filter(key -> !key.equals(ObjectStore.claimKey(ownCluster)))
            .toList();
    boolean found =
        !others.isEmpty()
            && new ArchiveReader(store)
                .clusters().stream().map(ObjectStore::claimKey).anyMatch(others::contains);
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
