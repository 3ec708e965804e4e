package dev.tidemark.core.planner.cells;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.CellDirectory;
import dev.tidemark.core.catalog.Provenance;
import dev.tidemark.core.catalog.RecordBatch;
import dev.tidemark.core.catalog.Registration;
import dev.tidemark.core.catalog.ServiceIdentity;
import dev.tidemark.core.catalog.history.Breaks;
import dev.tidemark.core.catalog.history.Restore;
import dev.tidemark.core.output.OutputBuffer;
import dev.tidemark.core.planner.memory.Ledgers;
import dev.tidemark.core.planner.state.PlannerSettings;
import dev.tidemark.core.planner.state.PlannerState;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.CellId;
import dev.tidemark.core.protocol.Cells;
import dev.tidemark.core.protocol.Coordinators;
import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.core.protocol.Session;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.FeatureLevels;
import dev.tidemark.model.NodeInfo;
import dev.tidemark.model.status.Memory;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;

/** One cell's planner, with one node. */
final class Group implements OutputBuffer.Io {
  static final long BASE = 1L << 40;
  private static final AtomicLong GROUPS = new AtomicLong();

  final PlannerState cell;
  final Membership membership;
  final Registrar registrar;
  final Coordinators coordinators;

  Group(CatalogImage image, long budgetBytes) {
    this(image, budgetBytes, new Coordinators(GROUPS.incrementAndGet(), List.of("c1:7100")));
  }

  Group(CatalogImage image, long budgetBytes, Coordinators coordinators) {
    this.coordinators = coordinators;
    cell =
        new PlannerState(
            new Catalog(image),
            PlannerSettings.DEFAULTS,
            new OutputBuffer(this, new Catalog()),
            _ -> {});
    cell.record(new CatalogRecord.LevelRaised(FeatureLevels.SECOND)); // As a new planner would.
    membership = new Membership(cell, new Ledgers(cell));
    registrar = new Registrar(cell, membership);
    cell.record(
        new CatalogRecord.NodeSet(
            new Registration(new NodeInfo("n1", "n1:1", "", "", "", budgetBytes, 1), false, 0)));
    cell.node("n1")
        .reported(
            new FromPeer.Report(
                Session.NONE, 0, -1, Memory.NONE, List.of(), List.of(), 0, null, false, false),
            0);
  }

  static Group alone() {
    return new Group(CatalogImage.EMPTY, 1 << 30);
  }

  static Group cell(String name, long origin) {
    var group = new Group(CatalogImage.EMPTY, 2L << 30);
    group.membership.enrol(new CellId(name, origin, 0));
    return group;
  }

  Group join(Group first) {
    Cells heard =
        first.registrar.join(
            membership.report(true).from(coordinators), 2 * BASE, first.coordinators);
    membership.report(new Call.ReportCell(membership.cells().self().name(), heard, false));
    return this;
  }

  Call.Home bind(String name, String wanted) {
    return registrar.bind(new Call.Bind(name, wanted, 0));
  }

  /** Returns the first version. */
  long create(String name, Call.Home home) {
    membership.admit(home);
    cell.record(new CatalogRecord.Created(new CollectionSpec(name, 0, 1, 1, List.of(), Map.of())));
    return cell.catalog().confirm(new Call.Confirm(List.of(name))).versions().getFirst();
  }

  CatalogImage image() {
    return cell.catalog().image();
  }

  /** As the leader of a later cell does it, once whatever it replaces is evicted. */
  Group restore(CatalogImage backup, Group first, long base) {
    first.registrar.reserve(reservation(backup, Coordinators.UNKNOWN, base, true));
    return new Group(restored(backup, base), 1 << 30, coordinators);
  }

  CatalogImage restored(CatalogImage backup, long base) {
    var origin = Provenance.ofRestore(new Provenance.BackupId(1, 1, 1));
    return Restore.into(image(), backup.with(origin), base);
  }

  Call.Reserve reservation(CatalogImage backup, Coordinators source, long base, boolean isEvicted) {
    CatalogImage restored = restored(backup, base);
    return new Call.Reserve(
        new Cells.Member(membership.cells().self(), List.of(), false, coordinators),
        new Cells.Member(CellDirectory.idOf(backup), List.of(), false, source),
        CellDirectory.idOf(restored),
        CellDirectory.namesOf(restored),
        isEvicted,
        ServiceIdentity.of(backup, source.group()));
  }

  Group forced(long base) {
    return new Group(Breaks.forced(image(), base).image(), 1 << 30, coordinators);
  }

  void drop(String name) {
    cell.record(new CatalogRecord.Dropped(name));
  }

  boolean serves(String name) {
    return membership.names().contains(name)
        && membership.cells().clashes().stream().noneMatch(clash -> clash.name().equals(name));
  }

  void forget(String name, long base) {
    cell.pass(Registrar.SILENCE_MS);
    registrar.forget(new Call.ForgetCell(name, base, true));
  }

  Group restore(CatalogImage backup) {
    assertThat(Restore.obstacle(image(), backup, BASE)).isEmpty();
    return new Group(Restore.into(image(), backup, BASE), 1 << 30);
  }

  long service() {
    return ServiceIdentity.of(image(), coordinators.group());
  }

  /** This first cell as it is now, for a restore later on. */
  Group backUp() {
    return new Group(image(), 1 << 30, coordinators);
  }

  private Provenance.BackupId asBackup() {
    return new Provenance.BackupId(coordinators.group(), 1, 1);
  }

  /** This empty cluster, once it is a copy of that first cell. */
  Group copyOf(Group backup) {
    return copyOf(backup, BASE);
  }

  Group copyOf(Group backup, long base) {
    return filled(
        ServiceIdentity.copy(backup.image(), backup.asBackup(), image(), coordinators.group()),
        base);
  }

  /** This empty cluster, once it has replaced that first cell through its store. */
  Group replace(Group backup) {
    return replace(backup, OptionalLong.of(backup.service()), BASE);
  }

  Group replace(Group backup, OptionalLong inherited, long base) {
    List<Long> old = List.of(backup.coordinators.group());
    return filled(
        ServiceIdentity.replacement(
            backup.image(), backup.asBackup(), image(), coordinators.group(), old, inherited),
        base);
  }

  private Group filled(CatalogImage placed, long base) {
    assertThat(Restore.obstacle(image(), placed, base)).isEmpty();
    return new Group(Restore.into(image(), placed, base), 1 << 30, coordinators);
  }

  @Override
  public void append(RecordBatch batch) {}

  @Override
  public void confirm() {}

  @Override
  public void send(String peer, ToPeer message) {}
}
