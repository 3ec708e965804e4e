package dev.tidemark.core.planner;

import static dev.tidemark.core.planner.Rig.MB;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.catalog.collection.Coverage;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.Copy;
import dev.tidemark.model.NodeInfo;
import dev.tidemark.model.ShardSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What no move may do, and how much room each kind may take. Sizes are in megabytes. */
class MoveRulesTest {
  private final Rig rig = new Rig();

  private void node(String id, String machine, String zone, long budget) {
    rig.addNode(new NodeInfo(id, id, id, machine, zone, budget * MB, 8));
  }

  /** One shard, which moves only whole, in segments of 10 MB. */
  private void block(String name, int copies, int size) {
    rig.create(name, 1, copies);
    IntStream.range(0, size / 10).forEach(_ -> rig.write(name, 10 * MB));
  }

  private void hinted(String name, int shards, int copies, long expected) {
    var spec = new CollectionSpec(name, 0, shards, copies, List.of(), Map.of());
    rig.call(new Call.Create(spec, expected * MB));
  }

  private void kill(String id) {
    rig.nodes.get(id).silent = true;
    rig.planner.disconnected(id);
  }

  private List<String> homes(String name) {
    return rig.state(name).placement().serving().stream().map(Copy::node).toList();
  }

  private int copies(String name) {
    return Coverage.of(rig.state(name).placement().serving())
        .fewest(rig.state(name).spec().allShards());
  }

  @Test
  void copiesNeverShareAMachineToRelieveANode() {
    node("n1", "n1", "", 1_000);
    node("n2", "n2", "", 1_000);
    block("shop", 2, 500);
    node("n3", "n2", "", 1_000);

    rig.restart("n1", 515 * MB);
    rig.pass(2_000);

    assertThat(homes("shop")).contains("n1");
  }

  @Test
  void zonesAreMendedOnlyOnceAnOutageIsOver() {
    node("n1", "n1", "a", 1_000);
    node("n2", "n2", "a", 1_000);
    block("shop", 2, 10);
    List.of("n3", "n4", "n5").forEach(id -> node(id, id, "a", 1));
    List.of("n3", "n4", "n5").forEach(this::kill);
    rig.pass(2_000);
    node("n6", "n6", "b", 1_000);

    rig.pass(20_000);
    assertThat(homes("shop")).doesNotContain("n6");
    rig.pass(12_000);
    assertThat(homes("shop")).contains("n6");
  }

  @Test
  void aHintHoldsUpNoRepair() {
    rig.addNodes(1, 1_000 * MB);
    hinted("shop", 1, 1, 300);
    rig.write("shop", MB);
    rig.addNodes(1, 100 * MB);

    kill("n1");
    rig.pass(5_000);

    assertThat(homes("shop")).containsExactly("n2");
  }

  @Test
  void aHintThatIsTooLargeForAThirdOfEachNodeIsStillSpread() {
    rig.addNodes(2, 1_000 * MB);
    hinted("shop", 32, 1, 1_800);
    assertThat(rig.state("shop").placement().serving()).allMatch(it -> it.shards().size() == 16);
  }

  @Test
  void aMissingCopyTakesTheHeadroom() {
    rig.addNodes(2, 1_000 * MB);
    block("shop", 1, 20);
    block("other", 1, 930);

    rig.call(new Call.SetCopies("shop", 2));
    rig.pass(Timing.TICK_MS);

    assertThat(homes("shop")).containsExactly("n1", "n2");
  }

  @ParameterizedTest
  @CsvSource({"930, n1", "910, n1", "900, n3"})
  void aLostSecondCopyLeavesTheHeadroomAndHalfAStepMore(int other, String home) {
    rig.addNodes(3, 1_000 * MB);
    block("shop", 2, 20);
    block("other", 1, other);

    kill("n1");
    rig.pass(35_000);

    assertThat(homes("shop")).containsExactlyInAnyOrder(home, "n2");
  }

  @Test
  void aMoveForBalanceEvictsNoCopyForHeat() {
    rig.addNodes(1, 2_000 * MB);
    block("hot", 1, 600);
    block("shop", 1, 400);
    block("other", 1, 500);
    rig.nodes.get("n1").heat = Map.of("hot", 4_000_000L);
    rig.report(rig.nodes.get("n1"));
    rig.addNodes(1, 1_000 * MB);

    rig.pass(3_000);

    assertThat(homes("hot")).containsExactly("n1", "n2");
    assertThat(homes("shop")).containsExactly("n1");
  }

