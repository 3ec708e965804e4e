package dev.tidemark.core.planner;

import static dev.tidemark.core.planner.Rig.MB;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.Coverage;
import dev.tidemark.core.catalog.Placement;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.model.Change;
import dev.tidemark.model.ShardSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** How many copies a hot collection gets, where, and for how long. Nodes have eight cores. */
class HeatCopiesTest {
  private final Rig rig = new Rig();

  private void start(int nodes) {
    rig.checks = false;
    rig.addNodes(nodes, 1_000 * MB);
    rig.create("hot", 32, 1);
    rig.write("hot", MB);
  }

  /** Shares searches that would use so many whole nodes among the copies, for some time. */
  private void search(double nodes, long ms) {
    for (long end = rig.now + ms; rig.now < end; rig.pass(Timing.TICK_MS)) {
      Placement placement = rig.state("hot").placement();
      long each = (long) (8e6 * nodes / copies());
      rig.nodes
          .values()
          .forEach(
              node ->
                  node.heat =
                      placement.servedBy(node.id).isEmpty() ? Map.of() : Map.of("hot", each));
      rig.nodes.values().forEach(rig::report);
    }
  }

  private int copies() {
    return Coverage.of(rig.state("hot").placement().serving()).fewest(ShardSet.all(32));
  }

  @Test
  void aNodeIsHotOverAQuarterOfItsCoresAndGetsCopiesForAFifthOfEach() {
    start(10);
    search(0.24, 1_000);
    assertThat(copies()).isOne();
    search(0.95, 1_000);
    assertThat(copies()).isEqualTo(5);
  }

  @Test
  void nodesThatAreAllAsBusyGainNothingFromMoreCopies() {
    start(4);
    rig.nodes.values().forEach(node -> node.heat = Map.of("other", 4_000_000L));
    rig.pass(1_000);
    rig.nodes.get(rig.state("hot").placement().entries().getFirst()).heat =
        Map.of("hot", 4_400_000L);
    rig.pass(2_000);
    assertThat(copies()).isOne();
  }

  @Test
  void fourCopiesComeFirstAndThenTheyDoubleUpToThirtyTwo() {
    start(50);
    String home = rig.state("hot").placement().entries().getFirst();
    rig.nodes
        .values()
        .forEach(node -> node.loadsBefore = node.id.equals(home) ? Long.MAX_VALUE : 0);
    search(9, 1_000);
    assertThat(copies()).isEqualTo(5);

    rig.nodes.values().forEach(node -> node.loadsBefore = Long.MAX_VALUE);
    search(9, 3_000);
    assertThat(copies()).isEqualTo(32);
  }

  @Test
  void copiesGoOnlyOnceTheyHaveLongBeenWellUnderUsed() {
    start(10);
    search(0.95, 1_000);
    search(0.55, 40_000);
    assertThat(copies()).isEqualTo(5);
    search(0.1, 25_000);
    assertThat(copies()).isEqualTo(5);
    search(0.1, 7_000);
    assertThat(copies()).isOne();
  }

  @Test
  void aCopyIsCutIntoFourPartsAtMost() {
    start(1);
    rig.write("hot", 9 * MB);
    rig.addNodes(8, 70 * MB);
    search(0.3, 2_000);
    assertThat(copies()).isOne();

    rig.addNodes(2, 130 * MB);
    search(0.3, 2_000);
    assertThat(copies()).isEqualTo(2);
    assertThat(rig.state("hot").placement().serving().size()).isLessThanOrEqualTo(6);
  }

  @Test
  void oneNodeThatCannotLoadHoldsUpNoWaveAndIsThenAvoidedForAMinute() {
    start(20);
    FakeNode sick = rig.nodes.get("n2");
    sick.stalls = true;
    sick.loadsBefore = 0;
    search(4, 10_000);
    assertThat(rig.state("hot").placement().entries()).hasSize(20).contains("n2");

    search(4, 25_000);
    for (int seconds = 0; seconds < 50; seconds++) {
      search(4, 1_000);
      assertThat(rig.state("hot").placement().entries()).hasSize(19).doesNotContain("n2");
    }
    search(4, 10_000);
    assertThat(rig.state("hot").placement().entries()).contains("n2");
  }

  @Test
  void laterWavesLeaveEachNodeAStepForTheNextCollectionToTurnHot() {
    start(1);
    rig.addNodes(10, 35 * MB);
    search(4, 3_000);
    assertThat(rig.state("hot").placement().serving())
        .filteredOn(copy -> copy.shards().size() == 32)
        .hasSize(5);
  }

  @Test
  void aCopyOnASmallNodeLowersNoLineThere() {
    rig.addNodes(1, 10_000 * MB);
    rig.create("hot", 32, 1);
    rig.write("hot", 1_000);
    rig.call(
        rig.submit(
            "hot", new Change.Seal(List.of(rig.content("hot", ShardSet.of(0), 1, 100 * MB)))));
    rig.create("ballast", 50, 1);
    rig.write("ballast", 20 * MB);
    rig.addNodes(1, 1_000 * MB);
    rig.create("shop", 50, 1);
    search(0.3, 1_000);
    assertThat(copies()).isEqualTo(2);

    rig.write("shop", 18 * MB);

    assertThat(rig.state("shop").waiting()).isEmpty();
  }
}
