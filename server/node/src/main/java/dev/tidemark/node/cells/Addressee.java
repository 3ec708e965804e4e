package dev.tidemark.node.cells;

import dev.tidemark.core.protocol.CellId;
import dev.tidemark.core.protocol.Cells;
import org.jspecify.annotations.Nullable;

/**
 * The cell that a request is meant for. A name would not do: a node's address can pass to another
 * service that has a cell of that name, and a cell that a restore has replaced may run on
 * (AddresseeTest).
 *
 * @param origin the cell's own. Every first cell has the same, so for one of those it is the
 *     caller's.
 * @param generation the latest that the caller has heard of
 */
record Addressee(String cell, long origin, long generation) {
  /** For a request from a node that knows {@code cells}. */
  static Addressee of(@Nullable Cells cells, String cell) {
    if (cells == null) {
      return new Addressee(cell, 0, 0);
    }
    return cells
        .find(cell)
        .map(Cells.Member::id)
        .filter(id -> !id.isFirst())
        .map(id -> new Addressee(cell, id.origin(), id.generation()))
        .orElse(new Addressee(cell, cells.self().origin(), 0));
  }

  /** Whether it is the cell of a node that knows {@code cells}. */
  boolean is(Cells cells) {
    return cells.isSelf(cell)
        && (cells.self().isFirst()
            ? cells.all().stream().anyMatch(member -> member.id().origin() == origin)
            : cells.self().succeeds(new CellId(cell, origin, generation)));
  }
}
