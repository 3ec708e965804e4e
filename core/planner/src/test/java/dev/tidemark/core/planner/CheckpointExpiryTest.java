package dev.tidemark.core.planner;

import static dev.tidemark.core.planner.Rig.MB;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.collection.Checkpoint;
import dev.tidemark.core.protocol.Call;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class CheckpointExpiryTest {
  private final Rig rig = new Rig();

  private void guarded(Call<?> call) {
    rig.call(new Call.Guarded<>(call, call.toString(), rig.log.token()));
  }

  /** In the longest strides that the planner does not take for its own pauses. */
  private void passMinutes(int minutes) {
    for (long end = rig.now + TimeUnit.MINUTES.toMillis(minutes); rig.now < end; ) {
      rig.now += 500;
      rig.settle();
    }
  }

  @Test
  void anAutomaticCheckpointGoesAfterADayAndANamedOneStays() {
    rig.addNodes(1, 100 * MB);
    rig.create("shop", 1, 1);
    rig.write("shop", MB);
    guarded(new Call.SetCheckpoint("shop", "named", true));
    guarded(new Call.Rollback("shop", "named"));
    rig.checks = false;

    passMinutes(24 * 60 - 1);
    assertThat(rig.state("shop").checkpoints()).hasSize(2);
    passMinutes(4);
    assertThat(rig.state("shop").checkpoints())
        .extracting(Checkpoint::name)
        .containsExactly("named");
  }
}
