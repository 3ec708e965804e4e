package dev.tidemark.core.planner.cells;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.protocol.Cells;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which service each cell is of, through copies, replacements and wrong addresses. */
class ServiceIdentityTest {
  private static final long BASE = Group.BASE;

  private final Group first = Group.alone();
  private final Group east = Group.cell("east", 7);
  private final long live = first.coordinators.group();

  /** The first cell's backup, from before or after the other cell has joined it. */
  private Group backUp(boolean knowsTheCell) {
    first.create("home", null);
    Group early = first.backUp();
    east.join(first);
    return knowsTheCell ? first.backUp() : early;
  }

  private static void assertRefused(Group cell, Group by, String why) {
    CatalogImage before = by.image();
    assertThatThrownBy(() -> cell.join(by)).hasMessageContaining(why);
    assertThat(by.image()).isEqualTo(before);
  }

  private Group rehearseEastUnder(Group scratch) {
    return Group.cell("east", 8).join(scratch).restore(east.image(), scratch, 3 * BASE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theCellsOfACopyShareOneNewIdentityAndNoneCanPassToOrFromTheOriginal(boolean knowsTheCell) {
    Group copy = Group.alone().copyOf(backUp(knowsTheCell));
    assertRefused(east, copy, "another service");
    Group twin = rehearseEastUnder(copy).join(copy);

    assertThat(twin.service()).isEqualTo(copy.service()).isNotEqualTo(live);
    assertThat(copy.bind("new", "east").cell()).as("it awaits no live cell").isEqualTo("east");
    assertRefused(twin, first, "another service");
    assertThat(twin.membership.cells().hasReplaced(live)).isFalse();
    assertThat(east.join(first).service()).isEqualTo(live);
  }

  @Test
  void soDoCellsThatJoinedTheNewClusterBeforeItWasFilled() {
    Group backup = backUp(true);
    Group scratch = Group.alone();
    Group twin = rehearseEastUnder(scratch).join(scratch);
    Group copy = scratch.copyOf(backup, 4 * BASE);

    assertThat(twin.join(copy).service()).isEqualTo(copy.service()).isNotEqualTo(live);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCopyKeepsItsIdentityThroughAFirstCellThatIsStartedAfresh(boolean hasReportedSince) {
    east.join(first);
    Group scratch = Group.alone();
    Group twin = rehearseEastUnder(scratch);
    if (hasReportedSince) {
      twin.join(scratch);
    }
    Group afresh = Group.alone();

    assertThat(twin.join(afresh).service())
        .isEqualTo(afresh.service())
        .isEqualTo(scratch.service())
        .isNotEqualTo(live);
  }

  @Test
  void aFirstCellThatHasCollectionsOrCellsTakesNoOtherIdentity() {
    east.join(first);
    Group withCollection = Group.alone();
    withCollection.create("shop", null);
    Group withCell = Group.alone();
    Group.cell("lab", 9).join(withCell);

    assertRefused(east, withCollection, "another service");
    assertRefused(east, withCell, "another service");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReplacementInheritsThroughTheOldStoreAndItsCellsRecordTheOldFirst(boolean knowsTheCell) {
    Group heir = Group.alone().replace(backUp(knowsTheCell));
    assertThat(heir.service()).isEqualTo(live);

    Cells list = east.join(heir).forced(4 * BASE).membership.cells();
    assertThat(list.service()).isEqualTo(live);
    assertThat(list.hasReplaced(live)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void withoutTheStoreItInheritsOnlyFromACellThatHasSurvived(boolean knowsTheCell) {
    Group heir = Group.alone().replace(backUp(knowsTheCell), OptionalLong.empty(), BASE);
    Group west = Group.cell("west", 9).join(heir);
    assertThat(west.service()).isEqualTo(heir.service()).isNotEqualTo(live);
    assertRefused(Group.cell("lab", 10).join(Group.alone()), heir, "another service");

    assertThat(east.join(heir).service()).isEqualTo(live);
    assertThat(west.join(heir).service()).isEqualTo(heir.service()).isEqualTo(live);
  }

  @Test
  void butNotIfThatCellHasSeenNumbersAboveItsOwn() {
    Group backup = backUp(true);
    east.join(Group.alone().replace(backup, OptionalLong.empty(), 5 * BASE));

    assertRefused(east, Group.alone().replace(backup, OptionalLong.empty(), BASE), "later restore");
  }

  @Test
  void aClusterThatTheLiveCellsHaveJoinedCanOnlyReplaceTheirFirst() {
    Group backup = backUp(true);
    Group emptied = Group.alone();
    east.join(emptied);

    assertThatThrownBy(() -> emptied.copyOf(backup)).hasMessageContaining("--replace");
    assertThatThrownBy(() -> emptied.replace(Group.alone()))
        .hasMessageContaining("another service");
    assertThat(emptied.replace(backup, OptionalLong.empty(), BASE).service()).isEqualTo(live);
  }

  @Test
  void aServiceOfTheReleaseBeforeIsKnownByItsFirstCellsGroup() {
    east.join(first);
    for (Group cell : new Group[] {first, east}) {
      cell.cell.record(new CatalogRecord.CellsSet(cell.membership.cells().of(0)));
      assertThat(cell.service()).isEqualTo(live);
    }
    assertRefused(east, Group.alone().copyOf(first), "another service");

    assertThat(east.join(first).membership.cells().lineage().service()).isEqualTo(live);
  }
}
