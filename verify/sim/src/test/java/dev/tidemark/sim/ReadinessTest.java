package dev.tidemark.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.model.status.CollectionStatus;
import dev.tidemark.model.status.State;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
    assertThat(sim.nodes).allMatch(node -> node.keeper().phase() == FromPeer.Phase.SERVING);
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onceAllAreReadyACopyThatWasMadeAgainIsWhole(boolean failover) {
    SimNode spare = sim.addNode(GB);
    spare.linkBytesPerSecond = MB / 40;
    wiped.linkBytesPerSecond = MB / 40;
    wiped.crash();
    until(
        120 * SECOND,
        "a replacement",
        () -> status(SHOP).placement().stream().anyMatch(copy -> copy.node().equals(spare.name)));
    if (failover) {
      sim.log.elect(100);
    }
    run(40 * SECOND);
    restartEmpty(wiped);
    until(600 * SECOND, "it to be ready", () -> wiped.keeper().phase() == FromPeer.Phase.SERVING);
    assertThat(
            status(SHOP).placement().stream()
                .filter(copy -> copy.state() == CollectionStatus.CopyState.IN_SYNC)
                .mapToInt(copy -> copy.shards().size())
                .sum())
        .isGreaterThanOrEqualTo(2 * 4);
  }

  @Test
  void aNodeThatIsStoppingIsNoEntryAndLeadsNothingUnlessAllAre() {
    for (SimNode node : sim.nodes) {
      node.keeper().beginStopping();
      run(SECOND);
      assertThat(status(SHOP).placement())
          .filteredOn(copy -> !copy.leads().isEmpty())
          .extracting(CollectionStatus.CopyStatus::node)
          .containsExactly(other.name);
      assertThat(entriesKnownTo(other)).contains(other.name).hasSize(node.equals(wiped) ? 1 : 2);
    }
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
