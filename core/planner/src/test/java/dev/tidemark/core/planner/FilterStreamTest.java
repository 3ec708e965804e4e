package dev.tidemark.core.planner;

import static dev.tidemark.core.planner.Rig.MB;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Job;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.known.KnownBug;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Piece;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A publish beside five deletes by filter a second. The jobs for those take as long as each case
 * says.
 */
class FilterStreamTest {
  private static final String DRAFT = "shop/x";
  private static final int STEP_MS = 200;

  private final Rig rig = new Rig();
  private final FakeWorker worker = new FakeWorker(rig);
  private final Map<Long, Long> startedAt = new HashMap<>();
  private final List<Long> replayed = new ArrayList<>();
  private final List<Long> saved = new ArrayList<>();
  private boolean withPatches;
  private long longestWaitMs;

  @BeforeEach
  void start() {
    rig.addNodes(1, 1_000 * MB);
    rig.create("shop", 1, 1);
    offer(new Call.CreateDraft("shop", DRAFT, null, false, false), "draft");
    rig.pass(1_000);
    rig.write(DRAFT, MB);
  }

  /** The jobs for patches are quick, and say nothing of how long writers must wait. */
  @ParameterizedTest
  @CsvSource({"600, false", "3000, false", "3000, true", "8000, false"})
  void aDraftThatIsReadInSecondsIsPublishedWithEveryDelete(long readingMs, boolean patches) {
    withPatches = patches;
    publishFor(60_000, readingMs, true);

    assertThat(isPublished()).isTrue();
    assertThat(replayed).isEqualTo(saved);
  }

  @Test
  void aLargerOneHoldsNoWriterInVainAndIsPublishedSoonAfterTheyPause() {
    publishFor(60_000, 12_000, true);
    assertThat(longestWaitMs).isLessThanOrEqualTo(STEP_MS);
    publishFor(30_000, 12_000, false);

    assertThat(isPublished()).isTrue();
    assertThat(replayed).isEqualTo(saved);
  }

  @Test
  @KnownBug(id = "ROW-40", fails = "published in a minute")
  void itIsPublishedWithoutThatPause() {
    publishFor(60_000, 12_000, true);
    assertThat(isPublished()).as("published in a minute").isTrue();
  }

  private boolean isPublished() {
    return rig.state("shop").newestSpec().edition() > 0;
  }

  private void publishFor(long ms, long readingMs, boolean deletes) {
    var asking = new AtomicBoolean();
    for (long end = rig.now + ms; rig.now < end && !isPublished(); ) {
      if (deletes) {
        deleteByFilter("delete " + rig.now);
      }
      if (withPatches) {
        rig.offer(rig.submit("shop", rig.patches("shop", 1)), _ -> {}, _ -> {});
      }
      if (!asking.getAndSet(true)) {
        var publish = new Call.Publish("shop", DRAFT, null, 0.0, false, true);
        rig.offer(
            new Call.Guarded<>(publish, "publish", rig.log.token()),
            _ -> {},
            _ -> asking.set(false));
      }
      worker.work(STEP_MS, Job.class);
      List.copyOf(worker.running).forEach(work -> finishAfter(readingMs, work));
    }
  }

  private void offer(Call<?> call, String key) {
    rig.offer(new Call.Guarded<>(call, key, rig.log.token()), _ -> {}, _ -> {});
  }

  private void deleteByFilter(String key) {
    CollectionSpec spec = rig.state("shop").spec();
    var matched = new Call.Matched(spec.id(), rig.state("shop").counters().seal());
    var write = new Call.Write(key, 0, rig.log.token(), null, matched);
    long sentAt = rig.now;
    Runnable answered = () -> longestWaitMs = Math.max(longestWaitMs, rig.now - sentAt);
    rig.offer(
        Call.Submit.of(spec, List.of(write), rig.patches("shop", 1), false),
        reply -> {
          saved.add(reply.change());
          answered.run();
        },
        _ -> answered.run());
  }

  private void finishAfter(long readingMs, ToPeer.Work work) {
    if (!(work.job() instanceof Job.Convert job)) {
      return;
    }
    Job.Carry.Replay replay = job.carry() == null ? null : job.carry().replay();
    if (replay != null) {
      if (rig.now - startedAt.computeIfAbsent(work.id(), _ -> rig.now) < readingMs) {
        return;
      }
      replayed.addAll(replay.filters());
    }
    var none = new Change.Fold(job.inputs().stream().map(Piece::id).toList(), List.of());
    rig.call(rig.submit(DRAFT, none));
    worker.end(work, null);
  }
}
