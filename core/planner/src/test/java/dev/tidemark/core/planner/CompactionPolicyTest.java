package dev.tidemark.core.planner;

import static dev.tidemark.core.planner.Rig.MB;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Job;
import dev.tidemark.core.protocol.ReplicaReport;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.Piece;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What is rewritten when. Each of the policy's numbers has a script that fails without it. */
class CompactionPolicyTest {
  private static final long KB = 1 << 10;
  private static final ShardSet ALL = ShardSet.all(16);
  private static final ShardSet ONE = ShardSet.of(0);

  private final Rig rig = new Rig();
  private final FakeWorker worker = new FakeWorker(rig);

  private void start(long budget) {
    rig.addNodes(1, budget);
    rig.create("shop", 16, 1);
  }

  private void seal(int times, ShardSet shards, long bytes) {
    for (int i = 0; i < times; i++) {
      rig.call(
          rig.submit("shop", new Change.Seal(List.of(rig.content("shop", shards, 1_000, bytes)))));
    }
  }

  /** One segment for each shard, and time for the bulk load to be over. */
  private void fill(long shardBytes) {
    rig.write("shop", shardBytes);
    rig.pass(5_000);
  }

  private void hide(int rows, long bytes) {
    FakeNode node = rig.nodes.get("n1");
    long segment = rig.state("shop").current().pieces().getFirst().id();
    node.waste = List.of(new ReplicaReport.Waste(segment, rows, bytes));
    rig.report(node);
  }

  private Change rewriteOf(Piece input, long bytes) {
    return new Change.Compact(
        List.of(new Change.Input(input.id(), input.shards())),
        List.of(rig.content("shop", input.shards(), 1_000, bytes)),
        false);
  }

  @Test
  void aStreamOfSmallSealsIsRewrittenOnlyAFewTimes() {
    start(1_000 * MB);
    seal(1, ALL, 8 * MB);
    worker.compactions(3_000);
    worker.finish();

    long written = 0;
    int mostSegments = 0;
    for (int seals = 0; seals < 600; seals++) {
      seal(1, ALL, 25 * KB);
      worker.compactions(200);
      written += worker.finish();
      mostSegments = Math.max(mostSegments, rig.state("shop").current().pieces().size());
    }

    assertThat(written).isLessThan(7 * 600 * 25 * KB);
    assertThat(mostSegments).isLessThan(40);
  }

  @Test
  void aLargeSegmentIsMergedOnlyOnceItsGroupHasGrownByHalf() {
    start(10_000 * MB);
    seal(1, ONE, 10 * MB);
    seal(1, ONE, 4 * MB);
    assertThat(worker.compactions(5_000)).isEmpty();
    seal(1, ONE, MB);
    assertThat(worker.compactions(5_000)).singleElement().matches(job -> job.inputs().size() == 3);
  }

  @Test
  void tinySegmentsAreMergedWhateverTheirSizesOnceThereAreFour() {
    start(10_000 * MB);
    fill(5 * MB);
    seal(1, ALL, 100 * KB);
    seal(2, ALL, KB);
    assertThat(worker.compactions(500)).isEmpty();
    seal(1, ALL, KB);
    assertThat(worker.compactions(500))
        .singleElement()
        .matches(job -> job.gather() && job.inputs().size() == 4);
  }

  @Test
  void minorCompactionsAreASecondApart() {
    start(10_000 * MB);
    seal(4, ALL, KB);
    assertThat(worker.compactions(300)).hasSize(1);
    seal(4, ALL, KB);
    assertThat(worker.compactions(500)).isEmpty();
    assertThat(worker.compactions(800)).hasSize(1);
  }

  @Test
  void aBulkLoadIsTidiedUpOnlyOnceItHasPaused() {
    start(10_000 * MB);
    seal(4, ONE, 2 * MB);
    assertThat(worker.compactions(1_500)).isEmpty();
    assertThat(worker.compactions(1_000)).hasSize(1);
  }

