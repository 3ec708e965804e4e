package dev.tidemark.core.planner;

import static dev.tidemark.core.planner.Rig.MB;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.Waiting;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.core.protocol.Job;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.model.Change;
import dev.tidemark.model.Piece;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.status.State;
import dev.tidemark.model.status.Wait;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CompactionTest {
  private final Rig rig = new Rig();

  @BeforeEach
  void oneCopy() {
    rig.addNodes(1, 10_000 * MB);
    rig.create("shop", 4, 1);
  }

  private void seal(ShardSet shards, long bytes) {
    rig.call(rig.submit("shop", new Change.Seal(List.of(rig.content("shop", shards, 100, bytes)))));
  }

  /** The jobs that a worker with such a heap is given. */
  private List<Job> jobs(long heapBytes) {
    return jobs(4, heapBytes);
  }

  private List<Job> jobs(int slots, long heapBytes) {
    rig.planner.receive(
        "w", new FromPeer.WorkerBeat("w", slots, rig.log.term(), List.of(), heapBytes));
    rig.pass(300);
    return rig.jobs.stream().map(ToPeer.Work::job).toList();
  }

  /** Release 0.2.0 left such segments between the steps of a drain. */
  @Test
  void whatIsLeftOfAPartlyCompactedSegmentIsTakenWhole() {
    seal(ShardSet.all(4), MB);
    long id = rig.state("shop").current().pieces().getFirst().id();
    ShardSet done = ShardSet.range(0, 2);
    rig.call(
        rig.submit(
            "shop",
            new Change.Compact(
                List.of(new Change.Input(id, done)),
                List.of(rig.content("shop", done, 50, MB / 2)),
                false)));
    assertThat(jobs(1_000 * MB))
        .singleElement()
        .isInstanceOfSatisfying(
            Job.Compact.class,
            job ->
                assertThat(job.inputs())
                    .extracting(Piece::shards)
                    .containsExactly(ShardSet.range(2, 4)));
  }

  @Test
  void aCompactionThatNobodyAskedForAndThatDoesNotFitIsGivenUp() {
    seal(ShardSet.of(0), MB);
    var input =
        new Change.Input(rig.state("shop").current().pieces().getFirst().id(), ShardSet.of(0));
    rig.call(
        rig.submit(
            "shop",
            new Change.Compact(
                List.of(input),
                List.of(rig.content("shop", ShardSet.of(0), 100, 9_900 * MB)),
                false)));
    rig.pass(Timing.TICK_MS);
    assertThat(rig.status("shop").state()).isEqualTo(State.SETTLED);
  }

  @Test
  void aCollectionThatIsFarBehindGetsTheWorkersFirst() {
    for (int i = 0; i < 10; i++) {
      String name = "other" + i;
      rig.create(name, 4, 1);
      rig.write(name, 100);
      rig.pass(Timing.TICK_MS);
    }
    IntStream.range(0, 640).forEach(_ -> seal(ShardSet.of(0), 100));
    rig.pass(300);
    assertThat(jobs(1, 1_000 * MB))
        .filteredOn(Job.Compact.class::isInstance)
        .isNotEmpty()
        .allMatch(job -> ((Job.Compact) job).rules().spec().name().equals("shop"));
  }

  @Test
  void aPipelinesCompactionThatDoesNotFitIsReportedAndHoldsUpNoSeal() {
    seal(ShardSet.of(0), MB);
    var input =
        new Change.Input(rig.state("shop").current().pieces().getFirst().id(), ShardSet.of(0));
    var change =
        new Change.Compact(
            List.of(input), List.of(rig.content("shop", ShardSet.of(0), 100, 9_900 * MB)), false);
    rig.call(Call.Submit.of(rig.state("shop").spec(), List.of(), change, true));
    rig.pass(5_000);
    seal(ShardSet.of(0), MB);
    assertThat(rig.state("shop").waiting()).singleElement().isInstanceOf(Waiting.Compaction.class);
    assertThat(rig.status("shop").blocked().cause()).isEqualTo(Wait.Cause.MEMORY);

    // The next planner knows from the catalog alone that it must not discard it.
    CollectionState stored = new Catalog(rig.log.image()).collection("shop").orElseThrow();
    assertThat(stored.isOwn(stored.waiting().getFirst())).isFalse();
  }

  @Test
  void aBulkLoadIsMergedInTiersAndWithoutReadingTheRest() {
    seal(ShardSet.of(0), 40 * MB);
    IntStream.range(0, 31).forEach(_ -> seal(ShardSet.of(0), MB));
    assertThat(jobs(1_000 * MB)).isEmpty();
    seal(ShardSet.of(0), MB);
    assertThat(jobs(1_000 * MB))
        .singleElement()
        .isInstanceOfSatisfying(
            Job.Compact.class,
            job -> {
              assertThat(job.inputs()).hasSize(32);
              assertThat(job.context()).isNull();
            });
  }

  @Test
  void aBacklogMergeTakesNoMoreThanAWorkersHeapCanBuild() {
    rig.nodes.get("n1").loadsBefore = rig.state("shop").current().number() + 1;
    IntStream.range(0, 200).forEach(_ -> seal(ShardSet.of(0), MB));
    rig.pass(1_000);
    assertThat(jobs(50 * MB))
        .singleElement()
        .isInstanceOfSatisfying(Job.Fold.class, job -> assertThat(job.inputs()).hasSize(50));
  }

  @Test
  void writersAreNotPushedBackWhileANewLeaderWaitsForItsNodes() {
    rig.nodes.get("n1").loadsBefore = rig.state("shop").current().number() + 1;
    IntStream.range(0, 10).forEach(_ -> seal(ShardSet.of(0), MB));
    rig.pass(600);
    assertThat(rig.call(new Call.Admit("shop", new Call.Write("key", 0, null), MB)).saved())
        .isNull();
  }

  @Test
  void butOnlyUpToABound() {
    rig.checks = false;
    rig.nodes.get("n1").loadsBefore = rig.state("shop").current().number() + 1;
    IntStream.range(0, 256).forEach(_ -> seal(ShardSet.of(0), MB)); // The first is in next.
    rig.pass(600);
    var admit = new Call.Admit("shop", new Call.Write("key", 0, null), MB);
    assertThat(rig.call(admit).saved()).isNull();

    seal(ShardSet.of(0), MB);
    assertThatThrownBy(() -> rig.call(admit)).hasMessageContaining("waiting to be served");
  }

  @Test
  void writersArePushedBackBeforeTheyBuildWhileServingLags() {
    rig.pass(5_000 - 600 - rig.now); // The take-over ends just as the writer asks.
    seal(ShardSet.of(0), MB);
    var admit = new Call.Admit("shop", new Call.Write("key", 0, null), MB);
    FakeNode node = rig.nodes.get("n1");
    node.loadsBefore = rig.state("shop").current().number() + 1;
    IntStream.range(0, 10).forEach(_ -> seal(ShardSet.of(0), MB));
    rig.pass(600);
    assertThatThrownBy(() -> rig.call(admit)).hasMessageContaining("waiting to be served");

    node.loadsBefore = Long.MAX_VALUE;
    rig.report(node);
    assertThat(rig.call(admit).saved()).isNull();
  }
}
