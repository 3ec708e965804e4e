package dev.tidemark.core.planner;

import static dev.tidemark.core.planner.Rig.MB;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.RecordBatch;
import dev.tidemark.core.planner.memory.Footprint;
import dev.tidemark.core.planner.memory.TailCharge;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Job;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.Residency;
import dev.tidemark.model.ShardLines;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.TailEntry;
import dev.tidemark.model.TidemarkException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A small write is charged what its buffer holds, and whatever builds more of it claims that room.
 * The node has 500 MB, so a step is 10 MB. The shop has 10,000 rows of 10 KB.
 */
class FlushRoomTest {
  private static final long BUDGET = 500 * MB;
  private static final long ROW_BYTES = 10 * MB / 1_000;

  private Rig rig = new Rig();
  private FakeWorker worker = new FakeWorker(rig);
  private int writes;

  FlushRoomTest() {
    rig.addNodes(1, BUDGET);
    var title = List.of(Field.of("title", FieldType.TEXT));
    Map<String, IndexSettings> indexes = Map.of("title", IndexSettings.Text.named("whitespace"));
    rig.call(new Call.Create(new CollectionSpec("shop", 0, 1, 1, title, indexes), 0));
    rig.create("other", 1, 1);
    IntStream.range(0, 20).forEach(_ -> seal(500, 5 * MB));
  }

  @Test
  void aTailTakesTheChargesThatItsLinesCameWith() {
    long before = rig.status("shop").bytes();

    IntStream.range(0, 50).forEach(_ -> append(patches(20)));

    long buffer = TailCharge.BUFFER_BYTES + 20 * TailCharge.BUFFER_BYTES_PER_SEGMENT;
    long entry = new TailEntry(0, 0, 0, 0, List.of(patches(20))).charge();
    assertThat(rig.status("shop").bytes() - before).isEqualTo(buffer + 50 * entry);
  }

  @Test
  void linesThatAnEarlierReleaseSavedWithoutAChargeGetTheMost() {
    assertThat(new ShardLines(0, new byte[1_000], 10, 0, 0, 0, 0, false).charge())
        .isGreaterThan(1_000 * ShardLines.MOST_PER_BYTE + 10 * ShardLines.MOST_PER_LINE);
  }

  @Test
  void aFullNodeTakesANewAnalyzerOrFieldOverATail() {
    IntStream.range(0, 50).forEach(_ -> append(rows(200_000)));
    fillTo(95);
    long before = rig.status("shop").bytes();

    rig.call(new Call.SetIndex("shop", "title", IndexSettings.Text.named("folded")));
    rig.call(new Call.AddField("shop", Field.of("price", FieldType.LONG), null));

    assertThat(rig.status("shop").bytes()).isEqualTo(before);
  }

  @Test
  void aFullNodeFlushesPatchesInStepsWhoseRowsFitHalfAStep() {
    IntStream.range(0, 100).forEach(_ -> append(patches(20)));
    fillTo(95);
    serve();

    long rows = 20L * nextFlush().entries().size();

    assertThat(rows * ROW_BYTES).isBetween(4 * MB, 5 * MB);
  }

  @Test
  void aRoomyNodeFlushesThemAtOnceAndKeepsTheRoomOfTheirRows() {
    IntStream.range(0, 100).forEach(_ -> append(patches(20)));
    serve();
    rig.nodes.get("n1").stages = false;
    Job.Flush flush = nextFlush();
    assertThat(flush.entries()).hasSize(100);

    finish(flush);

    assertThat(fillTo(100)).as("percent that others could fill").isLessThan(96 - 7);
  }

  @Test
  void aFlushWhoseRoomHasGoneIsGivenUpForShorterOnes() {
    IntStream.range(0, 100).forEach(_ -> append(patches(40)));
    serve();
    Job.Flush all = nextFlush();
    fillTo(95);

    finish(all);

    assertThat(rig.state("shop").waiting()).isEmpty();
    Job.Flush shorter = nextFlush();
    assertThat(shorter.entries()).hasSizeLessThanOrEqualTo(50);
    finish(shorter);
    assertThat(rig.state("shop").tail().log().count()).isEqualTo(100 - shorter.entries().size());
  }

  @Test
  void oneWriteWhoseRowsAreMoreThanThatKeepsTheirRoom() {
    append(patches(2_000));

    assertThat(fillTo(100)).as("percent that others could fill").isLessThan(96 - 7);
    assertThatThrownBy(() -> append(patches(3_000)))
        .hasFieldOrPropertyWithValue("code", ErrorCode.LOG_FULL);
  }

  @Test
  void aSealWithoutRoomToBuildTheEntriesBeforeItWaitsForTheirFlush() {
    IntStream.range(0, 100).forEach(_ -> append(patches(40)));
    fillTo(95);
    serve();

    seal(1, 1_000);

    assertThat(rig.state("shop").waiting()).hasSize(1);
    assertThat(rig.call(new Call.Status("shop"), 5_000).problems()).isEmpty();
    for (int flushes = 0; flushes < 20 && !rig.state("shop").waiting().isEmpty(); flushes++) {
      finish(worker.work(500, Job.Flush.class).getFirst());
    }
    assertThat(rig.state("shop").waiting()).isEmpty();
  }

