package dev.tidemark.coordinator.backup;

import dev.tidemark.coordinator.archive.ArchiveReader;
import dev.tidemark.coordinator.archive.DamagedArchiveException;
import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.CellDirectory;
import dev.tidemark.core.catalog.ServiceIdentity;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.store.ObjectStore;
import dev.tidemark.store.Tenancy;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Whose place a backup takes, by what the old store shows.
 *
 * @param tenants the clusters that have had the store, and are to be evicted
 * @param service the identity that is inherited, if the service ends with them
 */
record Succession(List<Long> tenants, OptionalLong service) {
  /** With no old store, on the operator's word. */
  static final Succession ASSUMED = new Succession(List.of(), OptionalLong.empty());

  /**
   * Changes nothing. It refuses a store that is not of the backup's cell and service, since a
   * mistyped one would end a live cluster.
   *
   * @param own the group that is being restored into
   * @param base where its numbers resume
   */
  static Succession in(ObjectStore old, Manifest backup, long own, long base, boolean assumeStopped)
      throws IOException {
    long source = backup.coordinators().group();
    long service = ServiceIdentity.of(backup.catalog(), source);
    var tenants = new TreeSet<>(tenantsOf(old, backup, own));
    var kin = new ArrayList<Long>(tenants.contains(source) ? List.of(source) : List.of());
    var archive = new ArchiveReader(old.archive());
    // The backup's cluster may have been replaced since. Its heir's catalog says whose that is.
    for (long cluster : archive.clusters()) {
      if (cluster != own && old.tenancy().isEvicted(cluster)) {
        tenants.add(cluster); // An earlier attempt may have taken its mark.
      }
      CatalogImage heir =
          cluster != source && tenants.contains(cluster) ? read(archive, cluster) : null;
      if (heir != null && isOfTheSameCell(heir, cluster, backup)) {
        kin.add(cluster);
        service = ServiceIdentity.of(heir, cluster);
      }
    }
    if (kin.isEmpty()) {
      throw new TidemarkException(
          ErrorCode.CONFLICT,
          "the old store is not that of the backup's cluster, or of one that has replaced it. Check --old-store and --store");
    }
    if (archive.lastJump() >= base) {
      throw RestoreNotes.behind("or restart that the old store's archive shows");
    }
    var notes = new RestoreNotes(old.tenancy(), own);
    kin.addAll(notes.heirs()); // One may have been lost before it had archived its restore.
    var claims = new ArrayList<>(old.otherClaims(own));
    claims.removeAll(kin.stream().map(ObjectStore::claimKey).toList());
    if (!claims.isEmpty()) {
      throw new TidemarkException(
          ErrorCode.CONFLICT,
          "another cluster has used the old store too, and would be evicted. If it is stopped for good, delete %s from that store"
              .formatted(claims));
    }
    boolean isLatest = notes.endHere(assumeStopped);
    return new Succession(
        List.copyOf(tenants), isLatest ? OptionalLong.of(service) : OptionalLong.empty());
  }

  /** Null if its archive is spoiled, which may be why a backup is being restored. */
  private static @Nullable CatalogImage read(ArchiveReader archive, long cluster)
      throws IOException {
    try {
      return archive.read(new ArchiveReader.Wanted(Long.MAX_VALUE, cluster, true)).image();
    } catch (DamagedArchiveException _) {
      return null;
    }
  }

  /** Whether a cluster besides {@code own} has used the store. */
  static boolean isShared(ObjectStore store, Manifest backup, long own) throws IOException {
    return !tenantsOf(store, backup, own).isEmpty() || !store.otherClaims(own).isEmpty();
  }

  private static List<Long> tenantsOf(ObjectStore store, Manifest backup, long own)
      throws IOException {
    Tenancy tenancy = store.tenancy();
    var tenants = new TreeSet<>(tenancy.marked());
    long source = backup.coordinators().group();
    // One of an early release has no mark, and is known only by files that no restore put here.
    if (!tenants.contains(source)
        && (tenancy.isEvicted(source)
            || (!tenancy.hasRestoreOf(source)
                && store.hasAnyOf(
                    backup.objects().stream()
                        .map(StoredObject::file)
                        .collect(Collectors.toSet()))))) {
      tenants.add(source);
    }
    tenants.remove(own);
    return List.copyOf(tenants);
  }

  private static boolean isOfTheSameCell(CatalogImage heir, long cluster, Manifest backup) {
    long service = ServiceIdentity.of(backup.catalog(), backup.coordinators().group());
    return CellDirectory.idOf(heir).name().equals(CellDirectory.idOf(backup.catalog()).name())
        && service != 0
        && (ServiceIdentity.of(heir, cluster) == service
            || heir.provenance().ancestor() == service);
  }
}
