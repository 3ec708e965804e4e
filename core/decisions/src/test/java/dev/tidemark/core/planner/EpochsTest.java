package dev.tidemark.core.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.planner.state.PlannerSettings;
import dev.tidemark.known.KnownBug;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Keys and tokens expire by upload epochs, so those must keep time across failovers. */
class EpochsTest {
  private static final long EPOCH_MS = PlannerSettings.DEFAULTS.epochMs();
  private static final long SECOND_MS = 1_000;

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
  @KnownBug(id = "LEASE-1", fails = "epochs after half an hour")
  void aLongOutageCountsInFull() {
    lead(1);
    failOverAfter(30 * EPOCH_MS);
    lead(1);

    assertThat(rig.log.uploadEpoch()).as("epochs after half an hour").isEqualTo(30);
  }
}
