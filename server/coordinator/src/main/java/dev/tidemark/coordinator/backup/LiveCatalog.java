package dev.tidemark.coordinator.backup;

import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.CellDirectory;
import dev.tidemark.core.catalog.history.Restore;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Coordinators;
import dev.tidemark.wire.ArchiveEnd;
import java.util.List;

/** The catalog of a running cluster, as backup and restore need it. */
public interface LiveCatalog {
  /** The catalog with every change that was saved before this call. */
  CatalogImage image();

  /**
   * The cluster that a backup was taken of.
   *
   * @param assumeStopped whether the operator vouches that whatever is replaced takes no calls
   * @param onlyChecks whether to stop before anything is changed
   * @param evicted the groups that are evicted before the restore is made
   */
  record Source(
      Coordinators coordinators, boolean assumeStopped, boolean onlyChecks, List<Long> evicted) {
    public Source(Coordinators coordinators, boolean assumeStopped, List<Long> evicted) {
      this(coordinators, assumeStopped, false, evicted);
    }
  }

  /** Its own. Their group is the number under which the cluster claims a store. */
  Coordinators coordinators();

  /** Keeps files from being deleted, for a while or until the next leader. */
  void hold(Call.HoldFiles files);

  /** Whether its nodes and workers find notes of that group in their store. */
  boolean findsNotesOf(long group);

  /** What the nodes and workers that reach it were last told of their archive. */
  List<ArchiveEnd> archiveEnds();

  /** Makes the backup the catalog, as {@link Restore#into} describes, or throws. */
  void restore(CatalogImage backup, long base, Source source);

  /** Throws if the first cell would refuse that restore into a later cell. It changes nothing. */
  default void check(CatalogImage backup, long base, Source source) {
    if (!CellDirectory.idOf(backup).isFirst()) {
      restore(
          backup,
          base,
          new Source(source.coordinators(), source.assumeStopped(), true, source.evicted()));
    }
  }
}
