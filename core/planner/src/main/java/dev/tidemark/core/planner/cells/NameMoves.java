package dev.tidemark.core.planner.cells;

import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.CellDirectory;
import dev.tidemark.core.catalog.calls.NameGuards;
import dev.tidemark.core.planner.state.PlannerState;
import dev.tidemark.core.protocol.CellReport;
import dev.tidemark.core.protocol.Cells;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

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
   * @param refusal why the move has failed, if it has. Its caller has yet to hear that.
   */
  private record Move(
      String from, String to, long revision, long begunAt, @Nullable TidemarkException refusal) {
    Move failed(TidemarkException why) {
      return new Move(from, to, revision, begunAt, why);
    }

    boolean awaits(CellReport report) {
      return refusal == null && from.equals(report.cell().name()) && report.revision() >= revision;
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
    if (planner.catalog().collection(name).isPresent()) {
      moves.remove(name);
      throw inUse(name, from);
    }
    if (move != null && move.refusal() != null) {
      moves.remove(name);
      throw move.refusal();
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

  /** A move's trial restore gets this, and its operator would take it as leave to drop. */
  private TidemarkException inUse(String name, String cell) {
    String why = "the name %s is in use in cell %s".formatted(name, cell);
    return new TidemarkException(
        ErrorCode.CONFLICT,
        NameGuards.canMove(planner.catalog())
            ? why
            : why + ". If you mean to move it, do not drop it yet. " + NameGuards.AWAIT_LEVEL);
  }

  private void begin(String name, String from, String to) {
    if (moves.size() >= MAX_MOVES) {
      throw new TidemarkException(ErrorCode.OVERLOADED, "too many names are moving between cells");
    }
    membership.voidHomes();
    moves.put(name, new Move(from, to, membership.cells().revision(), planner.now(), null));
    if (membership.cells().isSelf(from)) {
      decide(membership.report(true), membership.names(), membership.cells().clashes());
    }
  }

  /** The name's present home has been given out, so a collection may be about to take it. */
  void keep(String name) {
    moves.computeIfPresent(name, (_, move) -> move.failed(inUse(name, move.from())));
  }

  /** Whether this report's names would decide some move. */
  boolean awaits(CellReport report) {
    return moves.values().stream().anyMatch(move -> move.awaits(report));
  }

  void decide(CellReport report, List<String> names, List<Cells.Clash> clashes) {
    var used = new HashSet<>(names);
    clashes.forEach(clash -> used.add(clash.name()));
    var moved = new ArrayList<String>();
    new LinkedHashMap<>(moves)
        .forEach(
            (name, move) -> {
              if (!move.awaits(report)) {
                return;
              }
              moves.remove(name);
              Optional<CellReport.UnusedName> unused =
                  report.unused().stream().filter(it -> it.name().equals(name)).findAny();
              Optional<TidemarkException> obstacle = unused.flatMap(NameGuards::obstacle);
              if (used.contains(name)) {
                moves.put(name, move.failed(inUse(name, move.from())));
              } else if (obstacle.isPresent()) {
                moves.put(name, move.failed(obstacle.get()));
              } else if (directory.home(name).filter(move.from()::equals).isPresent()) {
                membership.release(
                    report,
                    List.of(
                        unused.orElse(new CellReport.UnusedName(name, List.of(), false, false))));
                planner.record(new CatalogRecord.Bound(move.to(), List.of(name)));
                moved.add(name);
              }
            });

    if (!moved.isEmpty()) {
      membership.voidHomes(); // Nodes may have looked the old ones up meanwhile.
    }
  }
}
