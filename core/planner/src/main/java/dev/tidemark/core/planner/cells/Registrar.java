package dev.tidemark.core.planner.cells;

import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.CellDirectory;
import dev.tidemark.core.catalog.Provenance;
import dev.tidemark.core.catalog.ServiceIdentity;
import dev.tidemark.core.catalog.calls.NameGuards;
import dev.tidemark.core.catalog.history.Breaks;
import dev.tidemark.core.planner.state.PlannerState;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.CellId;
import dev.tidemark.core.protocol.CellReport;
import dev.tidemark.core.protocol.Cells;
import dev.tidemark.core.protocol.Coordinators;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.status.ForgottenCell;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps the {@link CellDirectory} in the first cell: admits cells, and gives each name a home. */
public final class Registrar {
  static final int MAX_CELLS = 64;
  static final int MAX_NAMES = 250_000;

  /** A cell that has not reported for this long gets no new name, and may be looked for. */
  static final long SILENCE_MS = 3 * CellReport.PERIOD_MS;

  private static final String FIRST = CellId.FIRST.name();

  /** A cell's last report, with what it has been given since. */
  private record Room(long budgetBytes, double usedBytes, long reportedAt) {
    double fill() {
      return usedBytes / budgetBytes;
    }
  }

  private final PlannerState planner;
  private final Membership membership;
  private final CellDirectory directory;
  private final NameSweep sweep;
  private final NameMoves moves;
  private final Map<String, Room> rooms = new LinkedHashMap<>();

  /** The cells whose names this planner has compared with the directory. */
  private final Set<String> compared = new HashSet<>();

  public Registrar(PlannerState planner, Membership membership) {
    this.planner = planner;
    this.membership = membership;
    this.directory = planner.catalog().directory();
    this.sweep = new NameSweep(planner, membership);
    this.moves = new NameMoves(planner, membership);
  }

  /** Takes in a report. The answer says where {@code own} are, for a cell that may leave them. */
  public Cells join(CellReport report, long base, Coordinators own) {
    membership.requireToBe(FIRST);
    long service = ServiceIdentity.admitting(report, planner.catalog(), own.group());

    CellId id = report.cell().id();
    if (!id.isFirst()) {
      takeInLosses(report, own);
    }
    Cells cells = membership.cells();
    Optional<Cells.Member> known = cells.find(id.name());
    if (id.isFirst() || known.filter(member -> !id.succeeds(member.id())).isPresent()) {
      throw new TidemarkException(
          ErrorCode.FORBIDDEN,
          "other coordinators are cell "
              + id.name()
              + "; stop these, or restore its backup into them if they are new");
    }
    if (cells.hasForgotten(id)) {
      throw new TidemarkException(ErrorCode.FORBIDDEN, ForgottenCell.notice(id.name()));
    }
    if (known.isEmpty() && cells.all().size() >= MAX_CELLS) {
      throw conflict("a service has at most " + MAX_CELLS + " cells");
    }
    boolean isNew = known.filter(member -> member.id().equals(id) && !member.awaited()).isEmpty();

    var clashes = new ArrayList<>(cells.clashes());
    if (sweep.awaits(report)) {
      sweep.sweep(report, namesIn(report));
    }
    // Each planner compares the names once, since release 0.4.0 could leave one in two cells.
    if (isNew || !compared.contains(id.name())) {
      // A report from before a name moved lists it wrongly, so the next is compared too
      // (MovedNameTest).
      boolean current = isNew || report.revision() >= cells.homesFrom();
      adopt(report);
      if (current) {
        noteClashes(
            report,
            Breaks.above(Math.max(report.floor(), planner.catalog().floor()), base),
            clashes);
        compared.add(id.name());
      }
    }
    settle(report, clashes);
    if (moves.awaits(report)) {
      moves.decide(report, namesIn(report), clashes);
    }
    var members = new LinkedHashMap<String, Cells.Member>();
    cells.all().forEach(member -> members.put(member.name(), member));
    for (CellReport each : List.of(membership.report(false).from(own), report)) {
      members.put(each.cell().name(), each.cell());
      note(each);
    }
    if (isNew) {
      // A directory that was restored or started afresh may never have heard of some cells.
      for (CellId other : report.known()) {
        Cells.Member listed = members.get(other.name());
        boolean news =
            listed == null
                || (listed.awaited() && other.succeeds(listed.id()) && !other.equals(listed.id()));
        if (news && !cells.hasForgotten(other)) {
          members.put(other.name(), new Cells.Member(other, List.of(), true));
        }
      }
    }
    List<Cells.Member> all = List.copyOf(members.values());
    // A cell is ahead of a first cell that was started afresh.
    if (!all.equals(cells.all())
        || service != cells.lineage().service()
        || !clashes.equals(cells.clashes())
        || report.revision() > cells.revision()) {
      long after = Math.max(report.revision(), cells.revision());
      set(all, cells.forgotten(), clashes, after, service);
    }
    sweep.beginIfDue();
    return membership.cells();
  }

