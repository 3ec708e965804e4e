package dev.tidemark.node.cells;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.keeper.Directory;
import dev.tidemark.core.protocol.CellId;
import dev.tidemark.core.protocol.Cells;
import dev.tidemark.model.WriteToken;
import dev.tidemark.node.cells.CellProtocol.Home;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class HomeFinderTest {
  private static final Home OLD =
      new Home("first", List.of(new CellProtocol.Entry("old:1", "http://old:2")));

  private final HomeFinder homes = new HomeFinder(new Directory(), null);

  private static Cells list(long revision, String gateway) {
    return new Cells(
        new CellId("east", 7, 0),
        revision,
        List.of(new Cells.Member(CellId.FIRST, List.of(gateway), false)));
  }

  @Test
  void entriesThatWereAskedForUnderAnEarlierListOfCellsAreNotUsed() {
    Cells before = list(1, "old:1");
    Cells restored = list(99, "new:1");
    homes.remember(before, "shop", OLD);

    assertThat(homes.find(before, "shop")).isCompletedWithValue(OLD);
    assertThat(homes.find(restored, "shop")).isCompletedWithValue(Home.in("first"));
    assertThat(homes.remembered(restored, "shop")).isEqualTo(Home.in("first"));
  }

  @Test
  void aHomeFromBeforeNamesMovedIsSoughtAgain() {
    Cells before = list(1, "old:1");
    homes.remember(before, "shop", OLD);
    var after =
        new Cells(before.self(), 2, before.all(), List.of(), List.of(), 2, before.lineage());

    assertThat(homes.remembered(after, "shop")).isNull();
  }

  @Test
  void aForgottenHomeIsNotTakenForThisCell() {
    Cells cells = list(1, "old:1");
    var tokens = Map.of("first", new WriteToken(0, 3), "east", new WriteToken(0, 333));

    assertThat(homes.tokenOf(cells, "shop", tokens::get)).isEqualTo(WriteToken.NONE);

    homes.remember(cells, "shop", OLD);
    assertThat(homes.tokenOf(cells, "shop", tokens::get)).isEqualTo(tokens.get("first"));
  }
}
