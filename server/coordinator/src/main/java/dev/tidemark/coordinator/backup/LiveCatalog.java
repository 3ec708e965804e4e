package dev.tidemark.coordinator.backup;

import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.Restore;
import dev.tidemark.core.protocol.Coordinators;
import java.util.List;

/** The catalog of a running cluster, as backup and restore need it. */
public interface LiveCatalog {
  /** The catalog with every change that was saved before this call. */
  CatalogImage image();

  /**
   * The cluster that a backup was taken of.
   *
   * @param assumeStopped whether the operator vouches that whatever is replaced takes no calls
   */
  record Source(Coordinators coordinators, boolean assumeStopped) {}

  /** Its own. Their group is the number under which the cluster claims a store. */
  Coordinators coordinators();

  /** Whether another cluster is known to be stopped. */
  boolean isStopped(Coordinators other);

  /** Tells the coordinators at those addresses that these groups are the first cell no more. */
  void warnOff(List<String> addresses, List<Long> oldFirstCells);

  /** Whether its nodes and workers find notes of that group in their store. */
  boolean findsNotesOf(long group);

  /** Makes the backup the catalog, as {@link Restore#into} describes, or throws. */
  void restore(CatalogImage backup, long base, Source source);
}