  /** A directory that was restored may list cells that have since been forgotten. */
  private void takeInLosses(CellReport report, Coordinators own) {
    if (directory.cells().isEmpty()) {
      var _ = namesIn(report); // Nothing is recorded for a report that must be sent again.
      planner.record(new CatalogRecord.Bound(FIRST, membership.names()));
      // Its backup knew of no cell, so the restore had no list to note this in.
      Provenance.BackupId source = planner.catalog().provenance().restoredFrom();
      if (source != null
          && source.cluster() != own.group()
          && source.ancestor() != 0
          && report.revision() > 0) {
        var _ = membership.noteReplaced(List.of(source.cluster()));
      }
    }
    for (CellId gone : report.forgotten()) {
      if (!membership.cells().hasForgotten(gone)) {
        writeOff(gone);
      }
    }
  }

  /** Takes in those of a cell's names that have no home. */
  private void adopt(CellReport report) {
    List<String> free =
        namesIn(report).stream().filter(name -> directory.home(name).isEmpty()).toList();
    planner.record(new CatalogRecord.Bound(report.cell().name(), free));
    membership.raiseFloor(report.floor());
  }

  private void noteClashes(CellReport report, long base, List<Cells.Clash> clashes) {
    String cell = report.cell().name();
    for (String name : namesIn(report)) {
      String home = directory.home(name).orElseThrow();
      if (!home.equals(cell)
          && clashes.stream().noneMatch(it -> it.name().equals(name) && it.involves(cell))) {
        clashes.add(new Cells.Clash(name, home, cell, base));
      }
    }
  }

  private static List<String> namesIn(CellReport report) {
    List<String> names = report.names();
    if (names == null) {
      throw new TidemarkException(
          ErrorCode.NOT_FOUND, "the names of " + report.cell().name() + " are not known");
    }
    return names;
  }

  /**
   * Ends each clash in which this cell or the reporting one no longer has the collection. A cell
   * that has yet to hear of the clash may be about to create it, so its word does not count.
   */
  private void settle(CellReport report, List<Cells.Clash> clashes) {
    String cell = report.cell().name();
    if (clashes.stream().anyMatch(clash -> clash.involves(cell))
        && report.revision() == membership.cells().revision()) {
      Set<String> held = Set.copyOf(namesIn(report));
      List<Cells.Clash> heard = membership.cells().clashes();
      withdraw(cell, clash -> heard.contains(clash) && !held.contains(clash.name()), clashes);
    }
    settleOwn(clashes);
  }

  private void settleOwn(List<Cells.Clash> clashes) {
    List<Cells.Clash> known = membership.cells().clashes();
    withdraw(
        FIRST,
        clash -> known.contains(clash) && planner.catalog().collection(clash.name()).isEmpty(),
        clashes);
  }

  /** Takes a cell out of some clashes. A name that it was the home of passes to its rival. */
  private void withdraw(String cell, Predicate<Cells.Clash> lost, List<Cells.Clash> clashes) {
    for (Cells.Clash clash : List.copyOf(clashes)) {
      if (clash.involves(cell)
          && lost.test(clash)
          && clashes.remove(clash)
          && clash.home().equals(cell)) {
        planner.record(new CatalogRecord.Bound(clash.rival(), List.of(clash.name())));
        clashes.replaceAll(
            third ->
                third.name().equals(clash.name())
                    ? new Cells.Clash(third.name(), clash.rival(), third.rival(), third.base())
                    : third);
      }
    }
  }

  /**
   * Decides on a restore before it is made. Nodes answer searches that carry a version without
   * asking anyone, so a collection that was restored under a taken name would be served at once.
   */
  public Cells reserve(Call.Reserve call) {
    requireStopped(call);
    CellId restored = call.restored();
    String cell = restored.name();
    Cells cells = membership.cells();
    Cells.Member known = cells.find(cell).orElseThrow();
    planner.record(new CatalogRecord.Bound(cell, call.names()));
    membership.raiseFloor(restored.generation());
    var heir = new Cells.Member(restored, List.of(), known.awaited(), call.live().coordinators());
    set(
        cells.all().stream().map(each -> each.equals(known) ? heir : each).toList(),
        cells.forgotten(),
        cells.clashes(),
        cells.revision());
    rooms.remove(cell);
    compared.remove(cell);
    return membership.cells();
  }

