package dev.tidemark.coordinator.backup;

import dev.tidemark.coordinator.disk.Format;
import dev.tidemark.coordinator.pages.PageFile;
import dev.tidemark.coordinator.pages.PageIndex;
import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.CellDirectory;
import dev.tidemark.core.catalog.FileUse;
import dev.tidemark.core.catalog.Provenance;
import dev.tidemark.core.catalog.history.Restore;
import dev.tidemark.core.protocol.Coordinators;
import dev.tidemark.model.StoredObject;
import dev.tidemark.store.Volume;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a backup holds.
 *
 * @param catalog with each collection cut down to its {@link Restore#essence}
 * @param takenAtMs the Unix time at which it began. It has every change saved before then.
 * @param cluster of which it was taken. Format 1 does not say.
 * @param addresses of that cluster's coordinators. Formats 1 to 3 have none.
 * @param tags the {@link Volume.Listed#tag} that each file had when it was known to be sound
 * @param only the one collection that it is of, or null if it is of all
 * @param pages where the lines are that {@code catalog} lacks. Only the stored form has any.
 */
public record Manifest(
    CatalogImage catalog,
    long takenAtMs,
    @Nullable Long cluster,
    List<String> addresses,
    Map<String, String> tags,
    @Nullable String only,
    PageIndex pages)
    implements Format.OfCatalog {
  public Manifest {
    addresses = Objects.requireNonNullElse(addresses, List.of());
    tags = Objects.requireNonNullElse(tags, Map.of());
    pages = Objects.requireNonNullElse(pages, PageIndex.EMPTY);
  }

  public Manifest(
      CatalogImage catalog,
      long takenAtMs,
      @Nullable Long cluster,
      List<String> addresses,
      Map<String, String> tags,
      @Nullable String only) {
    this(catalog, takenAtMs, cluster, addresses, tags, only, PageIndex.EMPTY);
  }

  public Manifest(
      CatalogImage catalog, long takenAtMs, @Nullable Long cluster, List<String> addresses) {
    this(catalog, takenAtMs, cluster, addresses, Map.of(), null);
  }

  Manifest with(CatalogImage image, PageIndex index, Map<String, String> fileTags) {
    return new Manifest(image, takenAtMs, cluster, addresses, fileTags, only, index);
  }

  /** A backup keeps a page file as it does an object. */
  static StoredObject objectOf(PageFile file) {
    return new StoredObject(file.name(), 0, file.length(), file.crc32c());
  }

  /** All that the stored form needs of its backup. */
  List<StoredObject> objectsAndPages() {
    return Stream.concat(objects().stream(), pages.files().stream().map(Manifest::objectOf))
        .toList();
  }

  Coordinators coordinators() {
    return new Coordinators(Objects.requireNonNullElse(cluster, 0L), addresses);
  }

  /**
   * Whether a backup of {@code live} would be a later state of what this one holds, and so may take
   * its place. A scheduled backup that runs against a new, empty cluster would otherwise erase the
   * only copy of the data, just when it is needed (BackupTest).
   */
  boolean isContinuedBy(CatalogImage live, long liveCluster) {
    if (catalog.collections().isEmpty()) {
      return true;
    }
    if (Objects.equals(cluster, liveCluster)) {
      return Provenance.continues(live, catalog);
    }
    return live.provenance().isRestoredFrom(id())
        && CellDirectory.idOf(live).name().equals(CellDirectory.idOf(catalog).name())
        && sharesACollectionWith(live);
  }

  Provenance.BackupId id() {
    return new Provenance.BackupId(coordinators().group(), catalog.position(), takenAtMs);
  }

  private boolean sharesACollectionWith(CatalogImage live) {
    Set<Long> ids =
        live.collections().stream().map(state -> state.spec().id()).collect(Collectors.toSet());
    return catalog.collections().stream().anyMatch(old -> ids.contains(old.spec().id()));
  }

  /** Every object that the catalog uses, but for those whose bytes it holds itself. */
  public List<StoredObject> objects() {
    return catalog.collections().stream()
        .flatMap(state -> FileUse.needed(state).stream())
        .distinct()
        .toList();
  }

  public long bytes() {
    return objects().stream().mapToLong(StoredObject::length).sum();
  }
}
