package dev.tidemark.coordinator.backup;

import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.ServiceIdentity;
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
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Restores a backup into a new, running cluster: objects, then catalog. After a failure it can be
 * run again, and goes on from where it was.
 */
public final class Recovery {
  private final LiveCatalog catalog;
  private final ObjectStore store;
  private final BackupLocation backup;
  private final LongSupplier unixTimeMs;
  private final LongConsumer progress;

  /** {@code progress} is told, from many threads, the size of each object that is copied. */
  public Recovery(
      LiveCatalog catalog,
      ObjectStore store,
      BackupLocation backup,
      LongSupplier unixTimeMs,
      LongConsumer progress) {
    this.catalog = catalog;
    this.store = store;
    this.backup = backup;
    this.unixTimeMs = unixTimeMs;
    this.progress = progress;
  }

  /** Makes a copy, which takes nothing from the backup's cluster and none of its clients. */
  public Manifest copy() throws IOException {
    Manifest manifest = backup.manifest();
    long own = catalog.coordinators().group();
    CatalogImage live = requireFit(manifest, own);
    if (Succession.isShared(store, manifest, own)) {
      throw conflict(
          "another cluster has used this store, and a copy needs one of its own. To take the place of the backup's cluster, add --replace");
    }
    var source = new LiveCatalog.Source(manifest.coordinators(), false, List.of());
    catalog.check(
        ServiceIdentity.copy(manifest.catalog(), manifest.id(), live, own), base(), source);
    new RestoreNotes(store.tenancy(), own).add(manifest.coordinators().group(), base());
    forEachFile(manifest, this::put);
    catalog.restore(
        ServiceIdentity.copy(manifest.catalog(), manifest.id(), catalog.image(), own),
        base(),
        source);
    return manifest;
  }

  /**
   * Puts the backup in the place of its cluster, or of that one's heir. Whatever can be checked is
   * checked before that cluster is evicted.
   *
   * @param oldStore where that cluster has its files. It may be null if that is the new cluster's
   *     store, or if the operator vouches that the old cluster is stopped.
   */
  public Replaced replace(@Nullable ObjectStore oldStore, Evictor evictor) throws IOException {
    Manifest manifest = backup.manifest();
    long own = catalog.coordinators().group();
    CatalogImage live = requireFit(manifest, own);
    ObjectStore old = chooseOld(oldStore, manifest, own, evictor.assumeStopped());
    Succession succession = Succession.ASSUMED;
    if (old != null) {
      succession = Succession.in(old, manifest, own, base(), evictor.assumeStopped());
      new RestoreNotes(old.tenancy(), own).requireBelow(base(), live);
      evictor.requireLeases(old, succession.tenants());
    }
    var source =
        new LiveCatalog.Source(
            manifest.coordinators(), evictor.assumeStopped(), succession.tenants());
    catalog.check(placed(manifest, live, own, succession), base(), source);

    // The old cluster may be all that is left if the backup is damaged. In its own store it
    // deletes files that it does not know, so those are copied only once it is evicted.
    boolean isInPlace = store.equals(old);
    if (isInPlace) {
      forEachFile(manifest, this::has);
    } else {
      new RestoreNotes(store.tenancy(), own).add(manifest.coordinators().group(), base());
      forEachFile(manifest, this::put);
    }
    if (old != null) {
      succession = evict(old, manifest, own, succession, evictor);
    }
    if (isInPlace) {
      store.removeOthers(own);
      forEachFile(manifest, this::put);
    }
    CatalogImage placed = placed(manifest, catalog.image(), own, succession);
    catalog.restore(placed, base(), source);
    return new Replaced(manifest, !placed.provenance().replaces().isEmpty());
  }

  /**
   * What a replacement has restored.
   *
   * @param hasNewIdentity whether the old cluster's clients are strangers to it
   */
  public record Replaced(Manifest manifest, boolean hasNewIdentity) {}

  private @Nullable ObjectStore chooseOld(
      @Nullable ObjectStore given, Manifest manifest, long own, boolean assumeStopped)
      throws IOException {
    if (given != null && !given.tenancy().marked().contains(own)) {
      if (Succession.isShared(store, manifest, own)) {
        throw conflict(
            "another cluster has used the new cluster's store. Give the new cluster the old store, or an empty one");
      }
      return given;
    }
    if (given != null || Succession.isShared(store, manifest, own)) {
      return store;
    }
    if (!assumeStopped) {
      throw conflict(
          "the old cluster could go on acknowledging writes that nobody sees. Give its store as --old-store, so that it is evicted. If that store is gone, stop the cluster for good and add --assume-stopped");
    }
    return null;
  }

  /** It looks again after the wait, since another restore may have begun meanwhile. */
  private Succession evict(
      ObjectStore old, Manifest manifest, long own, Succession planned, Evictor evictor)
      throws IOException {
    evictor.evict(old, planned.tenants());
    new RestoreNotes(old.tenancy(), own).add(manifest.coordinators().group(), base());
    Succession found = Succession.in(old, manifest, own, base(), evictor.assumeStopped());
    if (!planned.tenants().containsAll(found.tenants())) {
      throw conflict("another cluster has begun to use the old store since this restore began");
    }
    return new Succession(planned.tenants(), found.service());
  }

  private static CatalogImage placed(
      Manifest manifest, CatalogImage live, long own, Succession succession) {
    List<Long> old =
        Stream.concat(Stream.of(manifest.coordinators().group()), succession.tenants().stream())
            .filter(group -> group != own && group != Coordinators.UNKNOWN.group())
            .toList();
    return ServiceIdentity.replacement(
        manifest.catalog(), manifest.id(), live, own, old, succession.service());
  }

  /** Returns the new cluster's catalog, if the backup can be restored into that cluster. */
  private CatalogImage requireFit(Manifest manifest, long own) throws IOException {
    if (manifest.only() != null) {
      throw conflict(
          "this is the backup of one collection. Restore it with --collection " + manifest.only());
    }
    if (unixTimeMs.getAsLong() < manifest.takenAtMs()) {
      throw conflict("this machine's clock is behind the time of the backup");
    }
    CatalogImage live = catalog.image();
    Optional<String> obstacle =
        Restore.obstacle(live, manifest.catalog(), base())
            .or(() -> RestoreRoom.obstacle(live, manifest.catalog()));
    if (obstacle.isPresent()) {
      throw conflict(obstacle.get());
    }
    requireOwn(catalog, store, new StoreId(own, live.provenance().store()));
    new RestoreNotes(store.tenancy(), own).requireBelow(base(), live);
    return live;
  }

  private long base() {
    return Restore.base(unixTimeMs.getAsLong());
  }

  private void forEachFile(Manifest manifest, Transfers.Transfer<List<StoredObject>> transfer)
      throws IOException {
    backup.requireUndamaged(
        Transfers.run(
            manifest.objects().stream().collect(Collectors.groupingBy(StoredObject::file)).values(),
            transfer));
  }

  private static TidemarkException conflict(String message) {
    return new TidemarkException(ErrorCode.CONFLICT, message);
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
