package dev.tidemark.core.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.model.NodeInfo;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BusyPlannerTest {
  private final Rig rig = new Rig();
  private FakeNode node;

  @BeforeEach
  void oneNode() {
    rig.addNodes(1, 1_000 * Rig.MB);
    rig.create("shop", 4, 1);
    node = rig.nodes.get("n1");
  }

  private boolean isUp() {
    return rig.call(new Call.ListNodes()).nodes().getFirst().up();
  }

  private void hello(boolean stillOpen) {
    NodeInfo info = rig.log.node("n1").orElseThrow().info();
    rig.planner.receive("n1", new FromPeer.Hello(info, 1, node.session, stillOpen));
  }

  @Test
  void longTurnsDoNotMakeANodeSilent() {
    node.silent = true; // Its reports are behind other messages.
    for (int turn = 0; turn < 10; turn++) {
      rig.now += 2_000;
      rig.settle();
    }
    assertThat(isUp()).isTrue();
    rig.pass(Timing.SILENCE_MS);
    assertThat(isUp()).isFalse();
  }

  @Test
  void aNodeThatOnlyMissedHeartbeatsKeepsItsSession() {
    node.silent = true;
    hello(true);
    assertThat(isUp()).isTrue();
    hello(false);
    assertThat(isUp()).isFalse();
  }

  @Test
  void aNodeThatReportsAndHearsNothingIsDown() {
    node.silent = true;
    for (long ms = 0; ms < 2 * Timing.SILENCE_MS; ms += Timing.TICK_MS) {
      rig.report(node);
      rig.pass(Timing.TICK_MS);
    }
    assertThat(isUp()).isFalse();
  }
}
