package dev.tidemark.core.planner;

import static dev.tidemark.core.planner.Rig.MB;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Copy;
import dev.tidemark.model.status.State;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** When copies move, and how many at once. */
class PlacementTest {
  private final Rig rig = new Rig();

  private void collection(String name, int shards, int copies, long megabytes) {
    rig.create(name, shards, copies);
    rig.writePatiently(name, megabytes * MB / shards);
  }

  private List<Copy> serving(String name) {
    return rig.state(name).placement().serving();
  }

  private long copiesOn(String node) {
    return rig.log.collections().stream()
        .filter(it -> !it.placement().servedBy(node).isEmpty())
        .count();
  }

  @Test
  void aNewCollectionGivesNoNodeMoreThanAThirdOfItsBudget() {
    rig.addNodes(3, 1_000 * MB);
    rig.call(new Call.Create(new CollectionSpec("shop", 0, 32, 1, List.of(), Map.of()), 450 * MB));
    assertThat(serving("shop")).hasSize(2);
  }

  @Test
  void aShardWithNoLiveCopyGetsANewOneAfterThreeSeconds() {
    rig.addNodes(2, 1_000 * MB);
    collection("shop", 4, 1, 10);
    String home = serving("shop").getFirst().node();
    rig.nodes.get(home).silent = true;
    rig.planner.disconnected(home);

    rig.pass(2_500);
    assertThat(copiesOn(home)).isOne();
    rig.pass(1_500);
    assertThat(copiesOn(home)).isZero();
  }

  @Test
  void aNodeLoadsOnlyFourNewCopiesAtOnce() {
    rig.addNodes(1, 1_000 * MB);
    IntStream.range(0, 12).forEach(i -> collection("shop" + i, 4, 1, 10));
    rig.addNodes(1, 1_000 * MB);
    rig.nodes.get("n2").loadsBefore = 0;
    rig.call(new Call.Drain("n1", true));
    rig.pass(3_000);
    assertThat(copiesOn("n2")).isEqualTo(4);
  }

  @Test
  void nodesThatAreNearlyEvenMoveNothing() {
    rig.addNodes(2, 1_000 * MB);
    IntStream.range(0, 20).forEach(i -> collection("shop" + i, 4, 1, 20));
    rig.log.collections().stream()
        .filter(state -> !state.placement().servedBy("n1").isEmpty())
        .map(state -> state.spec().name())
        .toList()
        .forEach(name -> rig.write(name, 2 * MB));
    long revision = rig.log.revision();
    rig.pass(5_000);
    assertThat(rig.log.revision()).isEqualTo(revision);
  }

  @Test
  void aSplitCopyIsJoinedAgainWhenThatCostsLittle() {
    rig.addNodes(2, 1_000 * MB);
    rig.call(new Call.Create(new CollectionSpec("shop", 0, 32, 1, List.of(), Map.of()), 600 * MB));
    rig.write("shop", 1_000);
    assertThat(serving("shop")).hasSize(2);
    rig.pass(15 * 60_000);
    rig.create("other", 32, 1);
    rig.write("other", 5 * MB);
    rig.pass(5_000);
    assertThat(serving("shop")).hasSize(1);
  }

  @Test
  void aSecondCopyWithoutRoomIsGivenUpOnlyAfterSomeSeconds() {
    rig.addNodes(2, 1_000 * MB);
    List.of("a", "b").forEach(name -> collection(name, 40, 2, 400));
    rig.restart("n1", 430 * MB);
    rig.pass(5_000);
    assertThat(copiesOn("n1")).isEqualTo(2);
    assertThat(Stream.of("a", "b").flatMap(name -> serving(name).stream()))
        .allMatch(copy -> copy.shards().size() == 40);
    rig.pass(3_000);
    assertThat(
            Stream.of("a", "b")
                .flatMap(name -> serving(name).stream())
                .mapToInt(copy -> copy.shards().size())
                .sum())
        .isLessThan(160);
  }

  @Test
  void secondCopiesGiveWayToAnOnlyCopyAfterThreeSeconds() {
    rig.addNodes(2, 1_000 * MB);
    List.of("a", "b").forEach(name -> collection(name, 40, 2, 400));
    rig.restart("n1", 430 * MB);
    rig.restart("n2", 430 * MB);
    rig.pass(2_500);
    assertThat(List.of("a", "b")).anyMatch(name -> rig.status(name).state() == State.BLOCKED);
    rig.pass(3_000);
    assertThat(List.of("a", "b")).noneMatch(name -> rig.status(name).state() == State.BLOCKED);
  }

