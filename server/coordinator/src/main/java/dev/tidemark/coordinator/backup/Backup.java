package dev.tidemark.coordinator.backup;

import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.CollectionState;
import dev.tidemark.core.catalog.Restore;
import dev.tidemark.model.DraftName;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.store.LostObjectException;
import dev.tidemark.store.ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;

/**
 * Copies a running cluster's catalog and objects to a directory, holding nothing up.
 *
 * <p>Compaction may delete an object before its turn comes. A newer image of the catalog is then
 * taken, and only what is new is copied. It is taken whole while that is cheap, since its receipts
 * do not say whose they are: without them, a write that the backup has would be saved again by its
 * repeat. After that, a busy collection is taken again alone, so that it does not send the others
 * round for ever.
 */
public final class Backup {
  private static final int MAX_PASSES = 100;
  private static final int MAX_WHOLE_PASSES = 10;

  private final ObjectStore store;
  private final BackupDirectory directory;
  private final LongConsumer progress;
  private final Set<StoredObject> held = ConcurrentHashMap.newKeySet();

  private Backup(ObjectStore store, BackupDirectory directory, LongConsumer progress) {
    this.store = store;
    this.directory = directory;
    this.progress = progress;
  }

  /**
   * Writes a backup, or brings the one in {@code to} up to date.
   *
   * @param progress is told, from many threads, the size of each object that is copied
   */
  public static Manifest take(
      LiveCatalog catalog, ObjectStore store, Path to, long unixTimeMs, LongConsumer progress)
      throws IOException {
    var directory = new BackupDirectory(to);
    try (var _ = directory.lock()) {
      long cluster = catalog.group();
      CatalogImage first = catalog.image();
      if (directory.isFinished() && !directory.manifest().isContinuedBy(first, cluster)) {
        throw new TidemarkException(
            ErrorCode.CONFLICT,
            to
                + " holds the backup of another cluster, which this would erase. Restore it first, or back up to another directory");
      }
      CatalogImage copied = new Backup(store, directory, progress).copy(catalog, first);
      var manifest = new Manifest(copied, unixTimeMs, cluster);
      directory.commit(manifest);
      return manifest;
    }
  }

  private CatalogImage copy(LiveCatalog catalog, CatalogImage first) throws IOException {
    CatalogImage oldest = first;
    var copied = new ArrayList<CollectionState>();
    List<CollectionState> left = essences(first);
    long spareBytes = missingBytes(left);
    for (int pass = 0; pass < MAX_PASSES; pass++) {
      Set<StoredObject> gone = Set.copyOf(Transfers.run(missing(left), this::fetch));
      var again = new HashSet<Long>();
      for (List<CollectionState> family : families(left)) {
        if (family.stream().allMatch(state -> held.containsAll(Manifest.objectsOf(state)))) {
          copied.addAll(family);
        } else {
          again.add(family.getFirst().spec().id());
        }
      }
      if (again.isEmpty()) {
        return imageOf(copied, oldest);
      }
      CatalogImage newer = catalog.image();
      left = essences(newer);
      spareBytes -= missingBytes(left);
      if (spareBytes >= 0 && pass < MAX_WHOLE_PASSES) {
        oldest = newer;
        copied.clear();
      } else {
        left =
            families(left).stream()
                .filter(family -> again.contains(family.getFirst().spec().id()))
                .flatMap(List::stream)
                .toList();
      }
      checkNoneIsLost(left, gone);
    }
    throw new IOException(
        "objects are replaced faster than they can be copied; use a faster disk or link");
  }

  /** The oldest image's receipts name only changes that every later image has too. */
  private static CatalogImage imageOf(List<CollectionState> copied, CatalogImage oldest) {
    return new CatalogImage(
        oldest.position(),
        oldest.term(),
        oldest.uploadEpoch(),
        oldest.floor(),
        oldest.lastCollectionId(),
        oldest.revision(),
        List.of(),
        copied,
        oldest.receipts(),
        oldest.directory(),
        null,
        oldest.skippedEpochs());
  }

  private static List<CollectionState> essences(CatalogImage image) {
    return image.collections().stream().map(Restore::essence).toList();
  }

  private long missingBytes(List<CollectionState> collections) {
    return missing(collections).stream().mapToLong(StoredObject::length).sum();
  }

  /** Each collection, and then its drafts. One from an older image would lack followed writes. */
  private static Collection<List<CollectionState>> families(List<CollectionState> all) {
    return all.stream()
        .collect(
            Collectors.groupingBy(
                state -> DraftName.owner(state.spec().name()),
                LinkedHashMap::new,
                Collectors.toList()))
        .values();
  }

  /** The smallest go first, as they are the soonest to be compacted away. */
  private List<StoredObject> missing(List<CollectionState> collections) {
    return collections.stream()
        .flatMap(state -> Manifest.objectsOf(state).stream())
        .filter(object -> !held.contains(object))
        .distinct()
        .sorted(Comparator.comparingLong(StoredObject::length))
        .toList();
  }

  private boolean fetch(StoredObject object) throws IOException {
    if (!directory.holds(object)) {
      Path file = directory.path(object);
      Files.createDirectories(file.getParent());
      try {
        store.download(object, file, _ -> {});
      } catch (LostObjectException _) {
        return false;
      }
      progress.accept(object.length());
    }
    held.add(object);
    return true;
  }

  /** An object that is gone although a later image still uses it was lost, not deleted. */
  private static void checkNoneIsLost(List<CollectionState> collections, Set<StoredObject> gone)
      throws IOException {
    for (CollectionState state : collections) {
      for (StoredObject object : Manifest.objectsOf(state)) {
        if (gone.contains(object)) {
          throw new IOException(
              "object %s of collection %s is missing or corrupt. Is this the cluster's store?"
                  .formatted(object.id(), state.spec().name()));
        }
      }
    }
  }
}
