package dev.tidemark.core.planner;

import static dev.tidemark.core.planner.Rig.MB;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.ReplicaReport;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.model.Change;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A draft that fits its node until that has built the rows that the draft's patches give. */
class EvictedPatchesTest {
  private final Rig rig = new Rig();
  private final FakeWorker worker = new FakeWorker(rig);
  private final FakeNode node;
  private final Change.Seal patches;

  EvictedPatchesTest() {
    rig.addNodes(1, 1_000 * MB);
    node = rig.nodes.get("n1");
    rig.create("shop", 50, 1);
    rig.write("shop", 8 * MB);
    var create = new Call.CreateDraft("shop", "shop/new", null, false, false);
    rig.offer(new Call.Guarded<>(create, "key", rig.log.token()), _ -> {}, _ -> {});
    rig.pass(Timing.TICK_MS);
    rig.write("shop/new", 8 * MB);
    patches = rig.patches("shop/new", 10);
    rig.call(rig.submit("shop/new", patches));
    node.copiesBegun = 0;
  }

  @Test
  void itIsNotLoadedAgainUntilThePatchesAreCompacted() {
    node.patchedElsewhere = 300 * MB;

    assertThatItWaitsAndComesBack();
  }

  @Test
  void norIsOneWhoseNodeCannotBuildThem() {
    node.loadsBefore = 0;
    node.troubled = "shop/new";
    node.troubles =
        List.of(new ReplicaReport.Trouble(patches.objects().getFirst(), false, "full", 300 * MB));

    assertThatItWaitsAndComesBack();
  }

  private void assertThatItWaitsAndComesBack() {
    node.touchAll();
    rig.report(node);
    worker.compactions(5_000);
    assertThat(node.copiesBegun).isZero();
    assertThat(rig.status("shop/new").waits().toString()).contains("for its copy");

    node.patchedElsewhere = 0;
    node.loadsBefore = Long.MAX_VALUE;
    node.troubles = List.of();
    node.touchAll();
    rig.report(node);
    for (int second = 0; second < 20; second++) {
      worker.finish();
      worker.compactions(1_000);
    }
    assertThat(node.versions("shop/new")).isNotEmpty();
  }
}
