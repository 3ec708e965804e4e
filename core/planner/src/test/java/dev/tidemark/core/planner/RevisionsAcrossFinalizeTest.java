package dev.tidemark.core.planner;

import static dev.tidemark.core.planner.Rig.MB;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.RecordBatch;
import dev.tidemark.core.catalog.history.Restore;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Job;
import dev.tidemark.model.FeatureLevels;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A publish after an upgrade keeps all revisions, though one before it laid on only some. */
class RevisionsAcrossFinalizeTest {
  private static final String DRAFT = "shop/next";

  private Rig rig = new Rig(unfinalized());
  private FakeWorker worker = new FakeWorker(rig);

  private static Catalog unfinalized() {
    var log = new Catalog();
    log.apply(new RecordBatch(0, List.of(new CatalogRecord.TermStarted())));
    return log;
  }

  @BeforeEach
  void beginAnEmptyDraft() {
    rig.addNodes(1, 100 * MB);
    rig.create("shop", 1, 1);
    rig.write("shop", MB);
    offer(new Call.CreateDraft("shop", DRAFT, null, false, false), "draft");
    rig.pass(1_000);
  }

  @Test
  void thoseOfTheOldLevelAreLaidOnAgain() {
    assertThat(jobsOfPublish("before")).containsExactly(Job.Carry.Kind.TOMBSTONES);
    rig.call(new Call.Upgrade(FeatureLevels.THIRD));
    assertThat(jobsOfPublish("after")).containsExactly(Job.Carry.Kind.REVISIONS);
  }

  @Test
  void soAreThoseOfAnOlderBackup() {
    assertThat(jobsOfPublish("before")).containsExactly(Job.Carry.Kind.TOMBSTONES);
    var fresh = new Rig();
    fresh.addNodes(1, 100 * MB);
    rig = new Rig(new Catalog(Restore.into(fresh.log.image(), rig.log.image(), 1_000_000)));
    rig.addNodes(1, 100 * MB);
    worker = new FakeWorker(rig);
    worker.work(5_000, Job.Convert.class); // The backup's own job, which may have been done.
    assertThat(jobsOfPublish("after")).containsExactly(Job.Carry.Kind.REVISIONS);
  }

  /** Carried at the old level, a patch leaves no revision where the draft lacks its row. */
  @Test
  void aFollowingDraftsPatchesAreCarriedAgain() {
    rig.create("feed", 1, 1);
    offer(new Call.CreateDraft("feed", "feed/next", null, false, true), "follow");
    rig.call(rig.submit("feed", rig.patches("feed", 10)));
    assertThat(worker.work(5_000, Job.Convert.class)).hasSize(1);
    rig.call(new Call.Upgrade(FeatureLevels.THIRD));
    offer(new Call.Publish("feed", "feed/next", null, 0.0, false, true), "publish");
    assertThat(worker.work(5_000, Job.Convert.class))
        .map(job -> Objects.requireNonNull(job.carry()).kind())
        .containsExactly(Job.Carry.Kind.OUTCOMES);
  }

  @Test
  void aRepeatedFinalizeUndoesNoWork() {
    rig.call(new Call.Upgrade(FeatureLevels.THIRD));
    assertThat(jobsOfPublish("after")).containsExactly(Job.Carry.Kind.REVISIONS);
    rig.call(new Call.Upgrade(FeatureLevels.THIRD));
    assertThat(jobsOfPublish("again")).isEmpty();
  }

  private List<Job.Carry.Kind> jobsOfPublish(String key) {
    offer(new Call.Publish("shop", DRAFT, null, 0.0, false, true), key);
    return worker.work(5_000, Job.Convert.class).stream()
        .map(job -> Objects.requireNonNull(job.carry()).kind())
        .toList();
  }

  private <R> void offer(Call<R> call, String key) {
    rig.offer(new Call.Guarded<>(call, key, rig.log.token()), _ -> {}, _ -> {});
  }
}