  @Test
  void aSleeperTakesOnlyThePatchesWhoseRowsItCouldWakeWith() {
    rig.call(new Call.SetResidency("shop", Residency.ON_DEMAND));
    fillTo(85);

    assertThatThrownBy(() -> IntStream.range(0, 200).forEach(_ -> append(patches(20))))
        .isInstanceOf(TidemarkException.class);

    assertThat(2 * rig.state("shop").tail().log().patches() * ROW_BYTES)
        .isBetween(20 * MB, 60 * MB);
  }

  /** Release 0.6.0's lines are charged as much as they can take, and so fill a node like this. */
  @ParameterizedTest
  @ValueSource(ints = {190, 201, 202, 203, 204, 206, 208, 212, 230})
  void aTailThatFillsARestartedNodeIsFlushedWhateverRoomItLeaves(int budgetMb) {
    IntStream.range(0, 25)
        .forEach(_ -> append(new ShardLines(0, new byte[1_000], 100, 0, 0, 0, 4 * MB, false)));
    serve(budgetMb * MB);

    for (int round = 0; round < 60; round++) {
      worker.work(500, Job.class);
      for (ToPeer.Work work : List.copyOf(worker.running)) {
        if (work.job() instanceof Job.Flush flush) {
          int entries = flush.entries().size();
          Content rows = rig.content("shop", ShardSet.of(0), 100 * entries, 3 * MB / 2 * entries);
          rig.call(rig.submit("shop", flush.changeOf(List.of(rows))));
          worker.end(work, null);
        } else if (work.job() instanceof Job.Verify) {
          worker.end(work, null);
        }
      }
    }

    assertThat(rig.call(new Call.Status("shop"), 5_000).blocked()).isNull();
    assertThat(rig.state("shop").waiting()).isEmpty();
    // The last few are too small a share of the rows to be due.
    assertThat(rig.state("shop").tail().log().count()).isLessThan(7);
  }

  private static ShardLines patches(int count) {
    return new ShardLines(0, new byte[50 * count], count, 0, count, count, 200L * count, true);
  }

  private static ShardLines rows(long charge) {
    return new ShardLines(0, new byte[(int) charge / 3], 100, 0, 0, 0, charge, false);
  }

  private void append(ShardLines lines) {
    var write = new Call.Write("write" + ++writes, writes, rig.log.token());
    rig.call(Call.Append.of(rig.state("shop").spec(), write, List.of(lines)));
  }

  private void seal(int rows, long bytes) {
    var seal = new Change.Seal(List.of(rig.content("shop", ShardSet.of(0), rows, bytes)));
    rig.call(rig.submit("shop", seal));
  }

  /** Fake nodes hold no tails, so the entries are put in service in the log, for a new planner. */
  private void serve() {
    serve(BUDGET);
  }

  private void serve(long budget) {
    var served =
        new CatalogRecord.Skipped("shop", List.of(), rig.state("shop").tail().log().last());
    rig.log.apply(new RecordBatch(rig.log.position(), RecordBatch.ANY_TERM, List.of(served)));
    int files = rig.files;
    rig = new Rig(rig.log);
    rig.files = files;
    rig.addNodes(1, budget);
    worker = new FakeWorker(rig);
  }

  /** The patches are a twentieth of the rows, and so are flushed once their writer has paused. */
  private Job.Flush nextFlush() {
    return worker.work(4_000, Job.Flush.class).getFirst();
  }

  private void finish(Job.Flush flush) {
    int patches = flush.entries().stream().mapToInt(TailEntry::rows).sum();
    Content lines = rig.content("shop", ShardSet.of(0), patches, 50L * patches);
    var edits =
        new Content(
            lines.shards(),
            patches,
            0,
            lines.rows(),
            lines.indexes(),
            patches,
            true,
            List.of(),
            8L * patches,
            null);
    rig.call(rig.submit("shop", flush.changeOf(List.of(edits))));
    for (ToPeer.Work work : List.copyOf(worker.running)) {
      if (work.job() instanceof Job.Flush) {
        worker.end(work, null);
      }
    }
  }

  /** Has a neighbour write until the node has so many percent, and says how many it then has. */
  private double fillTo(int percent) {
    try {
      while (filled() < percent - 0.5) {
        rig.write("other", 2 * MB);
      }
    } catch (TidemarkException full) {
      assertThat(full.code()).isEqualTo(ErrorCode.NO_ROOM);
    }
    return filled();
  }

  private double filled() {
    return Stream.of("shop", "other")
            .mapToLong(name -> Footprint.saved(rig.state(name), ShardSet.of(0)))
            .sum()
        * 100.0
        / BUDGET;
  }
}
