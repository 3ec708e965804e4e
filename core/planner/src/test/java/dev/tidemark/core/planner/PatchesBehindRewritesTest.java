package dev.tidemark.core.planner;

import static dev.tidemark.core.planner.Rig.MB;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.model.ShardLines;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A node cannot open next, since staged outputs have the room for its tail's patched rows. */
class PatchesBehindRewritesTest {
  private final Rig rig = new Rig();
  private final FakeWorker worker = new FakeWorker(rig);

  private FakeNode stageBehindANextThatDoesNotOpen() {
    rig.addNodes(1, 1_000 * MB);
    rig.create("shop", 50, 1);
    rig.write("shop", 10 * MB);
    var write = new Call.Write("patch", 1, rig.log.token());
    var lines = new ShardLines(0, new byte[100], 1, 0, 0, 0);
    FakeNode node = rig.nodes.get("n1");
    rig.call(new Call.CompactAll("shop"));
    worker.compactions(1_000);
    rig.call(Call.Append.of(rig.state("shop").spec(), write, List.of(lines)));
    node.patchedBytes = 150 * MB;
    node.neverOpensNextOf.add("shop");
    node.touchAll();
    rig.report(node);
    worker.finish();
    assertThat(rig.state("shop").next()).isNotNull();
    assertThat(node.assigned.get("shop").staged()).isNotEmpty();
    return node;
  }

  @Test
  void theyGiveItBackUntilNextHasOpened() {
    FakeNode node = stageBehindANextThatDoesNotOpen();

    rig.pass(Timing.STALL_MS + 500);

    assertThat(node.assigned.get("shop").staged()).isEmpty();
    assertThat(rig.state("shop").next().changes()).hasSize(1);

    node.neverOpensNextOf.clear();
    node.touchAll();
    rig.report(node);
    rig.pass(10_000);
    assertThat(rig.state("shop").waiting()).isEmpty();
  }

  @Test
  void theyKeepItWhileLoadsAreWhatNextWaitsFor() {
    FakeNode node = stageBehindANextThatDoesNotOpen();
    node.missingBytes = MB;
    node.touchAll();
    rig.report(node);

    rig.pass(2 * Timing.STALL_MS);

    assertThat(node.assigned.get("shop").staged()).isNotEmpty();
  }
}
