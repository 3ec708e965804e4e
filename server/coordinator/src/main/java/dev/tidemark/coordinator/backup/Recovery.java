package dev.tidemark.coordinator.backup;

import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.Provenance;
import dev.tidemark.core.catalog.Restore;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.store.LostObjectException;
import dev.tidemark.store.ObjectStore;
import dev.tidemark.store.Payload;
import dev.tidemark.store.StoreId;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/** Restores a backup into a new, running cluster: objects, then catalog. */
public final class Recovery {
  private final ObjectStore store;
  private final BackupDirectory directory;
  private final LongConsumer progress;

  private Recovery(ObjectStore store, BackupDirectory directory, LongConsumer progress) {
    this.store = store;
    this.directory = directory;
    this.progress = progress;
  }

  /**
   * Restores the backup in {@code from}. After a failure it can be run again, and goes on from
   * where it was.
   *
   * @param progress is told, from many threads, the size of each object that is copied
   */
  public static Manifest restore(
      LiveCatalog catalog,
      ObjectStore store,
      Path from,
      LongSupplier unixTimeMs,
      LongConsumer progress)
      throws IOException {
    var directory = new BackupDirectory(from);
    Manifest manifest = directory.manifest();
    if (unixTimeMs.getAsLong() < manifest.takenAtMs()) {
      throw new TidemarkException(
          ErrorCode.CONFLICT, "this machine's clock is behind the time of the backup");
    }
    CatalogImage live = catalog.image();
    Optional<String> obstacle =
        Restore.obstacle(live, manifest.catalog(), Restore.base(unixTimeMs.getAsLong()));
    if (obstacle.isPresent()) {
      throw new TidemarkException(ErrorCode.CONFLICT, obstacle.get());
    }
    long cluster = catalog.group();
    requireOwn(store, new StoreId(cluster, live.provenance().store()));
    takeOver(store, cluster);
    Collection<List<StoredObject>> files =
        manifest.objects().stream().collect(Collectors.groupingBy(StoredObject::file)).values();

    List<List<StoredObject>> damaged =
        Transfers.run(files, new Recovery(store, directory, progress)::put);
    if (!damaged.isEmpty()) {
      throw new IOException(
          "the backup is damaged: %d of its files, such as %s, are missing or fail their checksums"
              .formatted(damaged.size(), damaged.getFirst().getFirst().file()));
    }
    catalog.restore(
        manifest.catalog().with(Provenance.ofRestore(manifest.id())),
        Restore.base(unixTimeMs.getAsLong()));
    return manifest;
  }

  /** The catalog would otherwise name files that its nodes cannot find, and take no second try. */
  private static void requireOwn(ObjectStore store, StoreId id) throws IOException {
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
  }

  /**
   * Two clusters with the same files would each delete what the other still needs. One that runs
   * has a claim, or soon renews it. One that does not loses its mark, and so cannot come back.
   */
  private static void takeOver(ObjectStore store, long cluster) throws IOException {
    requireNoOtherClaim(store, cluster);
    if (!store.otherMarks(cluster).isEmpty()) {
      try {
        Thread.sleep(ObjectStore.CLAIM_PERIOD.multipliedBy(2));
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException();
      }
      requireNoOtherClaim(store, cluster);
      store.removeOtherMarks(cluster);
    }
  }

  private static void requireNoOtherClaim(ObjectStore store, long cluster) throws IOException {
    List<String> claims = store.otherClaims(cluster);
    if (!claims.isEmpty()) {
      throw new TidemarkException(
          ErrorCode.CONFLICT,
          "another cluster has used this store. Give the new cluster a store of its own or, if the other is stopped for good, delete "
              + claims
              + " from the store");
    }
  }

  /** Puts one file's objects in the store, unless they are there. False if the backup lacks one. */
  private boolean put(List<StoredObject> objects) throws IOException {
    var lost = new HashMap<StoredObject, LostObjectException.Reason>();
    for (StoredObject object : objects) {
      try {
        store.read(object, _ -> {}, in -> in.transferTo(OutputStream.nullOutputStream()));
      } catch (LostObjectException e) {
        if (!directory.holds(object)) {
          return false;
        }
        lost.put(object, e.reason());
      }
    }
    if (Collections.frequency(lost.values(), LostObjectException.Reason.MISSING)
        == objects.size()) {
      putWhole(objects);
    } else {
      for (StoredObject object : lost.keySet()) {
        store.restore(object, directory.path(object));
      }
    }
    lost.keySet().forEach(object -> progress.accept(object.length()));
    return true;
  }

  /** Rebuilds the file, with zeros where it had objects that are no longer used. */
  private void putWhole(List<StoredObject> objects) throws IOException {
    Path whole = Files.createTempFile("tidemark-restore", null);
    try {
      try (FileChannel out = FileChannel.open(whole, StandardOpenOption.WRITE)) {
        for (StoredObject object : objects) {
          Files.copy(
              directory.path(object), Channels.newOutputStream(out.position(object.offset())));
        }
      }
      store.put(objects.getFirst().file(), Payload.of(whole));
    } finally {
      Files.delete(whole);
    }
  }
}
