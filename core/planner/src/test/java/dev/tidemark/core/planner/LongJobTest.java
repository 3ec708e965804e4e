package dev.tidemark.core.planner;

import static dev.tidemark.core.planner.Rig.MB;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.planner.state.PlannerSettings;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Job;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.model.Change;
import dev.tidemark.model.Content;
import dev.tidemark.model.Piece;
import dev.tidemark.model.ShardSet;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A job that has uploaded a file, and has then run until that file's epoch has closed. */
class LongJobTest {
  private static final String TOO_OLD = "too long ago";

  private final Rig rig = new Rig();
  private final FakeWorker worker = new FakeWorker(rig);
  private final ToPeer.Work work;
  private final Call.Submit result;
  private final String file;

  LongJobTest() {
    rig.checks = false;
    rig.addNodes(1, 10_000 * MB);
    rig.create("shop", 1, 1);
    rig.write("shop", MB);
    rig.call(new Call.CompactAll("shop"));
    Piece input = worker.compactions(500).getFirst().inputs().getFirst();
    work =
        worker.running.stream()
            .filter(it -> it.job() instanceof Job.Compact)
            .findFirst()
            .orElseThrow();
    Content output = rig.content("shop", ShardSet.of(0), 100, MB);
    file = output.rows().file();
    List<Change.Input> inputs = List.of(new Change.Input(input.id(), input.shards()));
    result = rig.submit("shop", new Change.Compact(inputs, List.of(output), false));
    for (long end = rig.now + (Catalog.OPEN_EPOCHS + 2) * PlannerSettings.DEFAULTS.epochMs();
        rig.now < end; ) {
      rig.report(rig.nodes.get("n1"));
      worker.compactions(1_000);
    }
  }

  private List<String> swept() {
    return rig.call(new Call.Unused(List.of(file))).files();
  }

  @Test
  void noSweepTakesTheFileAndTheJobCommitsIt() {
    assertThat(swept()).isEmpty();
    assertThat(rig.call(result.by(work)).repeated()).isFalse();
  }

  @Test
  void nobodyElseMayCommitIt() {
    var ofEarlierTerm = new ToPeer.Work(work.term() - 1, work.id(), work.job());
    assertThatThrownBy(() -> rig.call(result)).hasMessageContaining(TOO_OLD);
    assertThatThrownBy(() -> rig.call(result.by(ofEarlierTerm))).hasMessageContaining(TOO_OLD);
  }

  @Test
  void onceTheJobIsGivenUpItIsSweptAndNeverCommitted() {
    worker.end(work, "broken");
    assertThat(worker.compactions(2_000)).hasSize(1);
    assertThat(swept()).containsExactly(file);
    assertThatThrownBy(() -> rig.call(result.by(work))).hasMessageContaining(TOO_OLD);
  }
}
