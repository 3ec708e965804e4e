package dev.tidemark.core.planner;

import static dev.tidemark.core.planner.Rig.MB;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.collection.Step;
import dev.tidemark.core.output.OutputBuffer;
import dev.tidemark.core.planner.state.PlannerSettings;
import dev.tidemark.core.planner.state.PlannerState;
import dev.tidemark.core.planner.state.ReplicaSet;
import dev.tidemark.core.planner.state.ReplicaState;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.model.Copy;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.status.CollectionStatus.CopyStatus;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PromotionTest {
  private final Rig rig = new Rig();
  private FakeNode leader;
  private FakeNode follower;

  @BeforeEach
  void twoCopies() {
    rig.addNodes(2, 1_000 * MB);
    rig.create("shop", 4, 2);
    leader = rig.nodes.get(leader());
    follower = rig.nodes.get(leader.id.equals("n1") ? "n2" : "n1");
  }

  private String leader() {
    List<Copy> leaders = rig.state("shop").placement().leaders();
    assertThat(leaders).singleElement().extracting(Copy::shards).isEqualTo(ShardSet.all(4));
    return leaders.getFirst().node();
  }

  private long through() {
    return rig.state("shop").current().through();
  }

  private void holdUp(FakeNode node) {
    node.loadsBefore = rig.state("shop").current().number() + 1;
  }

  @Test
  void statusShowsTheLeaderThatTheCatalogNames() {
    assertThat(rig.status("shop").placement())
        .filteredOn(copy -> !copy.leads().isEmpty())
        .extracting(CopyStatus::node)
        .containsExactly(leader.id);
  }

  @Test
  void aLeaderThatIsBehindAReadyCopyHandsItsShardsOverAtOnce() {
    holdUp(leader);
    rig.write("shop", MB);
    assertThat(through()).isOne();
    assertThat(leader()).isEqualTo(follower.id);
  }

  @Test
  void aFollowerIsNotWaitedForAndLeavesTheRouteOnlyIfItStaysBehind() {
    holdUp(follower);
    rig.write("shop", MB);
    assertThat(through()).isOne();
    assertThat(leader()).isEqualTo(leader.id);
    assertThat(leader.routes.get("shop").copies()).hasSize(2);

    rig.pass(Timing.LAG_MS + Timing.TICK_MS);
    assertThat(leader.routes.get("shop").copies())
        .extracting(Copy::node)
        .containsExactly(leader.id);
  }

  @Test
  void aCopyThatJoinedWhileNextLoadedIsNotRoutedToOnTrust() {
    holdUp(leader);
    holdUp(follower);
    rig.write("shop", MB);
    rig.addNodes(1, 1_000 * MB);
    holdUp(rig.nodes.get("n3"));
    rig.call(new Call.SetCopies("shop", 3));
    rig.pass(1_000);
    assertThat(leader.routes.get("shop").copies()).hasSize(3);

    leader.loadsBefore = Long.MAX_VALUE;
    rig.report(leader);
    assertThat(through()).isOne();
    assertThat(leader.routes.get("shop").copies())
        .extracting(Copy::node)
        .containsExactlyInAnyOrder(leader.id, follower.id);
  }

  @Test
  void aCopyThatIsEvictedAndComesBackIsNoLongerTrusted() {
    var state =
        new PlannerState(rig.log, PlannerSettings.DEFAULTS, new OutputBuffer(rig, rig.log), rig);
    ReplicaState replica = new ReplicaSet(state, "shop").on(state.node(follower.id));
    var copy = new Copy(follower.id, ShardSet.all(4));
    replica.setActive(List.of(copy));
    replica.expect(List.of(copy), Long.MAX_VALUE);
    assertThat(replica.isRoutable(copy)).isTrue();

    replica.setActive(List.of());
    replica.setActive(List.of(copy));
    assertThat(replica.isRoutable(copy)).isFalse();
  }

  @Test
  void nextIsNeitherForcedNorReplacedHoweverLongItLoads() {
    holdUp(leader);
    holdUp(follower);
    rig.write("shop", MB);
    Step next = rig.state("shop").next();
    rig.write("shop", MB);
    rig.pass(120_000);
    assertThat(rig.state("shop").next()).isEqualTo(next).isNotNull();

    leader.loadsBefore = Long.MAX_VALUE;
    rig.report(leader);
    rig.pass(Timing.LAG_MS);
    assertThat(through()).isEqualTo(2);
  }

  @Test
  void oneNextIsLoadedAheadOfTheLogButNeverOffered() {
    long current = rig.state("shop").current().number();
    rig.logStalls = true;
    for (int seals = 0; seals < 2; seals++) {
      rig.offer(rig.submit("shop", rig.seal("shop", MB)), _ -> {}, _ -> {});
      rig.pass(500);
    }
    assertThat(leader.versions("shop")).containsExactly(current, current + 1);
    assertThat(leader.admitting.get("shop").version()).isEqualTo(current);

    rig.logStalls = false;
    rig.settle();
    assertThat(leader.admitting.get("shop").version()).isEqualTo(current + 2);
  }
}
