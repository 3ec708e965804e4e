package dev.tidemark.core.planner;

import static dev.tidemark.core.planner.Rig.MB;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Timing;
import org.junit.jupiter.api.Test;

class VoidPinsTest {
  @Test
  void aNodeThatANewLeaderHasYetToHearKeepsItsPins() {
    var before = new Rig();
    before.addNodes(1, 100 * MB);
    var elected = new Rig(before.log);
    elected.pass(5_000);

    assertThat(elected.call(new Call.ListNodes()).nodes().getFirst().up()).isFalse();
    assertThat(elected.call(new Call.ArePinsVoid("n1"))).isFalse();
    assertThat(elected.call(new Call.ArePinsVoid("forgotten"))).isTrue();
    elected.pass(Timing.PIN_EXPIRY_MS + 1_000);
    assertThat(elected.call(new Call.ArePinsVoid("n1"))).isTrue();
  }
}
