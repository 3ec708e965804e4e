package dev.tidemark.core.planner;

import static dev.tidemark.core.planner.Rig.MB;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.RecordBatch;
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

  private final Rig rig = new Rig(unfinalized());
  private final FakeWorker worker = new FakeWorker(rig);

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
    assertThat(hasAnythingOnTop()).isFalse();
    assertThat(jobsOfPublish("after")).containsExactly(Job.Carry.Kind.REVISIONS);
  }

  @Test
  void aRepeatedFinalizeUndoesNoWork() {
    rig.call(new Call.Upgrade(FeatureLevels.THIRD));
    assertThat(jobsOfPublish("after")).containsExactly(Job.Carry.Kind.REVISIONS);
    rig.call(new Call.Upgrade(FeatureLevels.THIRD));
    assertThat(hasAnythingOnTop()).isTrue();
  }

  private boolean hasAnythingOnTop() {
    return rig.state(DRAFT).sinceFork().orElseThrow().overlay() != null;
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
