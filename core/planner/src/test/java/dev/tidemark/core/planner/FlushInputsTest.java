package dev.tidemark.core.planner;

import static dev.tidemark.core.planner.Rig.MB;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Job;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.model.Change;
import dev.tidemark.model.Content;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.Piece;
import dev.tidemark.model.ShardLines;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.TailEntry;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A seal can take the middle of a tail, so a run's ends do not say which entries it has. Here a
 * tail has three of one row each, and the second becomes a seal.
 */
class FlushInputsTest {
  private Rig rig = new Rig();
  private FakeWorker worker;
  private int calls;

  @BeforeEach
  void appendThree() {
    rig.addNodes(1, 1_000 * MB);
    rig.create("shop", 1, 1);
    for (int n = 0; n < 3; n++) {
      var write = new Call.Write("write" + n, 0, rig.log.token());
      var lines = new ShardLines(0, new byte[10], 1, 0, 0, 0);
      rig.call(Call.Append.of(rig.state("shop").spec(), write, List.of(lines)));
    }
    leadAfter(new CatalogRecord.CeilingSet("shop", 1, rig.state("shop").served().version() - 2));
  }

  @Test
  void eachCheckpointGetsTheRowsOfItsOwnCut() {
    checkpoint("before", true);
    sealTheSecond();
    checkpoint("after", true);

    finish(nextCut());
    assertThat(List.of(rowsOf("before"), rowsOf("after"))).containsOnly(3);
    finish(nextCut());
    assertThat(List.of(rowsOf("before"), rowsOf("after"))).containsOnly(3);
    assertThat(rig.state("shop").cuts()).isEmpty();
  }

  @Test
  void aCheckpointThatWasSetAgainDoesNotGetItsEarlierCutsRows() {
    checkpoint("good", true);
    ToPeer.Work early = nextCut();
    sealTheSecond();
    checkpoint("good", false);
    checkpoint("good", true);

    assertRefused(early);
    finish(nextCut());
    assertThat(rowsOf("good")).isEqualTo(3);
    assertThat(rig.state("shop").cuts()).isEmpty();
  }

  @Test
  void anEarlierLeadersFlushDoesNotBringTheSealedEntryAgain() {
    ToPeer.Work ofAll = flushOf(rig.state("shop").tail().entries());
    sealTheSecond();
    leadAfter(new CatalogRecord.Skipped("shop", List.of(), 3));

    assertRefused(ofAll);
    finish(flushOf(rig.state("shop").tail().entries()));
    checkpoint("all", true);
    assertThat(rowsOf("all")).isEqualTo(3);
  }

  private void sealTheSecond() {
    rig.call(resultOf(flushOf(rig.state("shop").tail().log().read(1, 2))));
  }

  private ToPeer.Work flushOf(List<TailEntry> entries) {
    var job = new Job.Flush(rig.call(new Call.Describe("shop")), entries, null);
    return new ToPeer.Work(rig.log.term() - 1, 1, job);
  }

  private ToPeer.Work nextCut() {
    worker.work(2_000, Job.Flush.class);
    return worker.running.stream()
        .filter(work -> work.job() instanceof Job.Flush job && job.cut() != null)
        .findFirst()
        .orElseThrow();
  }

  private Call.Submit resultOf(ToPeer.Work work) {
    var job = (Job.Flush) work.job();
    Content built = rig.content("shop", ShardSet.of(0), job.entries().size(), 100);
    Change change = job.changeOf(List.of(built));
    return rig.submit("shop", change).by(work);
  }

  private void finish(ToPeer.Work work) {
    rig.call(resultOf(work));
    worker.end(work, null);
  }

  private void assertRefused(ToPeer.Work work) {
    assertThatThrownBy(() -> rig.call(resultOf(work)))
        .hasFieldOrPropertyWithValue("code", ErrorCode.CONFLICT);
    worker.end(work, "refused");
  }

  private void checkpoint(String name, boolean kept) {
    var set = new Call.SetCheckpoint("shop", name, kept);
    rig.call(new Call.Guarded<>(set, "call" + ++calls, rig.log.token()));
  }

  private int rowsOf(String checkpoint) {
    return rig.state("shop").checkpoint(checkpoint).orElseThrow().rows().pieces().stream()
        .map(Piece::content)
        .mapToInt(Content::rowCount)
        .sum();
  }

  private void leadAfter(CatalogRecord record) {
    var catalog = new Catalog(rig.log.image());
    catalog.replay(record);
    int files = rig.files;
    rig = new Rig(catalog);
    rig.files = files;
    rig.addNodes(1, 1_000 * MB);
    worker = new FakeWorker(rig);
  }
}
