package dev.tidemark.sim;

import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.entry.Read;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Random searches of every kind: plain, with a version, slow, and through pinned cursors. */
final class Traffic {
  private final Simulation sim;
  private final Dice dice;

  /** The share of searches that stall for up to seconds, and the share that open a cursor. */
  double stalls;

  double cursors;

  /** The CPU time that each one claims. */
  long micros = 100;

  /** With this they take their nodes' cores instead, and may have to wait. */
  SimCores.@Nullable Price price;

  /** Is given each search as it starts. */
  Consumer<SimSearch> watch = _ -> {};

  private boolean stopped;

  Traffic(Simulation sim) {
    this.sim = sim;
    this.dice = sim.dice;
  }

  /** Starts a search of a drawn collection about every {@code gapMs}. */
  Traffic start(int gapMs, Supplier<String> collections) {
    sim.clock.repeat(
        () -> dice.between(0, 2 * gapMs),
        () -> {
          if (!stopped) {
            sim.log.catalog.collection(collections.get()).ifPresent(this::search);
          }
          return !stopped;
        });
    return this;
  }

  void stop() {
    stopped = true;
  }

  private void search(CollectionState state) {
    String name = state.spec().name();
    List<String> entries = state.placement().entries();
    SimNode entry =
        entries.isEmpty() || dice.chance(0.1) ? dice.pick(sim.nodes) : sim.node(dice.pick(entries));
    Long seen = dice.chance(0.3) ? null : sim.history.newestSeen(name);
    long minChange = dice.chance(stalls) ? state.counters().seal() : 0;
    var search =
        new SimSearch(sim, entry, name, new Read.Current(seen, minChange, dice.chance(cursors)));
    search.sendMs = dice.chance(stalls) ? dice.spread(10, 3_000) : 0;
    search.readMs = dice.chance(stalls) ? dice.spread(10, 5_000) : 1;
    search.micros = micros;
    search.price = price;
    page(search);
    watch.accept(search);
  }

  /** Runs a search, and follows its cursor for a while if it opens one. */
  private void page(SimSearch search) {
    search.then =
        answer -> {
          if (answer.cursor() == 0) {
            return;
          }
          if (stopped || dice.chance(0.2)) {
            search.entry.handle(() -> search.entry.entry().finishCursor(answer.cursor()));
          } else if (dice.chance(0.95)) {
            var next = new Read.NextPage(answer.cursor(), answer.version());
            sim.clock.after(
                dice.spread(10, 3_000),
                () -> page(new SimSearch(sim, search.entry, search.collection, next)));
          }
        };
    search.start();
  }
}
