package dev.tidemark.coordinator.backup;

import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.CollectionState;
import dev.tidemark.core.catalog.Restore;
import dev.tidemark.core.catalog.Trail;
import dev.tidemark.model.StoredObject;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a backup holds.
 *
 * @param catalog with each collection cut down to its {@link Restore#essence}
 * @param takenAtMs the Unix time at which it began. It has every change saved before then.
 * @param cluster of which it was taken. Format 1 does not say.
 */
public record Manifest(CatalogImage catalog, long takenAtMs, @Nullable Long cluster) {
  /**
   * Whether a backup of {@code live} would be a later state of what this one holds, and so may take
   * its place. A scheduled backup that runs against a new, empty cluster would otherwise erase the
   * only copy of the data, just when it is needed (BackupTest).
   */
  boolean isContinuedBy(CatalogImage live, long liveCluster) {
    if (catalog.collections().isEmpty() || Objects.equals(cluster, liveCluster)) {
      return true;
    }
    boolean restoredSince = Restore.happened(live, Restore.base(takenAtMs));
    boolean maybeSame =
        cluster == null
            && live.position() >= catalog.position()
            && live.uploadEpoch() >= catalog.uploadEpoch();
    return (restoredSince || maybeSame) && sharesACollectionWith(live);
  }

  private boolean sharesACollectionWith(CatalogImage live) {
    Map<Long, CollectionState> byId =
        live.collections().stream()
            .collect(Collectors.toMap(state -> state.spec().id(), state -> state));
    return catalog.collections().stream()
        .anyMatch(
            old -> {
              CollectionState now = byId.get(old.spec().id());
              return now != null
                  && now.spec().name().equals(old.spec().name())
                  && now.current().number() >= old.current().number();
            });
  }

  /** Every object that the catalog uses, but for those whose bytes it holds itself. */
  public List<StoredObject> objects() {
    return catalog.collections().stream()
        .flatMap(state -> objectsOf(state).stream())
        .distinct()
        .toList();
  }

  public long bytes() {
    return objects().stream().mapToLong(StoredObject::length).sum();
  }

  static List<StoredObject> objectsOf(CollectionState state) {
    Stream<StoredObject> ofPieces =
        Stream.of(
                state.current().pieces().stream(),
                state.checkpoints().stream().flatMap(kept -> kept.rows().pieces().stream()),
                state.trail().stream().flatMap(Trail::pieces))
            .flatMap(pieces -> pieces)
            .flatMap(piece -> piece.content().objects().stream());
    return Stream.concat(ofPieces, state.waiting().stream().flatMap(it -> it.objects().stream()))
        .filter(object -> !object.inLog())
        .distinct()
        .toList();
  }
}
