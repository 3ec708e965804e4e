package dev.tidemark.coordinator.backup;

import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.InheritedKeys;
import dev.tidemark.core.catalog.RestoreLease;
import dev.tidemark.core.catalog.history.SavedCollection;
import dev.tidemark.core.planner.RestoreStep;
import dev.tidemark.model.FileName;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.store.LostObjectException;
import dev.tidemark.store.ObjectStore;
import dev.tidemark.store.StoreId;
import dev.tidemark.wire.Periodic;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/**
 * Restores one collection into a running cluster, by the {@link RestoreStep}s. It changes nothing
 * until it has read every object that it needs. If it fails or is killed after that, its {@link
 * RestoreLease} lapses, and the sweep deletes what it had copied.
 *
 * @param progress is told, from many threads, the size of each object that is copied
 */
public record CollectionRecovery(
    RemoteCatalog catalog, ObjectStore store, RestoreSource source, LongConsumer progress) {
  private static final long RENEWAL_MS = 5_000;
  private static final Duration POLL = Duration.ofMillis(100);

  /**
   * Other shards may have to move out of its way. And hours of copying should not be lost to
   * coordinators that are restarting.
   */
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  /** So many hold the planner up for a few milliseconds. */
  private static final int RECEIPTS_PER_STEP = 16_384;

  /**
   * Returns the collection's new id, once the catalog has it.
   *
   * @param image that {@code saved} is of, as it was at the Unix time {@code takenAtMs}
   * @param discards whether to give up the later changes that a drop has kept
   */
  public long restore(
      SavedCollection saved, String name, CatalogImage image, long takenAtMs, boolean discards)
      throws IOException {
    try (var _ = source instanceof StoreSource archive ? archive.hold(saved.objects()) : null) {
      return checkAndCopy(saved, name, image, takenAtMs, discards);
    }
  }

  private long checkAndCopy(
      SavedCollection saved, String name, CatalogImage image, long takenAtMs, boolean discards)
      throws IOException {
    CatalogImage live = catalog.image();
    long mark = live.provenance().store();
    Recovery.requireOwn(catalog, store, new StoreId(catalog.coordinators().group(), mark));
    catalog.upload(new RestoreStep.Check(name, saved), PATIENCE);
    // With the checkpoints that the caller may have left out on purpose.
    SavedCollection whole = SavedCollection.of(image, saved.name()).orElseThrow();
    var move = new MoveCheck(catalog, live, image, whole.state(), discards);
    move.requireNothingLost();
    Collection<List<StoredObject>> files =
        saved.objects().stream().collect(Collectors.groupingBy(StoredObject::file)).values();
    source.requireUndamaged(Transfers.run(files, this::isWhole));

    RestoreStep.Progress lease = catalog.take(new RestoreStep.Begin(name));
    move.requireNothingLost(); // Only now has the name left its cell, which may just have dropped
    // it.
    var names = new HashMap<String, String>();
    String run = HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong());
    SavedCollection renamed =
        saved.as(
            name,
            lease.id(),
            old ->
                names.computeIfAbsent(
                    old,
                    _ ->
                        new FileName(lease.id(), lease.uploadEpoch(), run + "r" + names.size())
                            .toString()));
    try (var renewals = Executors.newSingleThreadScheduledExecutor()) {
      Runnable renew = () -> isSearchable(name, lease.id());
      var _ = Periodic.schedule(renewals, renew, RENEWAL_MS, RENEWAL_MS, TimeUnit.MILLISECONDS);
      source.requireUndamaged(Transfers.run(files, objects -> copy(objects, names)));

      InheritedKeys.of(image, saved.state(), takenAtMs, System.currentTimeMillis(), lease.epochMs())
          .forEach(each -> inherit(name, lease.id(), each));
    }
    commit(renamed);
    move.finish();
    return lease.id();
  }

  private void inherit(String name, long id, InheritedKeys.Legacy legacy) {
    var left = new AtomicLong(legacy.receipts().get().count());
    legacy
        .receipts()
        .get()
        .gather(Gatherers.windowFixed(RECEIPTS_PER_STEP))
        .forEach(
            some ->
                catalog.take(
                    new RestoreStep.Inherit(
                        name,
                        new CatalogRecord.KeysInherited(id, legacy.formerId(), some),
                        left.getAndAdd(-some.size()))));
  }

  private boolean isWhole(List<StoredObject> objects) throws IOException {
    for (StoredObject object : objects) {
      if (!source.holds(object)) {
        return false;
      }
    }
    return true;
  }

  private boolean copy(List<StoredObject> objects, Map<String, String> names) throws IOException {
    try {
      source.copyFile(objects, store, Objects.requireNonNull(names.get(objects.getFirst().file())));
    } catch (LostObjectException _) {
      return false;
    }
    objects.forEach(object -> progress.accept(object.length()));
    return true;
  }

  private void commit(SavedCollection renamed) {
    try {
      catalog.upload(new RestoreStep.Commit(renamed), PATIENCE);
    } catch (TidemarkException e) {
      if (!e.code().leavesDoubt()) {
        throw e;
      }
      throw new TidemarkException(
          e.code(),
          "%s. The restore may have taken effect: run it again unless 'tidemark status' lists %s"
              .formatted(e.getMessage(), renamed.name()),
          e);
    }
  }

  /** Waits for the nodes to load a restored collection, and says whether they have. */
  public boolean awaitSearchable(String name, long id, Duration patience) {
    long deadline = System.nanoTime() + patience.toNanos();
    while (!isSearchable(name, id)) {
      if (System.nanoTime() - deadline > 0) {
        return false;
      }
      LockSupport.parkNanos(POLL.toNanos());
    }
    return true;
  }

  /** Asking renews the lease. If that has lapsed, the commit says so. */
  private boolean isSearchable(String name, long id) {
    try {
      return catalog.take(new RestoreStep.Renew(name, id)).searchable();
    } catch (TidemarkException _) {
      return false;
    }
  }
}
