package dev.tidemark.core.planner;

import static dev.tidemark.core.planner.Rig.MB;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.*;
import dev.tidemark.core.protocol.*;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.model.*;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What becomes of a change or a copy that has its room, or waits for it. */
class ReservationsTest {
  private final Rig rig = new Rig();

  /** Saves a rewrite of 600 MB, of which only a part has room, and which the nodes never open. */
  private void beginRewrite(int copies) {
    rig.addNodes(copies, 1_000 * MB);
    rig.create("shop", 60, copies);
    rig.write("shop", 10 * MB);
    long version = rig.state("shop").current().number();
    rig.nodes.values().forEach(node -> node.loadsBefore = version + 1);
    rig.rewrite("shop");
  }

  @Test
  void aFullCompactionOvertakesTheOutputsThatHaveNotBegunToLoad() {
    beginRewrite(1);
    assertThat(rig.state("shop").waiting()).hasSize(60);
    rig.call(new Call.CompactAll("shop"));
    assertThat(rig.state("shop").waiting()).hasSizeBetween(30, 40);
  }

  @Test
  void aNodeIsToldNowAndThenToFetchWhatWaitsForRoom() {
    beginRewrite(1);
    FakeNode node = rig.nodes.get("n1");
    rig.pass(1_000);
    assertThat(node.hints).hasSize(1);
    assertThat(node.hints.getFirst().objects())
        .hasSizeBetween(20, 30)
        .containsAll(rig.state("shop").waiting().getLast().objects())
        .doesNotContainAnyElementsOf(node.assigned.get("shop").staged().getLast().objects());

    rig.pass(ToPeer.Prefetch.LASTS_MS / 2);
    assertThat(node.hints).hasSize(2);
  }

  @Test
  void aCopyIsNotGivenUpForRoomThatItsOwnCollectionWillFree() {
    beginRewrite(2);
    rig.restart("n2", 700 * MB);
    long revision = rig.log.revision();
    rig.pass(10_000);
    assertThat(rig.log.revision()).isEqualTo(revision);
  }

  @Test
  void aCopyForHeatIsNotEvictedForAReplacementThatStillWaitsElsewhere() {
    rig.addNodes(1, 1_000 * MB);
    rig.create("hot", 1, 1);
    IntStream.range(0, 15).forEach(_ -> rig.write("hot", 10 * MB));
    rig.create("other", 1, 1);
    IntStream.range(0, 70).forEach(_ -> rig.write("other", 10 * MB));
    rig.nodes.get("n1").heat = Map.of("hot", 4_000_000L);
    rig.report(rig.nodes.get("n1"));
    rig.addNodes(1, 200 * MB);
    rig.pass(1_000);

    rig.nodes.get("n1").loadsBefore = rig.state("other").current().number() + 1;
    rig.rewrite("other");
    Piece input = rig.state("hot").current().pieces().getFirst();
    var grown =
        new Change.Compact(
            List.of(new Change.Input(input.id(), input.shards())),
            List.of(rig.content("hot", input.shards(), 100, 60 * MB)),
            false);
    rig.call(new Call.Submit("hot", rig.state("hot").spec().id(), List.of(), grown, true));
    rig.pass(500);

    assertThat(rig.state("hot").waiting()).hasSize(1);
    assertThat(rig.status("hot").placement()).hasSize(2).allMatch(copy -> copy.readable() > 0);
  }
}
