package dev.tidemark.core.catalog;

import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Version;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * What a backup keeps of the catalog, and how it becomes a catalog again.
 *
 * <p>The cluster went on after the backup was taken, and clients and nodes may have seen versions,
 * terms and upload epochs that it knows nothing of. So a restore moves every counter up to one
 * {@link #base}, which is above them all.
 */
public final class Restore {
  /** Far faster than any counter can rise, and slow enough that JSON numbers stay exact. */
  private static final long NUMBERS_PER_MS = 100;

  private Restore() {}

  /**
   * Where the counters resume. They start at 0 or at an earlier base, and rise more slowly than the
   * base does, so this holds however often and in whatever order backups are restored.
   */
  public static long base(long unixTimeMs) {
    return unixTimeMs * NUMBERS_PER_MS;
  }

  /**
   * A collection's rows alone: current, the waiting changes that cannot be made again, and
   * checkpoints. All else can be planned again.
   */
  public static CollectionState essence(CollectionState state) {

    return new CollectionState(
        state.spec(),
        Placement.NONE,
        0,
        state.current(),
        null,
        List.of(),
        SavedRows.unserved(state),
        state.counters(),
        state.checkpoints(),
        state.draft(),
        state.sources());
  }

  /** Why {@code backup} cannot be restored into {@code live}, if it cannot. */
  public static Optional<String> obstacle(CatalogImage live, CatalogImage backup, long base) {
    // The sweep spares files of collections that have never existed, so it spares a restore's.
    if (!isNew(live)) {
      return Optional.of("the cluster has had collections, and a restore needs a new one");
    }
    if (base <= Math.max(highest(live), highest(backup))) {
      return Optional.of("this machine's clock is behind that of an earlier restore");
    }
    return CellDirectory.obstacle(live, backup);
  }

  /** Whether it has had no collection, as far as it knows. */
  static boolean isNew(CatalogImage live) {
    return live.lastCollectionId() == live.provenance().lastIdWhileNew();
  }

  /** The backup's collections on the live catalog's nodes. There must be no {@link #obstacle}. */
  public static CatalogImage into(CatalogImage live, CatalogImage backup, long base) {
    return new CatalogImage(
        live.position() + 1,
        base,
        base,
        base,
        base,
        base,
        live.nodes(),
        backup.collections().stream()
            .map(state -> renumbered(essence(state), base, base - backup.uploadEpoch()))
            .toList(),
        backup.receipts(),
        CellDirectory.restored(live, backup, base),
        null,
        backup.skippedEpochs() + base - backup.uploadEpoch(),
        live.provenance().restoredFrom(backup.provenance()));
  }

  private static CollectionState renumbered(CollectionState state, long base, long skippedEpochs) {
    Version old = state.current();
    List<Long> views = Collections.nCopies(state.spec().shards(), base);
    return new CollectionState(
        state.spec().withLost(new CollectionSpec.Gap(state.counters().change(), base)),
        state.placement(),
        base,
        new Version(base, old.through(), views, old.pieces()),
        null,
        List.of(),
        state.waiting(),
        new Counters(base, base, base, state.counters().seal(), state.counters().rewrite()),
        state.checkpoints().stream().map(each -> each.laterBy(skippedEpochs)).toList(),
        state.draft(),
        state.sources());
  }

  static long highest(CatalogImage image) {
    long highest = Math.max(image.floor(), Math.max(image.term(), image.revision()));
    for (CollectionState state : image.collections()) {
      highest = Math.max(highest, Math.max(state.counters().version(), state.counters().change()));
    }
    return highest;
  }
}
