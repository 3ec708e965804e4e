package dev.tidemark.worker;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.store.ObjectStore;
import dev.tidemark.store.StoreId;
import dev.tidemark.wire.CoordinatorLink;
import dev.tidemark.wire.Wire;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Makes sure that this worker's store is the cluster's, and lets other clusters know.
 *
 * <p>The first worker leaves a random <em>mark</em> in its store, and the catalog records it. No
 * place without that mark is used from then on. A bare mount point would otherwise take uploads
 * that vanish when the volume is mounted (StoreClaimTest).
 *
 * <p>A <em>claim</em> says that the cluster is not gone, and is renewed if it is deleted. Clusters
 * that were given one store by mistake thus spare each other's files, which look just like
 * abandoned uploads.
 */
final class StoreClaim implements AutoCloseable {
  private static final long RETRY_MS = 100;

  /**
   * How long an upload waits for the mark, which a worker that has just started must first learn.
   */
  private static final long MARK_MS = 2_000;

  private final ObjectStore store;
  private final Wire wire;
  private final CatalogClient catalog;
  private final CoordinatorLink link;
  private final Mounts mounts;
  private final StoreStamp stamp;
  private final long proposed = new SecureRandom().nextLong(1, Long.MAX_VALUE);
  private final CompletableFuture<Long> mark = new CompletableFuture<>();
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(Threads.named("claim"));
  private volatile boolean claimed;
  private volatile @Nullable String trouble = "has yet to claim the store";
  private volatile List<String> others = List.of();

  /** The coordinators' addresses, at which a restore into this store looks for the cluster. */
  private List<String> recorded = List.of();

  private long markedInTerm;
  private final long startedMs;
  private long listingDueMs;

  /** Confines the store at once, and claims it in the background. */
  StoreClaim(
      ObjectStore store, Wire wire, CatalogClient catalog, CoordinatorLink link, Mounts mounts) {
    this.mounts = mounts;
    this.link = link;
    this.store = store;
    this.wire = wire;
    this.catalog = catalog;
    startedMs = wire.nowMs();
    listingDueMs = startedMs;
    stamp = new StoreStamp(store.tenancy(), wire, catalog);
    store.confineTo(this::awaitId);
    store.confineToCopyInUse(stamp::requireInUse);
    thread.execute(this::round);
  }

