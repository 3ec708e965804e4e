package dev.tidemark.core.planner.cells;

import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.CellDirectory;
import dev.tidemark.core.planner.state.PlannerState;
import dev.tidemark.core.protocol.CellReport;
import dev.tidemark.core.protocol.Cells;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Gives a dropped name to another cell.
 *
 * <p>Only its old cell knows that no collection has it, and a create may be on its way there. So,
 * as in a {@link NameSweep}, the homes given so far are voided first. The name moves once the old
 * cell has heard that and does not list it, unless it has been asked for there meanwhile. A new
 * planner knows of no move, and begins again when the caller asks again ({@code RegistrarTest}).
 */
final class NameMoves {
  private static final int MAX_MOVES = 1_024;

  /** How long a move is kept for a caller who may have gone. */
  private static final long KEPT_MS = 10 * CellReport.PERIOD_MS;

  /**
   * A name that is wanted elsewhere.
   *
   * @param revision of the list of cells that its old cell must have heard
   * @param inUse whether the move has failed, which its caller has yet to hear
   */
  private record Move(String from, String to, long revision, long begunAt, boolean inUse) {
    Move failed() {
      return new Move(from, to, revision, begunAt, true);
    }

    boolean awaits(CellReport report) {
      return !inUse && from.equals(report.cell().name()) && report.revision() >= revision;
    }
  }

  private final PlannerState planner;
  private final Membership membership;
  private final CellDirectory directory;
  private final Map<String, Move> moves = new LinkedHashMap<>();

  NameMoves(PlannerState planner, Membership membership) {
    this.planner = planner;
    this.membership = membership;
    this.directory = planner.catalog().directory();
  }

  /**
   * Returns once the name's home is {@code to}. Until then it throws BEHIND, and is called again.
   *
   * @param requireEveryName throws if some cell may have names that the directory lacks
   */
  void move(String name, String to, Runnable requireEveryName) {
    String from = directory.home(name).orElseThrow();
    moves.values().removeIf(move -> planner.now() - move.begunAt() > KEPT_MS);
    Move move = moves.get(name);
    if (planner.catalog().collection(name).isPresent() || (move != null && move.inUse())) {
      moves.remove(name);
      throw new TidemarkException(
          ErrorCode.CONFLICT, "the name %s is in use in cell %s".formatted(name, from));
    }
    if (move == null) {
      requireEveryName.run();
      begin(name, from, to);
    }
    if (!directory.home(name).orElseThrow().equals(to)) {
      throw new TidemarkException(
          ErrorCode.BEHIND,
          "cell %s has yet to say that it has no collection %s".formatted(from, name));
    }
  }

  private void begin(String name, String from, String to) {
    if (moves.size() >= MAX_MOVES) {
      throw new TidemarkException(ErrorCode.OVERLOADED, "too many names are moving between cells");
    }
    membership.voidHomes();
    moves.put(name, new Move(from, to, membership.cells().revision(), planner.now(), false));
    if (membership.cells().isSelf(from)) {
      decide(membership.report(false), membership.names(), membership.cells().clashes());
    }
  }

  /** The name's present home has been given out, so a collection may be about to take it. */
  void keep(String name) {
    moves.computeIfPresent(name, (_, move) -> move.failed());
  }

  /** Whether this report's names would decide some move. */
  boolean awaits(CellReport report) {
    return moves.values().stream().anyMatch(move -> move.awaits(report));
  }

  void decide(CellReport report, List<String> names, List<Cells.Clash> clashes) {
    var used = new HashSet<>(names);
    clashes.forEach(clash -> used.add(clash.name()));
    new LinkedHashMap<>(moves)
        .forEach(
            (name, move) -> {
              if (!move.awaits(report)) {
                return;
              }
              moves.remove(name);
              if (used.contains(name)) {
                moves.put(name, move.failed());
              } else if (directory.home(name).filter(move.from()::equals).isPresent()) {
                membership.raiseFloor(report.floorOfFreedNames());
                planner.record(new CatalogRecord.Bound(move.to(), List.of(name)));
              }
            });
  }
}
