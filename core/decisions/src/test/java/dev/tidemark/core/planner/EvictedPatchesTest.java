package dev.tidemark.core.planner;

import static dev.tidemark.core.planner.Rig.MB;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Timing;
import org.junit.jupiter.api.Test;

/** A draft that fits its node until that has built the rows that the draft's patches give. */
class EvictedPatchesTest {
  private final Rig rig = new Rig();
  private final FakeWorker worker = new FakeWorker(rig);

  @Test
  void itIsNotLoadedAgainUntilThePatchesAreCompacted() {
    rig.addNodes(1, 1_000 * MB);
    FakeNode node = rig.nodes.get("n1");
    rig.create("shop", 50, 1);
    rig.write("shop", 8 * MB);
    var create = new Call.CreateDraft("shop", "shop/new", null, false, false);
    rig.offer(new Call.Guarded<>(create, "key", rig.log.token()), _ -> {}, _ -> {});
    rig.pass(Timing.TICK_MS);
    rig.write("shop/new", 8 * MB);
    rig.call(rig.submit("shop/new", rig.patches("shop/new", 10)));

    node.patchedElsewhere = 300 * MB;
    node.copiesBegun = 0;
    node.touchAll();
    rig.report(node);
    worker.compactions(5_000);
    assertThat(node.copiesBegun).isZero();
    assertThat(rig.status("shop/new").waits().toString()).contains("for its copy");

    node.patchedElsewhere = 0;
    for (int second = 0; second < 20; second++) {
      worker.finish();
      worker.compactions(1_000);
    }
    assertThat(node.versions("shop/new")).as("%s", rig.status("shop/new").waits()).isNotEmpty();
  }
}
