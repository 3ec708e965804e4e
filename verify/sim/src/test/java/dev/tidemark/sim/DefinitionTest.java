package dev.tidemark.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.SliceId;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Definition;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.Version;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Another definition takes another version, on every copy. */
class DefinitionTest extends Script {
  @BeforeEach
  void twoCopies() {
    cluster(2, GB);
    sim.call(
        new Call.Create(Client.spec(SHOP, 4, 2).withEngine(CollectionSpec.BUILT_IN_ENGINE), 0));
    saved(write(SHOP, IntStream.range(0, 20), 1_000));
    settle();
  }

  private Definition servedBy(SimNode node, Version version) {
    var views = SliceId.of(version, sim.state(SHOP).spec().allShards());
    var slice = node.keeper().acquire(SHOP, List.of(views), 0).getFirst().slice();
    slice.release();
    return slice.spec().definition();
  }

  @Test
  void eachChangeOfItIsPromotedWithNoWorker() {
    sim.workers.forEach(SimWorker::kill);
    List<Call<?>> changes =
        List.of(
            new Call.SetSynonyms(SHOP, List.of(List.of("tv", "telly"), List.of("sofa", "couch"))),
            new Call.SetSynonyms(SHOP, List.of(List.of("tv", "sofa"), List.of("telly", "couch"))),
            new Call.SetIndex(SHOP, Client.TEXT, new IndexSettings.Text("german")));
    for (Call<?> change : changes) {
      Version before = current(SHOP);
      sim.call(change);
      run(SECOND);
      assertThat(current(SHOP).views()).allMatch(view -> view > before.number());
      assertThat(sim.nodes)
          .extracting(node -> servedBy(node, current(SHOP)))
          .containsOnly(sim.state(SHOP).spec().definition());
    }
  }

  @Test
  void aCopyThatRestartsOpensCurrentByItsOwnDefinitionAndNotTheNewest() {
    Version before = current(SHOP);
    SimNode other = sim.node("n2");
    other.crash();
    sim.nodes.forEach(node -> node.failingOpens = 1);
    sim.call(new Call.SetIndex(SHOP, Client.TEXT, new IndexSettings.Text("german")));
    run(SECOND);
    assertThat(servedBy(sim.node("n1"), before)).isEqualTo(before.definition());

    other.failingOpens = 0;
    other.start();
    until(
        10 * SECOND,
        "it to open current",
        () -> {
          var held = sim.barrier.holding("n2", SHOP);
          return held != null && !held.ready().isEmpty();
        });
    assertThat(servedBy(other, before)).isEqualTo(before.definition());
  }

  @Test
  void otherSettingsMakeNoVersion() {
    long before = current(SHOP).number();
    sim.call(new Call.SetCopies(SHOP, 1));
    settle();
    assertThat(current(SHOP).number()).isEqualTo(before);
  }
}
