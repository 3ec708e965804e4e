package dev.tidemark.core.planner;

import static dev.tidemark.core.planner.Rig.MB;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.*;
import dev.tidemark.core.protocol.*;
import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.model.*;
import dev.tidemark.model.status.Wait;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The jobs that fill a draft of other shards, and that fold its changes since the fork. */
class DraftJobsTest {
  private static final long KB = 1 << 10;

  private final Rig rig = new Rig();
  private final FakeWorker worker = new FakeWorker(rig);

  private void start(int shards, long shardBytes, boolean follows) {
    rig.addNodes(1, 100_000 * MB);
    rig.create("shop", shards, 1);
    rig.write("shop", shardBytes);
    DraftLayout layout = follows ? DraftLayout.ofShards(2 * shards) : null;
    var create = new Call.CreateDraft("shop", "shop/new", layout, follows, follows);
    rig.offer(new Call.Guarded<>(create, "key", rig.log.token()), _ -> {}, _ -> {});
    rig.pass(Timing.TICK_MS);
  }

  private void seal(int times, int rows, long bytes) {
    for (int i = 0; i < times; i++) {
      Content content = rig.content("shop", ShardSet.of(0), rows, bytes);
      rig.call(rig.submit("shop", new Change.Seal(List.of(content))));
    }
  }

  private List<Job.Convert> followed(long ms) {
    return worker.work(ms, Job.Convert.class).stream().filter(job -> !job.whole()).toList();
  }

  private List<Integer> foldedEntries() {
    return worker.work(300, Job.Fold.class).stream().map(job -> job.inputs().size()).toList();
  }

  @Test
  void aDraftIsCopiedByFourJobsAtOnce() {
    start(16, 400 * MB, true);
    assertThat(worker.work(1_000, Job.Convert.class)).hasSize(4).allMatch(Job.Convert::whole);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aConversionFailsForGoodOnlyIfTheFileThatItMissedIsStillNeeded(boolean needed) {
    start(1, MB, true);
    Job.Convert job = worker.work(1_000, Job.Convert.class).getFirst();
    Content missed =
        needed ? job.inputs().getFirst().content() : rig.content("shop", ShardSet.of(0), 1, KB);
    ToPeer.Work work =
        worker.running.stream().filter(it -> it.job().equals(job)).findAny().orElseThrow();
    rig.planner.receive("w", new FromPeer.JobEnded(work.term(), work.id(), "gone", missed.rows()));
    rig.settle();
    assertThat(rig.status("shop/new").waits().toString().contains("cannot be converted"))
        .isEqualTo(needed);
  }

  @Test
  void statusMarksAJobsWordsWhereverItRepeatsThem() {
    start(1, MB, true);
    rig.call(new Call.CompactAll("shop"));
    var shown = new StringBuilder();
    for (int second = 0; second < 15; second++) {
      worker.work(1_000, Job.class);
      List.copyOf(worker.running).forEach(work -> worker.end(work, "row ann"));
      shown.append(rig.status("shop")).append(rig.status("shop/new"));
      shown.append(rig.call(new Call.Cluster()));
    }
    assertThat(shown).contains("cannot be converted", "the last job failed", "a job has failed");
    assertThat(shown.toString().replace(Wait.REPORTED + "row ann", "")).doesNotContain("row ann");
  }

  /** A node shows the reason of a refusal for backlog among the cluster's problems. */
  @Test
  void soDoesAPublishThatIsRefusedForBacklog() {
    start(1, MB, true);
    var refusals = new ArrayList<TidemarkException>();
    var publish = new Call.Publish("shop", "shop/new", null, 0.0, false, true);
    rig.offer(new Call.Guarded<>(publish, "publish", rig.log.token()), _ -> {}, refusals::add);
    for (int step = 0; step < 600 && refusals.isEmpty(); step++) {
      worker.work(Timing.TICK_MS, Job.class);
      List.copyOf(worker.running).forEach(work -> worker.end(work, "row ann"));
    }
    assertThat(refusals.getFirst())
        .hasFieldOrPropertyWithValue("code", ErrorCode.BACKLOG)
        .hasMessageEndingWith(Wait.REPORTED + "row ann");
  }

  @Test
  void followedWritesGatherForAMomentAndShareAJob() {
    start(1, MB, true);
    seal(2, 1, KB);
    assertThat(followed(200)).isEmpty();
    assertThat(followed(300)).singleElement().matches(job -> job.inputs().size() == 2);
  }

  @Test
  void aBacklogOfFollowedWritesIsCutIntoRunsOfWhichFourGoAtOnce() {
    start(1, MB, true);
    seal(12, 10_000, MB);
    assertThat(followed(1_000)).hasSize(4).allMatch(job -> job.inputs().size() == 2);
  }

  @Test
  void changesAreFoldedOnceThereAreThirtyTwoSmallEntriesOfAnySizes() {
    start(1, MB, false);
    seal(30, 1, 200 * KB);
    seal(1, 1, KB);
    assertThat(foldedEntries()).isEmpty();
    seal(1, 1, KB);
    assertThat(foldedEntries()).containsExactly(32);
  }

  @Test
  void aLargeEntryIsNotRewrittenWithAFewSmallOnes() {
    start(1, MB, false);
    seal(1, 1, 10 * MB);
    seal(32, 1, KB);
    assertThat(foldedEntries()).containsExactly(32);
  }

  @Test
  void largeEntriesAreLeftAsTheyAre() {
    start(1, MB, false);
    seal(40, 1, 10 * MB);
    assertThat(foldedEntries()).isEmpty();
  }

  @Test
  void aFewEntriesAreFoldedOnceTheyTakeMuchOfTheLog() {
    start(1, MB, false);
    IntStream.range(0, 8).forEach(_ -> log());
    assertThat(foldedEntries()).isEmpty();
    log();
    assertThat(foldedEntries()).containsExactly(9);
  }

  /** A compaction must then keep an id's earlier writes, between which an edit may lie. */
  @Test
  void jobsAreToldThatThereAreEdits() {
    start(1, MB, false);
    assertThat(rig.call(new Call.Describe("shop")).edits()).isFalse();
    rig.call(rig.submit("shop", rig.patches("shop", 1)));
    assertThat(rig.call(new Call.Describe("shop")).edits()).isTrue();
  }

  private void log() {
    rig.call(rig.submit("shop", rig.loggedSeal("shop", 0, 60_000)));
  }
}
