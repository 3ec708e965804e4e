package dev.tidemark.coordinator.archive;

import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.Provenance;
import dev.tidemark.store.ArchiveStore;
import java.io.IOException;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the catalog with the archive when a majority has restarted, before anything is planned.
 * Members check only each other's disks, which may all be older copies. They would go on without
 * acknowledged writes that the archive still has ({@code StartCheckTest}).
 */
public final class StartCheck {
  private static final Logger LOG = LoggerFactory.getLogger(StartCheck.class);

  /** What the archive says of the catalog. */
  public sealed interface Finding {}

  /** It shows no change that the catalog lacks. */
  public record NoLoss() implements Finding {}

  /** It has all that the catalog has, and more. */
  public record Behind(CatalogImage archived, long timeMs) implements Finding {}

  /** It has changes that the catalog lacks, but is damaged or lacks some of the catalog's. */
  public record Lost() implements Finding {}

  private StartCheck() {}

  /**
   * Reads the archive, and changes nothing.
   *
   * @param confirmed gives the catalog with all that was committed before it was asked. It is asked
   *     after the archive, which a sound log is thus never behind.
   */
  static Finding run(ArchiveStore store, long cluster, Supplier<CatalogImage> confirmed)
      throws IOException {
    if (!showsLoss(store, cluster, confirmed)) {
      return new NoLoss();
    }
    try {
      ArchivedState latest =
          new ArchiveReader(store).read(new ArchiveReader.Wanted(Long.MAX_VALUE, cluster, false));
      if (Provenance.continues(latest.image(), confirmed.get())) {
        return new Behind(latest.image(), latest.timeMs());
      }
    } catch (DamagedArchiveException e) {
      LOG.warn("The group cannot catch up from the archive: {}", e.getMessage());
    }
    return new Lost();
  }

  private static boolean showsLoss(
      ArchiveStore store, long cluster, Supplier<CatalogImage> confirmed) throws IOException {
    ArchiveIndex own = ArchiveIndex.read(store).only(each -> each.cluster() == cluster);
    if (own.snapshots().isEmpty()) {
      return false;
    }
    try {
      ArchivedSnapshot.Head head = own.snapshots().getLast().head(store);
      long end = own.end(store).position();
      return head.showsLossOf(confirmed.get(), end);
    } catch (DamagedArchiveException e) {
      LOG.warn("The log cannot be compared with the archive, since {}", e.getMessage());
      return false;
    }
  }
}
