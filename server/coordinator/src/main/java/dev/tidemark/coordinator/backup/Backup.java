package dev.tidemark.coordinator.backup;

import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.CellDirectory;
import dev.tidemark.core.catalog.FileUse;
import dev.tidemark.core.catalog.Receipts;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.history.Restore;
import dev.tidemark.core.protocol.Coordinators;
import dev.tidemark.model.DraftName;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.store.LostObjectException;
import dev.tidemark.store.ObjectStore;
import dev.tidemark.store.StoreId;
import java.io.IOException;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Copies a running cluster's catalog and objects to a {@link BackupLocation}, holding nothing up.
 *
 * <p>Compaction may delete an object before its turn comes. A newer image of the catalog is then
 * taken, and only the collections that are not whole yet are copied from it, so that a busy one
 * does not send the others round for ever. Their files are then under a {@link FileHold}.
 *
 * <p>A key counts after a restore exactly if the backup has what its call did. The receipts are the
 * last image's, so none is missing. One for a write names a change, which the restored collection
 * knows if it has lost. One for any other call names its collection, and is left out here if it is
 * later than that collection's copy.
 */
public final class Backup {
  private static final int MAX_PASSES = 100;

  private final ObjectStore store;
  private final BackupUpdate update;
  private final @Nullable String only;
  private final LongConsumer progress;

  /** Each collection whose objects are all held, with its drafts, by its id. */
  private final Map<Long, List<CollectionState>> copied = new HashMap<>();

  /** The keys of the calls about those that they reflect. */
  private final Set<Long> calls = new HashSet<>();

  private Backup(
      ObjectStore store, BackupUpdate update, @Nullable String only, LongConsumer progress) {
    this.only = only;
    this.store = store;
    this.update = update;
    this.progress = progress;
  }

  /**
   * Writes a backup, or brings the one in {@code to} up to date.
   *
   * @param progress is told, from many threads, the size of each object that is copied
   */
  public static Manifest take(
      LiveCatalog catalog,
      ObjectStore store,
      BackupLocation to,
      long unixTimeMs,
      LongConsumer progress)
      throws IOException {
    return take(catalog, store, to, null, unixTimeMs, progress);
  }

  /** The same, of {@code only} one collection unless that is null. */
  public static Manifest take(
      LiveCatalog catalog,
      ObjectStore store,
      BackupLocation to,
      @Nullable String only,
      long unixTimeMs,
      LongConsumer progress)
      throws IOException {
    return take(catalog, catalog::image, store, to, only, unixTimeMs, progress);
  }

  /** The same, of the checkpoint that the drop of the collection with this name and id has left. */
  public static Manifest takeDropped(
      LiveCatalog catalog,
      ObjectStore store,
      BackupLocation to,
      String name,
      long id,
      long unixTimeMs,
      LongConsumer progress)
      throws IOException {
    return take(
        catalog, () -> asDropped(catalog.image(), name, id), store, to, name, unixTimeMs, progress);
  }

  private static CatalogImage asDropped(CatalogImage live, String name, long id) {
    return live.dropped().stream()
        .filter(each -> each.id() == id && each.name().equals(name))
        .findAny()
        .map(each -> live.cut(List.of(each.state()), live.receipts()))
        .orElseThrow(
            () ->
                new TidemarkException(
                    ErrorCode.NOT_FOUND,
                    "these coordinators keep no dropped collection %s with id %d. `tidemark dropped` lists those that they keep"
                        .formatted(name, id)));
  }

  private static Manifest take(
      LiveCatalog catalog,
      Supplier<CatalogImage> images,
      ObjectStore store,
      BackupLocation to,
      @Nullable String only,
      long unixTimeMs,
      LongConsumer progress)
      throws IOException {
    try (var _ = BackupUpdate.lock(to)) {
      var update = new BackupUpdate(to);
      if (update.previous().filter(it -> !Objects.equals(it.only(), only)).isPresent()) {
        throw new TidemarkException(
            ErrorCode.CONFLICT,
            to.volume()
                + " holds a backup of other collections, which this would erase. Back up to another location");
      }
      Coordinators coordinators = catalog.coordinators();
      long cluster = coordinators.group();
      CatalogImage first = images.get();
      if (update.previous().filter(it -> !it.isContinuedBy(first, cluster)).isPresent()) {
        throw new TidemarkException(
            ErrorCode.CONFLICT,
            to.volume()
                + " holds the backup of another cluster, or one with changes that this cluster may have lost, which this would erase. Back up to another location");
      }
      requireStoreOf(new StoreId(cluster, first.provenance().store()), store);
      CatalogImage copied = new Backup(store, update, only, progress).copy(catalog, images, first);
      var manifest =
          new Manifest(copied, unixTimeMs, cluster, coordinators.addresses(), Map.of(), only);
      update.commit(manifest);
      return manifest;
    }
  }