  /** Whom a call would replace. It throws if the call is not possible, whatever those do. */
  public Call.Absence absence(Call.Replacing call) {
    membership.requireToBe(FIRST);
    return switch (call) {
      case Call.ForgetCell forget -> absenceOf(forget.cell());
      case Call.Reserve reserve -> absenceBefore(reserve);
    };
  }

  private Call.Absence absenceOf(String cell) {
    requireMember(cell);
    if (cell.equals(FIRST)) {
      throw conflict("the first cell holds the directory, and cannot be forgotten");
    }
    if (mayBeUp(cell)) {
      throw conflict("cell " + cell + " may still be up; stop it first");
    }
    Coordinators known = membership.cells().find(cell).orElseThrow().coordinators();
    return new Call.Absence(cell, List.of(known));
  }

  private Call.Absence absenceBefore(Call.Reserve call) {
    String cell = call.restored().name();
    // Reports end clashes, and a cell that has died in one sends none.
    var clashes = new ArrayList<>(membership.cells().clashes());
    settleOwn(clashes);
    Cells cells = membership.cells();
    if (!clashes.equals(cells.clashes())) {
      set(cells.all(), cells.forgotten(), clashes, cells.revision());
    }
    if (cells.find(cell).isEmpty()) {
      throw cells.hasForgotten(call.live().id())
          ? conflict("these coordinators were forgotten; restore into new ones")
          : new TidemarkException(ErrorCode.UNAVAILABLE, "cell " + cell + " has yet to join");
    }
    Cells.Member known = cells.find(cell).orElseThrow();
    requireToSucceed(known.id(), call);
    for (String name : call.names()) {
      String home = directory.home(name).orElse(cell);
      if (!home.equals(cell)) {
        throw conflict(
            "cell %s has taken the name %s. %s this backup into a separate cluster, whose coordinators have no --cell or --join"
                .formatted(
                    home,
                    name,
                    clashes.stream().anyMatch(it -> it.name().equals(name) && it.involves(cell))
                        ? "Drop it there with: tidemark drop %s --cell %s. Or restore"
                            .formatted(name, home)
                        : "Restore"));
      }
    }
    boolean vacant = known.coordinators().group() == call.live().coordinators().group();
    var groups = new LinkedHashSet<Coordinators>();
    groups.add(known.coordinators());
    // A directory that is new or restored has not seen the backup's own cell go.
    // The backup of another service's cell makes a copy, which replaces nothing there.
    boolean isOfThisService = call.service() == 0 || call.service() == cells.service();
    if (isOfThisService && (vacant || known.awaited()) && !cells.hasForgotten(call.source().id())) {
      groups.add(call.source().coordinators());
    }
    groups.removeIf(group -> group.group() == call.live().coordinators().group());
    return new Call.Absence(cell, List.copyOf(groups));
  }

  /** A cell that is cut off is as silent as a dead one, and goes on acknowledging writes. */
  private void requireStopped(Call.Replacing call) {
    Call.Absence absence = absence(call);
    if (!call.assumeStopped() && !absence.groups().isEmpty()) {
      throw conflict(
          "cell %s is not known to be stopped, and could go on acknowledging writes that nobody sees. Give its store as --old-store, so that it is evicted. If that store is gone, stop the cell for good and add --assume-stopped"
              .formatted(absence.cell()));
    }
  }

  private void requireToSucceed(CellId known, Call.Reserve call) {
    CellId restored = call.restored();
    if (known.origin() != restored.origin() && !known.equals(call.live().id())) {
      throw conflict(
          "other coordinators are cell %s, and this is not their backup. To put it in their place, stop them, run forget-cell %s, and restore again"
              .formatted(known.name(), known.name()));
    }
    if (known.generation() > restored.generation() || membership.cells().hasForgotten(restored)) {
      throw conflict("this machine's clock is behind that of an earlier restore");
    }
    if (!known.equals(call.live().id()) && !known.equals(restored) && mayBeUp(known.name())) {
      throw new TidemarkException(
          ErrorCode.UNAVAILABLE,
          "the old cell " + known.name() + " may still be up; stop it first");
    }
  }

  private boolean mayBeUp(String cell) {
    return planner.now() < SILENCE_MS || !isSilent(cell, SILENCE_MS);
  }

  private void note(CellReport report) {
    rooms.put(
        report.cell().name(), new Room(report.budgetBytes(), report.usedBytes(), planner.now()));
  }

  private void set(
      List<Cells.Member> all, List<CellId> forgotten, List<Cells.Clash> clashes, long after) {
    set(all, forgotten, clashes, after, membership.cells().lineage().service());
  }

