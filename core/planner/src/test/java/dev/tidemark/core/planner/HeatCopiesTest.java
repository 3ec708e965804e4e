package dev.tidemark.core.planner;

import static dev.tidemark.core.planner.Rig.MB;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.collection.Coverage;
import dev.tidemark.core.catalog.collection.Placement;
import dev.tidemark.core.protocol.Call;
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
  void aNodeIsHotOverTwoFifthsOfItsCoresAndGetsCopiesForThreeTenthsOfEach() {
    start(10);
    search(0.39, 1_000);
    assertThat(copies()).isOne();
    search(1.45, 1_000);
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
    search(13, 1_000);
    assertThat(copies()).isEqualTo(5);

    rig.nodes.values().forEach(node -> node.loadsBefore = Long.MAX_VALUE);
    search(13, 3_000);
    assertThat(copies()).isEqualTo(32);
  }

  @Test
  void copiesGoAfterHalfAMinuteByItsMeanLoadAndNotItsHighest() {
    start(10);
    search(1.45, 1_000);
    for (int rounds = 0; rounds < 7; rounds++) {
      search(0.5, 3_000);
      search(1.1, 1_000);
    }
    assertThat(copies()).isEqualTo(5);
    search(0.1, 3_000);
    assertThat(copies()).isEqualTo(3);
    search(0.1, 30_000);
    assertThat(copies()).isOne();
  }

  @Test
  void aCollectionThatLacksRoomForMoreCopiesDropsNoneAtALowReading() {
    start(3);
    rig.addNodes(3, 10 * MB);
    search(1.45, 1_000);
    assertThat(copies()).isEqualTo(3);
    search(0.5, 1_000);
    assertThat(copies()).isEqualTo(3);
  }

  @Test
  void aCollectionThatHasCooledGivesWayAtOnceToOneThatLacksRoom() {
    rig.checks = false;
    rig.addNodes(4, 1_000 * MB);
    for (String name : List.of("hot", "next", "third", "fourth")) {
      rig.create(name, 32, 1);
      rig.write(name, 10 * MB);
    }
    search(1.15, 1_000);
    assertThat(copies()).isEqualTo(4);

    search(0, 1_000);
    rig.nodes.get(rig.state("next").placement().entries().getFirst()).heat =
        Map.of("next", 8_000_000L);
    rig.pass(3_000);

    assertThat(copies()).isOne();
    assertThat(rig.state("next").placement().entries()).hasSize(4);
  }

  @Test
  void theRestOfACopyGoesWithAPartThatItHasLost() {
    start(1);
    rig.write("hot", 9 * MB);
    rig.addNodes(4, 100 * MB);
    rig.addNodes(8, 35 * MB);
    search(0.81, 2_000);
    assertThat(rig.state("hot").placement().entries()).hasSize(5);

    rig.call(new Call.Drain("n2", true));
    search(0.81, 2_000);

    assertThat(rig.state("hot").placement().entries()).hasSize(1);
  }

  /** Its segments of 9 MB need a larger slot than these nodes have. */
  @Test
  void noCopyIsPlacedThatItsNodeWouldTurnDown() {
    start(1);
    rig.write("hot", 9 * MB);
    rig.addNodes(4, 90 * MB);
    long revision = rig.log.revision();

    search(0.81, 5_000);

    assertThat(rig.log.revision()).isEqualTo(revision);
  }

  @Test
  void copiesPastTheFirstWaveAreSplitOnlyForAnOverloadThatOutlastsIt() {
    start(1);
    rig.write("hot", 2 * MB);
    rig.addNodes(20, 90 * MB);
    search(8.5, 2_500);
    assertThat(copies()).isEqualTo(5);

    search(8.5, 2_000);
    assertThat(copies()).isEqualTo(7);
  }

  @Test
  void aCopyIsCutIntoFourPartsAtMost() {
    start(1);
    rig.write("hot", 9 * MB);
    rig.addNodes(8, 70 * MB);
    search(0.81, 2_000);
    assertThat(copies()).isOne();

    rig.addNodes(2, 130 * MB);
    search(0.81, 2_000);
    assertThat(copies()).isEqualTo(2);
    assertThat(rig.state("hot").placement().serving().size()).isLessThanOrEqualTo(6);
  }

  @Test
  void copiesAreSplitOnlyForAnOverloadAndOnlyUntilNoNodeIsHot() {
    start(1);
    rig.write("hot", 9 * MB);
    rig.addNodes(12, 200 * MB);
    search(0.79, 2_000);
    assertThat(copies()).isOne();

    search(1.1, 2_000);
    assertThat(copies()).isEqualTo(3);
    search(0.5, 31_000);
    assertThat(copies()).isEqualTo(2);
    search(0.35, 31_000);
    assertThat(copies()).isOne();
  }

  @Test
  void aWholeCopyThatCameFirstHoldsUpNoSplitOnesForAnOverload() {
    start(1);
    rig.write("hot", 9 * MB);
    rig.addNodes(1, 400 * MB);
    rig.addNodes(6, 200 * MB);
    search(0.5, 1_000);
    assertThat(copies()).isEqualTo(2);

    search(1.1, 1_000);

    assertThat(copies()).isEqualTo(3);
  }

  @Test
  void oneNodeThatCannotLoadHoldsUpNoWaveAndIsThenAvoidedForAMinute() {
    start(20);
    FakeNode sick = rig.nodes.get("n2");
    sick.stalls = true;
    sick.loadsBefore = 0;
    search(5.95, 10_000);
    assertThat(rig.state("hot").placement().entries()).hasSize(20).contains("n2");

    search(5.95, 25_000);
    for (int seconds = 0; seconds < 50; seconds++) {
      search(5.95, 1_000);
      assertThat(rig.state("hot").placement().entries()).hasSize(19).doesNotContain("n2");
    }
    search(5.95, 10_000);
    assertThat(rig.state("hot").placement().entries()).contains("n2");
  }

  @Test
  void laterWavesLeaveEachNodeAStepForTheNextCollectionToTurnHot() {
    start(1);
    rig.addNodes(10, 35 * MB);
    search(5.95, 3_000);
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
    search(0.45, 1_000);
    assertThat(copies()).isEqualTo(2);

    rig.write("shop", 18 * MB);

    assertThat(rig.state("shop").waiting()).isEmpty();
  }

  @Test
  void gigabytesAreCopiedForHeatThatLastsAndNotForBursts() {
    rig.checks = false;
    rig.addNodes(10, 16_000 * MB);
    rig.create("hot", 32, 1);
    rig.write("hot", 128 * MB);
    for (int bursts = 0; bursts < 10; bursts++) {
      search(1.45, 2_000);
      assertThat(copies()).isOne();
      search(0.1, 3_000);
    }

    for (int dips = 0; dips < 4; dips++) {
      search(0.3, 1_000);
      search(1.45, 4_000);
    }
    assertThat(copies()).isEqualTo(5);
  }
}
