package dev.tidemark.core.planner;

import static dev.tidemark.core.planner.Rig.MB;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.core.protocol.Job;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.model.Change;
import dev.tidemark.model.Content;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.status.Problem;
import dev.tidemark.model.status.Wait;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How jobs reach workers, and what becomes of those that fail or are overtaken. */
class JobsTest {
  private final Rig rig = new Rig();
  private final FakeWorker worker = new FakeWorker(rig);

  JobsTest() {
    rig.addNodes(1, 10_000 * MB);
  }

  /** A collection that needs one compaction. */
  private void ordered(String name) {
    rig.create(name, 1, 1);
    rig.write(name, MB);
    rig.call(new Call.CompactAll(name));
  }

  @Test
  void aJobThatNeverArrivedIsGivenAgainButNotAtOnce() {
    ordered("shop");
    worker.hears = false;
    assertThat(worker.compactions(2_500)).hasSize(1);
    assertThat(worker.compactions(1_500)).hasSize(1);
  }

  @Test
  void aJobThatFailedIsTriedAgainAfterASecond() {
    ordered("shop");
    worker.compactions(300);
    worker.end(worker.running.getFirst(), "broken");
    assertThat(worker.compactions(800)).isEmpty();
    assertThat(worker.compactions(600)).hasSize(1);
  }

  private List<Problem> problems() {
    return rig.call(new Call.Cluster()).health().problems();
  }

  /** Lets time pass, and fails every compaction that comes. */
  private void failCompactions(int seconds) {
    for (int second = 0; second < seconds; second++) {
      worker.compactions(1_000);
      List.copyOf(worker.running).stream()
          .filter(work -> work.job() instanceof Job.Compact)
          .forEach(work -> worker.end(work, "No space left on device"));
    }
  }

  @Test
  void aJobThatKeepsFailingIsAProblemUntilItSucceeds() {
    ordered("shop");
    failCompactions(5);
    assertThat(problems()).isEmpty();
    failCompactions(10);
    assertThat(problems())
        .singleElement()
        .matches(it -> it.kind() == Problem.Kind.JOBS_FAILING && it.subject().equals("shop"))
        .matches(it -> it.message().endsWith("on worker w: it reports: No space left on device"));
    assertThat(rig.status("shop").waits().toString()).doesNotContain("more workers");

    worker.compactions(120_000);
    assertThat(problems()).as("while a long try runs").hasSize(1);
    worker.finish();
    assertThat(problems()).isEmpty();
  }

  @Test
  void itIsNoneOnceAnotherChangeHasReplacedItsInput() {
    ordered("shop");
    failCompactions(15);
    worker.compactions(1_500);
    rig.rewrite("shop");
    worker.end(worker.running.getFirst(), "segment 1 is not in current");
    worker.compactions(3_000);

    assertThat(problems()).isEmpty();
    assertThat(rig.status("shop").waits()).isEmpty();
  }

  @Test
  void aJobThatKeepsGettingLostIsAProblem() {
    ordered("shop");
    worker.hears = false;
    worker.compactions(20_000);
    assertThat(problems()).extracting(Problem::kind).containsExactly(Problem.Kind.JOBS_FAILING);
  }

  @Test
  void smallJobsThatSucceedDoNotHideALargeOneThatFails() {
    rig.create("shop", 2, 1);
    for (int shard = 0; shard < 2; shard++) {
      Content large = rig.content("shop", ShardSet.of(shard), 1_000, 50 * MB);
      rig.call(rig.submit("shop", new Change.Seal(List.of(large))));
    }
    rig.call(new Call.CompactAll("shop"));
    int succeeded = 0;
    for (int round = 0; round < 30; round++) {
      IntStream.range(0, 10).forEach(_ -> rig.write("shop", 1_000));
      worker.compactions(1_100);
      for (ToPeer.Work work : List.copyOf(worker.running)) {
        if (work.job() instanceof Job.Compact job
            && job.inputs().stream().anyMatch(piece -> piece.content().rows().length() > 10 * MB)) {
          worker.end(work, "No space left on device");
        }
      }
      succeeded += worker.finish() > 0 ? 1 : 0;
    }
    assertThat(succeeded).isGreaterThan(10);
    assertThat(problems()).extracting(Problem::kind).contains(Problem.Kind.JOBS_FAILING);
  }

  @Test
  void aWorkerWhoseLargeJobsOthersFinishIsAProblemUntilItFinishesOne() {
    FakeWorker other = FakeWorker.another(rig, "other");
    other.slots = 1; // So it is the second choice.
    for (int round = 0; round < 12; round++) {
      compactBeside(other, "large" + round, 50 * MB, 10 * MB);
      compactBeside(other, "small" + round, MB, 10 * MB);
      if (round == 0) {
        assertThat(problems()).as("after one job").isEmpty();
      }
    }
    assertThat(problems())
        .singleElement()
        .matches(it -> it.kind() == Problem.Kind.WARNING && it.subject().equals("w"))
        .matches(it -> it.message().endsWith(Wait.REPORTED + "No space left on device"));

    compactBeside(other, "mended", 50 * MB, Long.MAX_VALUE);
    assertThat(problems()).isEmpty();
  }

