package dev.tidemark.node.cells;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.keeper.Directory;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.CellId;
import dev.tidemark.core.protocol.Cells;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.WriteToken;
import dev.tidemark.node.cells.CellProtocol.Home;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HomeFinderTest implements HomeFinder.Peers {
  private static final Home OLD =
      new Home("first", List.of(new CellProtocol.Entry("old:1", "http://old:2")));

  private final HomeFinder homes = new HomeFinder(new Directory(), this);

  /** No node knows any collection. */
  @Override
  public CompletableFuture<Home> find(String cell, String collection) {
    return CompletableFuture.completedFuture(Home.in(cell));
  }

  /** The first cell is down, and each other has one sleeper. */
  @Override
  public <R> CompletableFuture<R> ask(Home home, Call<R> call, long timeoutMs) {
    if (home.cell().equals("first")) {
      return CompletableFuture.failedFuture(new TidemarkException(ErrorCode.UNAVAILABLE, "down"));
    }
    List<Long> id = List.of(call.equals(new Call.Confirm(List.of("in-" + home.cell()))) ? 1L : 0L);
    return CompletableFuture.completedFuture(
        call.replyType().cast(new Call.Confirmed(id, id, List.of())));
  }

  @Override
  public Cells cells() {
    var east = new CellId("east", 7, 0);
    return new Cells(
        east,
        1,
        Stream.of(CellId.FIRST, east, new CellId("west", 8, 0))
            .map(id -> new Cells.Member(id, List.of("n:1"), false))
            .toList());
  }

  @Test
  void sleepersAreFoundWhileTheFirstCellIsDown() {
    assertThat(homes.find(cells(), "in-east")).isCompletedWithValue(Home.in("east"));
    assertThat(homes.find(cells(), "in-west/draft")).isCompletedWithValue(Home.in("west"));
    assertThat(homes.find(cells(), "unknown").exceptionNow())
        .hasMessageContaining("the directory cannot say");
  }

  @Test
  void aNameIsSoughtAgainWhenItsCellFails() {
    homes.remember(cells(), "in-west", OLD);
    homes.doubt("in-west");
    assertThat(homes.find(cells(), "in-west")).isCompletedWithValue(Home.in("west"));
  }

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
