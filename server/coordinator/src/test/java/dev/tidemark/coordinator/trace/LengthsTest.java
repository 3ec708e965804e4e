package dev.tidemark.coordinator.trace;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LengthsTest {
  @Test
  void anEntryKeepsItsOwnRoundWhenLaterOnesArePromoted() {
    var lengths = new Lengths();
    for (long length = 1; length <= 3; length++) {
      lengths.sent("n1", length, 100 * length);
      lengths.offered(length, 100 * length + 10);
    }

    assertThat(lengths.of(1).askedAt).isEqualTo(100);
  }
}
