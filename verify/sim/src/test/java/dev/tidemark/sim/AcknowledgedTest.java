package dev.tidemark.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.SavedRows;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.Residency;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Writers never stop offering rows to full nodes, beside deletes, searches, restarts, drains,
 * rollbacks and changes of leader. After each step the log alone must show room for any one sleeper
 * beside what stays in memory, and in the end all that was acknowledged must be served.
 */
class AcknowledgedTest extends Script {
  private static final long BUDGET = 20 * MB;
  private static final int STEPS = 300;
  private static final long ROW = 20_000;
  private static final List<String> SLEEPERS = List.of("a", "b");
  private static final List<String> ALL = List.of(SHOP, "a", "b");

  private int ids;
  private boolean patches;

  /** The property {@code sim.seeds} asks for more. */
  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("sim.seeds", 4));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void alsoBesidePatches(long seed) {
    patches = true;
    allThatWasAcknowledgedCanLoadOrWake(seed);

    assertThat(sim.tally.patches).isPositive();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void allThatWasAcknowledgedCanLoadOrWake(long seed) {
    work(seed, STEPS);

    assertThat(sim.tally.refusedWrites).isPositive();
    requireAllServed();
  }

  /** The property {@code sim.everyStep} asks for all, where four of each seed's are usual. */
  static Stream<Arguments> cuts() {
    int gap = Boolean.getBoolean("sim.everyStep") ? 1 : STEPS / 4;
    return seeds()
        .boxed()
        .flatMap(
            seed ->
                IntStream.iterate(new Dice(seed).between(1, gap), at -> at < STEPS, at -> at + gap)
                    .mapToObj(steps -> Arguments.of(seed, steps)));
  }

  /** Later deletes and rollbacks could make the room that a step lacked, so here none follow. */
  @ParameterizedTest
  @MethodSource("cuts")
  void alsoIfTheWorkEndsAfterAnEarlierStep(long seed, int steps) {
    patches = seed % 2 == 0;
    work(seed, steps);

    requireAllServed();
  }

  private void work(long seed, int steps) {
    var dice = new Dice(seed);
    sim.client.appends = true;
    cluster(2, BUDGET);
    collection(SHOP, 4, 2, 0);
    for (String name : SLEEPERS) {
      sim.call(new Call.Create(Client.spec(name, 1, 1).withResidency(Residency.ON_DEMAND), 0));
    }
    keepSearching(1_000, ALL.toArray(String[]::new));

    for (int step = 0; step < steps; step++) {
      act(dice, dice.pick(ALL), dice.pick(sim.nodes));
      if (patches && dice.chance(0.3)) {
        patch(dice.pick(ALL), dice.between(0, ids + 1));
      }
      run(dice.between(10, 300));
      for (String name : SLEEPERS) {
        assertThat(rowBytes(SHOP) + rowBytes(name))
            .as("%s at step %d", name, step)
            .isLessThanOrEqualTo(BUDGET * 96 / 100);
      }
    }
  }

  private void requireAllServed() {
    run(10 * SECOND);
    sim.clock.repeat(() -> 500, sim.convergence::endDrains);
    settle();
  }

  private void act(Dice dice, String name, SimNode node) {
    switch (dice.between(0, 24)) {
      case 0 -> restart(node, dice.between(1_000, 9_000));
      case 1 -> sim.client.order(new Call.Drain(node.name, dice.chance(0.3)));
      case 2 -> failOver();
      case 3 -> order(new Call.SetCheckpoint(name, "good" + dice.between(0, 3), true));
      case 4 -> order(new Call.Rollback(name, "good" + dice.between(0, 3)));
      case 5, 6 -> sim.client.write(name, sim.client.rows(newIds(100), Row.BYTES, true));
      default -> write(name, newIds(dice.pick(List.of(1, 3, 20, 40))), ROW);
    }
  }

  /** Only some of these ids have rows in that collection. */
  private void patch(String name, int first) {
    sim.client.write(
        name,
        sim.client.rows(IntStream.range(first, first + 20), ROW, false).stream()
            .map(row -> Row.written(row.id(), row.count(), Row.Kind.PATCH, row.write(), 0))
            .toList());
  }

  private void restart(SimNode node, long afterMs) {
    if (node.up()) {
      node.kill();
      sim.clock.after(afterMs, node::start);
    }
  }

  private void order(Call<?> call) {
    var guarded = new Call.Guarded<>(call, "key-" + sim.nextId(), sim.log.catalog.token());
    sim.client.call(guarded, _ -> {}, _ -> {});
  }

  private IntStream newIds(int count) {
    ids += count;
    return IntStream.range(ids - count, ids);
  }

  /** What its whole rows take, all of which a copy has to load. */
  private long rowBytes(String name) {
    CollectionState state = sim.state(name);
    return Row.BYTES
        * SavedRows.of(state).pieces().stream()
            .mapToLong(
                piece ->
                    (long)
                            (piece.content().rowCount()
                                - piece.content().deleteCount()
                                - piece.content().editCount())
                        * piece.shards().size()
                        / piece.content().shards().size())
            .sum();
  }
}