  private StoreId awaitId() throws IOException {
    try {
      return new StoreId(wire.cluster(), mark.get(MARK_MS, TimeUnit.MILLISECONDS));
    } catch (ExecutionException | TimeoutException e) {
      throw new IOException("this worker " + trouble, e);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  private void round() {
    long pauseMs = RETRY_MS;
    if (wire.cluster() != Wire.NO_CLUSTER) {
      try {
        claim();
        trouble = null;
        claimed = true;
        pauseMs = ObjectStore.CLAIM_PERIOD.toMillis();
      } catch (TidemarkException e) {
        trouble = "has yet to hear which store is the cluster's: " + e.getMessage();
      } catch (IOException | RuntimeException e) {
        trouble = "cannot use the store: " + e.getMessage();
        pauseMs = 10 * RETRY_MS;
      }
    }
    var _ = thread.schedule(this::round, pauseMs, TimeUnit.MILLISECONDS);
  }

  private void claim() throws IOException {
    if (!mark.isDone()) {
      markedInTerm = link.term();
      Call.Store known = catalog.call(new Call.WhichStore(0));
      if (known.mark() == 0 && known.used()) {
        requireOldStore();
      }
      mark.complete(known.mark() != 0 ? known.mark() : markStore());
    }
    if (!claimed) {
      store.claim(wire.cluster()); // It shows that this worker can write.
      stamp.requireLatest();
    }
    // A restore into this store wants the claim gone, and the mark left to say whom to evict.
    store.renewClaim(wire.cluster());
    List<String> addresses = link.members();
    if (!addresses.equals(recorded)) {
      store.tenancy().addAddresses(wire.cluster(), addresses);
      recorded = addresses;
    }
    // A group that has lost its whole log has lost the mark, and no node could learn its store.
    long term = link.term();
    if (term != markedInTerm) {
      var _ = catalog.call(new Call.WhichStore(awaitId().mark()));
      markedInTerm = term;
    }
    lookForOthers();
  }

  /**
   * Only a warning rests on this, so the listings thin out as the worker ages. A cluster that comes
   * later warns at once itself, and each sweep looks afresh.
   */
  private void lookForOthers() throws IOException {
    List<String> known = others;
    if (wire.nowMs() >= listingDueMs || (!known.isEmpty() && !store.hasNote(known.getFirst()))) {
      var _ = isShared();
      long ageMs = wire.nowMs() - startedMs;
      listingDueMs = wire.nowMs() + Math.min(ageMs, ObjectStore.LISTING_PERIOD.toMillis());
    }
  }

  /**
   * A cluster of an earlier release has files and no mark, and its store is where those are. Its
   * claim proves nothing, since 0.4.0 left one on any mount point. Another cluster may have been
   * restored from its files, which it would delete even if it now uses none (StoreClaimTest).
   */
  private void requireOldStore() throws IOException {
    if (store.isTakenOver(wire.cluster())) {
      throw new IOException(
          "another cluster has taken it over. Correct --store. If no other cluster uses this one's files, create %s, empty"
              .formatted(ObjectStore.claimKey(wire.cluster())));
    }
    var files = new HashSet<String>();
    for (List<String> batch : catalog.collections()) {
      catalog.objectsInUse(batch).values().stream()
          .flatMap(List::stream)
          .forEach(object -> files.add(object.file()));
    }
    if (!files.isEmpty() && !store.hasAnyOf(files)) {
      throw new IOException(
          "it has none of the cluster's files. Mount its volume, or correct --store");
    }
  }

  /** A new cluster has no mark to miss, and its files would vanish under the mount. */
  private void requireMounted() throws IOException {
    Optional<Path> directory = store.directory();
    Optional<Path> bare = directory.isEmpty() ? directory : mounts.missingAbove(directory.get());
    if (bare.isPresent()) {
      throw new IOException(
          "%s declares a volume at %s, which is not mounted. Mount it and restart the workers and nodes, or correct --store"
              .formatted(mounts.declared(), bare.get()));
    }
  }

  private long markStore() throws IOException {
    requireMounted();
    var own = new StoreId(wire.cluster(), proposed);
    store.mark(own);
    long first = catalog.call(new Call.WhichStore(proposed)).mark();
    if (first != proposed) {
      store.removeMark(own);
    }
    return first;
  }

  /** Why this worker has yet to show that it can write and list the cluster's store. */
  Optional<String> whyUnclaimed() {
    return claimed ? Optional.empty() : Optional.ofNullable(trouble);
  }

  /**
   * Looks whether another cluster may have files here. Its claim may have been deleted in error.
   */
  boolean isShared() throws IOException {
    List<String> claims = store.otherClaims(wire.cluster());
    List<String> found = claims.isEmpty() ? store.otherMarks(wire.cluster()) : claims;
    others = found;
    return !found.isEmpty();
  }

  /** Throws if another copy of the store has been written since this one was taken. */
  void requireLatestStamp() throws IOException {
    var _ = stamp.held();
  }

  /** See {@link StoreStamp#findStrays}. */
  void findStrayStamps() throws IOException {
    stamp.findStrays();
  }

  Optional<String> warning() {
    String failure = trouble;
    if (claimed && failure != null) {
      return Optional.of(failure);
    }
    List<String> known = others;
    return known.isEmpty()
        ? stamp.warning()
        : Optional.of(
            "another cluster has used this store, so only files that this one named are swept; if it is gone for good, delete "
                + known
                + " from the store");
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }
}
