package dev.tidemark.core.planner;

import static dev.tidemark.core.planner.Rig.MB;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.model.NodeInfo;
import dev.tidemark.model.status.State;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BarrierTest {
  private final Rig rig = new Rig();
  private FakeNode entry;
  private FakeNode other;

  @BeforeEach
  void twoCopies() {
    rig.addNodes(2, 1_000 * MB);
    entry = rig.nodes.get("n1");
    other = rig.nodes.get("n2");
  }

  /** Returns the version that is pinned. */
  private long fillAndPin(String name, long shardBytes) {
    rig.create(name, 20, 2);
    rig.write(name, shardBytes);
    entry.pin(name);
    rig.report(entry);
    return current(name);
  }

  private long current(String name) {
    return rig.state(name).current().number();
  }

  @Test
  void aPinRetainsItsOwnVersionOnEveryNodeAndNoneSince() {
    long pinned = fillAndPin("shop", MB);
    rig.rewrite("shop");
    assertThat(other.versions("shop")).containsExactly(pinned, current("shop"));

    entry.pins.clear();
    rig.report(entry);
    rig.pass(Timing.TICK_MS);
    assertThat(other.versions("shop")).containsExactly(current("shop"));
    assertThat(rig.state("shop").superseded()).isEmpty();
  }

  @Test
  void aSilentEntryRetainsItsRouteAndItsOfferUntilItExpires() {
    long pinned = fillAndPin("shop", MB);
    entry.silent = true;
    for (int seals = 0; seals < 3; seals++) {
      rig.write("shop", MB);
      rig.pass(300);
    }
    rig.pass(Timing.PIN_EXPIRY_MS - 2_000);
    assertThat(other.versions("shop")).containsExactly(pinned, pinned + 1, pinned + 3);
    rig.pass(2_000);
    assertThat(other.versions("shop")).containsExactly(pinned + 3);
  }

  @Test
  void anEntryThatReturnsAfterItsPinsExpiredStillAdmitsAtTheLatestRoute() {
    rig.create("shop", 1, 1);
    FakeNode gone = entry.assigned.containsKey("shop") ? entry : other;
    FakeNode spare = gone.equals(entry) ? other : entry;
    gone.silent = true;
    spare.silent = true;
    rig.pass(Timing.PIN_EXPIRY_MS + 2_000);

    var back = new FakeNode(gone.id);
    back.assigned.putAll(gone.assigned);
    back.admitting.putAll(gone.admitting);
    back.touchAll();
    rig.nodes.put(back.id, back);
    NodeInfo info = rig.log.node(back.id).orElseThrow().info();
    rig.planner.receive(back.id, new FromPeer.Hello(info, 1, gone.session, false));
    rig.pass(2_000);
    assertThat(rig.status("shop").state()).isEqualTo(State.SETTLED);
  }
}
