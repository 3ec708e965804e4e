package dev.tidemark.core.planner;

import static dev.tidemark.core.planner.Rig.MB;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.protocol.Job;
import dev.tidemark.core.protocol.ReplicaReport;
import dev.tidemark.known.KnownBug;
import dev.tidemark.model.Change;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A saved patch gives 300 MB of rows, where a few were foreseen, on a node with 200 MB free. */
class UnbuiltPatchesTest {
  private final Rig rig = new Rig();
  private final FakeWorker worker = new FakeWorker(rig);
  private final FakeNode node;

  UnbuiltPatchesTest() {
    rig.addNodes(1, 1_000 * MB);
    node = rig.nodes.get("n1");
    rig.create("shop", 50, 1);
    rig.write("shop", 16 * MB);
    node.loadsBefore = rig.state("shop").current().number() + 1;
    Change.Seal patches = rig.patches("shop", 10);
    rig.call(rig.submit("shop", patches));
    node.troubles =
        List.of(new ReplicaReport.Trouble(patches.objects().getFirst(), false, "full", 300 * MB));
    rig.report(node);
    rig.pass(1_000);
    node.troubles = List.of();
    node.loadsBefore = Long.MAX_VALUE;
    rig.report(node);
  }

  @Test
  void itWaitsForThatRoomWhichShardsMoveToMake() {
    rig.pass(5_000);
    assertThat(rig.state("shop").waiting()).hasSize(1);
    assertThat(rig.status("shop").toString()).contains("BLOCKED", "lacks");

    // Only the patch makes this node worth a move, and its shards take their patches along.
    rig.addNodes(1, 1_000 * MB);
    rig.create("other", 50, 1);
    rig.write("other", 12 * MB);
    rig.pass(3_000);

    assertThat(rig.state("shop").waiting()).isEmpty();
  }

  /** Release 0.4.0 saved such patches. The rows would fit, were they stored a segment at a time. */
  @Test
  @KnownBug(id = "MEM-16", fails = "a saved patch.*MEMORY")
  void itIsServedWithoutMoreRoom() {
    for (int second = 0; second < 60; second++) {
      worker.compactions(1_000);
      worker.finish();
    }

    assertThat(rig.status("shop").blocked()).as("a saved patch").isNull();
  }

  @Test
  void meanwhileAnyWasteOnItsNodeIsCompacted() {
    long segment = rig.state("shop").current().pieces().getFirst().id();
    node.waste = List.of(new ReplicaReport.Waste(segment, 4, MB / 2));
    rig.report(node);

    assertThat(worker.compactions(1_000)).hasSize(1);
  }

  @Test
  void laterWritesAreMergedWithItAsTheyMayDeleteItsRows() {
    rig.write("shop", 100);

    assertThat(worker.work(3_000, Job.Fold.class)).hasSize(1);
  }
}