  @Test
  void aBacklogIsCutIntoRunsForAllWorkers() {
    start(10_000 * MB);
    seal(200, ALL, 100);
    assertThat(worker.compactions(300))
        .hasSizeGreaterThan(2)
        .allMatch(job -> job.inputs().size() <= 64);
  }

  @Test
  void aTierTakesSegmentsOfAboutOneSize() {
    start(100_000 * MB);
    seal(1, ONE, 50 * MB);
    seal(20, ONE, MB);
    seal(20, ONE, 3 * MB);
    assertThat(worker.compactions(300)).singleElement().matches(job -> job.inputs().size() == 40);
  }

  @Test
  void wasteIsCountedInBytesAndIsWorthMoreAsTheNodeFills() {
    start(1_000 * MB);
    fill(10 * MB);
    hide(90, MB);
    assertThat(worker.compactions(500)).as("nine rows in ten, and a tenth of the bytes").isEmpty();

    rig.create("ballast", 50, 1);
    rig.write("ballast", 15_450 * KB);
    assertThat(worker.compactions(2_000))
        .as("at 92%")
        .singleElement()
        .matches(job -> job.context() != null);
  }

  @Test
  void oneLargeHiddenRowMakesItsSegmentDue() {
    start(1_000 * MB);
    fill(10 * MB);
    hide(1, 3 * MB);
    assertThat(worker.compactions(500)).hasSize(1);
  }

  @Test
  void aRefusedWriteMakesAnyWasteDueForAWhile() {
    start(1_000 * MB);
    fill(10 * MB);
    assertThatThrownBy(() -> rig.write("shop", 60 * MB)).hasMessageContaining("lacks");
    hide(1, KB);
    assertThat(worker.compactions(500)).hasSize(1);

    worker.finish();
    worker.compactions(6_000);
    hide(1, KB);
    assertThat(worker.compactions(500)).isEmpty();
  }

  @Test
  void patchesAreSettledAlsoWhenTheRoomThatIsKeptForThemFillsTheNode() {
    start(100 * MB);
    fill(MB);
    StoredObject rows = rig.content("shop", ALL, 100, 10 * KB).rows();
    var patches = new Content(ALL, 100, 0, rows, List.of(), 100, true, List.of(), null);
    rig.call(rig.submit("shop", new Change.Seal(List.of(patches))));
    FakeNode node = rig.nodes.get("n1");
    node.patchedBytes = 40 * MB;
    rig.report(node);

    assertThat(worker.compactions(2_000))
        .anyMatch(job -> job.inputs().stream().anyMatch(it -> it.content().editCount() > 0));
  }

  @Test
  void anyWasteIsAlsoDueForAReplacementThatLacksRoom() {
    start(1_000 * MB);
    fill(10 * MB);
    Piece input = rig.state("shop").current().pieces().getLast();
    Change change = rewriteOf(input, 900 * MB);
    rig.call(Call.Submit.of(rig.state("shop").spec(), List.of(), change, true));
    hide(1, KB);
    assertThat(worker.compactions(500)).hasSize(1);
  }

  @Test
  void aSplitThatLackedRoomDropsDeletedRowsAtItsNextTry() {
    rig.addNodes(1, 100 * MB);
    rig.create("shop", 1, 1);
    seal(1, ONE, 100 * KB);
    rig.call(new Call.CompactAll("shop"));
    assertThat(worker.compactions(500)).singleElement().matches(job -> job.context() == null);
    Piece input = rig.state("shop").current().pieces().getFirst();
    rig.call(rig.submit("shop", rewriteOf(input, 99 * MB)));
    worker.end(worker.running.getFirst(), null);
    assertThat(worker.compactions(500)).isEmpty();

    hide(900, 90 * KB);

    assertThat(worker.compactions(500)).singleElement().matches(job -> job.context() != null);
  }