  @Test
  void anOnlyCopyTakesTheRoomOfSecondOnesButNotWhileItsNodeMayReturn() {
    rig.addNodes(3, 1_000 * MB);
    block("shop", 1, 500);
    block("other", 2, 600);

    kill("n1");
    rig.pass(25_000);
    assertThat(homes("shop")).containsExactly("n1");
    rig.pass(15_000);

    assertThat(homes("shop")).doesNotContain("n1");
    assertThat(copies("other")).isOne();
  }

  @Test
  void aCorneredNodeKeepsWhatNoOtherCanServeYet() {
    rig.addNodes(2, 1_000 * MB);
    block("shop", 2, 500);
    rig.nodes.get("n2").loadsBefore = 0;
    rig.report(rig.nodes.get("n2"));
    rig.nodes.get("n1").patchedBytes = 485 * MB;
    rig.report(rig.nodes.get("n1"));

    rig.pass(10_000);

    assertThat(homes("shop")).contains("n1");
  }

  @Test
  void aCopyFindsAnotherMachineBehindManyEmptyNodesOnItsOwn() {
    node("far", "far", "", 1_000);
    block("other", 1, 500);
    rig.advisersStall = true;
    IntStream.range(0, 12).forEach(at -> node("n" + at, "near", "", 2_000));
    rig.advisersStall = false;
    block("shop", 2, 10);
    assertThat(homes("shop")).contains("far");
  }

  @Test
  void aLargeShardFindsTheLargeNodeBehindManySmallEmptyOnes() {
    rig.addNodes(2, 1_000 * MB);
    block("shop", 1, 300);
    block("other", 1, 300);
    rig.addNodes(12, 100 * MB);

    kill("n1");
    rig.pass(3_500);

    assertThat(homes("shop")).containsExactly("n2");
  }

  @Test
  void aNodeThatDrainsInVainStillTakesACopyThatIsNeeded() {
    rig.addNodes(2, 1_000 * MB);
    block("shop", 1, 600);
    block("other", 1, 600);
    block("small", 1, 10);
    String other = homes("small").getFirst().equals("n1") ? "n2" : "n1";
    rig.call(new Call.Drain(other, true));

    rig.call(new Call.SetCopies("small", 2));
    rig.pass(1_000);

    assertThat(homes("small")).contains(other);
  }

  @Test
  void shardsGoWhereTheOtherCopysMachineLetsThem() {
    node("n1", "n1", "", 1_000);
    node("n2", "n2", "", 1_000);
    hinted("shop", 32, 1, 450);
    ShardSet first = rig.state("shop").placement().servedBy("n1");
    node("n3", "n1", "", 1_000);
    node("n4", "n2", "", 1_000);
    rig.call(new Call.SetCopies("shop", 2));
    rig.pass(1_000);

    assertThat(copies("shop")).isEqualTo(2);
    assertThat(rig.state("shop").placement().servedBy("n3").intersects(first)).isFalse();
  }

  @Test
  void aCopyIsNotSplitForLessThanItsMessagesCost() {
    rig.addNodes(2, 1_000 * MB);
    List.of("shop", "other").forEach(name -> rig.create(name, 60, 1));
    rig.write("shop", 10 * MB);
    rig.write("other", 5_500_000);
    rig.pass(3_000);
    assertThat(homes("shop")).hasSize(1);
  }

  @Test
  void extraShardsBesideThoseAskedForCountAsRoomForARefusedWrite() {
    rig.addNodes(2, 1_000 * MB);
    hinted("hot", 60, 1, 600);
    rig.write("hot", 10 * MB);
    block("left", 1, 600);
    block("right", 1, 600);
    List.of("n1", "n2").forEach(id -> rig.nodes.get(id).heat = Map.of("hot", 4_000_000L));
    List.of("n1", "n2").forEach(id -> rig.report(rig.nodes.get(id)));
    rig.addNodes(1, 1_000 * MB);
    rig.pass(1_000);
    block("shop", 1, 300);
    rig.nodes.get("n3").heat = Map.of("hot", 2_400_000L);
    rig.report(rig.nodes.get("n3"));
    rig.call(new Call.Drain("n1", true));
    rig.pass(1_000);
    assertThat(rig.state("hot").placement().servedBy("n3").size()).isEqualTo(60);
    assertThat(homes("hot")).doesNotContain("n1");
    String drained = homes("left").contains("n1") ? "left" : "right";
    IntStream.range(0, 30).forEach(_ -> rig.write(drained, 10 * MB));

    List<Content> rows =
        Stream.generate(() -> rig.content("shop", ShardSet.of(0), 100, 10 * MB)).limit(20).toList();
    Call.Submit write = rig.submit("shop", new Change.Seal(rows));
    assertThatThrownBy(() -> rig.call(write)).hasMessageContaining("lacks");
    rig.pass(2_000);
    rig.call(write);
  }
}
