package dev.tidemark.core.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a cell tells the first cell of itself, each {@link #PERIOD_MS}.
 *
 * @param revision of the list of cells that it has
 * @param following whose list that is
 * @param known the cells on that list
 * @param forgotten those that were written off, which a restored directory may not know
 * @param budgetBytes the sum over its nodes that take copies
 * @param usedBytes how much of that its collections take or are expected to
 * @param floor above every number of the collections that it has dropped
 * @param names all its collections, if the first cell has asked for them
 * @param tokenRevision that of its latest write token
 * @param unused comes with {@code names}
 * @param service the {@link Cells#service} of its list. A cell of 0.6.0 sends 0.
 */
public record CellReport(
    Cells.Member cell,
    long revision,
    Following following,
    List<CellId> known,
    List<CellId> forgotten,
    long budgetBytes,
    long usedBytes,
    long floor,
    @Nullable List<String> names,
    long tokenRevision,
    long lastCollectionId,
    List<UnusedName> unused,
    long service) {

  public static final long PERIOD_MS = 1_000;

  /** The first cell that a cell has last been in touch with, or 0. */
  public record Following(long group) {}

  /**
   * A name that no collection has, with the fences and receipts that must go wherever it goes.
   *
   * @param tooMany whether those are left out, so that it must stay until they have expired
   * @param untraced whether it may have others, from below feature level 2. It must then stay too.
   */
  public record UnusedName(
      String name, List<AgedReceipt> receipts, boolean tooMany, boolean untraced) {}

  /** Above every number and id of the names that it has dropped, and every token for them. */
  public long floorOfFreedNames() {
    return Math.max(Math.max(floor, tokenRevision), lastCollectionId + 1);
  }

  /** With where its coordinators are, which a planner does not know. */
  public CellReport from(Coordinators coordinators) {
    var located = new Cells.Member(cell.id(), cell.gateways(), cell.awaited(), coordinators);
    return new CellReport(
        located,
        revision,
        following,
        known,
        forgotten,
        budgetBytes,
        usedBytes,
        floor,
        names,
        tokenRevision,
        lastCollectionId,
        unused,
        service);
  }
}