  @Test
  void deletesThatHideNothingAreCleanedButOnlyOnceIfNoneCanGo() {
    start(10_000 * MB);
    Function<Content, Content> deletes = it -> new Content(ONE, 1_000, 1_000, it.rows(), List.of());
    rig.call(
        rig.submit(
            "shop", new Change.Seal(List.of(deletes.apply(rig.content("shop", ONE, 1, MB))))));
    Job.Compact job = worker.compactions(500).getFirst();
    assertThat(job.context()).isNotNull();

    var input = new Change.Input(job.inputs().getFirst().id(), ONE);
    Content same = deletes.apply(rig.content("shop", ONE, 1, MB));
    rig.call(rig.submit("shop", new Change.Compact(List.of(input), List.of(same), false)));
    worker.end(worker.running.getFirst(), null);
    assertThat(worker.compactions(2_000)).isEmpty();
  }

  @Test
  void copiesForHeatCutNoSegment() {
    start(1_000 * MB);
    rig.write("shop", 200 * KB);
    rig.addNodes(2, 5 * MB / 2);
    rig.nodes.get("n1").heat = Map.of("shop", 7_000_000L);
    rig.pass(1_000);
    assertThat(rig.state("shop").placement().serving())
        .as("one copy whole, and one split")
        .hasSize(3);

    rig.call(new Call.CompactAll("shop"));

    assertThat(worker.compactions(500))
        .singleElement()
        .matches(job -> job.parts().equals(List.of(ALL)));
  }

  @Test
  void freshVectorsAreSplitSoonerThanOtherRows() {
    rig.addNodes(1, 10_000 * MB);
    var vectors = new IndexSettings.Vector(16, 100);
    var field = new Field("v", FieldType.VECTOR, 4);
    rig.call(
        new Call.Create(
            new CollectionSpec("shop", 0, 16, 1, List.of(field), Map.of("v", vectors)), 0));
    seal(1, ALL, 30 * MB);
    worker.compactions(3_000);
    worker.finish();

    seal(1, ALL, 3 * MB);

    assertThat(worker.compactions(3_000)).singleElement().matches(job -> job.parts().size() > 1);
  }

  @Test
  void writersWaitWhileFreshSegmentsFillMuchOfANode() {
    start(100 * MB);
    seal(6, ALL, 900 * KB);
    worker.compactions(300);
    var admit = new Call.Admit("shop", new Call.Write("key", 0, null), MB);
    assertThat(rig.call(admit).saved()).isNull();

    seal(4, ALL, 900 * KB);
    worker.compactions(500);
    assertThatThrownBy(() -> rig.call(admit))
        .hasMessageContaining("faster than they can be compacted");
  }

  @Test
  void segmentsFitTheSlotButAreNeverTinyAndSpanShardsOnlyWhileSmall() {
    start(MB);
    assertThat(rig.call(new Call.Describe("shop")).maxSegmentBytes()).isEqualTo(256 * KB);
    assertThat(rig.call(new Call.Describe("shop")).maxSpanningBytes()).isEqualTo(128 * KB);
    rig.restart("n1", 10_000 * MB);
    BuildRules rules = rig.call(new Call.Describe("shop"));
    assertThat(rules.maxSegmentBytes()).isEqualTo(200 * MB);
    assertThat(rules.maxSpanningBytes()).isEqualTo(4 * MB);
  }

  @Test
  void aWideRewriteRunsOnlySoManyJobsAtOnce() {
    rig.addNodes(1, 10_000 * MB);
    rig.create("shop", 200, 1);
    worker.slots = 200;
    fill(5 * MB);
    rig.call(new Call.CompactAll("shop"));
    assertThat(worker.compactions(1_000)).hasSize(64).allMatch(Job::quick);
  }

  @Test
  void aWideRewriteNeedsOnlyOneRoundOfLoads() {
    rig.addNodes(1, 10_000 * MB);
    rig.create("shop", 200, 1);
    fill(5 * MB);
    rig.nodes.get("n1").loadsBefore = rig.state("shop").current().number() + 1;
    rig.call(new Call.CompactAll("shop"));

    int built = 0;
    for (int round = 0; round < 5; round++) {
      built += worker.compactions(1_000).size();
      worker.finish();
    }

    assertThat(built).as("the outputs built during the first load").isEqualTo(200);
  }

  @Test
  void onlyAJobOfFewRowsIsQuick() {
    start(10_000 * MB);
    seal(6, ONE, 200 * KB);
    assertThat(worker.compactions(500)).singleElement().matches(job -> !job.quick());
  }

