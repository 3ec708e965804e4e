package dev.tidemark.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.Piece;
import dev.tidemark.model.status.State;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A collection's summary follows its rows and settings, and no more often than that. */
class SummaryTest extends Script {
  @BeforeEach
  void createACollectionThatWantsOne() {
    cluster(3, GB);
    sim.call(
        new Call.Create(Client.spec(SHOP, 4, 1).withEngine(CollectionSpec.BUILT_IN_ENGINE), 0));
    saved(write(SHOP, IntStream.range(0, 200), 100_000));
    settle();
  }

  private Piece summary() {
    return current(SHOP).summary().orElseThrow();
  }

  @Test
  void aFewRowsAndACompactionLeaveIt() {
    Piece first = summary();
    saved(write(SHOP, IntStream.range(200, 203), 100_000));
    sim.call(new Call.CompactAll(SHOP));
    settle();
    run(120 * SECOND);
    assertThat(summary()).isEqualTo(first);
  }

  @Test
  void updatesOfATenthOfTheRowsAreNotGrowth() {
    Piece first = summary();
    saved(write(SHOP, IntStream.range(0, 20), 100_000));
    settle();

    assertThat(summary()).isEqualTo(first);
  }

  @Test
  void growthAndNewSettingsReplaceItAndTheOldOneIsFreed() {
    List<Runnable> causes =
        List.of(
            () -> saved(write(SHOP, IntStream.range(200, 230), 100_000)),
            () -> sim.call(new Call.SetIndex(SHOP, Client.TEXT, new IndexSettings.Text("german"))));
    for (Runnable cause : causes) {
      Piece before = summary();
      cause.run();
      settle();
      assertThat(current(SHOP).pieces())
          .filteredOn(Piece::isSummary)
          .hasSize(1)
          .doesNotContain(before);
      assertThat(sim.nodes).noneMatch(node -> holdsAny(node, before.content().objects()));
    }
  }

  @Test
  void oneThatIsLostIsBuiltAgain() {
    Piece lost = summary();
    sim.store.lose(lost.content().rows());
    for (SimNode node : sim.nodes) {
      node.kill();
      node.disk.clear();
      node.start();
    }
    until(30 * SECOND, "a new summary", () -> !summary().equals(lost));
    settle();
    assertThat(status(SHOP).state()).isEqualTo(State.SETTLED);
    assertThat(answerAt(holderOf(0))).isEqualTo(current(SHOP).number());
  }
}
