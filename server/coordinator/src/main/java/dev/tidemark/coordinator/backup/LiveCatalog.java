package dev.tidemark.coordinator.backup;

import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.history.Restore;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Cells;
import dev.tidemark.core.protocol.Coordinators;
import dev.tidemark.wire.ArchiveEnd;
import java.util.List;
import java.util.Optional;

/** The catalog of a running cluster, as backup and restore need it. */
public interface LiveCatalog {
  /** The catalog with every change that was saved before this call. */
  CatalogImage image();

  /**
   * The cluster that a backup was taken of.
   *
   * @param assumeStopped whether the operator vouches that whatever is replaced takes no calls
   * @param onlyReserves whether to stop once the first cell has given this cluster that one's place
   */
  record Source(Coordinators coordinators, boolean assumeStopped, boolean onlyReserves) {
    public Source(Coordinators coordinators, boolean assumeStopped) {
      this(coordinators, assumeStopped, false);
    }
  }

  /** Its own. Their group is the number under which the cluster claims a store. */
  Coordinators coordinators();

  /** Keeps files from being deleted, for a while or until the next leader. */
  void hold(Call.HoldFiles files);

  /** Whether another cluster is known to be stopped. */
  boolean isStopped(Coordinators other);

  /** Whether another cluster is seen to run. A silent one neither answers nor is stopped. */
  boolean answers(Coordinators other);

  /**
   * Has another cluster put in its log that these groups are the first cell no more.
   *
   * @return its list of cells, or nothing if it is not known to have done so
   */
  Optional<Cells> tell(Coordinators cell, List<Long> oldFirstCells);

  /** Whether its nodes and workers find notes of that group in their store. */
  boolean findsNotesOf(long group);

  /** What the nodes and workers that reach it were last told of their archive. */
  List<ArchiveEnd> archiveEnds();

  /** Makes the backup the catalog, as {@link Restore#into} describes, or throws. */
  void restore(CatalogImage backup, long base, Source source);
}
