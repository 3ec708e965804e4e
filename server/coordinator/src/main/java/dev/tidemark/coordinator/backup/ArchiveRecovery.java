package dev.tidemark.coordinator.backup;

import dev.tidemark.coordinator.archive.ArchiveReader;
import dev.tidemark.coordinator.archive.ArchivedState;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.CellDirectory;
import dev.tidemark.core.catalog.FileUse;
import dev.tidemark.core.catalog.ServiceIdentity;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.history.Restore;
import dev.tidemark.core.planner.memory.RestoreRoom;
import dev.tidemark.core.protocol.Coordinators;
import dev.tidemark.model.DraftName;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.store.ObjectStore;
import dev.tidemark.store.StoreId;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/**
 * Fills new coordinators from the archive, in the place of the cluster that wrote it. No object is
 * copied. Everything is checked first. Then the old cluster is evicted, and only once its lease has
 * run out is the archive read for good. The store passes to the new cluster, and the catalog is
 * committed. After a failure it can be run again.
 */
public final class ArchiveRecovery {
  private static final int FILES_PER_PAGE = 10_000;
  private static final int NAMED_LOSSES = 5;

  /** What was restored, and what else the operator should know, as sentences. */
  public record Result(Manifest manifest, List<String> notes) {}

  /** A state that can be restored, and the clusters that it replaces. */
  private record Plan(
      ArchivedState state, Manifest manifest, long base, Set<Long> old, List<String> notes) {}

  private final LiveCatalog catalog;
  private final ObjectStore store;
  private final Evictor evictor;
  private final boolean assumeComplete;
  private final LongSupplier unixTimeMs;

  /**
   * Changes nothing yet.
   *
   * @param assumeComplete the operator's word that this is the store in use, and that its archive
   *     has its last files
   */
  public ArchiveRecovery(
      LiveCatalog catalog,
      ObjectStore store,
      Evictor evictor,
      boolean assumeComplete,
      LongSupplier unixTimeMs) {
    this.catalog = catalog;
    this.store = store;
    this.evictor = evictor;
    this.assumeComplete = assumeComplete;
    this.unixTimeMs = unixTimeMs;
  }

  public Result restore(ArchiveReader.Wanted wanted) throws IOException {
    CatalogImage live = catalog.image();
    Coordinators own = catalog.coordinators();
    boolean isInUse = isStoreInUse(new StoreId(own.group(), live.provenance().store()));
    ArchivedState early = read(wanted);
    if (!(isInUse && early.isConfirmed()) && !assumeComplete) {
      throw unconfirmed(early, isInUse);
    }
    Plan trial = plan(early, wanted, live, own);
    // Nodes that have outlived their coordinators confirm the archive, but have not joined.
    CatalogImage sample = trial.manifest().catalog();
    Optional<String> lack =
        RestoreRoom.obstacle(live, early.isConfirmed() ? sample.nodes() : List.of(), sample);
    if (lack.isPresent()) {
      throw new TidemarkException(ErrorCode.CONFLICT, lack.get());
    }
    evictor.requireLeases(store, trial.old());
    catalog.check(placed(trial, live, own), trial.base(), sourceOf(trial));

    evictor.evict(store, trial.old());

    // Until now the old cluster could add to the archive, and delete files.
    live = catalog.image();
    Plan plan = plan(read(wanted), wanted, live, own);
    if (!trial.old().containsAll(plan.old())) {
      throw new TidemarkException(
          ErrorCode.CONFLICT,
          "another cluster has begun to use the store since this restore began");
    }
    CatalogImage placed = placed(plan, live, own);
    // Without its mark, a cluster can neither delete a file nor begin a generation.
    store.tenancy().addAddresses(own.group(), own.addresses());
    store.inherit(new StoreId(own.group(), placed.provenance().store()), plan.old());
    // A backup's restore leaves its note and then looks for marks, so one sees the other.
    var _ = new RestoreNotes(store.tenancy(), own.group()).endHere(evictor.assumeStopped());
    var _ = withFilesInStore(placed, false, new ArrayList<>());
    catalog.restore(
        placed, Math.max(plan.base(), Restore.base(unixTimeMs.getAsLong())), sourceOf(plan));
    return new Result(plan.manifest(), plan.notes());
  }

  private ArchivedState read(ArchiveReader.Wanted wanted) throws IOException {
    return new ArchiveReader(store.archive(), catalog.archiveEnds()).read(wanted);
  }

  private Plan plan(
      ArchivedState state, ArchiveReader.Wanted wanted, CatalogImage live, Coordinators own)
      throws IOException {
    var notes = new ArrayList<>(state.notes());
    CatalogImage image = withFilesInStore(state.image(), wanted.upToDamage(), notes);
    long used = new ArchiveReader(store.archive()).highestBase();
    long base = baseAbove(live, image, Math.max(Restore.base(state.timeMs()), used));
    new RestoreNotes(store.tenancy(), own.group()).requireBelow(base, live);
    var manifest =
        new Manifest(
            image, state.timeMs(), state.cluster(), store.tenancy().addresses(state.cluster()));
    return new Plan(
        state, manifest, base, replaced(state.cluster(), store.tenancy().marked(), own), notes);
  }

  private CatalogImage placed(Plan plan, CatalogImage live, Coordinators own) throws IOException {
    CatalogImage image = plan.manifest().catalog();
    List<Long> old = withUnmarked(plan.old(), own);
    boolean isLatest =
        new RestoreNotes(store.tenancy(), own.group()).endHere(evictor.assumeStopped());
    CatalogImage placed =
        ServiceIdentity.replacement(
            image,
            plan.manifest().id(),
            live,
            own.group(),
            old,
            isLatest
                ? OptionalLong.of(ServiceIdentity.of(image, plan.state().cluster()))
                : OptionalLong.empty());
    return placed.with(placed.provenance().inStore(image.provenance().store()).succeeding(old));
  }

