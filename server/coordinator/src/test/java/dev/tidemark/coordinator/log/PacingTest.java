package dev.tidemark.coordinator.log;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PacingTest {
  private static final long MS = 1_000_000;

  private final Pacing pacing = new Pacing(3);
  private final Pacing.Lane near = pacing.open(0);
  private final Pacing.Lane far = pacing.open(0);
  private long now;

  @BeforeEach
  void learnTheirPace() {
    for (int i = 0; i < 50; i++) {
      now += 10 * MS;
      near.sent(now);
      far.sent(now);
      near.answered(now + MS / 2);
      far.answered(now + MS);
    }
    now += MS;
  }

  @Test
  void onlyTheSlowerFollowerWaitsAndOnlyWhileEntriesComeFast() {
    assertThat(near.delayNanos(now)).isZero();
    assertThat(far.delayNanos(now)).isEqualTo(Pacing.GATHER_NANOS - MS);
    assertThat(far.delayNanos(now + Pacing.GATHER_NANOS)).isZero();
  }

  @Test
  void itIsNeededAtOnceIfTheQuickerStalls() {
    near.sent(now);
    assertThat(far.delayNanos(now + 2 * MS)).isZero();
  }

  @Test
  void itIsNeededAtOnceIfTheQuickerIsGone() {
    near.close();
    assertThat(far.delayNanos(now)).isZero();
  }
}
