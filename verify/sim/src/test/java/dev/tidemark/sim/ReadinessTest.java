package dev.tidemark.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.protocol.Timing;
import dev.tidemark.model.status.State;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node is ready, and an entry, only once it has loaded its copies. */
class ReadinessTest extends Script {
  private SimNode wiped;
  private SimNode other;

  @BeforeEach
  void twoCopies() {
    cluster(2, GB);
    collection(SHOP, 4, 2, MB);
    settle();
    wiped = sim.nodes.getFirst();
    other = sim.nodes.getLast();
  }

  private void restartEmpty(SimNode node) {
    node.crash();
    node.disk.clear();
    node.start();
  }

  private List<String> entriesKnownTo(SimNode node) {
    return node.keeper().directory().entries(SHOP);
  }

  @Test
  void aNodeWhoseLoadsKeepFailingIsNeitherReadyNorAnEntry() {
    wiped.hangsOn = _ -> true;
    restartEmpty(wiped);
    run(3 * Timing.STALL_MS);

    assertThat(wiped.keeper().caughtUp()).isFalse();
    assertThat(status(SHOP).entries()).hasSize(1);
    assertThat(entriesKnownTo(other)).containsExactly(other.name);

    wiped.hangsOn = _ -> false;
    until(30 * SECOND, "the node to be ready", wiped.keeper()::caughtUp);
    run(SECOND);
    assertThat(status(SHOP).entries()).hasSize(2);
    assertThat(entriesKnownTo(other)).containsExactlyInAnyOrder(wiped.name, other.name);
  }

  @Test
  void onceANodeIsReadyTheOtherCopyMayGoThoughTheStoreHadLostTheFiles() {
    objects(current(SHOP)).forEach(sim.store::lose);
    restartEmpty(wiped);
    until(30 * SECOND, "the node to be ready", wiped.keeper()::caughtUp);

    assertThat(wiped.memory().charged()).containsAll(objects(current(SHOP)));
    restartEmpty(other);
    settle();
  }

  @Test
  void aFileThatNobodyHasDoesNotKeepTheNodesUnready() {
    objects(current(SHOP)).forEach(sim.store::lose);
    restartEmpty(wiped);
    restartEmpty(other);
    run(5 * SECOND);

    assertThat(status(SHOP).state()).isEqualTo(State.BLOCKED);
    assertThat(sim.nodes).allMatch(node -> node.keeper().caughtUp());
  }

  @Test
  void norDoesOneThatNoNodeCanLoad() {
    for (SimNode node : sim.nodes) {
      node.hangsOn = objects(current(SHOP))::contains;
      restartEmpty(node);
    }
    run(3 * Timing.STALL_MS);
    assertThat(status(SHOP).state()).isEqualTo(State.BLOCKED);
    assertThat(sim.nodes).allMatch(node -> node.keeper().caughtUp());

    other.hangsOn = _ -> false;
    until(30 * SECOND, "the failing node to be unready", () -> !wiped.keeper().caughtUp());
  }

  @Test
  void aCollectionIsNotSettledWhileItsNodeMayBeRestarting() {
    wiped.crash();
    run(2 * Timing.SILENCE_MS);
    assertThat(status(SHOP).state()).isEqualTo(State.ROLLING);
    assertThat(entriesKnownTo(other)).containsExactly(other.name);

    run(Timing.PIN_EXPIRY_MS);
    assertThat(status(SHOP).state()).isEqualTo(State.SETTLED);
  }
}