  @Test
  void sealsThatWaitAreMergedOnceManyHaveStoodForASecond() {
    start(10_000 * MB);
    rig.nodes.get("n1").loadsBefore = rig.state("shop").current().number() + 1;
    seal(60, ONE, KB);
    assertThat(worker.work(1_500, Job.Fold.class)).isEmpty();

    rig.create("other", 1, 1);
    IntStream.range(0, 70).forEach(_ -> rig.write("other", KB));
    assertThat(worker.work(800, Job.Fold.class)).isEmpty();
    assertThat(worker.work(1_500, Job.Fold.class)).hasSize(1);
  }

  @Test
  void aSegmentThatWasBeingBuiltWhenTheBudgetShrankIsSplitButOnlyOnceInVain() {
    start(10_000 * MB);
    seal(10, ONE, 10 * MB);
    assertThat(worker.compactions(5_000)).hasSize(1);
    rig.restart("n1", 1_000 * MB);
    worker.compactions(1_000);
    worker.finish();

    assertThat(worker.compactions(2_000)).hasSize(1);
    worker.finish(); // This worker cuts only by shards.
    assertThat(worker.compactions(5_000)).isEmpty();
  }

  @Test
  void whileWritesAreRefusedFreshRowsAreSplitSoonerButNotAtOnce() {
    start(1_000 * MB);
    fill(10 * MB);
    assertThatThrownBy(() -> rig.write("shop", 60 * MB)).hasMessageContaining("lacks");
    seal(1, ALL, 500 * KB);
    assertThat(worker.compactions(500)).isEmpty();
    seal(1, ALL, 200 * KB);
    assertThat(worker.compactions(500)).singleElement().matches(job -> job.parts().size() == 16);
  }

  @Test
  void segmentsAreNotMergedIntoOneThatWouldHaveToBeCutAgain() {
    start(100 * MB);
    seal(2, ONE, 1_000 * KB);
    assertThat(worker.compactions(5_000)).isEmpty();
  }

  @Test
  void aGroupThatHasBeenHalvedKeepsTwoSegmentsButNotThree() {
    start(100 * MB);
    seal(2, ALL, 1_500 * KB);
    rig.rewrite("shop");
    assertThat(worker.compactions(5_000)).isEmpty();
    seal(1, ALL, 1_500 * KB);
    rig.rewrite("shop");
    assertThat(worker.compactions(5_000)).isNotEmpty().allMatch(job -> job.parts().size() > 1);
  }

  @Test
  void aMergeDropsWasteThatWouldNotBeWorthARewriteOfItsOwn() {
    start(10_000 * MB);
    seal(1, ONE, 10 * MB);
    hide(100, MB);
    seal(1, ONE, 10 * MB);
    assertThat(worker.compactions(5_000)).singleElement().matches(job -> job.context() != null);
  }

  @Test
  void onlyARebuildOfVeryFewRowsIsQuick() {
    rig.addNodes(1, 10_000 * MB);
    var title = Field.of("title", FieldType.TEXT);
    Map<String, IndexSettings> indexes = Map.of("title", new IndexSettings.Text("standard"));
    rig.call(new Call.Create(new CollectionSpec("shop", 0, 2, 1, List.of(title), indexes), 0));
    List<Content> segments =
        List.of(
            rig.content("shop", ONE, 1_000, 5 * MB),
            rig.content("shop", ShardSet.of(1), 2_000, 5 * MB));
    rig.call(rig.submit("shop", new Change.Seal(segments)));
    rig.call(new Call.SetIndex("shop", "title", new IndexSettings.Text("english")));
    assertThat(worker.work(500, Job.Rebuild.class))
        .extracting(Job::quick)
        .containsExactlyInAnyOrder(true, false);
  }

  @Test
  void aRefusedWriteHasEvenAGroupsSmallSegmentMergedIntoItsLargeOne() {
    start(1_000 * MB);
    fill(10 * MB);
    seal(1, ONE, MB);
    assertThat(worker.compactions(3_000)).isEmpty();
    assertThatThrownBy(() -> rig.write("shop", 60 * MB)).hasMessageContaining("lacks");
    assertThat(worker.compactions(500))
        .singleElement()
        .matches(job -> job.inputs().size() == 2 && job.context() != null);
  }

