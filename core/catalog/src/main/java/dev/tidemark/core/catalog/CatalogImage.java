package dev.tidemark.core.catalog;

import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.model.FeatureLevels;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The whole catalog as an immutable value.
 *
 * @param position how many batches it has accepted
 * @param floor the highest version or change number of any dropped collection. A new collection's
 *     numbers start above it, so that they rise across a drop and a re-creation.
 * @param revision counts changes to what the nodes' directories show
 * @param directory null unless the cluster is one of several cells
 * @param revisions null until a call has changed something
 * @param skippedEpochs the upload epochs that restores have jumped over
 * @param level the cluster's {@link FeatureLevels feature level}
 * @param dropped the checkpoints that drops have left
 */
public record CatalogImage(
    long position,
    long term,
    long uploadEpoch,
    long floor,
    long lastCollectionId,
    long revision,
    List<Registration> nodes,
    List<CollectionState> collections,
    Receipts.Image receipts,
    CellDirectory.@Nullable Image directory,
    Revisions.@Nullable Image revisions,
    long skippedEpochs,
    Provenance provenance,
    int level,
    UsageTotals.Image usage,
    List<DroppedCollection> dropped) {
  public CatalogImage {
    provenance = Objects.requireNonNullElse(provenance, Provenance.NONE); // Formats 1 to 3.
    level = Math.max(level, FeatureLevels.FIRST); // Formats 1 to 4.
    usage = Objects.requireNonNullElse(usage, UsageTotals.Image.EMPTY);
    dropped = Objects.requireNonNullElse(dropped, List.of());
  }

  /**
   * What a backup keeps: no nodes, revisions or dropped collections, and these collections and
   * receipts.
   */
  public CatalogImage cut(List<CollectionState> kept, Receipts.Image keptReceipts) {
    return new CatalogImage(
        position,
        term,
        uploadEpoch,
        floor,
        lastCollectionId,
        revision,
        List.of(),
        kept,
        keptReceipts,
        directory,
        null,
        skippedEpochs,
        provenance,
        level,
        usage,
        List.of());
  }

  CatalogImage with(List<CollectionState> live, List<DroppedCollection> gone) {
    return new CatalogImage(
        position,
        term,
        uploadEpoch,
        floor,
        lastCollectionId,
        revision,
        nodes,
        live,
        receipts,
        directory,
        revisions,
        skippedEpochs,
        provenance,
        level,
        usage,
        gone);
  }

  CatalogImage with(CellDirectory.@Nullable Image cells, Provenance other) {
    return with(cells, other, receipts);
  }

  public CatalogImage with(Provenance other) {
    return with(directory, other, receipts);
  }

  CatalogImage with(Receipts.Image others) {
    return with(directory, provenance, others);
  }

  private CatalogImage with(
      CellDirectory.@Nullable Image cells, Provenance other, Receipts.Image keptReceipts) {
    return new CatalogImage(
        position,
        term,
        uploadEpoch,
        floor,
        lastCollectionId,
        revision,
        nodes,
        collections,
        keptReceipts,
        cells,
        revisions,
        skippedEpochs,
        other,
        level,
        usage,
        dropped);
  }

  public static final CatalogImage EMPTY =
      new CatalogImage(
          0,
          0,
          0,
          0,
          0,
          0,
          List.of(),
          List.of(),
          Receipts.Image.EMPTY,
          null,
          null,
          0,
          Provenance.NONE,
          FeatureLevels.FIRST,
          UsageTotals.Image.EMPTY,
          List.of());
}
