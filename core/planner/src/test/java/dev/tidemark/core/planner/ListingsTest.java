package dev.tidemark.core.planner;

import static dev.tidemark.core.planner.Rig.MB;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.Copy;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.status.CollectionSummary;
import dev.tidemark.model.status.NodeStatus;
import dev.tidemark.model.status.State;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ListingsTest {
  private static final int COLLECTIONS = 200;

  private final Rig rig = new Rig();

  @BeforeEach
  void manyCollections() {
    rig.addNodes(4, 1_000 * MB);
    for (int number = 0; number < COLLECTIONS; number++) {
      rig.create("shop" + number, 2, 2);
    }
    rig.pass(1_000);
  }

  private List<Call.Summaries> ask() {
    var replies = new ArrayList<Call.Summaries>();
    rig.offer(new Call.ListCollections(), replies::add, _ -> {});
    return replies;
  }

  private int turnsOf(List<?> replies) {
    int turns = 0;
    for (; replies.isEmpty(); turns++) {
      rig.turn();
    }
    return turns;
  }

  @Test
  void aCollectionIsNotSettledWithoutACopyThatANewNodeIsAboutToGet() {
    rig.create("five", 1, 5);
    rig.pass(5_000);
    assertThat(rig.status("five").state()).isEqualTo(State.SETTLED);

    rig.addNodes(1, 1_000 * MB);
    assertThat(rig.state("five").placement().serving()).hasSize(4);
    for (int tick = 0; tick < 100 && rig.state("five").placement().serving().size() < 5; tick++) {
      assertThat(rig.status("five").state()).isEqualTo(State.ROLLING);
      rig.pass(1);
    }
    assertThat(rig.state("five").placement().serving()).hasSize(5);
  }

  @Test
  void aListingLooksAtAFewCollectionsInEachTurnAndAgainOnlyAtThoseThatChanged() {
    assertThat(turnsOf(ask())).isGreaterThan(COLLECTIONS / 32);
    rig.write("shop7", MB);
    List<Call.Summaries> again = ask();
    assertThat(turnsOf(again)).isLessThan(4);
    assertThat(again.getFirst().collections())
        .hasSize(COLLECTIONS)
        .filteredOn(each -> each.saved() > 0)
        .extracting(CollectionSummary::name)
        .containsExactly("shop7");
  }

  @Test
  void callersWhoWaitTogetherShareAnAnswerAndNoneIsOlderThanItsCall() {
    List<Call.Summaries> first = ask();
    List<Call.Summaries> second = ask();
    rig.turn();
    rig.offer(new Call.Drop("shop0"), _ -> {}, _ -> {});
    List<Call.Summaries> late = ask();
    rig.settle();

    assertThat(first.getFirst()).isSameAs(second.getFirst());
    assertThat(first.getFirst().collections().getFirst().name()).isEqualTo("shop0");
    assertThat(late.getFirst().collections().getFirst().name()).isEqualTo("shop1");
  }

  @Test
  void aSettledCollectionIsLookedAtAgainWhenItsNodeFails() {
    assertThat(rig.call(new Call.ListNodes()).nodes()).allMatch(NodeStatus::safeToStop);
    rig.planner.disconnected("n1");
    assertThat(rig.call(new Call.ListNodes()).nodes())
        .anyMatch(node -> node.up() && !node.safeToStop());
  }

  @Test
  void aNodeThatServesSearchesMayStopOnlyOnceTheOthersHaveWarmedUp() {
    rig.nodes.values().forEach(node -> node.warming = true);
    assertThat(unsafeToStop()).as("with no searches to take over").isEmpty();
    rig.nodes.get("n1").heat = Map.of("shop0", 1_000L);
    assertThat(unsafeToStop()).containsExactly("n1");
    rig.nodes.values().forEach(node -> node.warming = node.id.equals("n1"));
    assertThat(unsafeToStop()).isEmpty();
  }

  @Test
  void aNodeMayStopOnlyIfTheOtherCopiesCanCarryItsSearches() {
    rig.create("hot", 1, 2);
    List<String> holders = holders("hot");
    search("hot", holders, 0.35);
    assertThat(unsafeToStop()).isEmpty();
    search("hot", holders, 0.6);
    assertThat(unsafeToStop()).containsExactlyInAnyOrderElementsOf(holders);
  }

  @Test
  void searchesGoToTheCopiesThatHaveCoresToSpare() {
    rig.create("hot", 1, 3);
    List<String> holders = holders("hot");
    search("hot", holders.subList(0, 2), 0.75);
    assertThat(unsafeToStop()).as("with one idle copy").isEmpty();
    search("hot", holders, 0.6);
    assertThat(unsafeToStop()).containsExactlyInAnyOrderElementsOf(holders);
  }

  @Test
  void whatANodeWouldTakeOverIsSummedOverCollections() {
    rig.create("one", 1, 4);
    rig.create("two", 1, 4);
    rig.nodes.values().forEach(node -> node.heat = Map.of("one", 2_600_000L, "two", 2_600_000L));
    assertThat(unsafeToStop()).hasSize(4);
  }

  @Test
  void nodesMayStopTogetherOnlyIfTheRestHaveTheirShardsAndCanCarryThem() {
    rig.call(new Call.ListCollections())
        .collections()
        .forEach(each -> rig.call(new Call.Drop(each.name())));
    rig.create("hot", 1, 3);
    List<String> holders = holders("hot");
    assertThat(stoppable(holders)).isEqualTo(holders.subList(0, 2));
    search("hot", holders, 0.35);
    assertThat(unsafeToStop()).isEmpty();
    assertThat(stoppable(holders)).isEqualTo(holders.subList(0, 1));
  }

  private List<String> stoppable(List<String> ids) {
    return rig.call(new Call.ListStoppable(ids)).nodes().stream().map(NodeStatus::id).toList();
  }

  private List<String> holders(String collection) {
    return rig.state(collection).placement().serving().stream().map(Copy::node).toList();
  }

  /** Has a collection's searches take a share of each node's 8 cores. */
  private void search(String collection, List<String> nodes, double share) {
    nodes.forEach(id -> rig.nodes.get(id).heat = Map.of(collection, (long) (share * 8e6)));
  }

  private List<String> unsafeToStop() {
    rig.nodes.values().forEach(node -> rig.planner.receive(node.id, node.report()));
    return rig.call(new Call.ListNodes()).nodes().stream()
        .filter(node -> !node.safeToStop())
        .map(NodeStatus::id)
        .toList();
  }

  @Test
  void aDrainWhoseListingFindsNoRoomIsNotSaidToHaveHadNoEffect() {
    for (int asked = 0; asked < 10_000; asked++) {
      rig.offer(new Call.ListNodes(), _ -> {}, _ -> {});
    }
    var drain = new Call.Guarded<>(new Call.Drain("n1", true), "k", rig.log.token());

    assertThatThrownBy(() -> rig.call(drain))
        .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
    assertThat(rig.log.node("n1").orElseThrow().draining()).isTrue();
  }
}
