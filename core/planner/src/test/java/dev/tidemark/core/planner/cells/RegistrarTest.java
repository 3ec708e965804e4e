package dev.tidemark.core.planner.cells;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.history.Restore;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.CellId;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The directory, with the calls between cells made by hand. */
class RegistrarTest {
  private static final long BASE = Group.BASE;

  private final Group first = Group.alone();
  private final Group east = Group.cell("east", 7);

  private static ErrorCode refusal(Runnable call) {
    return catchThrowableOfType(TidemarkException.class, call::run).code();
  }

  @Test
  void aVoidHomeStaysVoidAfterABreakInTheFirstCell() {
    east.join(first);
    Call.Home late = first.bind("shop", "east");
    assertThat(refusal(() -> first.bind("shop", "first"))).isEqualTo(ErrorCode.BEHIND);
    east.join(first).join(first);
    first.create("shop", first.bind("shop", "first"));
    east.join(first.forced(4 * BASE));

    assertThat(refusal(() -> east.create("shop", late))).isEqualTo(ErrorCode.BEHIND);
  }

  @Test
  void aHomeThatWasLookedUpDuringAMoveIsVoidAfterIt() {
    east.join(first);
    first.bind("shop", "east");
    assertThat(refusal(() -> first.bind("shop", "first"))).isEqualTo(ErrorCode.BEHIND);
    Call.Home during = first.registrar.lookUp("shop");
    east.join(first).join(first);

    assertThat(first.membership.cells().homesFrom()).isGreaterThan(during.revision());
  }

