package dev.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class WarmthTest {
  private long compilingMs = 4_000;
  private long nowMs;
  private final Warmth warmth = new Warmth(() -> compilingMs, nowMs);

  @Test
  void itIsWarmingForAsLongAsTheCompilersHaveABacklog() {
    assertThat(pass(300, 2_000, 2_000)).containsOnly(true);
    assertThat(pass(10, 100, 10)).startsWith(true).endsWith(false);
  }

  @Test
  void aWarmNodesOccasionalCompilingDoesNotCount() {
    pass(10, 100, 0);
    assertThat(pass(300, 5_000, 800)).containsOnly(false);
  }

  /** What it says at each tick, while a compilation of {@code tookMs} ends in every period. */
  private List<Boolean> pass(int seconds, long periodMs, long tookMs) {
    var said = new ArrayList<Boolean>();
    for (int tick = 0; tick < 10 * seconds; tick++) {
      nowMs += 100;
      compilingMs += nowMs % periodMs == 0 ? tookMs : 0;
      said.add(warmth.isWarming(nowMs));
    }
    return said;
  }
}
