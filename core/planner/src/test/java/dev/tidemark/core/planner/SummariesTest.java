package dev.tidemark.core.planner;

import static dev.tidemark.core.planner.Rig.MB;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Job;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.ShardSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** When a collection gets a new summary. */
class SummariesTest {
  private final Rig rig = new Rig();
  private final FakeWorker worker = new FakeWorker(rig);

  SummariesTest() {
    rig.addNodes(1, 100_000 * MB);
    var title = Field.of("title", FieldType.TEXT);
    Map<String, IndexSettings> indexes = Map.of("title", new IndexSettings.Text("standard"));
    var spec = new CollectionSpec("shop", 0, 1, 1, List.of(title), indexes);
    rig.call(new Call.Create(spec.withEngine(CollectionSpec.BUILT_IN_ENGINE), 0));
    add(100_000);
    assertThat(summaries(300)).singleElement().matches(Job::quick);
  }

  private void add(int rows) {
    rig.call(
        rig.submit(
            "shop", new Change.Seal(List.of(rig.content("shop", ShardSet.of(0), rows, 100)))));
  }

  private List<Job.Summarize> summaries(long ms) {
    List<Job.Summarize> jobs = worker.work(ms, Job.Summarize.class);
    worker.finish();
    return jobs;
  }

  /** Writes a row each tick until a summary is begun, and says how long that took. */
  private long whileWriting() {
    long start = rig.now;
    do {
      add(1);
    } while (summaries(Timing.TICK_MS).isEmpty() && rig.now - start < 100_000);
    return rig.now - start;
  }

  @Test
  void aTwentiethMoreRowsGetOneWhenWritesPause() {
    add(4_000);
    assertThat(summaries(1_000)).isEmpty();
    add(2_000);
    assertThat(summaries(200)).isEmpty();
    assertThat(summaries(500)).singleElement().matches(job -> !job.quick());
  }

  @Test
  void orAfterAMinuteIfTheyDoNot() {
    add(6_000);
    assertThat(whileWriting()).isBetween(55_000L, 61_000L);
  }

  @Test
  void rowsThatDoubleGetOneASecond() {
    add(100_000);
    assertThat(whileWriting()).isBetween(600L, 1_200L);
  }
}