  @Test
  void sealsThatLackRoomAreMergedOnlyOnceCompactionHasDoneWhatItCan() {
    start(1_000 * MB);
    rig.nodes.get("n1").loadsBefore = rig.state("shop").current().number() + 1;
    seal(9, ONE, MB);
    IntStream.range(0, 10).forEach(_ -> rig.write("shop", 5 * MB));
    rig.restart("n1", 660 * MB);

    assertThat(worker.work(5_000, Job.class)).isNotEmpty().noneMatch(Job.Fold.class::isInstance);
    for (int rounds = 0; worker.work(500, Job.Fold.class).isEmpty(); rounds++) {
      assertThat(rounds).isLessThan(20);
      worker.finish();
    }
  }

  @Test
  void aSegmentThatCannotBeSplitIsTriedOnlyOnceBesideOthersToo() {
    start(10_000 * MB);
    seal(1, ONE, 100 * MB);
    hide(1, 99 * MB);
    seal(1, ONE, 200 * KB);
    rig.restart("n1", 1_000 * MB);
    rig.pass(500);
    Job.Compact job = worker.compactions(3_000).getFirst();
    assertThat(job.inputs()).hasSize(2);

    List<Content> same =
        job.inputs().stream()
            .map(it -> rig.content("shop", ONE, 1_000, it.content().rows().length()))
            .toList();
    List<Change.Input> inputs =
        job.inputs().stream().map(it -> new Change.Input(it.id(), ONE)).toList();
    rig.call(rig.submit("shop", new Change.Compact(inputs, same, false)));
    worker.end(worker.running.getFirst(), null);
    assertThat(worker.compactions(3_000)).isEmpty();
  }

  @Test
  void aWriteOverTheQuotaMakesAnyWasteDueForAWhile() {
    start(1_000 * MB);
    fill(10 * MB);
    rig.call(new Call.SetQuota("shop", 100 * MB));
    assertThatThrownBy(() -> rig.write("shop", MB)).hasMessageContaining("quota");
    hide(1, KB);
    assertThat(worker.compactions(500)).hasSize(1);
  }

  @Test
  void aBulkLoadHasItsFullRunsMergedThoughTheyAreShortOfATier() {
    start(1_000 * MB);
    seal(12, ONE, 3 * MB);
    assertThat(worker.compactions(500)).hasSize(2).allMatch(job -> job.inputs().size() == 5);
  }

  @Test
  void aBulkLoadHasAllItsFullFreshRunsSplitAtOnce() {
    start(1_000 * MB);
    seal(7, ALL, 8 * MB);
    assertThat(worker.compactions(500)).hasSizeGreaterThanOrEqualTo(3);
  }

  @Test
  void anOversizeSegmentIsCutNoFinerThanNeedBe() {
    start(1_000 * MB);
    seal(1, ALL, 60 * MB);
    assertThat(worker.compactions(500)).singleElement().matches(job -> job.parts().size() == 2);
  }

  @Test
  void aTinyFreshSegmentIsNotRewrittenForItsWasteAlone() {
    start(1_000 * MB);
    seal(1, ALL, 30 * KB);
    assertThatThrownBy(() -> rig.write("shop", 70 * MB)).hasMessageContaining("lacks");
    hide(900, 27 * KB);
    assertThat(worker.compactions(1_500)).isEmpty();
  }

  @Test
  void aCollectionThatIsFarBehindKeepsTheQuickLaneForMinorCompactions() {
    start(10_000 * MB);
    for (int seals = 0; seals < 2; seals++) {
      rig.call(rig.submit("shop", new Change.Seal(List.of(rig.content("shop", ONE, 10, MB)))));
    }
    seal(70, ALL, 100);
    assertThat(worker.compactions(3_000))
        .anyMatch(job -> !job.gather())
        .allMatch(job -> job.quick() == job.gather());
  }
}
