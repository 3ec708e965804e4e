package dev.tidemark.core.planner;

import static dev.tidemark.core.planner.Rig.MB;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Residency;
import dev.tidemark.model.status.State;
import dev.tidemark.model.status.Wait;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Status says truly whether a collection is blocked, and how long a wait has lasted. */
class StatusWaitsTest {
  private final Rig rig = new Rig();

  @BeforeEach
  void oneNodeAndNoWorker() {
    rig.addNodes(1, 100 * MB);
  }

  @Test
  void withoutAWorkerOnlyWhatWasAskedForAndNeedsOneIsBlocked() {
    rig.create("shop", 1, 1);
    for (int write = 0; write < 40; write++) {
      rig.write("shop", 10_000);
    }
    rig.pass(60_000);
    assertThat(rig.status("shop").waits()).map(Wait::cause).contains(Wait.Cause.NO_WORKER);
    assertThat(rig.status("shop").state()).isEqualTo(State.ROLLING);

    rig.call(new Call.CompactAll("shop"));
    rig.pass(1_000);
    assertThat(rig.status("shop").blocked().cause()).isEqualTo(Wait.Cause.NO_WORKER);
  }

  @Test
  void aWakeHasNotWaitedWhileItsCollectionSlept() {
    var spec = new CollectionSpec("sleeper", 0, 1, 1, List.of(), Map.of());
    rig.call(new Call.Create(spec.withResidency(Residency.ON_DEMAND), 0));
    rig.write("sleeper", MB);
    rig.pass(60_000);
    rig.nodes.get("n1").loadsBefore = 0;
    rig.offer(new Call.Wake("sleeper", 1), _ -> {}, _ -> {});
    rig.pass(1_000);
    assertThat(rig.status("sleeper").waits())
        .filteredOn(wait -> wait.cause() == Wait.Cause.LOADING)
        .isNotEmpty()
        .allSatisfy(wait -> assertThat(wait.waitingMs()).isBetween(1L, 1_000L));
  }
}
