package dev.tidemark.core.planner.cells;

import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.calls.NameGuards;
import dev.tidemark.core.planner.memory.Ledgers;
import dev.tidemark.core.planner.state.NodeState;
import dev.tidemark.core.planner.state.PlannerState;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.CellId;
import dev.tidemark.core.protocol.CellReport;
import dev.tidemark.core.protocol.Cells;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** This cell's own side of being one of several. The first cell's side is the {@link Registrar}. */
public final class Membership {
  /** What any collection is taken to use besides its bytes, so that small ones are spread too. */
  static final long COLLECTION_BYTES = 1 << 20;

  private static final int GATEWAYS = 16;

  private final PlannerState planner;
  private final Ledgers ledgers;

  public Membership(PlannerState planner, Ledgers ledgers) {
    this.ledgers = ledgers;
    this.planner = planner;
  }

  /** This cell's view. A cluster on its own is a first cell that nobody has joined. */
  public Cells cells() {
    return planner.catalog().directory().cells().orElse(new Cells(CellId.FIRST, 0, List.of()));
  }

  public Cells enrol(CellId id) {
    boolean alone = planner.catalog().directory().cells().isEmpty();
    // One that has lost its whole log has had a break, and is still that cell (RegistrarTest).
    if (alone && planner.catalog().collections().isEmpty()) {
      planner.record(new CatalogRecord.CellsSet(new Cells(id, 0, List.of())));
    }
    requireToBe(id.name());
    return cells();
  }

  public Cells noteReplaced(List<Long> groups) {
    Cells noted = cells().replacing(groups);
    if (!noted.equals(cells())) {
      planner.record(new CatalogRecord.CellsSet(noted));
    }
    return noted;
  }

  public CellReport report(Call.ReportCell call) {
    requireToBe(call.cell());
    Cells heard = call.heard();
    if (heard != null && heard.revision() > cells().revision()) {
      planner.record(new CatalogRecord.CellsSet(cells().updatedFrom(heard)));
    }
    return report(call.withNames());
  }

  CellReport report(boolean withNames) {
    List<NodeState> open = planner.nodes().stream().filter(NodeState::isOpen).toList();
    return new CellReport(
        new Cells.Member(cells().self(), gateways(), false),
        cells().revision(),
        new CellReport.Following(cells().firstCoordinators().group()),
        cells().all().stream().map(Cells.Member::id).toList(),
        cells().forgotten(),
        open.stream().mapToLong(node -> node.info().budgetBytes()).sum(),
        planner.nodes().stream().mapToLong(node -> ledgers.of(node).total().planned()).sum()
            + planner.catalog().collections().size() * COLLECTION_BYTES,
        planner.catalog().floor(),
        withNames ? names() : null,
        planner.catalog().token().revision(),
        planner.catalog().lastCollectionId(),
        withNames ? NameGuards.unusedNames(planner.catalog()) : List.of(),
        cells().service());
  }

  List<String> names() {
    return planner.catalog().collections().stream()
        .filter(state -> state.draft() == null)
        .map(state -> state.spec().name())
        .toList();
  }

  /** Nodes that are up, from as many machines as possible, in an order that seldom changes. */
  private List<String> gateways() {
    boolean anyLive = planner.nodes().stream().anyMatch(node -> node.isLive());
    var turns = new LinkedHashMap<String, Integer>();
    var taken = new HashMap<String, Integer>();
    planner.nodes().stream()
        .filter(node -> node.isLive() || !anyLive)
        .map(node -> node.info())
        // Scrambled, since neighbouring ids often share a zone.
        .sorted(Comparator.comparingInt(node -> node.id().hashCode() * 0x9E3779B9))
        .forEachOrdered(
            node -> turns.put(node.address(), taken.merge(node.machine(), 1, Integer::sum)));
    return turns.entrySet().stream()
        .sorted(Map.Entry.comparingByValue())
        .limit(GATEWAYS)
        .map(Map.Entry::getKey)
        .toList();
  }

  /**
   * Lets a collection be created only in the home that the directory gave its name.
   *
   * @param home null if the caller takes the cluster to have one cell
   */
  public void admit(Call.@Nullable Home home) {
    if (home != null) {
      requireToBe(home.cell());
      if (home.revision() < cells().homesFrom()) {
        throw new TidemarkException(
            ErrorCode.BEHIND, "unused names were freed while this create was on its way");
      }
      raiseFloor(home.floor());
    } else if (planner.catalog().directory().cells().isPresent()) {
      throw new TidemarkException(
          ErrorCode.CONFLICT, "this cluster has cells, and the node that was asked knows of none");
    }
  }

  /** Like {@link #admit}, and takes over what has guarded the name so far. */
  public void receive(String name, Call.@Nullable Home home) {
    admit(home);
    if (home != null) {
      NameGuards.arrival(planner.catalog(), name, home).forEach(planner::record);
    }
  }

  /** In the first cell: keeps what the next cell of these names needs from their last. */
  void release(CellReport from, List<CellReport.UnusedName> names) {
    raiseFloor(from.floorOfFreedNames());
    NameGuards.kept(planner.catalog(), names).forEach(planner::record);
  }

  /** In the first cell: has each cell that hears of it refuse the homes given so far. */
  void voidHomes() {
    Cells cells = cells();
    long next = cells.revision() + 1;
    planner.record(
        new CatalogRecord.CellsSet(
            new Cells(
                cells.self(),
                next,
                cells.all(),
                cells.forgotten(),
                cells.clashes(),
                next,
                cells.lineage())));
  }

  void raiseFloor(long floor) {
    if (floor > planner.catalog().floor()) {
      planner.record(new CatalogRecord.FloorRaised(floor));
    }
  }

  void requireToBe(String name) {
    if (!cells().isSelf(name)) {
      throw new TidemarkException(
          ErrorCode.CONFLICT,
          "these coordinators are cell %s, and not cell %s".formatted(cells().self().name(), name));
    }
  }
}