  /** Has a new collection compacted, while the first worker fails inputs over its room. */
  private void compactBeside(FakeWorker other, String name, long bytes, long room) {
    rig.create(name, 1, 1);
    rig.write(name, bytes);
    rig.call(new Call.CompactAll(name));
    for (int step = 0; step < 25; step++) {
      worker.compactions(100);
      if (bytes > room) {
        List.copyOf(worker.running).stream()
            .filter(work -> work.job() instanceof Job.Compact)
            .forEach(work -> worker.end(work, "No space left on device"));
      }
      worker.finish();
      other.compactions(100);
      other.finish();
    }
  }

  @Test
  void aFailedSweepIsAProblemUntilTheNextSucceeds() {
    rig.create("shop", 1, 1);
    worker.end(nextSweep(), "the store is away");
    assertThat(problems()).singleElement().matches(it -> it.message().endsWith("is away"));
    worker.end(nextSweep(), null);
    assertThat(problems()).isEmpty();
  }

  private ToPeer.Work nextSweep() {
    while (worker.running.isEmpty()) {
      worker.work(1_000, Job.class);
    }
    assertThat(worker.running).singleElement().matches(work -> work.job() instanceof Job.Sweep);
    return worker.running.getFirst();
  }

  @Test
  void aProposalThatAnotherChangeHasOvertakenIsNotStarted() {
    ordered("shop");
    rig.pass(500);
    rig.advisersStall = true;
    rig.rewrite("shop");
    assertThat(worker.compactions(500)).isEmpty();
  }

  @Test
  void writesAreServedWhileEveryAdviserIsStuck() {
    ordered("shop");
    rig.advisersStall = true;
    for (int seals = 0; seals < 100; seals++) {
      rig.write("shop", 1_000);
      rig.pass(Timing.TICK_MS);
      assertThat(rig.state("shop").waiting()).isEmpty();
    }
  }

  @Test
  void oneQuestionSurveysOnlyAFewCollections() {
    rig.checks = false;
    IntStream.range(0, 100).forEach(i -> ordered("shop" + i));
    rig.advisersStall = true;
    worker.work(1_000, Job.class);
    rig.advisersStall = false;

    int most = 0;
    for (boolean more = true; more; rig.jobs.clear()) {
      more = rig.turn();
      most = Math.max(most, rig.jobs.size());
    }
    assertThat(most).isBetween(1, 32);
  }

  @Test
  void filesAreDeletedAThousandToAJob() {
    rig.checks = false;
    rig.create("shop", 250, 1);
    IntStream.range(0, 6).forEach(_ -> rig.write("shop", 200_000));
    rig.call(new Call.Drop("shop"));
    assertThat(worker.work(3_000, Job.Delete.class))
        .extracting(job -> job.files().size())
        .containsExactly(1_000, 500);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBackupsFilesStayUntilItLetsGoOrFallsSilent(boolean dies) {
    rig.create("shop", 1, 1);
    rig.write("shop", 200_000);
    List<String> files = List.copyOf(rig.state("shop").files());
    rig.call(new Call.HoldFiles(1, files));
    rig.call(new Call.Drop("shop"));
    assertThat(worker.work(Call.HoldFiles.LEASE_MS - 5_000, Job.Delete.class)).isEmpty();
    assertThat(rig.call(new Call.Unused(files)).files()).as("for a sweep").isEmpty();

    if (!dies) {
      rig.call(new Call.HoldFiles(1, List.of()));
    }
    assertThat(worker.work(dies ? 6_000 : 1_000, Job.Delete.class))
        .flatMap(Job.Delete::files)
        .containsExactlyInAnyOrderElementsOf(files);
  }

  @Test
  void aWorkerThatKeepsFailingIsPassedOverForLongerAndLonger() {
    ordered("shop");
    var pauses = new ArrayList<Long>();
    for (int failures = 0; failures < 7; failures++) {
      while (worker.running.isEmpty()) {
        worker.compactions(Timing.TICK_MS);
      }
      worker.end(worker.running.getFirst(), "broken");
      long failedAt = rig.now;
      do {
        // The other worker is well and has no slots, so the job waits for this one.
        rig.planner.receive(
            "well", new FromPeer.WorkerBeat("well", 0, rig.log.term(), List.of(), null));
        worker.compactions(Timing.TICK_MS);
      } while (worker.running.isEmpty());
      pauses.add((rig.now - failedAt) / 1_000);
      if (failures == 0) {
        assertThat(rig.nodes.get("n1").workers).contains("w");
      }
    }
    assertThat(pauses).containsExactly(1L, 1L, 2L, 4L, 8L, 16L, 16L);
  }

  @Test
  void onlySoManyFilesAreRememberedForDeleting() {
    rig.checks = false;
    rig.create("shop", 1, 1);
    List<Content> files =
        Stream.generate(() -> rig.content("shop", ShardSet.of(0), 1, 1)).limit(101_000).toList();
    rig.nodes.get("n1").silent = true;
    rig.call(rig.submit("shop", new Change.Seal(files)));
    rig.call(new Call.Drop("shop"));
    rig.pass(3_000);
    assertThat(worker.work(12_000, Job.Delete.class)).hasSize(100);
  }
}
