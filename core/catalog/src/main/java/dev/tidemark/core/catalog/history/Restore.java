package dev.tidemark.core.catalog.history;

import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.CellDirectory;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.Counters;
import dev.tidemark.core.catalog.collection.Placement;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Copy;
import dev.tidemark.model.FeatureLevels;
import dev.tidemark.model.Version;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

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

  /** See {@link CollectionState#essence}. */
  public static CollectionState essence(CollectionState state) {
    return state.essence();
  }

  /** Why {@code backup} cannot be restored into {@code live}, if it cannot. */
  public static Optional<String> obstacle(CatalogImage live, CatalogImage backup, long base) {
    // The sweep spares files of collections that have never existed, so it spares a restore's.
    if (!isNew(live)) {
      return Optional.of(
          "the cluster has had collections, and a restore needs a new one. To add one collection to it, give --collection");
    }
    if (base <= Math.max(highest(live), highest(backup))) {
      return Optional.of("this machine's clock is behind that of an earlier restore");
    }
    // Coordinators that no node has joined are raised to the backup's level just before it.
    if (backup.level()
        > (live.nodes().isEmpty() ? FeatureLevels.SUPPORTED.highest() : live.level())) {
      return Optional.of(
          "the backup is of feature level %d, and this cluster is at %d: upgrade it, and finalize"
              .formatted(backup.level(), live.level()));
    }
    return CellDirectory.obstacle(live, backup);
  }

  /** Whether it has had no collection, as far as it knows. */
  public static boolean isNew(CatalogImage live) {
    return live.lastCollectionId() == live.provenance().lastIdWhileNew();
  }

  /** The backup's collections on the live catalog's nodes. There must be no {@link #obstacle}. */
  public static CatalogImage into(CatalogImage live, CatalogImage backup, long base) {
    return into(live, backup, base, heirs(live, backup));
  }

  /** A catalog with its own collections under new numbers, which are all placed afresh. */
  public static CatalogImage again(CatalogImage live, long base) {
    return into(live, live, base, Map.of());
  }

  /**
   * The live node that takes each old one's copies, if there are just as many. Segments were cut
   * where the copies were split. Split elsewhere, a full cluster's rows did not fit one of its own
   * size ({@code FullRestoreTest}).
   */
  private static Map<String, String> heirs(CatalogImage live, CatalogImage backup) {
    List<String> old =
        backup.collections().stream()
            .flatMap(state -> essence(state).placement().entries().stream())
            .distinct()
            .sorted()
            .toList();
    List<String> nodes =
        live.nodes().stream()
            .filter(node -> !node.draining())
            .map(node -> node.info().id())
            .sorted()
            .toList();
    return old.size() != nodes.size()
        ? Map.of()
        : IntStream.range(0, old.size()).boxed().collect(Collectors.toMap(old::get, nodes::get));
  }

  private static Placement serving(List<Copy> copies) {
    return new Placement(copies, List.of(), List.of(), List.of());
  }

  private static CatalogImage into(
      CatalogImage live, CatalogImage backup, long base, Map<String, String> heirs) {
    return new CatalogImage(
        live.position() + 1,
        base,
        base,
        base,
        base,
        base,
        live.nodes(),
        backup.collections().stream()
            .map(state -> renumbered(essence(state), base, base - backup.uploadEpoch(), heirs))
            .map(
                state -> live.level() < FeatureLevels.SECOND ? state : SegmentRenumbering.of(state))
            .toList(),
        backup.receipts(),
        CellDirectory.restored(live, backup, base),
        null,
        backup.skippedEpochs() + base - backup.uploadEpoch(),
        live.provenance().restoredFrom(backup.provenance()),
        live.level(),
        backup.usage(),
        backup.dropped());
  }

  static CollectionState renumbered(
      CollectionState state, long base, long skippedEpochs, Map<String, String> heirs) {
    Version old = state.current();
    List<Long> views = Collections.nCopies(state.spec().shards(), base);
    return new CollectionState(
        state.spec().withLost(new CollectionSpec.Gap(state.counters().change(), base)),
        serving(
            state.placement().serving().stream()
                .flatMap(
                    copy ->
                        Stream.ofNullable(heirs.get(copy.node()))
                            .map(heir -> new Copy(heir, copy.shards())))
                .toList()),
        base,
        new Version(base, old.through(), views, old.pieces(), null, old.tail()),
        null,
        List.of(),
        state.waiting(),
        new Counters(
            base,
            base,
            base,
            state.counters().seal(),
            state.counters().rewrite(),
            state.counters().orderedAt(),
            state.counters().unseen()),
        state.checkpoints().stream().map(each -> each.laterBy(skippedEpochs)).toList(),
        state.draft(),
        state.sources(),
        state.tail(),
        state.ageOffset(),
        state.furthest(),
        state.backedUp());
  }

  static long highest(CatalogImage image) {
    long highest = Math.max(image.floor(), Math.max(image.term(), image.revision()));
    for (CollectionState state : image.collections()) {
      highest = Math.max(highest, Math.max(state.counters().version(), state.counters().change()));
    }
    return highest;
  }
}