  /** An earlier attempt may have taken the mark of the cluster that the nodes are in. */
  private List<Long> withUnmarked(Set<Long> replaced, Coordinators own) throws IOException {
    var old = new TreeSet<>(new ArchiveReader(store.archive()).clusters());
    old.removeAll(store.tenancy().marked());
    old.addAll(replaced);
    old.remove(own.group());
    return List.copyOf(old);
  }

  private LiveCatalog.Source sourceOf(Plan plan) throws IOException {
    var evicted = new ArrayList<>(plan.old());
    for (long cluster : new ArchiveReader(store.archive()).clusters()) {
      if (!store.tenancy().marked().contains(cluster) && store.tenancy().isEvicted(cluster)) {
        evicted.add(cluster);
      }
    }
    return new LiveCatalog.Source(plan.manifest().coordinators(), evictor.assumeStopped(), evicted);
  }

  /**
   * The archive's cluster, and any that has run at these addresses since, which some nodes may have
   * joined. If a restore has taken its mark, every marked cluster may share its files.
   */
  private Set<Long> replaced(long archived, List<Long> marked, Coordinators own)
      throws IOException {
    var old = new TreeSet<>(List.of(archived));
    for (long cluster : marked) {
      if (!marked.contains(archived)
          || !Collections.disjoint(store.tenancy().addresses(cluster), own.addresses())) {
        old.add(cluster);
      }
    }
    old.remove(own.group());
    return old;
  }

  /**
   * A copy of the store has an archive too, whose old state running nodes would follow. This throws
   * for a copy, and is false if nobody is there to tell. It waits for them to connect, and leaves
   * no note in a place without an archive.
   */
  private boolean isStoreInUse(StoreId id) throws IOException {
    if (new ArchiveReader(store.archive()).clusters().isEmpty()) {
      return false;
    }
    if (id.mark() != 0) {
      Recovery.requireOwn(catalog, store, id);
      return true;
    }
    try {
      if (!store.tenancy().probe(catalog::findsNotesOf)) {
        throw new IOException(
            "that is a copy of the store: the running nodes and workers use another place");
      }
      return true;
    } catch (TidemarkException _) {
      return false;
    }
  }

  private static TidemarkException unconfirmed(ArchivedState state, boolean isInUse) {
    return new TidemarkException(
        ErrorCode.CONFLICT,
        "nothing confirms that this archive is complete, since %s. It gives the state of %s. If the store is no older copy, and that time is what you expect, add --assume-complete"
            .formatted(
                isInUse
                    ? "no query node or worker has been running since its cluster wrote it"
                    : "no query node or worker that reaches its store has answered",
                Instant.ofEpochMilli(state.timeMs())));
  }

  private long baseAbove(CatalogImage live, CatalogImage archived, long used) {
    String cell = CellDirectory.idOf(archived).name();
    if (!cell.equals(CellDirectory.idOf(live).name())) {
      throw new TidemarkException(
          ErrorCode.CONFLICT,
          "that is the archive of cell "
              + cell
              + ". Give the new coordinators its --cell and --join");
    }
    long base = Restore.base(unixTimeMs.getAsLong());
    Optional<String> obstacle =
        base <= used
            ? Optional.of(
                "this machine's clock is behind that of the coordinator that last wrote the archive")
            : Restore.obstacle(live, archived, base);
    if (obstacle.isPresent()) {
      throw new TidemarkException(ErrorCode.CONFLICT, obstacle.get());
    }
    return base;
  }

  /**
   * The image, if the store has all its files. With {@code leavesOut}, it does without the
   * collections that lack some.
   */
  private CatalogImage withFilesInStore(CatalogImage image, boolean leavesOut, List<String> notes)
      throws IOException {
    Map<String, String> lost = lostFiles(image);
    if (lost.isEmpty()) {
      return image;
    }
    if (!leavesOut) {
      throw new IOException(
          "the store lacks files that %d of that state's collections need: %s. Choose a time within the coordinators' --history, or put the files back. Or add --up-to-damage to restore all the other collections"
              .formatted(
                  lost.size(),
                  lost.entrySet().stream()
                      .limit(NAMED_LOSSES)
                      .map(each -> each.getValue() + " of " + each.getKey())
                      .collect(Collectors.joining(", "))));
    }
    lost.forEach(
        (name, file) -> notes.add("%s is left out, since %s is missing.".formatted(name, file)));
    var rest = new Catalog(image);
    for (String name : lost.keySet()) {
      FileUse.kin(rest, name)
          .reversed()
          .forEach(each -> rest.replay(new CatalogRecord.Dropped(each.spec().name())));
    }
    return rest.image();
  }

  /** One missing file of each collection that has any. */
  private Map<String, String> lostFiles(CatalogImage image) throws IOException {
    var listed = new HashSet<String>();
    String next = null;
    do {
      ObjectStore.Page page = store.list(next, FILES_PER_PAGE);
      listed.addAll(page.whole());
      next = page.next();
    } while (next != null);
    var lost = new TreeMap<String, String>();
    for (CollectionState state : image.collections()) {
      for (StoredObject object : FileUse.needed(Restore.essence(state))) {
        if (!listed.contains(object.file()) && store.isMissing(object)) {
          lost.put(DraftName.owner(state.spec().name()), object.file());
          break;
        }
      }
    }
    return lost;
  }
}