  @Test
  void theAdviserIsToldOfAndProposesOnlySoMuchAtOnce() {
    rig.checks = false;
    rig.addNodes(4, 1_000 * MB);
    for (int i = 0; i < 600; i++) {
      var spec = new CollectionSpec("shop" + i, 0, 1, 1, List.of(), Map.of());
      rig.offer(new Call.Create(spec, 0), _ -> {}, _ -> {});
    }

    var placed = new ArrayList<Long>();
    while (rig.turn()) {
      placed.add(
          rig.log.collections().stream().filter(it -> !it.placement().serving().isEmpty()).count());
    }

    assertThat(placed.subList(0, 4)).as("while it is being briefed").containsOnly(0L);
    assertThat(placed.getLast()).isEqualTo(600);
    assertThat(IntStream.range(1, placed.size()))
        .allMatch(at -> placed.get(at) - placed.get(at - 1) <= 16);
  }

  /**
   * No node can take another's copies, so every search is as long as it can be and finds nothing.
   */
  @Test
  void anAnswerTakesBoundedEffortHoweverMuchIsWrong() {
    rig.checks = false;
    rig.addNodes(300, 1_000 * MB);
    IntStream.range(0, 300).forEach(i -> collection("shop" + i, 1, 1, 1));
    rig.advisersStall = true;
    rig.nodes.keySet().forEach(id -> rig.offer(new Call.Drain(id, true), _ -> {}, _ -> {}));
    rig.settle();
    rig.advisersStall = false;
    rig.mostAllocatedByAnAdviser = 0;

    rig.pass(1_000);

    assertThat(rig.mostAllocatedByAnAdviser).isBetween(1L, 50 * MB);
  }

  @Test
  void aCopyIsNotSplitForALittleBalance() {
    rig.addNodes(2, 1_000 * MB);
    collection("small", 32, 1, 400);
    collection("large", 32, 1, 620);
    rig.pass(5_000);
    assertThat(serving("large")).hasSize(1);
  }

  /** The shards of a moving copy that another copy serves are given up, and the only ones kept. */
  @Test
  void aStuckNodeLetsGoOfWhatItIsMovingAwayAndOthersServe() {
    rig.addNodes(2, 1_000 * MB);
    List.of("a", "b").forEach(name -> collection(name, 40, 2, 400));
    rig.addNodes(1, 1_000 * MB);
    rig.nodes.get("n3").loadsBefore = 0;
    rig.restart("n1", 400 * MB);
    rig.pass(10_000);

    assertThat(List.of("a", "b"))
        .allMatch(
            name ->
                rig.state(name).placement().moving().stream()
                    .noneMatch(copy -> copy.node().equals("n1")));
  }

  @Test
  void aProposalIsRejectedIfItsRoomHasGoneMeanwhile() {
    rig.addNodes(2, 1_000 * MB);
    collection("a", 40, 1, 400);
    collection("b", 40, 1, 400);
    rig.pass(1_000);
    rig.advisersStall = true;
    rig.offer(new Call.SetCopies("a", 2), _ -> {}, _ -> {});
    rig.settle();
    rig.write("b", 13 * MB);
    rig.advisersStall = false;
    rig.pass(2_000);

    assertThat(rig.state("b").waiting()).isEmpty();

    assertThat(rig.status("a").placement()).allMatch(copy -> copy.readable() > 0);
  }

  @Test
  void aMovingCopyThatIsAMomentBehindIsKeptForItsReplacement() {
    rig.addNodes(2, 1_000 * MB);
    collection("shop", 1, 2, 1);
    String follower = serving("shop").getLast().node();
    rig.addNodes(1, 1_000 * MB);
    rig.nodes.get("n3").loadsBefore = 0;
    rig.call(new Call.Drain(follower, true));
    rig.pass(500);

    long version = rig.state("shop").current().number();
    rig.nodes.get(follower).loadsBefore = version + 1;
    rig.write("shop", 1_000);
    rig.pass(Timing.TICK_MS);

    assertThat(rig.state("shop").current().number()).isGreaterThan(version);
    assertThat(rig.state("shop").placement().moving()).hasSize(1);
  }

  @Test
  void theRoomForPatchesDoesNotKeepTheirCollectionMoving() {
    rig.addNodes(2, 1_000 * MB);
    collection("shop", 4, 1, 40);
    collection("other", 8, 1, 100);
    rig.nodes.values().forEach(node -> node.patchedBytes = 200 * MB);
    rig.nodes.values().forEach(rig::report);
    rig.pass(2_000);
    long revision = rig.log.revision();
    rig.pass(5_000);
    assertThat(rig.log.revision()).isEqualTo(revision);
  }

