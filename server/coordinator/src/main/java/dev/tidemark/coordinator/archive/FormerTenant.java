package dev.tidemark.coordinator.archive;

import dev.tidemark.model.FeatureLevels;
import dev.tidemark.store.ArchiveStore;
import dev.tidemark.store.ObjectStore;
import java.io.IOException;
import java.util.List;
import java.util.OptionalInt;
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
  private volatile OptionalInt level = OptionalInt.empty();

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
    sighting = others.isEmpty() ? Sighting.NONE : Sighting.FOUND;
    if (!others.isEmpty() && !looked.isDone()) {
      level = levelOf(others);
    }
    looked.complete(true);
  }

  private OptionalInt levelOf(List<String> claims) throws IOException {
    ArchiveIndex theirs =
        ArchiveIndex.read(store)
            .only(each -> claims.contains(ObjectStore.claimKey(each.cluster())));
    for (ArchivedSnapshot snapshot : theirs.snapshots().reversed()) {
      try {
        return OptionalInt.of(Math.max(FeatureLevels.FIRST, snapshot.head(store).level()));
      } catch (DamagedArchiveException _) {
        // The one before says nearly as much.
      }
    }
    return OptionalInt.empty();
  }

  /** The feature level of that cluster's archive. It waits for the first look, however long. */
  public CompletableFuture<OptionalInt> level() {
    return looked.thenApply(_ -> level);
  }

  /** It waits a little for the first look. */
  public CompletableFuture<Sighting> sighting() {
    return looked
        .copy()
        .completeOnTimeout(false, PATIENCE_MS, TimeUnit.MILLISECONDS)
        .thenApply(_ -> sighting);
  }
}