  @Test
  void aClusterOnItsOwnKeepsNoDirectoryUntilACellJoins() {
    first.create("shop", null);
    assertThat(first.image().directory()).isNull();
    assertThat(
            refusal(
                () ->
                    first.registrar.join(east.membership.report(false), BASE, first.coordinators)))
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
  void aBreakDoesNotLetAReplacedCellDisplaceItsSuccessor() {
    east.join(first).create("shop", first.bind("shop", "east"));
    Group successor = Group.cell("east", 8).restore(east.image()).join(first);

    assertThatThrownBy(() -> east.forced(3 * BASE).join(first)).hasMessageContaining("other coord");
    Group forced = successor.forced(4 * BASE).join(first);
    assertThat(first.membership.cells().find("east").orElseThrow().id())
        .isEqualTo(forced.membership.cells().self());
  }

  @Test
  void aBreakDoesNotLetAForgottenCellBackIn() {
    east.join(first);
    first.forget("east", BASE);

    assertThatThrownBy(() -> east.forced(3 * BASE).forced(4 * BASE).join(first))
        .hasMessageContaining("forgotten");
  }

  @Test
  void aRestoredDirectoryGivesOutNoNameUntilItHasEveryCellsNames() {
    east.join(first);
    Group backup = first.backUp();
    Group west = Group.cell("west", 8).join(first);
    east.join(first).create("shop", first.bind("shop", "east"));
    west.create("shed", first.bind("shed", "west"));

    Group restored = Group.alone().replace(backup);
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

    Group restored = fresh.replace(first);
    assertThat(restored.bind("shop", null).cell()).isEqualTo("first");
    assertThat(restored.bind("shed", null).cell()).isEqualTo("east");
    fresh.bind("shop", "east");
    assertThat(Restore.obstacle(fresh.image(), first.image(), BASE)).isPresent();
  }

  @Test
  void aForgottenCellsNamesStartAgainAboveAllThatItGaveOut() {
    east.join(first).create("shop", first.bind("shop", "east"));
    var forget = new Call.ForgetCell("east", BASE, true);
    assertThat(refusal(() -> first.registrar.forget(forget))).isEqualTo(ErrorCode.CONFLICT);

    first.cell.pass(Registrar.SILENCE_MS);
    first.registrar.forget(forget);
    assertThat(refusal(() -> east.join(first))).isEqualTo(ErrorCode.FORBIDDEN);
    assertThat(first.create("shop", first.bind("shop", null))).isGreaterThan(BASE);
    assertThat(refusal(() -> east.join(first))).isEqualTo(ErrorCode.FORBIDDEN);
  }

  @Test
  void aForgottenCellsBackupIsNotRestoredBesideOneOfItsNames() {
    east.join(first).create("shop", first.bind("shop", "east"));
    first.forget("east", BASE);
    first.create("shop", first.bind("shop", "first"));
    Group fresh = Group.cell("east", 8).join(first);

    assertThatThrownBy(() -> fresh.restore(east.image(), first, 2 * BASE))
        .hasMessageContaining("cell first has taken the name shop");
    assertThat(fresh.join(first).membership.cells().clashes()).isEmpty();
  }

  @Test
  void aRestoreHasItsNamesBeforeItIsMade() {
    east.join(first).create("shop", first.bind("shop", "east"));
    first.forget("east", BASE);
    Group restored = Group.cell("east", 8).join(first).restore(east.image(), first, 2 * BASE);

    assertThat(refusal(() -> first.bind("shop", "first"))).isEqualTo(ErrorCode.BEHIND);
    assertThat(restored.join(first).join(first).serves("shop")).isTrue();
    assertThat(refusal(() -> first.bind("shop", "first"))).isEqualTo(ErrorCode.CONFLICT);
  }

  @Test
  void aDroppedNameMovesToAnotherCellAndBackWithRisingNumbersAndTokens() {
    long version = east.join(first).create("shop", first.bind("shop", "east"));
    IntStream.range(0, 9).forEach(_ -> east.cell.record(CatalogRecord.Called.NEXT_REVISION));
    east.drop("shop");
    assertThat(refusal(() -> first.bind("shop", "first"))).isEqualTo(ErrorCode.BEHIND);
    east.join(first).join(first);

    long moved = first.create("shop", first.bind("shop", "first"));
    assertThat(moved).isGreaterThan(version).isGreaterThan(east.cell.catalog().token().revision());
    assertThat(refusal(() -> first.bind("shop", "east"))).isEqualTo(ErrorCode.CONFLICT);
    first.drop("shop");
    assertThat(east.create("shop", first.bind("shop", "east"))).isGreaterThan(moved);
  }

  /** Creates are delayed at random, and each is let through if its cell takes its home. */
  @Test
  void aNameThatMovesIsNeverInTwoCells() {
    var random = new SplittableRandom(1);
    var cells =
        new TreeMap<>(
            Map.of(
                "east",
                east.join(first),
                "west",
                Group.cell("west", 8).join(first),
                "first",
                first));
    var creates = new ArrayList<Call.Home>();
    var holders = new ArrayList<>(List.of(""));
    for (int step = 0; step < 20_000; step++) {
      String name = List.copyOf(cells.keySet()).get(random.nextInt(3));
      Group cell = cells.get(name);
      Group directory = cells.get("first");
      int action = random.nextInt(40);
      try {
        if (action < 8) {
          creates.add(directory.bind("shop", name));
        } else if (action < 14 && !creates.isEmpty()) {
          Call.Home home = creates.remove(random.nextInt(creates.size()));
          cells.get(home.cell()).create("shop", home);
        } else if (action < 22 && cell.serves("shop")) {
          cell.drop("shop");
        } else if (action == 22) {
          cells.put("first", new Group(directory.image(), 1 << 30, first.coordinators));
        } else if (!name.equals("first")) {
          cell.join(directory);
        }
      } catch (TidemarkException refusal) {
        assertThat(refusal.code()).isIn(ErrorCode.BEHIND, ErrorCode.CONFLICT);
      }
      for (String holder : cells.keySet()) {
        if (cells.get(holder).membership.names().contains("shop")) {
          assertThat(directory.registrar.lookUp("shop").cell())
              .as("step %d", step)
              .isEqualTo(holder);
          holders.addAll(holders.getLast().equals(holder) ? List.of() : List.of(holder));
        }
      }
    }
    assertThat(holders).hasSizeGreaterThan(100);
  }

  @Test
  void aCellThatStillReportsIsNotRestoredOver() {
    first.cell.pass(Registrar.SILENCE_MS);
    east.join(first);
    assertThatThrownBy(() -> Group.cell("east", 8).restore(east.image(), first, BASE))
        .hasMessageContaining("stop it first");
  }

  @Test
  void aBackupIsRestoredAgainAfterTheWholeServiceWas() {
    east.join(first).create("shop", first.bind("shop", "east"));
    Group fresh = Group.alone();
    Group second = Group.cell("east", 8).join(fresh);
    Group directory = fresh.replace(first);
    second.restore(east.image(), directory, 2 * BASE).join(directory);

    directory.cell.pass(Registrar.SILENCE_MS);
    Group third = Group.cell("east", 9).restore(east.image(), directory, 3 * BASE);
    assertThat(third.join(directory).serves("shop")).isTrue();
  }

  @Test
  void anotherCellsBackupTakesItsPlaceOnceThatIsForgotten() {
    CatalogImage stranger = Group.cell("east", 8).image();
    east.join(first);
    Group fresh = Group.cell("east", 9);
    assertThatThrownBy(() -> fresh.restore(stranger, first, BASE))
        .hasMessageContaining("forget-cell east");
    first.forget("east", BASE);
    fresh.join(first).restore(stranger, first, 2 * BASE).join(first);
    assertThat(first.membership.cells().find("east").orElseThrow().id().origin()).isEqualTo(8);
  }

  @Test
  void aFirstCellThatWasForcedGivesOutNoNameUntilItHasEveryCellsNames() {
    east.join(first);
    Group oldDisk = first.backUp();
    east.create("shop", first.bind("shop", "east"));

    Group forced = oldDisk.forced(BASE);
    assertThat(refusal(() -> forced.bind("shop", null))).isEqualTo(ErrorCode.UNAVAILABLE);
    east.join(forced);
    assertThat(forced.bind("shop", null).cell()).isEqualTo("east");
  }

  @ParameterizedTest
  @ValueSource(strings = {"first", "east"})
  void aNameThatTwoCellsHaveStopsOnlyItselfUntilOneDropsIt(String keeper) {
    Group backup = first.backUp();
    east.join(first).create("shop", first.bind("shop", "east"));
    east.create("orders", first.bind("orders", "east"));
    Group restored = Group.alone().replace(backup);
    restored.create("shop", null);

    east.join(restored).join(restored);
    assertThat(east.serves("orders")).isTrue();
    assertThat(List.of(east, restored)).noneMatch(cell -> cell.serves("shop"));
    var refusal = catchThrowableOfType(TidemarkException.class, () -> restored.bind("shop", null));
    assertThat(refusal).hasMessageContaining("drop shop --cell");
    assertThat(refusal.code().leavesDoubt()).as("an earlier attempt may be saved").isTrue();

    (keeper.equals("east") ? restored : east).drop("shop");
    east.join(restored);
    assertThat(restored.bind("shop", null).cell()).isEqualTo(keeper);
    assertThat((keeper.equals("east") ? east : restored).serves("shop")).isTrue();
  }

  @Test
  void aCellThatDiedInAClashIsRestoredOnceTheOtherHasDroppedTheName() {
    Group backup = first.backUp();
    east.join(first).create("shop", first.bind("shop", "east"));
    Group restored = Group.alone().replace(backup);
    restored.create("shop", null);
    east.join(restored);
    restored.cell.pass(Registrar.SILENCE_MS);
    Group heir = Group.cell("east", 8);
    assertThatThrownBy(() -> heir.restore(east.image(), restored, 3 * BASE))
        .hasMessageContaining("drop shop --cell first");

    restored.drop("shop");
    assertThat(heir.restore(east.image(), restored, 3 * BASE).join(restored).serves("shop"))
        .isTrue();
  }

  @Test
  void aCellThatHasLostItsWholeLogIsStillThatCell() {
    east.join(first).create("shop", first.bind("shop", "east"));
    Group emptied = new Group(CatalogImage.EMPTY, 1 << 30, east.coordinators).forced(BASE);
    emptied.membership.enrol(new CellId("east", 7, 0));

    assertThat(refusal(() -> emptied.create("home", null))).isEqualTo(ErrorCode.CONFLICT);
    assertThat(emptied.join(first).create("shop", first.bind("shop", null))).isGreaterThan(BASE);
  }

  /** Once every cell has reported, each collection is served by one cell, or is in a clash. */
  @Test
  void noNameIsServedTwiceWhateverIsLostForgottenForcedOrRestored() {
    for (int seed = 0; seed < 300; seed++) {
      var random = new SplittableRandom(seed);
      var cells = new TreeMap<String, Group>(Map.of("first", Group.alone()));
      var backups = new ArrayList<Group>();
      for (int step = 1; step <= 60; step++) {
        try {
          act(random, cells, backups, (2 + step) * BASE);
        } catch (TidemarkException _) {
          // A refusal changes nothing.
        }
        var members = new ArrayList<>(List.of(cells.get("first")));
        for (int round = 0; round < 2; round++) {
          members.subList(1, members.size()).clear();
          for (Group cell : cells.headMap("first").values()) {
            if (catchThrowable(() -> cell.join(cells.get("first"))) == null) {
              members.add(cell);
            }
          }
        }
        for (String name : List.of("a", "b", "c")) {
          long holders =
              members.stream().filter(it -> it.membership.names().contains(name)).count();
          long servers = members.stream().filter(it -> it.serves(name)).count();
          assertThat(servers)
              .as("%s at step %d of seed %d", name, step, seed)
              .isLessThanOrEqualTo(holders == 1 ? 1 : 0);
        }
      }
    }
  }

  private static void act(
      SplittableRandom random, Map<String, Group> cells, List<Group> backups, long base) {
    Group directory = cells.get("first");
    String cell = List.of("first", "cell2", "cell3").get(random.nextInt(3));
    String name = List.of("a", "b", "c").get(random.nextInt(3));
    Group group = cells.get(cell);
    List<Group> own = backups.stream().filter(it -> it.membership.cells().isSelf(cell)).toList();
    Group backup = own.isEmpty() ? null : own.get(random.nextInt(own.size()));
    int action = random.nextInt(8);
    if (group == null) {
      cells.put(cell, Group.cell(cell, base));
    } else if (action < 3 && !group.membership.names().contains(name)) {
      group.create(name, group.image().directory() == null ? null : directory.bind(name, cell));
    } else if (action == 2) {
      group.drop(name);
    } else if (action == 3 || action == 4) {
      backups.add(group.backUp());
    } else if (action == 5) {
      directory.forget(cell, base);
      cells.remove(cell);
    } else if (backup != null && action == 6 && cell.equals("first")) {
      cells.put(cell, backup.forced(base));
    } else if (backup != null && cell.equals("first")) {
      cells.put(cell, Group.alone().replace(backup, OptionalLong.of(backup.service()), base));
    } else if (backup != null) {
      directory.cell.pass(Registrar.SILENCE_MS);
      cells.put(cell, Group.cell(cell, base).restore(backup.image(), directory, base));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestoredDirectoryHearsFromTheOthersWhichCellsWereForgotten(boolean itWakesFirst) {
    Group west = Group.cell("west", 8).join(first);
    east.join(first).create("shop", first.bind("shop", "east"));
    Group backup = first.backUp();
    first.forget("east", BASE / 2);
    west.join(first).create("shop", first.bind("shop", "west"));

    Group restored = Group.alone().replace(backup);
    if (itWakesFirst) {
      east.join(restored);
    }
    assertThat(west.join(restored).serves("shop")).isTrue();
    assertThat(restored.bind("shop", null).cell()).isEqualTo("west");
    assertThat(refusal(() -> east.join(restored))).isEqualTo(ErrorCode.FORBIDDEN);
  }

  @Test
  void aCellThatRunsOnCutOffIsNeitherForgottenNorRestoredOver() {
    east.join(first).create("shop", first.bind("shop", "east"));
    first.cell.pass(Registrar.SILENCE_MS);
    Call.Reserve restore =
        Group.cell("east", 8).reservation(east.image(), east.coordinators, BASE, false);

    assertThatThrownBy(() -> first.registrar.forget(new Call.ForgetCell("east", BASE, false)))
        .hasMessageContaining("not known to be stopped");
    assertThatThrownBy(() -> first.registrar.reserve(restore))
        .hasMessageContaining("not known to be stopped");
  }

  @Test
  void aDirectoryThatHasNotSeenTheBackupsCellGoLooksForItUnlessThatIsAnotherServices() {
    Group backup = first.backUp();
    east.join(first);
    Group heir = Group.alone().replace(backup);
    Call.Reserve restore =
        Group.cell("east", 8).join(heir).reservation(east.image(), east.coordinators, BASE, false);

    Call.Absence absence = heir.registrar.absence(restore);
    assertThat(absence.groups()).containsExactly(east.coordinators);
    assertThat(absence.isAmong(List.of(first.coordinators.group()))).isFalse();
    assertThat(absence.isAmong(List.of(east.coordinators.group()))).isTrue();
    assertThatThrownBy(() -> heir.registrar.reserve(restore)).hasMessageContaining("not known");

    Group scratch = Group.alone();
    Call.Reserve trial =
        Group.cell("east", 9)
            .join(scratch)
            .reservation(east.image(), east.coordinators, BASE, false);
    assertThat(scratch.registrar.absence(trial).groups()).isEmpty();
  }

  @Test
  void aDroppedNameDoesNotCountTowardsTheLimitAndItsVersionsStillRise() {
    long last = east.join(first).create("gone", first.bind("gone", "east"));
    east.drop("gone");
    east.create("kept", first.bind("kept", "east"));
    fill(Registrar.MAX_NAMES - 2);

    east.join(first).join(first);

    assertThat(first.bind("more", "east").cell()).isEqualTo("east");
    assertThat(first.create("gone", first.bind("gone", "first"))).isGreaterThan(last);
    assertThat(first.bind("kept", null).cell()).isEqualTo("east");
  }

  private void fill(int names) {
    IntStream.range(0, names).forEach(i -> first.bind("c" + i, "east"));
  }

  @Test
  void aNameIsNotFreedUnderACreateThatCanStillArrive() {
    east.join(first);
    fill(NameSweep.FROM_NAMES);
    Call.Home late = first.bind("late", "east");
    Call.Home unheard = first.bind("unheard", "east");
    first.registrar.join(east.membership.report(true), BASE, first.coordinators);
    first.registrar.join(east.membership.report(true), BASE, first.coordinators);
    east.create("unheard", unheard);
    Call.Home askedAgain = first.bind("c0", "east");

    east.join(first).join(first);

    assertThat(refusal(() -> east.create("late", late))).isEqualTo(ErrorCode.BEHIND);
    east.create("c0", askedAgain);
    assertThat(first.cell.catalog().directory().namesIn("east"))
        .containsExactlyInAnyOrder("unheard", "c0");
  }

  @Test
  void aNameThatAnEarlierReleaseLeftInTwoCellsIsFound() {
    east.join(first).create("shop", first.bind("shop", "east"));
    first.cell.record(new CatalogRecord.Bound("first", List.of("shop")));
    first.create("shop", first.bind("shop", "first"));

    var upgraded = new Group(first.image(), 1 << 30);
    east.join(upgraded);

    assertThat(List.of(east, upgraded)).noneMatch(cell -> cell.serves("shop"));
  }

  @Test
  void aCellKnowsThatItsBreakIsUnseenUntilItHasBeenInTouch() {
    east.join(first);
    Group later = east.forced(3 * BASE);
    Group directory = first.forced(3 * BASE);
    assertThat(List.of(east, first)).noneMatch(it -> it.membership.cells().hasUnseenBreak());
    assertThat(List.of(later, directory)).allMatch(it -> it.membership.cells().hasUnseenBreak());

    later.join(directory);
    assertThat(List.of(later, directory)).noneMatch(it -> it.membership.cells().hasUnseenBreak());
  }

  @Test
  void aCellKnowsWhichCoordinatorsItsFirstCellHas() {
    east.join(first);
    assertThat(east.membership.cells().firstCoordinators()).isEqualTo(first.coordinators);

    Group restored = Group.alone().replace(first);
    east.join(restored);
    assertThat(east.membership.cells().firstCoordinators()).isEqualTo(restored.coordinators);
  }
}
