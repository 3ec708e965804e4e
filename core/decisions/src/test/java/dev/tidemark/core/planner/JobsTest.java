package dev.tidemark.core.planner;

import static dev.tidemark.core.planner.Rig.MB;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.core.protocol.Job;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.model.Change;
import dev.tidemark.model.Content;
import dev.tidemark.model.ShardSet;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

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
