package dev.tidemark.core.planner;

import static dev.tidemark.core.planner.Rig.MB;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Job;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.model.Change;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.ShardLines;
import dev.tidemark.model.ShardSet;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The log has released entries that no copy holds: these nodes never report on a tail. */
class ReleasedEntriesTest {
  private final Rig rig = new Rig();
  private int writes;

  @BeforeEach
  void create() {
    rig.addNodes(1, 1_000 * MB);
    rig.create("shop", 1, 1);
    rig.write("shop", MB);
  }

  @Test
  void theyAreFlushedOnlyFromAboveACeiling() {
    long change = rig.call(append()).change();
    var job =
        new Job.Flush(
            rig.call(new Call.Describe("shop")), rig.state("shop").tail().log().readAll(), null);
    Change flush = job.changeOf(List.of(rig.content("shop", ShardSet.of(0), 1, 100)));
    Call.Submit result = rig.submit("shop", flush).by(new ToPeer.Work(rig.log.term() - 1, 1, job));

    assertThatThrownBy(() -> rig.call(result))
        .hasFieldOrPropertyWithValue("code", ErrorCode.CONFLICT);

    rig.pass(2 * Timing.LAG_MS);
    rig.call(result);
    assertThat(rig.state("shop").current().through()).isEqualTo(change);
  }

  /** A failover leaves out one number, and would give this next's to another version. */
  @Test
  void noNodeHearsOfANextWhoseNumberFollowsThoseOfUncommittedOnes() {
    FakeNode node = rig.nodes.get("n1");
    node.stages = false;
    rig.rewrite("shop");
    rig.call(append());
    rig.logStalls = true;
    rig.offer(append(), _ -> {}, _ -> {});
    rig.offer(append(), _ -> {}, _ -> {});
    node.stages = true;
    node.loadsBefore = rig.state("shop").counters().version() + 1;

    rig.report(node);
    assertThat(node.assigned.get("shop").next()).isNull();

    rig.logStalls = false;
    rig.settle();
    assertThat(node.assigned.get("shop").next()).isNotNull();
  }

  private Call.Append append() {
    var write = new Call.Write("write" + ++writes, 0, rig.log.token());
    var lines = new ShardLines(0, new byte[10], 1, 0, 0, 0);
    return Call.Append.of(rig.state("shop").spec(), write, List.of(lines));
  }
}