  /**
   * An address can pass to another cluster's coordinator. If that cluster has no files, its backup
   * would succeed, and pass for that of the store's cluster (BackupTest).
   */
  private static void requireStoreOf(StoreId id, ObjectStore store) throws IOException {
    if (store.hasMark(id)) {
      return;
    }
    List<Long> marked = store.tenancy().marked();
    if (!marked.isEmpty() && !marked.contains(id.cluster())) {
      throw new TidemarkException(
          ErrorCode.CONFLICT,
          "those coordinators and that store are of different clusters. Check --coordinators and --store");
    }
  }

  private CatalogImage copy(LiveCatalog catalog, Supplier<CatalogImage> images, CatalogImage first)
      throws IOException {
    Set<StoredObject> gone = Set.of();
    for (int pass = 0; pass < MAX_PASSES; pass++) {
      CatalogImage image = pass == 0 ? first : images.get();
      Collection<List<CollectionState>> all = families(image);
      requireNoNamesake(all);
      List<List<CollectionState>> left =
          all.stream().filter(family -> !copied.containsKey(idOf(family))).toList();
      List<CollectionState> states = left.stream().flatMap(List::stream).toList();
      checkNoneIsLost(states, gone);
      List<StoredObject> wanted = missing(states);
      if (pass == 0) {
        update.deleteLeftovers(wanted);
      }
      try (var _ = pass == 0 ? null : new FileHold(catalog, wanted)) {
        gone = Set.copyOf(Transfers.run(wanted, this::fetch));
      }
      List<List<CollectionState>> whole =
          left.stream().filter(family -> missing(family).isEmpty()).toList();
      whole.forEach(family -> copied.put(idOf(family), family));
      Set<Long> names = namesOf(whole);
      image
          .receipts()
          .inTable()
          .filter(it -> names.contains(it.digest()))
          .forEach(it -> calls.add(it.key()));
      if (whole.size() == left.size()) {
        return withCopies(image, all);
      }
    }
    throw new IOException(
        "objects were deleted before they could be copied, again and again; run this when no other backup runs, and the coordinators keep their leader");
  }

  /**
   * After a move's drop, an application may create the name again. A backup of that empty
   * collection would erase the only copy of the one that is moving ({@code BackupUpdateTest}).
   */
  private void requireNoNamesake(Collection<List<CollectionState>> live) {
    if (only == null || update.previous().isEmpty()) {
      return;
    }
    long held = idOf(families(update.previous().get().catalog()).iterator().next());
    if (held != idOf(live.iterator().next())) {
      throw new TidemarkException(
          ErrorCode.CONFLICT,
          "that location holds the backup of an earlier collection %s, which this would erase. Back up to another location"
              .formatted(only));
    }
  }

  private CatalogImage withCopies(CatalogImage last, Collection<List<CollectionState>> all) {
    Set<Long> names = namesOf(all);
    return last.cut(
        all.stream()
            .flatMap(family -> Objects.requireNonNull(copied.get(idOf(family))).stream())
            .toList(),
        last.receipts().without(it -> names.contains(it.digest()) && !calls.contains(it.key())));
  }

  private static long idOf(List<CollectionState> family) {
    return family.getFirst().spec().id();
  }

  private static Set<Long> namesOf(Collection<List<CollectionState>> families) {
    return families.stream()
        .map(family -> Receipts.family(family.getFirst().spec().name()))
        .collect(Collectors.toSet());
  }

  /** Each collection, and then its drafts. One from an older image would lack followed writes. */
  private Collection<List<CollectionState>> families(CatalogImage image) {
    if (only != null && !CellDirectory.namesOf(image).contains(only)) {
      throw new TidemarkException(
          ErrorCode.NOT_FOUND, "there is no collection " + only + " at these coordinators");
    }
    return image.collections().stream()
        .filter(state -> only == null || DraftName.owner(state.spec().name()).equals(only))
        .map(Restore::essence)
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
        .flatMap(state -> FileUse.needed(state).stream())
        .filter(object -> !update.holds(object))
        .distinct()
        .sorted(Comparator.comparingLong(StoredObject::length))
        .toList();
  }

  private boolean fetch(StoredObject object) throws IOException {
    try {
      if (update.add(object, file -> store.download(object, file, _ -> {}))) {
        progress.accept(object.length());
      }
      return true;
    } catch (LostObjectException _) {
      return false;
    }
  }

  /** An object that is gone although a later image still uses it was lost, not deleted. */
  private static void checkNoneIsLost(List<CollectionState> collections, Set<StoredObject> gone)
      throws IOException {
    for (CollectionState state : collections) {
      for (StoredObject object : FileUse.needed(state)) {
        if (gone.contains(object)) {
          throw new IOException(
              "object %s of collection %s is missing or corrupt. Is this the cluster's store?"
                  .formatted(object.id(), state.spec().name()));
        }
      }
    }
  }
}
