package dev.tidemark.wire;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CadenceTest {
  private static final long MS = 1_000_000;

  private long now = -5_000 * MS;
  private final Cadence cadence = new Cadence(2_000, 3, now);

  private long gapAfterOneSecondOf(int perMs) {
    long gap = -1;
    for (int ms = 0; ms < 1_000; ms++) {
      now += MS;
      gap = cadence.gapAfter(perMs, now);
    }
    return gap;
  }

  @Test
  void theGapFollowsTheRateUpToItsLimit() {
    assertThat(gapAfterOneSecondOf(1)).isZero();
    assertThat(gapAfterOneSecondOf(5)).isEqualTo(2 * MS);
    assertThat(gapAfterOneSecondOf(100)).isEqualTo(3 * MS);
    assertThat(gapAfterOneSecondOf(1)).isZero();
  }

  @Test
  void theFirstAfterSilenceWaitsForNothing() {
    assertThat(gapAfterOneSecondOf(10)).isPositive();
    assertThat(cadence.gapAfter(1, now + 1_000 * MS)).isZero();
  }
}
