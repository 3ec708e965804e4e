package dev.tidemark.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.status.ClusterHealth;
import dev.tidemark.model.status.Problem;
import dev.tidemark.model.status.Problem.Kind;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A problem is shown for as long as its cause lasts, and no longer. */
class HealthTest extends Script {

  private ClusterHealth health() {
    return sim.call(new Call.Cluster()).health();
  }

  private void refuseAWrite() {
    cluster(2, GB);
    collection(SHOP, 100, 1, 15 * MB);
    assertThat(health()).isEqualTo(ClusterHealth.SOUND);
    Client.Write tooLarge = write(SHOP, IntStream.range(100, 200), 8 * MB);
    until(SECOND, "a refusal", tooLarge::ended);
    assertThat(tooLarge.refusal.code()).isEqualTo(ErrorCode.NO_ROOM);
  }

  @Test
  void aRefusalIsShownLongAfterItsWriterGaveUpUntilThereIsRoom() {
    refuseAWrite();
    served(SHOP, seal(SHOP), 10 * SECOND);
    run(600 * SECOND);

    List<Problem> problems = status(SHOP).problems();
    assertThat(problems).extracting(Problem::kind).containsExactly(Kind.NO_ROOM);
    assertThat(problems.getFirst().message()).contains("refused", "lacks");
    assertThat(health().problems()).isEqualTo(problems);
    assertThat(sim.call(new Call.ListCollections()).collections().getFirst().problems())
        .isEqualTo(problems);

    sim.nodes.forEach(node -> node.restartWith(2 * GB));
    settle();
    assertThat(health()).isEqualTo(ClusterHealth.SOUND);
  }

  @Test
  void oneOversizeWriteIsForgottenOnceOthersGoOn() {
    refuseAWrite();
    run(61 * SECOND);
    served(SHOP, seal(SHOP), 10 * SECOND);
    assertThat(status(SHOP).problems()).isEmpty();
  }

  @Test
  void everyCollectionThatLostACopyIsCountedAndAFewAreListed() {
    cluster(2, GB);
    IntStream.range(0, 15).forEach(each -> collection("shop" + each, 2, 2, MB));
    sim.node("n2").kill();
    run(60 * SECOND);

    assertThat(health().counts()).isEqualTo(Map.of("node_down", 1, "copy_missing", 15));
    assertThat(health().problems()).hasSize(1 + ClusterHealth.LISTED);
    assertThat(status("shop14").problems().getFirst().message()).contains("1 of 2");

    sim.node("n2").start();
    settle();
    assertThat(health()).isEqualTo(ClusterHealth.SOUND);
  }

  @Test
  void aBusyCollectionOnOneNodeHasNoProblem() {
    cluster(1, GB);
    collection(SHOP, 4, 2, MB);
    assertSoundUnderWrites();
    sim.addNode(GB);
    settle();
    assertSoundUnderWrites();
  }

  private void assertSoundUnderWrites() {
    keepWriting(20, SHOP);
    for (int look = 0; look < 100; look++) {
      run(17);
      assertThat(health()).isEqualTo(ClusterHealth.SOUND);
    }
  }

  @Test
  void aNewLeaderCallsNothingDownThatItHasYetToHearFrom() {
    cluster(3, GB);
    collection(SHOP, 2, 2, MB);
    sim.nodes.forEach(node -> node.delayMs = 200);
    sim.workers.forEach(worker -> worker.delayMs = 400);
    failOver();
    for (int look = 0; look < 100; look++) {
      assertThat(status(SHOP).blocked()).isNull();
      assertThat(health()).isEqualTo(ClusterHealth.SOUND);
      run(20);
    }
  }

  @Test
  void aNewLeaderSoonNamesANodeThatIsDown() {
    cluster(3, GB);
    collection(SHOP, 2, 2, MB);
    sim.node("n2").kill();
    failOver();
    assertThat(health().count(Kind.NODE_DOWN)).isEqualTo(1);
  }
}
