package dev.tidemark.coordinator.backup;

import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.history.Restore;
import dev.tidemark.core.planner.memory.RestoreRoom;
import dev.tidemark.core.protocol.Coordinators;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.store.LostObjectException;
import dev.tidemark.store.ObjectStore;
import dev.tidemark.store.StoreId;
import dev.tidemark.store.TemporaryFile;
import java.io.IOException;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/** Restores a backup into a new, running cluster: objects, then catalog. */
public final class Recovery {
  private final ObjectStore store;
  private final BackupLocation backup;
  private final LongConsumer progress;

  private Recovery(ObjectStore store, BackupLocation backup, LongConsumer progress) {
    this.store = store;
    this.backup = backup;
    this.progress = progress;
  }

  /**
   * Restores the backup in {@code from}. After a failure it can be run again, and goes on from
   * where it was.
   *
   * @param assumeStopped whether the operator vouches that whatever it replaces takes no calls
   * @param progress is told, from many threads, the size of each object that is copied
   */
  public static Manifest restore(
      LiveCatalog catalog,
      ObjectStore store,
      BackupLocation from,
      boolean assumeStopped,
      LongSupplier unixTimeMs,
      LongConsumer progress)
      throws IOException {
    Manifest manifest = from.manifest();
    if (manifest.only() != null) {
      throw new TidemarkException(
          ErrorCode.CONFLICT,
          "this is the backup of one collection. Restore it with --collection " + manifest.only());
    }
    if (unixTimeMs.getAsLong() < manifest.takenAtMs()) {
      throw new TidemarkException(
          ErrorCode.CONFLICT, "this machine's clock is behind the time of the backup");
    }
    CatalogImage live = catalog.image();
    Optional<String> obstacle =
        Restore.obstacle(live, manifest.catalog(), Restore.base(unixTimeMs.getAsLong()))
            .or(() -> RestoreRoom.obstacle(live, manifest.catalog()));
    if (obstacle.isPresent()) {
      throw new TidemarkException(ErrorCode.CONFLICT, obstacle.get());
    }
    Coordinators own = catalog.coordinators();
    long cluster = own.group();
    requireOwn(catalog, store, new StoreId(cluster, live.provenance().store()));
    var earlier = new EarlierRestores(from, store.tenancy(), own, manifest.coordinators().group());
    long base = Restore.base(unixTimeMs.getAsLong());
    earlier.requireBelow(base, live);
    var succession = Succession.begin(catalog, cluster, store, assumeStopped);
    var place =
        new FirstCellsPlace(catalog, cluster, base, manifest, earlier.heirs(), assumeStopped);
    place.require(live);
    Set<Long> tenants = succession.tenants(manifest);
    Collection<List<StoredObject>> files =
        manifest.objects().stream().collect(Collectors.groupingBy(StoredObject::file)).values();
    var recovery = new Recovery(store, from, progress);
    if (!tenants.isEmpty()) {
      // The old cluster may be all that is left if the backup is damaged.
      from.requireUndamaged(Transfers.run(files, recovery::has));
    }
    earlier.noteInBackup(base); // Its volume may be full, so this comes before anything is taken.
    succession.evict(tenants);
    earlier.noteInStore(base);
    from.requireUndamaged(Transfers.run(files, recovery::put));
    CatalogImage placed = place.take(catalog.image(), tenants);
    catalog.restore(
        placed,
        Math.max(base, Restore.base(unixTimeMs.getAsLong())),
        new LiveCatalog.Source(manifest.coordinators(), assumeStopped));
    // Copying took time, and the leader has a clock too.
    earlier.noteOutcome(catalog.image().floor());
    return manifest;
  }

  /** The catalog would otherwise name files that its nodes cannot find, and take no second try. */
  static void requireOwn(LiveCatalog catalog, ObjectStore store, StoreId id) throws IOException {
    if (id.mark() == 0) {
      throw new TidemarkException(
          ErrorCode.CONFLICT,
          "the cluster has no store yet. Start a worker, and run this again once it is ready");
    }
    if (!store.hasMark(id)) {
      throw new TidemarkException(
          ErrorCode.CONFLICT,
          "that is not the new cluster's store, which has the file %s. Give --store as its workers have it"
              .formatted(id.key()));
    }
    store.confineTo(() -> id);
    if (!store.tenancy().probe(catalog::findsNotesOf)) {
      throw new TidemarkException(
          ErrorCode.CONFLICT,
          "that is a copy of the new cluster's store: most of its nodes and workers use another place. Give them all, and this command, the same --store");
    }
  }

  /** Whether the backup or the store has each of one file's objects. It changes nothing. */
  private boolean has(List<StoredObject> objects) throws IOException {
    for (StoredObject object : objects) {
      if (!backup.holds(object) && lossOf(object).isPresent()) {
        return false;
      }
    }
    return true;
  }

  private Optional<LostObjectException.Reason> lossOf(StoredObject object) throws IOException {
    try {
      store.verify(object);
      return Optional.empty();
    } catch (LostObjectException e) {
      return Optional.of(e.reason());
    }
  }

  /** Puts one file's objects in the store, unless they are there. False if the backup lacks one. */
  private boolean put(List<StoredObject> objects) throws IOException {
    var lost = new HashMap<StoredObject, LostObjectException.Reason>();
    for (StoredObject object : objects) {
      lossOf(object).ifPresent(reason -> lost.put(object, reason));
      if (lost.containsKey(object) && !backup.holds(object)) {
        return false;
      }
    }
    if (Collections.frequency(lost.values(), LostObjectException.Reason.MISSING)
        == objects.size()) {
      backup.copyFile(objects, store, objects.getFirst().file());
    } else {
      for (StoredObject object : lost.keySet()) {
        try (var copy = new TemporaryFile()) {
          backup.download(object, copy.path());
          store.restore(object, copy.path());
        }
      }
    }
    lost.keySet().forEach(object -> progress.accept(object.length()));
    return true;
  }
}