  @ParameterizedTest
  @CsvSource({"10, 2, true", "10, 3, false", "200, 4, true", "200, 5, false"})
  void shardsWaitIfManyNodesFallSilentTogether(int nodes, int silent, boolean moves) {
    rig.checks = false;
    rig.addNodes(nodes, 1_000 * MB);
    collection("shop", 4, 1, 10);
    for (int i = 1; i <= silent; i++) {
      rig.nodes.get("n" + i).silent = true;
      rig.planner.disconnected("n" + i);
    }
    rig.pass(5_000);
    assertThat(copiesOn("n1")).isEqualTo(moves ? 0 : 1);
  }

  @Test
  void aSearchWeighsOnlyAFewOfManyNodes() {
    rig.checks = false;
    rig.addNodes(500, 1_000 * MB);
    rig.mostAllocatedByAnAdviser = 0;
    rig.call(new Call.Create(new CollectionSpec("shop", 0, 64, 3, List.of(), Map.of()), 900 * MB));
    assertThat(rig.mostAllocatedByAnAdviser).isBetween(1L, 12 * MB);
  }

  @Test
  void aFullNodeGivesAnEmptyOneNearlyHalfOfALargeCopy() {
    rig.addNodes(1, 1_000 * MB);
    collection("shop", 40, 1, 800);
    rig.addNodes(1, 1_000 * MB);
    rig.pass(2_000);
    assertThat(rig.state("shop").placement().servedBy("n2").size()).isBetween(14, 20);
  }

  @Test
  void aCopyDoesNotGoBackAndForthBetweenTwoNodesThatCannotLoadIt() {
    rig.addNodes(1, 1_000 * MB);
    collection("other", 1, 1, 10);
    rig.addNodes(2, 1_000 * MB);
    for (String id : List.of("n2", "n3")) {
      rig.nodes.get(id).stalls = true;
      rig.nodes.get(id).loadsBefore = 0;
    }
    rig.offer(
        new Call.Create(new CollectionSpec("shop", 0, 1, 1, List.of(), Map.of()), MB),
        _ -> {},
        _ -> {});
    rig.pass(65_000);
    assertThat(serving("shop")).extracting(Copy::node).containsExactly("n1");
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "1000000, 1"})
  void aMoveEndsWhileTheCopyThatStaysIsAMomentBehindButNotADownload(long missing, int moving) {
    rig.addNodes(2, 1_000 * MB);
    collection("shop", 1, 2, 1);
    rig.addNodes(1, 1_000 * MB);
    rig.nodes.get("n3").loadsBefore = 0;
    rig.call(new Call.Drain("n1", true));
    rig.pass(500);

    rig.nodes.get("n2").loadsBefore = rig.state("shop").current().number() + 1;
    rig.nodes.get("n2").missingBytes = missing;
    rig.write("shop", 1_000);
    rig.nodes.get("n3").loadsBefore = Long.MAX_VALUE;
    rig.report(rig.nodes.get("n3"));
    rig.pass(Timing.TICK_MS);

    assertThat(rig.state("shop").placement().moving()).hasSize(moving);
  }

  @Test
  void aMoveWhoseRoomHasGoneGoesBackAlthoughItsOldNodeIsTooFull() {
    rig.addNodes(2, 1_000 * MB);
    collection("shop", 100, 2, 400);
    rig.restart("n1", 420 * MB);
    rig.advisersStall = true;
    rig.addNodes(1, 1_000 * MB);
    rig.nodes.get("n3").loadsBefore = 0;
    rig.advisersStall = false;
    rig.pass(1_000);
    assertThat(rig.state("shop").placement().moving()).extracting(Copy::node).contains("n1");

    rig.restart("n3", MB);
    rig.pass(10_000);

    assertThat(serving("shop")).hasSize(2).allMatch(copy -> copy.shards().size() == 100);
  }

  @Test
  void itGoesBackEvenIfItsOldNodeIsTheFullerOne() {
    rig.addNodes(1, 1_000 * MB);
    rig.create("shop", 1, 1);
    IntStream.range(0, 40).forEach(_ -> rig.write("shop", 10 * MB));
    rig.restart("n1", 405 * MB);
    rig.advisersStall = true;
    rig.addNodes(1, 1_000 * MB);
    rig.nodes.get("n2").loadsBefore = 0;
    rig.advisersStall = false;
    rig.pass(1_000);
    assertThat(copiesOn("n2")).isOne();

    rig.restart("n2", 409 * MB);
    rig.pass(10_000);

    assertThat(copiesOn("n1")).isOne();
    assertThat(rig.state("shop").placement().moving()).isEmpty();
  }
}
