package dev.tidemark.core.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a cell tells the first cell of itself, each {@link #PERIOD_MS}.
 *
 * @param revision of the list of cells that it has
 * @param known the cells on that list
 * @param forgotten those that were written off, which a restored directory may not know
 * @param budgetBytes the sum over its nodes that take copies
 * @param usedBytes how much of that its collections take or are expected to
 * @param floor above every number of the collections that it has dropped
 * @param names all its collections, if the first cell has asked for them
 */
public record CellReport(
    Cells.Member cell,
    long revision,
    List<CellId> known,
    List<CellId> forgotten,
    long budgetBytes,
    long usedBytes,
    long floor,
    @Nullable List<String> names) {

  public static final long PERIOD_MS = 1_000;

  /** With where its coordinators are, which a planner does not know. */
  public CellReport from(Coordinators coordinators) {
    var located = new Cells.Member(cell.id(), cell.gateways(), cell.awaited(), coordinators);
    return new CellReport(
        located, revision, known, forgotten, budgetBytes, usedBytes, floor, names);
  }
}
