package dev.tidemark.core.planner.cells;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.tidemark.core.catalog.Batch;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.Registration;
import dev.tidemark.core.catalog.Restore;
import dev.tidemark.core.output.OutputBuffer;
import dev.tidemark.core.planner.memory.Ledgers;
import dev.tidemark.core.planner.state.PlannerSettings;
import dev.tidemark.core.planner.state.PlannerState;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.CellId;
import dev.tidemark.core.protocol.Cells;
import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.core.protocol.Session;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.NodeInfo;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.status.Memory;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The directory, with the calls between cells made by hand. */
class RegistrarTest {
  private static final long BASE = 1L << 40;

  /** One cell's planner, with one node. */
  private static final class Group implements OutputBuffer.Io {
    final PlannerState cell;
    final Membership membership;
    final Registrar registrar;

    Group(CatalogImage image, long budgetBytes) {
      cell =
          new PlannerState(
              new Catalog(image),
              PlannerSettings.DEFAULTS,
              new OutputBuffer(this, new Catalog()),
              _ -> {});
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
      Cells heard = first.registrar.join(membership.report(true));
      membership.report(new Call.ReportCell(membership.cells().self().name(), heard, false));
      return this;
    }

    Call.Home bind(String name, String wanted) {
      return registrar.bind(new Call.Bind(name, wanted, 0));
    }

    /** Returns the first version. */
    long create(String name, Call.Home home) {
      membership.admit(home);
      cell.record(
          new CatalogRecord.Created(new CollectionSpec(name, 0, 1, 1, List.of(), Map.of())));
      return cell.catalog().confirm(new Call.Confirm(List.of(name))).versions().getFirst();
    }

    CatalogImage image() {
      return cell.catalog().image();
    }

    Group restore(CatalogImage backup) {
      assertThat(Restore.obstacle(image(), backup, BASE)).isEmpty();
      return new Group(Restore.into(image(), backup, BASE), 1 << 30);
    }

    @Override
    public void append(Batch batch) {}

    @Override
    public void confirm() {}

    @Override
    public void send(String peer, ToPeer message) {}
  }

  private final Group first = Group.alone();
  private final Group east = Group.cell("east", 7);

  private static ErrorCode refusal(Runnable call) {
    return catchThrowableOfType(TidemarkException.class, call::run).code();
  }

  @Test
  void aClusterOnItsOwnKeepsNoDirectoryUntilACellJoins() {
    first.create("shop", null);
    assertThat(first.image().directory()).isNull();
    assertThat(refusal(() -> first.registrar.join(east.membership.report(false))))
        .isEqualTo(ErrorCode.NOT_FOUND);
    assertThat(first.image().directory()).isNull();

    east.join(first);
    assertThat(first.bind("shop", null).cell()).isEqualTo("first");
  }

  @Test
  void onceThereAreCellsNoneCreatesWithoutTheDirectorysWord() {
    assertThat(refusal(() -> east.create("shop", null))).isEqualTo(ErrorCode.CONFLICT);
    east.join(first);
    assertThat(refusal(() -> first.create("shop", null))).isEqualTo(ErrorCode.CONFLICT);
    assertThat(refusal(() -> first.create("shop", first.bind("shop", "east"))))
        .isEqualTo(ErrorCode.CONFLICT);
  }

