package dev.tidemark.coordinator.backup;

import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.CellDirectory;
import dev.tidemark.core.protocol.Coordinators;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.store.ObjectStore;
import dev.tidemark.store.Tenancy;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a restore takes from other clusters: a store, or the first cell's place. It takes neither
 * from one that may be running. A later cell's place is for the first cell to give.
 */
record Succession(LiveCatalog catalog, long cluster, ObjectStore store, boolean assumeStopped) {
  /** The other cells will leave the old first cell, which would go on by itself. */
  void requireFirstCellsPlace(CatalogImage live, Manifest manifest, List<Coordinators> heirs) {
    oldFirstCells(live, manifest, heirs).forEach(old -> requireStopped(old, "the old first cell"));
  }

  /**
   * Keeps the backup's other cells from opening an old first cell that comes back. One that is only
   * assumed to be stopped may be the live one beside a trial copy, so its cells are left alone.
   */
  void takeFirstCellsPlace(CatalogImage live, Manifest manifest, List<Coordinators> heirs) {
    requireFirstCellsPlace(live, manifest, heirs);
    List<Coordinators> old = oldFirstCells(live, manifest, heirs);
    CellDirectory.Image directory = manifest.catalog().directory();
    if (assumeStopped || old.isEmpty() || directory == null) {
      return;
    }
    catalog.warnOff(
        directory.cells().all().stream()
            .filter(cell -> !cell.id().isFirst())
            .flatMap(cell -> cell.coordinators().addresses().stream())
            .toList(),
        old.stream().map(Coordinators::group).toList());
    requireFirstCellsPlace(live, manifest, heirs); // One may have been opened meanwhile.
  }

  private List<Coordinators> oldFirstCells(
      CatalogImage live, Manifest manifest, List<Coordinators> heirs) {
    CatalogImage backup = manifest.catalog();
    return CellDirectory.idOf(backup).isFirst() && (hasOtherCells(backup) || hasOtherCells(live))
        ? Stream.concat(Stream.of(manifest.coordinators()), heirs.stream())
            .filter(old -> old.group() != cluster)
            .toList()
        : List.of();
  }

  private static boolean hasOtherCells(CatalogImage image) {
    CellDirectory.Image directory = image.directory();
    return directory != null && directory.cells().all().size() > 1;
  }

  /**
   * The clusters that the store must be taken from, which are stopped. Two clusters with the same
   * files would each delete what the other still needs. It changes nothing.
   */
  Set<Long> tenants(Manifest manifest) throws IOException {
    requireNoOtherClaim();
    Tenancy tenancy = store.tenancy();
    var tenants = new TreeSet<>(tenancy.marked());
    long source = manifest.coordinators().group();
    // One of an earlier release has no mark, and is known only by files that no restore put here.
    if (!tenancy.hasRestoreOf(source)
        && store.hasAnyOf(
            manifest.objects().stream().map(StoredObject::file).collect(Collectors.toSet()))) {
      tenants.add(source);
    }
    tenants.remove(cluster);
    requireStopped(tenants);
    return tenants;
  }

  /** Keeps them from coming back. One that has started since the last look has not seen that. */
  void evict(Set<Long> tenants) throws IOException {
    if (!tenants.isEmpty()) {
      awaitRenewals();
      requireNoOtherClaim();
      requireStopped(tenants);
    }
    for (long tenant : tenants) {
      store.tenancy().evict(tenant);
    }
    requireStopped(tenants);
    store.removeOtherMarks(cluster);
  }

  private void requireStopped(Set<Long> tenants) throws IOException {
    for (long tenant : tenants) {
      requireStopped(
          new Coordinators(tenant, store.tenancy().addresses(tenant)),
          "the cluster that had this store");
    }
  }

  private void requireStopped(Coordinators old, String who) {
    if (!assumeStopped && !catalog.isStopped(old)) {
      throw new TidemarkException(ErrorCode.CONFLICT, old.whyNotReplaced(who));
    }
  }

  /** A worker that runs soon renews its cluster's claim. */
  private static void awaitRenewals() throws InterruptedIOException {
    try {
      Thread.sleep(ObjectStore.CLAIM_PERIOD.multipliedBy(2));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  private void requireNoOtherClaim() throws IOException {
    List<String> claims = store.otherClaims(cluster);
    if (!claims.isEmpty()) {
      throw new TidemarkException(
          ErrorCode.CONFLICT,
          "another cluster has used this store. Give the new cluster a store of its own or, if the other is stopped for good, delete "
              + claims
              + " from the store");
    }
  }
}
