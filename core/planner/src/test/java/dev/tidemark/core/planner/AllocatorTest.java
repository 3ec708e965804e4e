package dev.tidemark.core.planner;

import static dev.tidemark.core.planner.Rig.MB;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.catalog.collection.Coverage;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Copy;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AllocatorTest {
  private final Rig rig = new Rig();

  private void collection(String name, int copies, long megabytes) {
    rig.create(name, 32, copies);
    rig.writePatiently(name, megabytes * MB / 32);
  }

  private int copies(String name) {
    return Coverage.of(rig.state(name).placement().serving()).total(Integer.MAX_VALUE) / 32;
  }

  @Test
  void aNewNodeDrawsCopiesAndThenMovesComeToAnEnd() {
    rig.addNodes(2, 1_000 * MB);
    IntStream.range(0, 6).forEach(i -> collection("shop" + i, 2, 100));
    rig.addNodes(1, 1_000 * MB);
    rig.pass(5_000);
    assertThat(rig.nodes.values())
        .allMatch(node -> node.assigned.size() >= 3 && node.assigned.size() < 6);

    long revision = rig.log.revision();
    rig.pass(60_000);
    assertThat(rig.log.revision()).isEqualTo(revision);
  }

  @Test
  void aDrainThatDoesNotFitMovesNothingAndSaysWhatItLacks() {
    rig.addNodes(3, 1_000 * MB);
    IntStream.range(0, 3).forEach(i -> collection("shop" + i, 2, 350));
    rig.pass(2_000);
    String name = rig.nodes.get("n3").assigned.keySet().iterator().next();
    List<Copy> before = rig.state(name).placement().serving();
    rig.call(new Call.Drain("n3", true));
    rig.pass(5_000);
    assertThat(rig.state(name).placement().serving()).isEqualTo(before);
    assertThat(rig.status(name).waits())
        .anyMatch(
            wait -> wait.message().contains("the other nodes lack") && wait.bytes() > 200 * MB);

    rig.addNodes(1, 1_000 * MB);
    rig.pass(5_000);
    assertThat(rig.nodes.get("n3").assigned).isEmpty();
  }

  @Test
  void aMissingCopyThatFitsOnNoNodeHasOthersMovedOutOfItsWay() {
    rig.addNodes(4, 1_000 * MB);
    rig.create("whole", 1, 1);
    IntStream.range(0, 35).forEach(_ -> rig.write("whole", 10 * MB));
    IntStream.range(0, 8).forEach(i -> collection("shop" + i, 1, 320));
    rig.pass(5_000);
    rig.call(new Call.SetCopies("whole", 2));
    rig.pass(5_000);
    assertThat(rig.state("whole").placement().serving()).hasSize(2);
  }

  @Test
  void roomThatIsOnlyExpectedToBeUsedIsGivenToARefusedWrite() {
    rig.addNodes(1, 1_000 * MB);
    collection("shop", 1, 900);
    rig.addNodes(1, 1_000 * MB);
    rig.call(new Call.Create(new CollectionSpec("hoped", 0, 1, 1, List.of(), Map.of()), 990 * MB));
    rig.writePatiently("shop", 5 * MB);
    rig.pass(5_000);
    assertThat(rig.state("shop").waiting()).isEmpty();
  }

  @Test
  void aWriteThatFitsNowhereIsNotSavedAndCostsNoCopy() {
    rig.addNodes(3, 1_000 * MB);
    List.of("a", "b", "c").forEach(name -> rig.create(name, 1, 2));
    for (String name : List.of("a", "b", "c")) {
      IntStream.range(0, name.equals("c") ? 10 : 30).forEach(_ -> rig.write(name, 14 * MB));
    }
    IntStream.range(0, 7).forEach(_ -> rig.write("a", 14 * MB));

    for (int tries = 0; tries < 30; tries++) {
      assertThatThrownBy(() -> rig.write("a", 19 * MB))
          .hasMessageContaining("bytes for these rows");
      rig.pass(1_000);
    }

    assertThat(rig.state("a").waiting()).isEmpty();
    assertThat(List.of("a", "b", "c"))
        .allMatch(name -> rig.state(name).placement().serving().size() == 2);
  }

  @Test
  void aRefusedWriteGetsItsRoomOnNodesThatAreAllNearlyFull() {
    rig.addNodes(6, 1_000 * MB);
    IntStream.range(0, 6).forEach(i -> collection("shop" + i, 1, 300));
    for (int i = 0; i < 6; i++) {
      rig.writePatiently("shop" + i, 9_800_000);
      rig.writePatiently("shop" + i, i == 0 ? 11_100_000 : 10_500_000);
    }
    rig.pass(5_000);

    assertThatThrownBy(() -> rig.write("shop0", 600_000)).hasMessageContaining("lacks");
    rig.writePatiently("shop0", 600_000);
    rig.pass(1_000);

    assertThat(rig.state("shop0").waiting()).isEmpty();
  }

  @Test
  void copiesForHeatGiveWayToAWrite() {
    rig.addNodes(2, 1_000 * MB);
    collection("hot", 1, 400);
    collection("written", 1, 400);
    String home = rig.state("hot").placement().serving().getFirst().node();
    rig.nodes.get(home).heat = Map.of("hot", 8_000_000L);
    rig.pass(1_000);
    assertThat(copies("hot")).isEqualTo(2);

    rig.write("written", 15 * MB);
    rig.pass(1_000);
    assertThat(rig.state("written").waiting()).isEmpty();
    assertThat(copies("hot")).isOne();
  }

  @Test
  void statusChangesNoDecision() {
    var watched = new Rig();
    for (Rig each : List.of(rig, watched)) {
      each.addNodes(3, 1_000 * MB);
      each.create("shop", 32, 2);
      for (int step = 0; step < 20; step++) {
        each.write("shop", MB);
        if (each == watched) {
          each.status("shop");
          each.call(new Call.Cluster());
        }
        each.pass(300);
      }
    }
    assertThat(watched.state("shop")).isEqualTo(rig.state("shop"));
  }

  @Test
  void roomThatIsBeingClearedIsNotFilledAgainForBalance() {
    rig.addNodes(4, 1_000 * MB);
    rig.create("whole", 1, 1);
    IntStream.range(0, 90).forEach(_ -> rig.write("whole", 10 * MB));
    IntStream.range(0, 18).forEach(i -> collection("shop" + i, 1, 100));
    rig.pass(5_000);
    rig.nodes.get("n4").loadsBefore = 0;
    rig.call(new Call.SetCopies("whole", 2));
    rig.pass(2_000);

    long revision = rig.log.revision();
    rig.pass(10_000);
    assertThat(rig.log.revision()).isEqualTo(revision);
    rig.nodes.get("n4").loadsBefore = Long.MAX_VALUE;
    rig.report(rig.nodes.get("n4"));
    rig.pass(2_000);
    assertThat(rig.state("whole").placement().serving()).hasSize(2);
  }
}
