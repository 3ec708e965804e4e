package dev.tidemark.core.planner;

import static dev.tidemark.core.planner.Rig.MB;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.RecordBatch;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.ReplicaReport;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Residency;
import dev.tidemark.model.ShardLines;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.status.CollectionStatus;
import dev.tidemark.model.status.State;
import dev.tidemark.model.status.Wait;
import java.util.ArrayList;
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
  void anEngineThatStartsAgainIsBlamedOnNoObject() {
    rig.create("shop", 1, 1);
    FakeNode node = rig.nodes.get("n1");
    var any = new StoredObject("1/0-sound", 0, 1, 0);
    node.troubled = "shop";
    node.troubles = List.of(new ReplicaReport.Trouble(any, false, "it exited", 0, false, true));
    rig.report(node);

    assertThat(rig.status("shop").waits())
        .filteredOn(wait -> wait.cause() == Wait.Cause.LOAD_STALLED)
        .singleElement()
        .returns("n1", Wait::node)
        .returns(null, Wait::object)
        .returns("node n1 waits for its engine: it exited", Wait::message);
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
  void anOrderedCompactionOfATailIsBlockedToo() {
    rig.create("shop", 1, 1);
    var lines = List.of(new ShardLines(0, new byte[100], 1, 0, 0, 0));
    var write = new Call.Write("key", 1, rig.log.token());
    long change = rig.call(Call.Append.of(rig.state("shop").spec(), write, lines)).change();
    var served = new CatalogRecord.Skipped("shop", List.of(), change);
    rig.log.apply(new RecordBatch(rig.log.position(), RecordBatch.ANY_TERM, List.of(served)));
    var next = new Rig(rig.log);
    next.addNodes(1, 100 * MB);
    next.pass(10_000);
    assertThat(statusOf(next).state()).isNotEqualTo(State.BLOCKED);

    next.call(new Call.CompactAll("shop"));
    next.pass(1_000);

    assertThat(statusOf(next).state()).isEqualTo(State.BLOCKED);
    assertThat(statusOf(next).blocked().cause()).isEqualTo(Wait.Cause.NO_WORKER);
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
    assertThat(rig.status("sleeper").waits())
        .anyMatch(wait -> wait.cause() == Wait.Cause.PIN)
        .allMatch(wait -> wait.waitingMs() <= 1_000);
  }

  private static CollectionStatus statusOf(Rig rig) {
    var replies = new ArrayList<CollectionStatus>();
    rig.offer(new Call.Status("shop"), replies::add, _ -> {});
    rig.pass(2_000);
    return replies.getFirst();
  }
}
