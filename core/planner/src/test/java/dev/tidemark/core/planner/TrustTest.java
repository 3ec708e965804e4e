package dev.tidemark.core.planner;

import static dev.tidemark.core.planner.Rig.MB;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.model.Copy;
import dev.tidemark.model.ShardSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class TrustTest {
  private final Rig rig = new Rig();

  @Test
  void aCopyThatWasReleasedAndPlacedAgainIsNotRoutedToOnItsOldReport() {
    rig.addNodes(2, 1_000 * MB);
    rig.nodes.values().forEach(node -> node.closeBehind = List.of(ShardSet.of(0)));
    rig.create("shop", 1, 2);
    rig.write("shop", MB);

    rig.offer(new Call.SetCopies("shop", 1), _ -> {}, _ -> {});
    while (rig.nodes.values().stream().allMatch(node -> node.admitting.containsKey("shop"))) {
      rig.now += rig.turn() ? 0 : Timing.TICK_MS;
    }
    rig.turn();
    String stays = rig.state("shop").placement().serving().getFirst().node();
    rig.nodes.values().forEach(node -> node.silent = !node.id.equals(stays));
    rig.pass(300);
    assertThat(rig.state("shop").placement().all()).hasSize(1);

    rig.call(new Call.SetCopies("shop", 2));
    rig.pass(300);
    assertThat(rig.state("shop").placement().serving()).hasSize(2);
    rig.write("shop", MB);
    assertThat(rig.nodes.get(stays).routes.get("shop").copies())
        .extracting(Copy::node)
        .containsExactly(stays);
  }

  @Test
  void aNodeThatIsSeveralCommandsBehindIsRoutedToWhileItsStepsAreQuick() {
    rig.addNodes(2, 1_000 * MB);
    rig.create("shop", 1, 1);
    String first = rig.state("shop").placement().serving().getFirst().node();
    FakeNode slow =
        rig.nodes.values().stream()
            .filter(node -> !node.id.equals(first))
            .findFirst()
            .orElseThrow();
    slow.loadsBefore = 0;
    slow.closeBehind = List.of(ShardSet.of(0));
    rig.call(new Call.SetCopies("shop", 2));
    rig.pass(3_000);
    assertThat(slow.assigned).containsKey("shop");

    slow.silent = true;
    for (int write = 0; write < 4; write++) {
      rig.write("shop", MB);
      rig.pass(Timing.TICK_MS);
      assertThat(rig.nodes.get(first).routes.get("shop").copies()).hasSize(2);
    }
  }
}
