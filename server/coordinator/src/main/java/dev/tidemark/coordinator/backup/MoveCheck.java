package dev.tidemark.coordinator.backup;

import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.CellDirectory;
import dev.tidemark.core.catalog.DroppedCollection;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Cells;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Holds the restore of a collection to the {@linkplain DroppedCollection checkpoints} that its
 * drops have left in other cells ({@code MovedCollectionTest}). In the cell that dropped it, an
 * older state is a repair, and is not refused.
 *
 * <p>A name's ids rise from cell to cell. So a checkpoint with a lower id than the restored
 * collection's is of one that came before it, and does not count.
 */
final class MoveCheck {
  private record Other(Cells.Member cell, RemoteCatalog catalog) {}

  private final RemoteCatalog target;
  private final CollectionState restored;
  private final boolean discards;
  private final List<Other> others = new ArrayList<>();

  /**
   * Finds the other cells. The one that the collection was saved in must answer. Any other can have
   * had its name only since, and a name leaves no cell that is down.
   *
   * @param live the catalog of the {@code target}
   * @param source the catalog that {@code restored} is from
   */
  MoveCheck(
      RemoteCatalog target,
      CatalogImage live,
      CatalogImage source,
      CollectionState restored,
      boolean discards) {
    this.target = target;
    this.restored = restored;
    this.discards = discards;
    CellDirectory.Image directory = live.directory();
    for (Cells.Member cell :
        directory == null ? List.<Cells.Member>of() : directory.cells().all()) {
      if (cell.name().equals(CellDirectory.idOf(live).name())) {
        continue;
      }
      Optional<RemoteCatalog> reached = target.reach(cell.coordinators());
      reached.ifPresent(catalog -> others.add(new Other(cell, catalog)));
      if (reached.isEmpty() && !discards && cell.name().equals(CellDirectory.idOf(source).name())) {
        throw new TidemarkException(
            ErrorCode.UNAVAILABLE,
            "cell %s does not answer at %s, and may have later changes of %s. Run this again where its coordinators can be reached, or add --discard-changes"
                .formatted(cell.name(), String.join(",", cell.coordinators().addresses()), name()));
      }
    }
  }

  void requireNothingLost() {
    if (discards) {
      return;
    }
    long contents = DroppedCollection.contentsOf(restored);
    for (Other other : others) {
      List<Call.DroppedList.Entry> lacking =
          keptBy(other.catalog()).stream().filter(each -> each.contents() != contents).toList();
      if (!lacking.isEmpty()) {
        throw refusal(other.cell(), lacking);
      }
    }
  }

  private TidemarkException refusal(Cells.Member cell, List<Call.DroppedList.Entry> lacking) {
    Call.DroppedList.Entry first = lacking.getFirst();
    String backUp =
        "tidemark backup NEW-LOCATION --collection %s --dropped %d --coordinators %s --store ITS-STORE"
            .formatted(name(), first.id(), String.join(",", cell.coordinators().addresses()));
    String why =
        first.id() == restored.spec().id()
            ? "this lacks changes that %s had when cell %s dropped it. To keep them, restore from the backup that this takes: %s. To give them up, add --discard-changes"
            : "a later collection %s has been dropped in cell %s, and this lacks its changes. To save them, run: %s. Then discard its checkpoint with `tidemark dropped`, or add --discard-changes";
    String more =
        lacking.size() == 1
            ? ""
            : ", which also gives up %d later collections of that name"
                .formatted(lacking.size() - 1);
    return new TidemarkException(
        ErrorCode.CONFLICT, why.formatted(name(), cell.name(), backUp) + more);
  }

  /** Frees the checkpoints that were given up, once the collection is restored. */
  void finish() {
    if (discards) {
      discardIn(target);
      others.forEach(other -> discardIn(other.catalog()));
    }
  }

  private void discardIn(RemoteCatalog cell) {
    try {
      List<Long> ids = keptBy(cell).stream().map(Call.DroppedList.Entry::id).toList();
      if (!ids.isEmpty()) {
        cell.discardDropped(name(), ids);
      }
    } catch (TidemarkException _) {
      // The restore has succeeded, and they expire within a day.
    }
  }

  private List<Call.DroppedList.Entry> keptBy(RemoteCatalog cell) {
    return cell.dropped(name()).stream().filter(each -> each.id() >= restored.spec().id()).toList();
  }

  private String name() {
    return restored.spec().name();
  }
}
