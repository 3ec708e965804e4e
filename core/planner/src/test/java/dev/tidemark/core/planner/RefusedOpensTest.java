package dev.tidemark.core.planner;

import static dev.tidemark.core.planner.Rig.MB;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.collection.Waiting;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.ReplicaReport;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.Piece;
import dev.tidemark.model.StoredObject;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An engine opens no view that has a bad file, and its node blames the last that is new. */
class RefusedOpensTest {
  private static final String SHOP = "shop";

  private final Rig rig = new Rig();
  private final List<StoredObject> bad = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 8})
  void sealsPassRefusedCompactionsAndEachGivesWay(int count) {
    assertGiveWay(start(count, 1));
  }

  @Test
  void soItIsWhileAnotherCopyIsBehind() {
    List<Piece> inputs = start(1, 2);
    FakeNode behind = rig.nodes.get("n2");
    Change.Seal seal = rig.seal(SHOP, 100);
    rig.call(rig.submit(SHOP, seal));
    pass(500);
    StoredObject old = seal.objects().getFirst();
    behind.troubles = List.of(new ReplicaReport.Trouble(old, false, "no", 0, true));
    behind.loadsBefore = 0;
    rig.report(behind);

    assertGiveWay(inputs);
  }

  /** A change is not reported while it has given its room back. */
  @Test
  void oneThatWasRefusedAtItsLoadGivesWayWhateverIsReportedByThen() {
    Piece input = start(1, 1).getFirst();
    FakeNode node = rig.nodes.get("n1");
    node.stages = false;
    node.troubles = List.of(new ReplicaReport.Trouble(compact(input), false, "no", 0, true));
    rig.report(node);
    node.troubles = List.of();
    rig.report(node);

    compact(input);
    assertThat(rig.state(SHOP).waiting()).hasSize(1);
  }

  @Test
  void theSealsBeforeARefusedOneAreServedAndThoseBehindItOnceItIsWithdrawn() {
    start(1, 1);
    var numbers = new ArrayList<Long>();
    for (int at = 0; at < 6; at++) {
      Change.Seal seal = rig.seal(SHOP, 100);
      bad.addAll(at == 3 ? seal.objects() : List.of());
      numbers.add(rig.call(rig.submit(SHOP, seal)).change());
    }
    pass(3_000);
    assertThat(rig.state(SHOP).current().through()).isEqualTo(numbers.get(2));
    for (int look = 0; look < 10; look++) {
      pass(300);
      assertThat(rig.state(SHOP).waiting())
          .as("the seals that a refusal could be blamed on")
          .filteredOn(rig.state(SHOP)::inNext)
          .allMatch(seal -> seal.number() == numbers.get(3));
    }

    compact(rig.state(SHOP).waiting().getFirst().pieces().getFirst());
    pass(2_000);
    assertThat(rig.state(SHOP).current().through()).isEqualTo(numbers.getLast());
  }

  private List<Piece> start(int shards, int copies) {
    rig.addNodes(copies, 1_000 * MB);
    var spec = new CollectionSpec(SHOP, 0, shards, copies, List.of(), Map.of());
    rig.call(new Call.Create(spec.withEngine("sum").withSettings(Map.of()), 0));
    rig.write(SHOP, MB);
    rig.pass(1_000);
    rig.nodes.get("n1").loadsBefore = rig.state(SHOP).current().number() + 1;
    return rig.state(SHOP).current().pieces();
  }

  private void assertGiveWay(List<Piece> inputs) {
    inputs.forEach(input -> bad.add(compact(input)));
    pass(2_000);

    long change = rig.call(rig.submit(SHOP, rig.seal(SHOP, 100))).change();
    pass(2_000);
    assertThat(rig.state(SHOP).current().through()).isEqualTo(change);

    pass(inputs.size() * 1_000L);
    inputs.forEach(this::compact);
    pass(2_000);
    assertThat(rig.state(SHOP).waiting()).isEmpty();
  }

  private StoredObject compact(Piece piece) {
    Content output = rig.content(SHOP, piece.shards(), 100, MB);
    var inputs = List.of(new Change.Input(piece.id(), piece.shards()));
    var change = new Change.Compact(inputs, List.of(output), false);
    rig.call(Call.Submit.of(rig.state(SHOP).spec(), List.of(), change, true));
    return output.rows();
  }

  private void pass(long ms) {
    FakeNode node = rig.nodes.get("n1");
    for (long passed = 0; passed < ms; passed += Timing.TICK_MS) {
      List<StoredObject> fresh =
          rig.state(SHOP).waiting().stream()
              .filter(rig.state(SHOP)::inNext)
              .map(Waiting::objects)
              .flatMap(List::stream)
              .toList();
      node.troubles = List.of();
      if (fresh.stream().anyMatch(bad::contains)) {
        node.troubles = List.of(new ReplicaReport.Trouble(fresh.getLast(), false, "no", 0, true));
      } else if (rig.state(SHOP).next() != null) {
        node.loadsBefore = rig.state(SHOP).next().version().number() + 1;
      }
      rig.report(node);
      node.troubles = List.of();
      rig.pass(Timing.TICK_MS);
    }
  }
}
