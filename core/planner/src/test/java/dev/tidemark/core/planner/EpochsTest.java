package dev.tidemark.core.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.planner.state.PlannerSettings;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.WriteToken;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Keys and tokens expire by upload epochs, so those must keep time across failovers. */
class EpochsTest {
  private static final long EPOCH_MS = PlannerSettings.DEFAULTS.epochMs();
  private static final long SECOND_MS = 1_000;
  private static final long NOON_MS = 43_200_000;

  private Rig rig = new Rig();
  private long nowMs;
  private long epochBeganAtMs;

  private void noteEpochAfter(Runnable step) {
    long before = rig.log.uploadEpoch();
    step.run();
    if (rig.log.uploadEpoch() != before) {
      epochBeganAtMs = nowMs;
    }
    assertThat(rig.log.uploadEpoch()).isLessThanOrEqualTo(nowMs / EPOCH_MS);
  }

  private void lead(int seconds) {
    for (int second = 0; second < seconds; second++) {
      nowMs += SECOND_MS;
      noteEpochAfter(() -> rig.pass(SECOND_MS));
    }
  }

  private void failOverAfter(long leaderlessMs) {
    nowMs += leaderlessMs;
    rig = new Rig(rig.log);
    rig.planner.resumeEpoch(nowMs - epochBeganAtMs);
    noteEpochAfter(rig::settle);
  }

  @Test
  void failoversMakeThemNeitherLongerNorShorter() {
    var dice = new Random(1);
    while (nowMs < 21 * EPOCH_MS) {
      lead(1 + dice.nextInt(80));
      failOverAfter(dice.nextInt(3) * SECOND_MS);
    }

    assertThat(epochBeganAtMs - rig.log.uploadEpoch() * EPOCH_MS).isLessThan(5 * SECOND_MS);
    assertThat(nowMs - epochBeganAtMs).isLessThan(EPOCH_MS);
  }

  @Test
  void aKeyThatAnOutageHasKeptAliveIsNotTakenForARepeat() {
    rig.addNodes(1, 100 * Rig.MB);
    rig.create("shop", 1, 1);
    WriteToken before = rig.log.token();
    long first = write("nightly", before.forRequest(1)).change();
    lead(70);
    failOverAfter(30 * EPOCH_MS);
    long later = write("order-7", rig.log.token().lentTo(2)).change();

    for (WriteToken token :
        List.of(WriteToken.NONE, before.lentTo(3), rig.log.token().forRequest(4))) {
      assertThatThrownBy(() -> write("nightly", token))
          .hasFieldOrPropertyWithValue("code", ErrorCode.FORGOTTEN);
    }
    assertThat(write("nightly", before.forRequest(5))).isEqualTo(new Call.Saved(first, true));
    assertThat(write("order-7", WriteToken.NONE)).isEqualTo(new Call.Saved(later, true));
  }

  @Test
  void norIsItTakenForAMistakeIfItHasAnotherBody() {
    rig.addNodes(1, 100 * Rig.MB);
    rig.create("shop", 1, 1);
    write("nightly", rig.log.token());
    assertThatThrownBy(() -> write("nightly", 8, WriteToken.NONE))
        .hasFieldOrPropertyWithValue("code", ErrorCode.CONFLICT);
    failOverAfter(23 * EPOCH_MS);

    assertThatThrownBy(() -> write("nightly", 8, WriteToken.NONE))
        .hasFieldOrPropertyWithValue("code", ErrorCode.FORGOTTEN);
  }

  @Test
  void shortOutagesAddUp() {
    rig.addNodes(1, 100 * Rig.MB);
    rig.create("shop", 1, 1);
    WriteToken request = rig.log.token().lentTo(1);
    var repeat = new Call.Saved(write("nightly", request).change(), true);
    for (int outage = 0; outage < 4; outage++) {
      assertThat(write("nightly", WriteToken.NONE)).isEqualTo(repeat);
      failOverAfter(6 * EPOCH_MS);
    }

    assertThatThrownBy(() -> write("nightly", WriteToken.NONE)).hasMessageContaining("another key");
    assertThat(write("nightly", request)).as("a node's own repeat").isEqualTo(repeat);
  }

  private Call.Saved write(String key, WriteToken token) {
    return write(key, 7, token);
  }

  private Call.Saved write(String key, long body, WriteToken token) {
    if (rig.nodes.isEmpty()) {
      rig.addNodes(1, 100 * Rig.MB);
    }
    noteEpochAfter(
        () -> {
          rig.planner.setTimeOfDay(NOON_MS + nowMs);
          rig.settle();
        });
    var write = new Call.Write(key, body, token, null, null, false);
    return rig.call(
        Call.Submit.of(
            rig.state("shop").newestSpec(), List.of(write), rig.seal("shop", 1_000), false));
  }
}
