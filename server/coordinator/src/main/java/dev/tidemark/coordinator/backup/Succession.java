package dev.tidemark.coordinator.backup;

import dev.tidemark.coordinator.archive.ArchiveReader;
import dev.tidemark.coordinator.cells.Eviction;
import dev.tidemark.core.protocol.Coordinators;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.store.ObjectStore;
import dev.tidemark.store.Tenancy;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * How a restore takes a store from other clusters. It takes none from one that may be running.
 *
 * @param archived where each cluster's archive ended when the restore began
 */
record Succession(
    LiveCatalog catalog,
    long cluster,
    ObjectStore store,
    boolean assumeStopped,
    Map<Long, String> archived) {

  static Succession begin(
      LiveCatalog catalog, long cluster, ObjectStore store, boolean assumeStopped)
      throws IOException {
    Map<Long, String> archived = new ArchiveReader(store.archive()).lastFiles();
    return new Succession(catalog, cluster, store, assumeStopped, archived);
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

  /** Keeps them from coming back, if their workers have stopped too. */
  void evict(Set<Long> tenants) throws IOException {
    if (!tenants.isEmpty()) {
      awaitSignsOfLife();
      requireNoOtherClaim();
      requireStopped(tenants);
    }
    leaveNotes(tenants);
    store.removeOtherMarks(cluster);
  }

  /** Keeps their coordinators from coming back. Their nodes and workers may run on. */
  void evictInPlace(Set<Long> tenants) throws IOException {
    for (long tenant : tenants) {
      if (!catalog.isStopped(coordinatorsOf(tenant))) {
        awaitSignsOfLife();
        requireStopped(tenants);
        break;
      }
    }
    leaveNotes(tenants);
  }

  /** One that has started or woken since the last look has not seen its note. */
  private void leaveNotes(Set<Long> tenants) throws IOException {
    requireNothingArchived(tenants);
    for (long tenant : tenants) {
      store.tenancy().evict(tenant);
    }
    requireStopped(tenants);
    requireNothingArchived(tenants);
  }

  /** Coordinators that this command cannot reach still show in the store that they take writes. */
  private void requireNothingArchived(Set<Long> tenants) throws IOException {
    Map<Long, String> now = new ArchiveReader(store.archive()).lastFiles();
    if (tenants.stream().anyMatch(each -> !Objects.equals(now.get(each), archived.get(each)))) {
      throw new TidemarkException(
          ErrorCode.CONFLICT,
          "the cluster that had this store has added to its archive since this restore began. Stop its coordinators, and run this again");
    }
  }

  void requireStopped(Set<Long> tenants) throws IOException {
    for (long tenant : tenants) {
      requireStopped(coordinatorsOf(tenant), "the cluster that had this store");
    }
  }

  private Coordinators coordinatorsOf(long tenant) throws IOException {
    return new Coordinators(tenant, store.tenancy().addresses(tenant));
  }

  private void requireStopped(Coordinators old, String who) {
    if (!assumeStopped && !catalog.isStopped(old)) {
      throw new TidemarkException(ErrorCode.CONFLICT, old.whyNotReplaced(who));
    }
    if (assumeStopped && catalog.answers(old)) {
      throw new TidemarkException(
          ErrorCode.CONFLICT,
          "%s still answers among %s. Stop its coordinators first".formatted(who, old.addresses()));
    }
  }

  /**
   * A worker that runs soon renews its cluster's claim. A coordinator that is paused for this long
   * looks for its note when it wakes, as {@link Eviction} says.
   */
  private static void awaitSignsOfLife() throws InterruptedIOException {
    try {
      Thread.sleep(Eviction.SILENCE);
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
