package dev.tidemark.coordinator.backup;

import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.store.ObjectStore;
import dev.tidemark.store.Tenancy;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/**
 * Stops clusters for good, through their store and without reaching them. A leader acknowledges
 * writes only under a lease, which a look for an eviction note begins. So once the note has been
 * there for a whole lease, none does, whether it is dead, paused or cut off.
 *
 * @param assumeStopped the operator's word for a cluster that has recorded no lease
 * @param progress is told of the wait, in a sentence
 */
public record Evictor(boolean assumeStopped, Consumer<String> progress) {
  /**
   * A cluster without a lease looks for the note every few seconds, and after any pause of this
   * length. That does not stop one that cannot reach the store.
   */
  private static final Duration WITHOUT_LEASE = ObjectStore.CLAIM_PERIOD.multipliedBy(2);

  /** Throws unless {@link #evict} may go ahead. It changes nothing. */
  void requireLeases(ObjectStore store, Collection<Long> clusters) throws IOException {
    for (long cluster : unsettled(store.tenancy(), clusters)) {
      if (!assumeStopped && store.tenancy().lease(cluster).isEmpty()) {
        throw new TidemarkException(
            ErrorCode.CONFLICT,
            "cluster %x has recorded no lease in its store, as before the upgrade to 0.7.0 is finalized, so it could go on acknowledging writes that nobody sees. Stop its coordinators for good, and add --assume-stopped"
                .formatted(cluster));
      }
    }
  }

  /** Returns once none of them acknowledges a write any more. It cannot be undone. */
  public void evict(ObjectStore store, Collection<Long> clusters) throws IOException {
    requireLeases(store, clusters);
    Tenancy tenancy = store.tenancy();
    var leases = new ArrayList<Duration>();
    for (long cluster : unsettled(tenancy, clusters)) {
      tenancy.evict(cluster);
      // Read after the note is written, since a coordinator may just have lengthened it.
      leases.add(tenancy.lease(cluster).orElse(WITHOUT_LEASE));
    }
    Duration longest = leases.stream().max(Comparator.naturalOrder()).orElse(Duration.ZERO);
    if (longest.isPositive()) {
      progress.accept(
          "The old cluster is evicted. Waiting %d s until it can acknowledge no more writes."
              .formatted(Math.ceilDiv(longest.toMillis(), 1_000)));
      try {
        Thread.sleep(longest);
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException();
      }
    }
  }

  /**
   * Evicts a cluster that is only known to have had the store once. A restore may have given the
   * store to another since, or have replaced the cluster from another store, which is refused.
   */
  public void evictWithHeirs(ObjectStore store, long cluster) throws IOException {
    var _ = new RestoreNotes(store.tenancy(), cluster).endHere(assumeStopped);
    var clusters = new ArrayList<>(List.of(cluster));
    List<Long> marked = store.tenancy().marked();
    if (!marked.contains(cluster)) {
      clusters.addAll(marked);
    }
    evict(store, clusters);
  }

  /** A restore takes a cluster's mark only after the wait, which a note alone does not show. */
  private static List<Long> unsettled(Tenancy tenancy, Collection<Long> clusters)
      throws IOException {
    List<Long> marked = tenancy.marked();
    var left = new ArrayList<Long>();
    for (long cluster : clusters) {
      if (marked.contains(cluster) || !tenancy.isEvicted(cluster)) {
        left.add(cluster);
      }
    }
    return left;
  }
}