  @Test
  void aBurstOfNamesIsSharedByMemoryAndASilentCellGetsNone() {
    east.join(first);
    List<String> homes =
        IntStream.range(0, 300).mapToObj(i -> first.bind("c" + i, null).cell()).toList();
    assertThat(Collections.frequency(homes, "east")).isEqualTo(200);

    first.cell.pass(Registrar.SILENCE_MS);
    assertThat(first.bind("late", null).cell()).isEqualTo("first");
    assertThat(refusal(() -> first.bind("later", "east"))).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void aFullDirectoryRefusesOnlyNewNames() {
    east.join(first);
    IntStream.range(0, Registrar.MAX_NAMES).forEach(i -> first.bind("c" + i, "east"));
    assertThat(refusal(() -> first.bind("more", null))).isEqualTo(ErrorCode.CONFLICT);
    assertThat(first.bind("c0", null).cell()).isEqualTo("east");
  }

  @Test
  void aClusterWithCollectionsCannotBecomeALaterCell() {
    first.create("shop", null);
    assertThat(refusal(() -> first.membership.enrol(new CellId("west", 1, 0))))
        .isEqualTo(ErrorCode.CONFLICT);
    assertThat(refusal(() -> Group.cell("west", 1).join(east))).isEqualTo(ErrorCode.CONFLICT);
  }

  @Test
  void onlyItsBackupLetsOtherCoordinatorsTakeACellsPlace() {
    east.join(first).create("shop", first.bind("shop", "east"));
    Group stranger = Group.cell("east", 8);
    assertThat(refusal(() -> stranger.join(first))).isEqualTo(ErrorCode.FORBIDDEN);
    assertThat(Restore.obstacle(Group.cell("west", 9).image(), east.image(), BASE)).isPresent();

    stranger.restore(east.image()).join(first);
    assertThat(refusal(() -> east.join(first))).isEqualTo(ErrorCode.FORBIDDEN);
    assertThat(Group.alone().restore(east.image()).image().directory()).isNull();
  }

  @Test
  void aRestoredDirectoryGivesOutNoNameUntilItHasEveryCellsNames() {
    east.join(first);
    CatalogImage backup = first.image();
    Group west = Group.cell("west", 8).join(first);
    east.join(first).create("shop", first.bind("shop", "east"));
    west.create("shed", first.bind("shed", "west"));

    Group restored = Group.alone().restore(backup);
    assertThat(restored.membership.cells().all()).allMatch(cell -> cell.gateways().isEmpty());
    assertThat(refusal(() -> restored.bind("shop", null))).isEqualTo(ErrorCode.UNAVAILABLE);
    east.join(restored);
    assertThat(restored.bind("shop", null).cell()).isEqualTo("east");
    // The backup is older than that cell, so only its neighbour can tell of it.
    assertThat(refusal(() -> restored.bind("shed", null))).isEqualTo(ErrorCode.UNAVAILABLE);
    west.join(restored);
    assertThat(restored.bind("shed", null).cell()).isEqualTo("west");
    assertThat(east.create("new", restored.bind("new", "east"))).isGreaterThan(BASE);
  }

  @Test
  void aBackupIsRestoredIntoAFirstCellThatOthersHaveJoinedAlready() {
    first.create("shop", null);
    east.join(first).create("shed", first.bind("shed", "east"));
    Group fresh = Group.alone();
    east.join(fresh);

    Group restored = fresh.restore(first.image());
    assertThat(restored.bind("shop", null).cell()).isEqualTo("first");
    assertThat(restored.bind("shed", null).cell()).isEqualTo("east");
    fresh.bind("shop", "east");
    assertThat(Restore.obstacle(fresh.image(), first.image(), BASE)).isPresent();
  }

  @Test
  void aForgottenCellsNamesStartAgainAboveAllThatItGaveOut() {
    east.join(first).create("shop", first.bind("shop", "east"));
    var forget = new Call.ForgetCell("east", BASE);
    assertThat(refusal(() -> first.registrar.forget(forget))).isEqualTo(ErrorCode.CONFLICT);

    first.cell.pass(Registrar.SILENCE_MS);
    first.registrar.forget(forget);
    assertThat(refusal(() -> east.join(first))).isEqualTo(ErrorCode.FORBIDDEN);
    assertThat(first.create("shop", first.bind("shop", null))).isGreaterThan(BASE);
    assertThat(refusal(() -> east.join(first))).isEqualTo(ErrorCode.FORBIDDEN);
  }
}
