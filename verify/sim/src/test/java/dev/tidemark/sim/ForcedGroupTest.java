package dev.tidemark.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.history.Breaks;
import dev.tidemark.core.catalog.history.Restore;
import dev.tidemark.core.entry.Read;
import dev.tidemark.core.planner.state.PlannerSettings;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.Change;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.status.State;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A group that is forced to go on has lost the end of its log. The nodes keep running, and hold
 * versions that it knows nothing of.
 */
class ForcedGroupTest {
  private static final long MB = 1 << 20;
  private static final String SHOP = "shop";
  private static final long NOW_MS = 1_800_000_000_000L;
  private static final long BASE = Restore.base(NOW_MS);

  static LongStream seeds() {
    return LongStream.range(0, 20);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void runningNodesServeOnlyWhatTheGroupKept(long seed) {
    Simulation sim = withShop(seed);
    var kept = new HashMap<Integer, Row>();
    write(sim, kept);
    CatalogImage survivor = sim.log.catalog.image();
    long lost = write(sim, new HashMap<>());
    long seen = Objects.requireNonNull(search(sim, sim.nodes.getFirst(), lost).answer).version();

    sim.coordinators.forEach(SimProcess::crash);
    sim.clock.run(sim.dice.spread(100, 30_000));
    sim.restored = true;
    sim.log.catalog = Breaks.forced(survivor, BASE);
    sim.coordinators.forEach(SimProcess::start);
    long last = write(sim, kept);

    assertAllServe(sim, kept, last, lost, seen);
  }

  /** LOG-33. One node hears nothing until the group has taken as many writes as it lost. */
  @ParameterizedTest
  @MethodSource("seeds")
  void aSkipIsEnoughForAGroupWhoseDisksAreAllOld(long seed) {
    Simulation sim = withShop(seed);
    var kept = new HashMap<Integer, Row>();
    write(sim, kept, true);
    CatalogImage old = sim.log.catalog.image();
    long lost = 0;
    for (int terms = sim.dice.between(1, 3); terms > 0; terms--) {
      lost = write(sim, new HashMap<>(), true);
      sim.log.elect(1);
    }
    long seen = Objects.requireNonNull(search(sim, sim.nodes.getFirst(), lost).answer).version();

    sim.coordinators.forEach(SimProcess::crash);
    sim.clock.run(sim.dice.spread(100, 30_000));
    sim.restored = true;
    sim.log.catalog = new Catalog(old);
    assertThat(sim.log.catalog.apply(Breaks.skip(old, NOW_MS))).isTrue();
    sim.nodes.getFirst().pause();
    sim.clock.after(sim.dice.between(1, 15_000), sim.nodes.getFirst()::resume);
    sim.coordinators.forEach(SimProcess::start);
    long last = 0;
    for (int left = 0; left < 4; left++) {
      last = write(sim, kept, true);
    }

    assertAllServe(sim, kept, last, lost, seen);
  }

  private static Simulation withShop(long seed) {
    var sim = new Simulation(new Dice(seed), PlannerSettings.DEFAULTS);
    IntStream.range(0, 3).forEach(_ -> sim.addNode(1_000 * MB));
    sim.addWorker();
    sim.clock.run(300);
    sim.call(new Call.Create(Client.spec(SHOP, 4, 2), 0));
    return sim;
  }

  private static void assertAllServe(
      Simulation sim, Map<Integer, Row> kept, long last, long lost, long seen) {
    sim.clock.run(Convergence.FREE_MS);
    assertThat(sim.call(new Call.Status(SHOP)).state()).isEqualTo(State.SETTLED);

    long digest = kept.values().stream().mapToLong(Row::digest).sum();
    for (SimNode node : sim.nodes) {
      var answer = Objects.requireNonNull(search(sim, node, last).answer);
      assertThat(answer.version()).isGreaterThan(seen);
      assertThat(answer.parts().stream().mapToLong(part -> part.found().digest()).sum())
          .isEqualTo(digest);
      assertThat(search(sim, node, lost).refusal)
          .hasFieldOrPropertyWithValue("code", ErrorCode.CONFLICT);
    }
  }

  private static long write(Simulation sim, Map<Integer, Row> latest) {
    return write(sim, latest, false);
  }

  /** Saves a few batches, which may not be served yet, and returns the last one's change. */
  private static long write(Simulation sim, Map<Integer, Row> latest, boolean small) {
    long change = 0;
    for (int left = sim.dice.between(1, 3); left > 0; left--) {
      int from = sim.dice.between(0, 20);
      List<Row> rows = sim.client.rows(IntStream.range(from, from + 10), small ? 100 : MB, false);
      rows.forEach(row -> latest.put(row.id(), row));
      BuildRules rules = sim.call(new Call.Describe(SHOP));
      sim.history.offered(rows);
      if (small) {
        long id = rows.getFirst().write();
        var key = new Call.Write("write-" + id, id, null);
        change =
            sim.call(Call.Append.of(rules.spec(), key, SimLines.of(rows, rules.spec().shards())))
                .change();
      } else {
        Change seal = sim.engine.seal(rules, rows);
        sim.store.upload(seal);
        change = sim.call(Call.Submit.of(rules.spec(), List.of(), seal, false)).change();
      }
      sim.clock.run(sim.dice.spread(1, 500));
    }
    return change;
  }

  private static SimSearch search(Simulation sim, SimNode entry, long minChange) {
    var search = new SimSearch(sim, entry, SHOP, new Read.Current(null, minChange, false));
    search.otherwise = _ -> {};
    search.start();
    sim.await(60_000, () -> search.ended() ? null : "a search");
    return search;
  }
}
