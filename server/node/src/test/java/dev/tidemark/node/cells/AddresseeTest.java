package dev.tidemark.node.cells;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.protocol.CellId;
import dev.tidemark.core.protocol.Cells;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AddresseeTest {
  private static Cells seenFrom(String self, long eastOrigin) {
    var east = new CellId("east", eastOrigin, 0);
    return new Cells(
        self.equals("east") ? east : CellId.FIRST,
        1,
        List.of(
            new Cells.Member(CellId.FIRST, List.of(), false),
            new Cells.Member(east, List.of(), false)));
  }

  @Test
  void aNodeIsMeantOnceItsCellHasBeenRestoredUnderIt() {
    var unjoined = new Cells(new CellId("east", 8, 0), 0, List.of());
    var restored = new Cells(new CellId("east", 7, 99), 0, List.of());
    Cells known =
        unjoined.updatedFrom(restored).updatedFrom(unjoined).updatedFrom(seenFrom("first", 7));
    assertThat(Addressee.of(seenFrom("first", 7), "east").is(known)).isTrue();
  }

  @Test
  void theFirstCellsNodesStayKnownUntilItsEmptyCoordinatorsHaveOthers() {
    Cells known = seenFrom("east", 7).updatedFrom(withGateways(2, "n1:1"));

    Cells emptied = known.updatedFrom(withGateways(3));
    assertThat(emptied.revision()).isEqualTo(3);
    assertThat(emptied.all()).isEqualTo(known.all());
    assertThat(emptied.updatedFrom(withGateways(4, "n2:1")).all().getFirst().gateways())
        .containsExactly("n2:1");
  }

  private static Cells withGateways(long revision, String... ofFirst) {
    var first = new Cells.Member(CellId.FIRST, List.of(ofFirst), false);
    return new Cells(CellId.FIRST, revision, List.of(first));
  }

  @Test
  void aCellThatARestoreHasReplacedIsNotMeant() {
    var successor = new Cells.Member(new CellId("east", 7, 99), List.of(), false);
    Addressee meant = Addressee.of(new Cells(CellId.FIRST, 2, List.of(successor)), "east");

    assertThat(meant.is(new Cells(successor.id(), 2, List.of(successor)))).isTrue();
    assertThat(meant.is(seenFrom("east", 7))).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"first, east", "east, first"})
  void aCellOfTheSameNameInAnotherServiceIsNotMeant(String from, String to) {
    Addressee meant = Addressee.of(seenFrom(from, 7), to);
    assertThat(meant.is(seenFrom(to, 7))).isTrue();
    assertThat(meant.is(seenFrom(to, 8))).isFalse();
    assertThat(meant.is(seenFrom(from, 7))).isFalse();
  }
}
