package dev.tidemark.coordinator.backup;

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

/** How a restore takes a store from other clusters. It takes none from one that may be running. */
record Succession(LiveCatalog catalog, long cluster, ObjectStore store, boolean assumeStopped) {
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

  void requireStopped(Set<Long> tenants) throws IOException {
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
