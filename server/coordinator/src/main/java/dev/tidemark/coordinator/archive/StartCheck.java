package dev.tidemark.coordinator.archive;

import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.Provenance;
import dev.tidemark.core.catalog.history.Restore;
import dev.tidemark.store.ArchiveStore;
import java.io.IOException;
import java.util.List;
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

  /** It has changes that the catalog lacks, and cannot give them back, for this reason. */
  public record Lost(String why) implements Finding {}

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
    ArchivedState latest;
    try {
      latest =
          new ArchiveReader(store).read(new ArchiveReader.Wanted(Long.MAX_VALUE, cluster, false));
    } catch (DamagedArchiveException e) {
      LOG.debug("The group cannot catch up", e);
      return new Lost("the archive is damaged");
    }
    if (!Provenance.continues(latest.image(), confirmed.get())) {
      return new Lost("the disks may have changes that the archive lacks");
    }
    return new Behind(latest.image(), latest.timeMs());
  }

  private static boolean showsLoss(
      ArchiveStore store, long cluster, Supplier<CatalogImage> confirmed) throws IOException {
    ArchiveIndex own = ArchiveIndex.read(store).only(each -> each.cluster() == cluster);
    if (own.snapshots().isEmpty()) {
      return false;
    }
    ArchivedSnapshot last = own.snapshots().getLast();
    List<LogPart> log = LogPart.beyond(store, last.generation(), last.position());
    long end = log.isEmpty() ? last.position() : log.getLast().to();
    try {
      return last.head(store).showsLossOf(confirmed.get(), end);
    } catch (DamagedArchiveException e) {
      LOG.warn("The log is compared with the archive only by length, since {}", e.getMessage());
      CatalogImage catalog = confirmed.get();
      return catalog.position() < end
          && catalog.provenance().unbrokenSince() < Restore.base(last.timeMs());
    }
  }
}
