package dev.tidemark.core.planner;

import static dev.tidemark.core.planner.Rig.MB;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.collection.Placement;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.core.protocol.Session;
import dev.tidemark.model.Copy;
import dev.tidemark.model.NodeInfo;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node n1 is down for five minutes, and a spare node is slow to make its copy again. */
class ReturningNodeTest {
  private Rig rig = new Rig();

  /** Returns the spare. */
  private FakeNode loseFirstNode(int copies) {
    rig.addNodes(copies, 1_000 * MB);
    rig.create("shop", 4, copies);
    rig.writePatiently("shop", 10 * MB);
    rig.addNodes(1, 1_000 * MB);
    FakeNode spare = rig.nodes.get("n" + (copies + 1));
    spare.loadsBefore = 0;
    rig.nodes.get("n1").silent = true;
    rig.planner.disconnected("n1");
    rig.pass(5 * 60_000);
    assertThat(placement().servedBy(spare.id).size()).isEqualTo(4);
    return spare;
  }

  private Placement placement() {
    return rig.state("shop").placement();
  }

  private List<String> holdersSoon() {
    rig.pass(5_000);
    return placement().all().stream().map(Copy::node).toList();
  }

  private void finishLoads(FakeNode node) {
    node.loadsBefore = Long.MAX_VALUE;
    node.touchAll();
    rig.report(node);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void itKeepsItsCopyIfThatIsInSyncFirst(int copies) {
    FakeNode spare = loseFirstNode(copies);
    rig.restart("n1", 1_000 * MB);
    assertThat(holdersSoon()).hasSize(copies).contains("n1").doesNotContain(spare.id);
    assertThat(placement().serving()).hasSize(copies);
  }

  @Test
  void itKeepsItsCopyUnderANewLeaderToo() {
    loseFirstNode(2);
    rig = new Rig(rig.log);
    var spare = new FakeNode("n3");
    spare.loadsBefore = 0;
    join(spare);
    join(new FakeNode("n2"));
    rig.pass(60_000);
    join(new FakeNode("n1"));

    assertThat(holdersSoon()).containsExactlyInAnyOrder("n1", "n2");
  }

  private void join(FakeNode node) {
    var info = new NodeInfo(node.id, node.id, node.id, node.id, "", 1_000 * MB, 8);
    rig.nodes.put(node.id, node);
    rig.planner.connected(node.id);
    rig.planner.receive(node.id, new FromPeer.Hello(info, 1, Session.NONE, false));
  }

  @Test
  void theReplacementStaysIfThatIsInSyncFirst() {
    FakeNode spare = loseFirstNode(2);
    finishLoads(spare);
    rig.restart("n1", 1_000 * MB);
    assertThat(holdersSoon()).containsExactlyInAnyOrder("n2", spare.id);
  }

  @Test
  void oneThatIsDrainedIsNotWaitedFor() {
    loseFirstNode(2);
    rig.call(new Call.Drain("n1", true));
    assertThat(holdersSoon()).doesNotContain("n1");
  }

  @Test
  void oneThatComesBackWithoutRoomGivesItsCopyUp() {
    FakeNode spare = loseFirstNode(2);
    rig.restart("n1", 5 * MB);
    assertThat(holdersSoon()).containsExactlyInAnyOrder("n2", spare.id);
  }
}
