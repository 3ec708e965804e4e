package dev.tidemark.coordinator.archive;

import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.store.ArchiveStore;
import java.io.IOException;

/** Gives a store an archive without running a cluster. */
public final class Snapshots {
  private Snapshots() {}

  /** Begins the store's next generation with this catalog. */
  public static void add(ArchiveStore store, long cluster, CatalogImage image, long timeMs)
      throws IOException {
    var generation = new Generation(ArchiveIndex.read(store).highestNumber() + 1, cluster, timeMs);
    var _ = store.put(generation.claimKey(), new byte[1], null);
    var _ = ArchivedSnapshot.write(store, generation, image, 0, timeMs);
  }
}
