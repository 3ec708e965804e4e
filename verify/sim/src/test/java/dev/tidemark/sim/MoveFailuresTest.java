package dev.tidemark.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.status.State;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.DisplayName;
import org.junit.jupiter.api.Test;

/** Public bug reports of similar systems about moving and reloading copies, restated as steps. */
class MoveFailuresTest extends Script {
  private SimNode router;
  private SimNode from;
  private SimNode to;
  private List<StoredObject> moved;

  /**
   * The router holds shard 0. Shard 1 has its one copy on {@link #from}, and {@link #to} is empty.
   */
  private void threeNodes() {
    cluster(2, GB);
    sim.call(new Call.Create(Client.spec(SHOP, 2, 1), 600 * MB));
    saved(write(SHOP, IntStream.range(0, 2), 10 * MB));
    settle();
    router = holderOf(0);
    from = holderOf(1);
    moved = List.copyOf(from.memory().loaded());
    to = sim.addNode(GB);
    until(SECOND, "the node to join", to.keeper()::caughtUp);
  }

  private void startMove() {
    sim.call(new Call.Drain(from.name, true));
    until(SECOND, "the move", () -> sim.state(SHOP).placement().entries().contains(to.name));
  }

  @Test
  @DisplayName("milvus#20841: never an empty success while the only copy reloads")
  void losingTheOnlyCopyGivesRefusalsUntilItIsWhole() {
    cluster(1, GB);
    collection(SHOP, 2, 1, 10 * MB);
    keepSearching(10, SHOP);
    sim.node("n1").kill();
    sim.addNode(GB).linkBytesPerSecond = 2 * MB;

    Tally reloading = sim.resetTally();
    run(10 * SECOND);
    assertThat(reloading.answers).isZero();
    assertThat(reloading.refusals).isPositive();

    until(10 * SECOND, "answers", () -> reloading.answers > 0);
    settle();
  }

  @Test
  @DisplayName("milvus#34781: the routed copy survives until routing has switched")
  void theOldCopyOutlivesItsReaders() {
    threeNodes();
    SimSearch reader = search(router, 0L);
    reader.sendMs = 5 * SECOND;
    reader.start();

    startMove();
    run(3 * SECOND);
    assertThat(to.memory().loaded()).containsAll(moved);
    assertThat(from.memory().loaded()).containsAll(moved);

    assertThat(outcome(reader).answer.parts()).anyMatch(part -> part.node().equals(from.name));
    until(SECOND, "the release", () -> !holdsAny(from, moved));
    settle();
  }

  @Test
  @DisplayName("milvus#36064: a full node's load does not wait behind the move that frees it")
  void aFullNodeShedsShardsToTakeASeal() {
    cluster(1, GB);
    collection(SHOP, 60, 1, 15 * MB);
    keepSearching(20, SHOP);
    SimNode spare = sim.addNode(GB);
    until(SECOND, "the node to join", spare.keeper()::caughtUp);

    long waitedMs = new PatientWriter(sim).save(SHOP, () -> IntStream.range(60, 120), 10 * MB);
    served(SHOP, sim.state(SHOP).counters().seal(), 30 * SECOND - waitedMs);

    settle();
    assertNoSearchWasRefused();
  }

  @Test
  @DisplayName("milvus#31202: recovery runs during a move, and one copy remains")
  void theSourceDiesHalfwayThroughAMove() {
    threeNodes();
    to.linkBytesPerSecond = MB;
    keepSearching(20, SHOP);
    startMove();
    run(SECOND);

    from.kill();

    served(SHOP, seal(SHOP), 15 * SECOND);
    settle();
    assertThat(sim.state(SHOP).placement().all())
        .filteredOn(copy -> copy.shards().contains(1))
        .hasSize(1);
  }

  @Test
  @DisplayName("druid#18738: a drop never overtakes the announcement of the new copy")
  void aRouterThatHasNotHeardOfTheNewCopyStillHasTheOld() {
    threeNodes();
    startMove();
    Runnable announce = holdBack(router, _ -> true);

    run(5 * SECOND);

    assertThat(to.memory().loaded()).containsAll(moved);
    assertThat(answerAt(router)).isEqualTo(current(SHOP).number());
    announce.run();
    settle();
  }

  @Test
  @DisplayName("druid#18764: one serving copy remains, however stale the planner's picture")
  void aNewPlannerThatSeesBothCopiesKeepsOne() {
    threeNodes();
    startMove();
    Runnable drop = holdBack(from, _ -> sim.state(SHOP).placement().moving().isEmpty());
    until(SECOND, "the drop", () -> sim.state(SHOP).placement().moving().isEmpty());
    sim.network.tap = Network.UNTAPPED;

    failOver();
    sim.call(new Call.Drain(from.name, false));
    drop.run();

    for (int i = 0; i < 200; i++) {
      run(10);
      assertThat(answerAt(router)).isEqualTo(current(SHOP).number());
    }
    settle();
  }

  @Test
  @DisplayName("pinot#19081: a frozen router is refused once its pin expires, then refreshes")
  void aFrozenRouterIsRefusedAndThenRefreshes() {
    threeNodes();
    startMove();
    Runnable thaw = holdBack(router, _ -> true);

    until(30 * SECOND, "the release", () -> !holdsAny(from, moved));
    assertThat(outcome(search(router, 0L).start()).refusal.code())
        .isEqualTo(ErrorCode.VIEW_NOT_HELD);

    thaw.run();
    settle();
    assertThat(answerAt(router)).isEqualTo(current(SHOP).number());
  }

  @Test
  void afterAWholeRestartSettledMeansThatEveryEntryAnswers() {
    threeNodes();
    sim.servers().forEach(SimProcess::crash);
    sim.servers().forEach(SimProcess::start);
    router.delayMs = 200;

    until(10 * SECOND, "it to settle", () -> status(SHOP).state() == State.SETTLED);

    assertThat(answerAt(router)).isEqualTo(current(SHOP).number());
  }

  @Test
  @DisplayName("pinot#8519: a new process inherits no readiness from the old one")
  void aWipedNodeUnderTheSameNameIsNotReady() {
    threeNodes();
    from.linkBytesPerSecond = MB;
    from.crash();
    from.disk.clear();
    from.start();

    run(2 * SECOND);
    assertThat(outcome(search(router, 0L).start()).answer).isNull();
    assertThat(status(SHOP).placement())
        .anyMatch(copy -> copy.node().equals(from.name) && copy.readable() == 0);
    settle();
  }
}
