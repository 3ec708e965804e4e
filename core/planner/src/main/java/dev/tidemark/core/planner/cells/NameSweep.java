package dev.tidemark.core.planner.cells;

import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.CellDirectory;
import dev.tidemark.core.catalog.calls.NameGuards;
import dev.tidemark.core.planner.state.PlannerState;
import dev.tidemark.core.protocol.CellReport;
import dev.tidemark.core.protocol.Cells;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Frees the names that no collection has, once the directory is nearly full.
 *
 * <p>A name that its cell does not list may be about to be created there. So a sweep first raises
 * {@link Cells#homesFrom}, and a cell that has heard so refuses creates with an earlier home. Its
 * list is then complete, but for the names that have been asked for since (RegistrarTest). A new
 * planner knows none of those, and begins again.
 */
final class NameSweep {
  static final int FROM_NAMES = Registrar.MAX_NAMES / 10 * 9;
  private static final long PERIOD_MS = 60_000;

  private final PlannerState planner;
  private final Membership membership;
  private final CellDirectory directory;
  private final Set<String> unswept = new HashSet<>();
  private final Set<String> askedFor = new HashSet<>();
  private long dueAt;

  NameSweep(PlannerState planner, Membership membership) {
    this.planner = planner;
    this.membership = membership;
    this.directory = planner.catalog().directory();
  }

  void beginIfDue() {
    if (directory.names() < FROM_NAMES || planner.now() < dueAt) {
      return;
    }
    dueAt = planner.now() + PERIOD_MS;
    membership.voidHomes();
    askedFor.clear();
    unswept.clear();
    membership.cells().all().forEach(cell -> unswept.add(cell.name()));
    sweep(membership.report(true), membership.names());
  }

  void spare(String name) {
    if (!unswept.isEmpty()) {
      askedFor.add(name);
    }
  }

  /** Whether this report's names would do for its cell's sweep. */
  boolean awaits(CellReport report) {
    return unswept.contains(report.cell().name())
        && report.revision() >= membership.cells().homesFrom();
  }

  void sweep(CellReport report, List<String> names) {
    String cell = report.cell().name();
    var used = new HashSet<>(names);
    membership.cells().clashes().forEach(clash -> used.add(clash.name()));
    report.unused().stream()
        .filter(it -> NameGuards.obstacle(it).isPresent())
        .forEach(it -> used.add(it.name()));
    List<String> homed = directory.namesIn(cell);
    List<String> kept =
        homed.stream().filter(name -> used.contains(name) || askedFor.contains(name)).toList();
    if (kept.size() < homed.size()) {

      planner.record(new CatalogRecord.Unbound(cell));
      planner.record(new CatalogRecord.Bound(cell, kept));
      membership.release(
          report,
          report.unused().stream().filter(it -> directory.home(it.name()).isEmpty()).toList());
    }
    unswept.remove(cell);
  }
}
