package dev.tidemark.core.planner;

import static dev.tidemark.core.planner.Rig.MB;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.RecordBatch;
import dev.tidemark.core.planner.memory.Footprint;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Job;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.ShardLines;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.TidemarkException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** How tails and tiny segments share what a nearly full node has left. */
class TailRoomTest {
  private Rig rig = new Rig();
  private FakeWorker worker = new FakeWorker(rig);
  private int writes;

  TailRoomTest() {
    rig.addNodes(1, 500 * MB);
    rig.create("shop", 1, 1);
    rig.create("other", 1, 1);
    seal(2_000, 2 * MB);
  }

  @Test
  void aSingleWriteIsFlushedOnlyOnceWritesAreRefused() {
    fillTo(95);
    serveInTail(new ShardLines(0, new byte[100], 1, 0, 0, 0));
    assertThat(worker.work(3_000, Job.Flush.class)).isEmpty();

    assertThatThrownBy(() -> rig.write("other", 9 * MB)).hasMessageContaining("lacks");
    assertThat(worker.work(1_000, Job.Flush.class)).hasSize(1);
  }

  @Test
  void aTailThatOutgrowsItsShareIsMergedWithASmallCollection() {
    fillTo(95);
    serveInTail(new ShardLines(0, new byte[10_000], 10, 0, 0, 0));
    assertThat(worker.work(3_000, Job.Flush.class))
        .singleElement()
        .extracting(Job.Flush::inputs)
        .isEqualTo(rig.state("shop").current().rowPieces());
  }

  @Test
  void aCollectionThatIsTooLargeForOneQuickJobKeepsItsSegments() {
    seal(20_000, 5 * MB);
    fillTo(95);
    serveInTail(new ShardLines(0, new byte[10_000], 10, 0, 0, 0));
    assertThat(worker.work(3_000, Job.Flush.class))
        .singleElement()
        .extracting(Job.Flush::merge)
        .isNull();
  }

  @Test
  void noSmallWriteIsSavedIntoRoomThatPinnedLinesHold() {
    fillTo(95);
    FakeNode node = rig.nodes.get("n1");
    node.pinnedLineBytes =
        500 * MB - rig.status("shop").bytes() - rig.status("other").bytes() - 85_000;
    rig.report(node);
    CollectionSpec spec = rig.state("shop").spec();
    var lines = new ShardLines(0, new byte[1_000], 1, 0, 0, 0);

    assertThatThrownBy(
            () -> IntStream.range(0, 4).forEach(_ -> rig.call(append(spec, lines), 3_000)))
        .hasFieldOrPropertyWithValue("code", ErrorCode.BACKLOG);
    assertThat(rig.state("shop").tail().entries()).hasSize(3);
    rig.call(append(spec, new ShardLines(0, new byte[100], 1, 1, 0, 0)));

    node.pinnedLineBytes = 0;
    rig.report(node);
    rig.call(append(spec, lines));
  }

  @Test
  void norIsALargeOneLoadedIntoIt() {
    fillTo(90);
    FakeNode node = rig.nodes.get("n1");
    node.pinnedLineBytes = 50 * MB;
    rig.report(node);

    rig.write("shop", 8 * MB);
    assertThat(rig.state("shop").waiting()).hasSize(1);

    node.pinnedLineBytes = 0;
    rig.report(node);
    rig.pass(500);
    assertThat(rig.state("shop").waiting()).isEmpty();
  }

  /** The flood's writes are built first, and their segments are what fills the node. */
  @Test
  void aFloodLeavesItsNeighboursSomeOfTheLastRoom() {
    fillTo(95);
    var small = new ShardLines(0, new byte[1_000], 1, 0, 0, 0);
    rig.call(append(rig.state("other").spec(), small));

    assertThatThrownBy(() -> IntStream.range(0, 1_000).forEach(_ -> floodOnce()))
        .hasFieldOrPropertyWithValue("code", ErrorCode.BACKLOG);

    rig.call(append(rig.state("other").spec(), small));
    rig.pass(3_000);
    floodOnce();
  }

  private void floodOnce() {
    var lines = new ShardLines(0, new byte[50_000], 1, 0, 0, 0);
    try {
      rig.call(append(rig.state("shop").spec(), lines));
    } catch (TidemarkException refusal) {
      if (refusal.code() != ErrorCode.LOG_FULL) {
        throw refusal;
      }
      seal(1, 100_000);
    }
  }

  /** Fake nodes hold no tails, so the entry is put in service in the log, for the next planner. */
  private void serveInTail(ShardLines lines) {
    long change = rig.call(append(rig.state("shop").spec(), lines)).change();
    var served = new CatalogRecord.Skipped("shop", List.of(), change);
    rig.log.apply(new RecordBatch(rig.log.position(), RecordBatch.ANY_TERM, List.of(served)));
    rig = new Rig(rig.log);
    rig.addNodes(1, 500 * MB);
    worker = new FakeWorker(rig);
  }

  private void seal(int rows, long bytes) {
    var seal = new Change.Seal(List.of(rig.content("shop", ShardSet.of(0), rows, bytes)));
    rig.call(rig.submit("shop", seal));
  }

  private void fillTo(int percent) {
    while (Footprint.saved(rig.state("other"), ShardSet.of(0)) < (percent - 1.5) * 5 * MB) {
      rig.write("other", 5 * MB);
    }
  }

  private Call.Append append(CollectionSpec checked, ShardLines lines) {
    return Call.Append.of(
        checked, new Call.Write("write" + ++writes, writes, rig.log.token()), List.of(lines));
  }
}