  private void set(
      List<Cells.Member> all,
      List<CellId> forgotten,
      List<Cells.Clash> clashes,
      long after,
      long service) {
    planner.record(
        new CatalogRecord.CellsSet(
            new Cells(
                CellId.FIRST,
                after + 1,
                all,
                forgotten,
                List.copyOf(clashes),
                membership.cells().homesFrom(),
                membership.cells().lineage().of(service))));
  }

  public Call.Home lookUp(String collection) {
    requireDirectory();
    return new Call.Home(
        directory.home(collection).orElseThrow(() -> unbound(collection)),
        planner.catalog().floor(),
        membership.cells().revision());
  }

  private TidemarkException unbound(String collection) {
    requireEveryName();
    return new TidemarkException(ErrorCode.NOT_FOUND, "there is no collection " + collection);
  }

  public Call.Home bind(Call.Bind call) {
    requireDirectory();
    membership.cells().requireNoClash(call.collection());
    String wanted = call.cell();
    if (wanted != null) {
      requireMember(wanted);
    }
    if (directory.home(call.collection()).isEmpty()) {
      requireEveryName();
      if (directory.names() >= MAX_NAMES) {
        throw conflict(
            "the directory has its "
                + MAX_NAMES
                + " names; dropped ones are freed within a minute, in cells that are up");
      }
      planner.record(
          new CatalogRecord.Bound(choose(wanted, call.bytes()), List.of(call.collection())));
    }
    sweep.spare(call.collection());
    if (wanted != null && !wanted.equals(lookUp(call.collection()).cell())) {
      moves.move(call.collection(), wanted, this::requireEveryName);
    }
    moves.keep(call.collection());
    return NameGuards.with(planner.catalog(), call.collection(), lookUp(call.collection()));
  }

  /** The emptiest cell that is up, or the wanted one. */
  private String choose(@Nullable String wanted, long bytes) {
    if (isSilent(FIRST, CellReport.PERIOD_MS)) {
      note(membership.report(false));
    }
    Map.Entry<String, Room> chosen =
        rooms.entrySet().stream()
            .filter(each -> wanted == null || wanted.equals(each.getKey()))
            .filter(each -> each.getValue().budgetBytes() > 0)
            .filter(each -> !isSilent(each.getKey(), SILENCE_MS))
            .min(Comparator.comparingDouble(each -> each.getValue().fill()))
            .orElseThrow(
                () ->
                    new TidemarkException(
                        ErrorCode.UNAVAILABLE,
                        "no query node is up in "
                            + (wanted == null ? "any cell" : "cell " + wanted)));
    Room room = chosen.getValue();
    double used = room.usedBytes() + bytes + Membership.COLLECTION_BYTES;
    chosen.setValue(new Room(room.budgetBytes(), used, room.reportedAt()));
    return chosen.getKey();
  }

  private boolean isSilent(String name, long forMs) {
    Room room = rooms.get(name);
    return room == null || planner.now() - room.reportedAt() >= forMs;
  }

  public Cells forget(Call.ForgetCell call) {
    requireStopped(call);
    writeOff(membership.cells().find(call.cell()).orElseThrow().id());
    membership.raiseFloor(call.floor());
    return membership.cells();
  }

  /** Frees a cell's names, unless another has taken its place since, and never admits it again. */
  private void writeOff(CellId gone) {
    Cells cells = membership.cells();
    var left = new ArrayList<>(cells.all());
    var clashes = new ArrayList<>(cells.clashes());
    if (left.removeIf(
        each -> each.name().equals(gone.name()) && gone.succeeds(each.id().beforeBreaks()))) {
      withdraw(gone.name(), _ -> true, clashes);
      planner.record(new CatalogRecord.Unbound(gone.name()));
      rooms.remove(gone.name());
      compared.remove(gone.name());
    }
    set(
        List.copyOf(left),
        Stream.concat(cells.forgotten().stream(), Stream.of(gone)).toList(),
        clashes,
        cells.revision());
  }

  private void requireDirectory() {
    membership.requireToBe(FIRST);
    if (directory.cells().isEmpty()) {
      throw new TidemarkException(ErrorCode.UNAVAILABLE, "no cell has joined this one");
    }
  }

  private void requireMember(String name) {
    if (membership.cells().find(name).isEmpty()) {
      throw new TidemarkException(ErrorCode.NOT_FOUND, "there is no cell " + name);
    }
  }

  /** A restored directory lacks the names that were given out after its backup. */
  private void requireEveryName() {
    for (Cells.Member member : membership.cells().all()) {
      if (member.awaited()) {
        throw new TidemarkException(
            ErrorCode.UNAVAILABLE,
            "the restored directory waits for the names of cell " + member.name());
      }
    }
  }

  private static TidemarkException conflict(String message) {
    return new TidemarkException(ErrorCode.CONFLICT, message);
  }
}
