package dev.tidemark.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.entry.Read;
import dev.tidemark.core.planner.state.PlannerSettings;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.IndexSettings;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * What the catalog, the planner and a node keep does not grow with the number of changes. The
 * property {@code sim.rounds} makes the run longer.
 */
class BoundedStateTest extends Script {
  private static final int ROUNDS = Integer.getInteger("sim.rounds", 30);
  private static final int SEALS_PER_ROUND = 50;
  private static final long EPOCH_MS = 2 * SECOND;

  private int round;

  @Override
  PlannerSettings settings() {
    PlannerSettings usual = PlannerSettings.DEFAULTS;
    return new PlannerSettings(usual.replaceAfterMs(), EPOCH_MS, usual.maxSegmentBytes());
  }

  @Test
  void nothingIsLeftOfOldChangesAndDroppedCollections() {
    cluster(3, GB);
    collection(SHOP, 4, 2, MB);
    Map<String, Long> early = sizesAfter(6);
    Map<String, Long> late = sizesAfter(ROUNDS);

    figure("changes", sim.tally.seals + sim.tally.compactions + sim.tally.swaps + sim.tally.folds);
    figure("early and late", List.of(early, late));
    assertThat(sim.tally.seals).isGreaterThanOrEqualTo((long) ROUNDS * SEALS_PER_ROUND);
    // One reference left behind in each round would show.
    early.forEach((what, size) -> assertThat(late.get(what)).as(what).isLessThan(size + 15));
  }

  /** Works, and then rests until the receipts and the cursors have expired. */
  private Map<String, Long> sizesAfter(int rounds) {
    Traffic searches = keepSearching(100, SHOP);
    searches.cursors = 0.05;
    IntStream.range(0, rounds).forEach(_ -> workForOneRound());
    settle();
    sim.call(new Call.CompactAll(SHOP));
    settle();
    run(60 * SECOND);

    var sizes = new LinkedHashMap<String, Long>();
    sizes.put("snapshot", Reachable.sizeOf(sim.log.catalog.image()));
    sizes.put("planner", Reachable.sizeOf(sim.log.leader.planner()));
    sizes.put("nodes", Reachable.sizeOf(sim.nodes.stream().map(SimNode::keeper).toList()));
    sizes.put("store", (long) sim.store.files().size());
    return sizes;
  }

  /** Each round has a collection of a new name, which is dropped with a cursor open. */
  private void workForOneRound() {
    String passing = "passing" + ++round;
    sim.call(new Call.Create(Client.spec(passing, 2, 2), 0));
    for (int i = 0; i < SEALS_PER_ROUND; i++) {
      write(i % 5 == 0 ? passing : SHOP, IntStream.of(100 + i), Row.BYTES);
      run(10);
    }
    var analyzer = new IndexSettings.Text(round % 2 == 0 ? "standard" : "english");
    sim.call(new Call.SetIndex(SHOP, Client.TEXT, analyzer));
    served(passing, seal(passing), 10 * SECOND);
    SimNode entry = sim.node(sim.state(passing).placement().entries().getFirst());
    outcome(new SimSearch(sim, entry, passing, new Read.Current(0L, 0, true)).start());
    sim.call(new Call.Drop(passing));
  }
}
