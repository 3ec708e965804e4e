package dev.tidemark.core.catalog;

import dev.tidemark.core.protocol.CellId;
import dev.tidemark.core.protocol.CellReport;
import dev.tidemark.core.protocol.Cells;
import dev.tidemark.core.protocol.Lineage;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Which service a catalog is of. A service is known by the group number of the cluster that began
 * it. Clients name that number, and a cell joins only a first cell that has it.
 *
 * <ul>
 *   <li>A later cell has the identity of the first cell that admitted it, whatever is restored into
 *       it.
 *   <li>A copy keeps the identity of the new cluster that it fills, and knows of no other cell.
 *   <li>A first cell inherits an identity only through the old store, or from a cell that has
 *       survived. Either shows which numbers the service has used. Two restores that share neither
 *       could use the same numbers, so they are different services.
 * </ul>
 */
public final class ServiceIdentity {
  private ServiceIdentity() {}

  /** That of the cluster with this group number. It is 0 in a later cell that has yet to join. */
  public static long of(CatalogImage image, long group) {
    Provenance provenance = image.provenance();
    return Cells.serviceOf(cellsOf(image), provenance.ancestor(), provenance.replaces(), group);
  }

  /** The backup as it is restored as a copy into {@code live}, whose group is {@code own}. */
  public static CatalogImage copy(
      CatalogImage backup, Provenance.BackupId id, CatalogImage live, long own) {
    var provenance = Provenance.ofRestore(id);
    if (!CellDirectory.idOf(backup).isFirst()) {
      return backup.with(provenance);
    }
    Cells joined = cellsOf(live);
    if (joined == null) {
      return backup.with(null, provenance);
    }
    long service = of(live, own);
    if (service == of(backup, id.cluster())) {
      throw conflict(
          "cells of the backup's service have joined this cluster, so it cannot become a copy. Add --replace to put it in the old first cell's place");
    }
    var none =
        new Cells(
            CellId.FIRST, 0, List.of(), joined.forgotten(), List.of(), 0, Lineage.NONE.of(service));
    return backup.with(new CellDirectory.Image(none, Map.of()), provenance);
  }

  /**
   * The backup as it is restored into {@code live} in the place of the groups {@code old}.
   *
   * @param inherited the identity of the cluster that has the old store, if that is evicted
   */
  public static CatalogImage replacement(
      CatalogImage backup,
      Provenance.BackupId id,
      CatalogImage live,
      long own,
      List<Long> old,
      OptionalLong inherited) {
    CellId cell = CellDirectory.idOf(backup);
    if (!cell.name().equals(CellDirectory.idOf(live).name())) {
      throw conflict(
          "that is of cell %s. To replace it, give the new coordinators its --cell and --join"
              .formatted(cell.name()));
    }
    if (!cell.isFirst()) {
      return backup.with(Provenance.ofRestore(id));
    }
    long adopted = of(live, own);
    if (adopted != own && inherited.orElse(adopted) != adopted && !old.contains(adopted)) {
      throw conflict("cells of another service have joined this cluster. Correct their --join");
    }
    long service = adopted != own ? adopted : inherited.orElse(own);
    boolean inherits = service != own;
    var source =
        new Provenance.BackupId(
            id.cluster(),
            id.position(),
            id.takenAtMs(),
            inherits ? service : of(backup, id.cluster()),
            inherits ? List.of() : List.of(id.cluster()));
    CellDirectory.Image saved = backup.directory();
    if (saved == null && live.directory() != null) {
      saved = new CellDirectory.Image(new Cells(CellId.FIRST, 0, List.of()), Map.of());
    }
    return backup.with(
        saved == null
            ? null
            : new CellDirectory.Image(saved.cells().replacing(old).of(service), saved.homes()),
        Provenance.ofRestore(source));
  }

  /**
   * The identity that a first cell has once it admits the reporting cell.
   *
   * @throws TidemarkException if that is of another service, as after a wrong {@code --join}
   */
  public static long admitting(CellReport report, Catalog first, long own) {
    Cells cells = first.directory().cells().orElse(null);
    Provenance provenance = first.provenance();
    long service = Cells.serviceOf(cells, provenance.ancestor(), provenance.replaces(), own);
    long followed = report.following().group();
    long theirs = report.service() != 0 ? report.service() : followed;
    if (theirs == 0 || theirs == service || followed == own) {
      return service;
    }
    boolean isBlank =
        provenance.restoredFrom() == null
            && !first.hasHadCollections()
            && (cells == null || cells.all().isEmpty());
    if (isBlank) {
      return theirs;
    }
    if (service == own
        && (provenance.ancestor() == theirs || provenance.replaces().contains(theirs))) {
      // A list is numbered from its first cell's last restore.
      if (report.revision() >= first.floor()) {
        throw refusal(
            "this cell has seen a later restore than the one that filled that first cell. Correct --join, or check the clocks and restore again");
      }
      return theirs;
    }
    if (cells != null && cells.hasReplaced(followed)) {
      return service;
    }
    throw refusal(
        "this cell is of another service than the first cell at --join, which may be a copy. Correct --join, or restore its own first cell with --replace");
  }

  private static @Nullable Cells cellsOf(CatalogImage image) {
    return image.directory() == null ? null : image.directory().cells();
  }

  private static TidemarkException conflict(String message) {
    return new TidemarkException(ErrorCode.CONFLICT, message);
  }

  /** Not final, so a running cell goes on while a stranger has its first cell's addresses. */
  private static TidemarkException refusal(String message) {
    return new TidemarkException(ErrorCode.UNAVAILABLE, message);
  }
}
