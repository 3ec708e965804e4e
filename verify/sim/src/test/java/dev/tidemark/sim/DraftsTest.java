package dev.tidemark.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.Draft;
import dev.tidemark.core.catalog.history.Restore;
import dev.tidemark.core.entry.Read;
import dev.tidemark.core.planner.state.PlannerSettings;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.Version;
import dev.tidemark.model.status.Problem;
import dev.tidemark.model.status.Wait;
import java.util.ArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Drafts, publishing and rollback. {@link History} checks every version and answer meanwhile. */
class DraftsTest {
  private static final long MB = 1 << 20;
  private static final String SHOP = "shop";
  private static final String DRAFT = "shop/x";

  private final Simulation sim =
      new Simulation(new Dice(1), new PlannerSettings(10_000, 5_000, 512 * MB));
  private final Steering steering = new Steering(sim);

  private void start(int nodes, int copies, int shards, int megabytes) {
    IntStream.range(0, nodes).forEach(_ -> sim.addNode(1_000 * MB));
    sim.addWorker();
    sim.clock.run(300);
    sim.call(new Call.Create(Client.spec(SHOP, shards, copies), megabytes * MB));
    sim.client.load(SHOP, () -> sim.client.rows(IntStream.range(0, megabytes), MB, false));
    sim.convergence.require();
  }

  /** Writes one megabyte for each of some ids. */
  private Client.Write write(String name, int from, int to) {
    Client.Write write =
        sim.client.write(name, sim.client.rows(IntStream.range(from, to), MB, false));
    sim.await(30_000, () -> write.ended() ? null : "a write");
    return write;
  }

  @ParameterizedTest
  @EnumSource(names = {"DRAFTS", "PATCHES"})
  void randomSeedsKeepEveryPromise(Seeds.Kind kind) {
    var summaries = new ArrayList<String>();
    Seeds.run(
        0,
        40,
        kind,
        4,
        outcome -> {
          assertThat(outcome.failure()).as("seed %d", outcome.seed()).isNull();
          summaries.add(outcome.summary());
        });
    assertThat(summaries)
        .filteredOn(summary -> summary.matches(".*\\([1-9].* shards\\), [1-9].*"))
        .filteredOn(summary -> summary.contains("patches") == (kind == Seeds.Kind.PATCHES))
        .hasSizeGreaterThan(10);
  }

  /** In the last two a copy spans several nodes, and one of them is left with no shard. */
  @ParameterizedTest
  @CsvSource({"3, 2, 16, 64, 300", "3, 2, 16, 16, 300", "6, 1, 8, 13, 1500", "6, 1, 16, 1, 200"})
  void shardsChangeUnderLoadAndNothingIsRefused(
      int nodes, int copies, int from, int to, int megabytes) {
    start(nodes, copies, from, megabytes);
    Tally tally = sim.resetTally();
    Traffic traffic = new Traffic(sim).start(10, () -> SHOP);
    var writing = new AtomicBoolean(true);
    sim.clock.repeat(
        () -> 20,
        () -> {
          sim.client.write(
              SHOP,
              sim.client.rows(IntStream.of(sim.dice.between(5_000, 5_100)), Row.BYTES, false));
          return writing.get();
        });
    sim.call(steering.creation(SHOP, "x", to, true, true));
    sim.clock.run(10_000);
    sim.call(steering.publishing(DRAFT, 0.99));
    sim.clock.run(5_000);
    writing.set(false);
    traffic.stop();
    sim.convergence.require();

    assertThat(sim.state(SHOP).spec().shards()).isEqualTo(to);
    assertThat(sim.log.catalog.draftsOf(SHOP)).isEmpty();
    assertThat(tally.refusals).isZero();
    assertThat(tally.refusedWrites).isZero();
  }

  /** With the same shards, the copy's first version is empty. With others, it fills by shards. */
  @ParameterizedTest
  @ValueSource(ints = {16, 5})
  void nothingIsAnsweredFromACopyUntilItIsFilled(int shards) {
    start(2, 2, 16, 300);
    sim.client.call(steering.creation(SHOP, "x", shards, true, false), _ -> {}, _ -> {});
    sim.await(1_000, () -> sim.log.catalog.collection(DRAFT).isPresent() ? null : "the draft");
    long filled = sim.state(DRAFT).counters().seal();
    var searches = new ArrayList<SimSearch>();
    var versions = new ArrayList<Version>();
    while (sim.state(DRAFT).current().through() < filled) {
      var read = new Read.Current(0L, 0, false);
      searches.add(new SimSearch(sim, sim.dice.pick(sim.nodes), DRAFT, read).start());
      sim.client.call(new Call.GetVersion(DRAFT, Call.GetVersion.CURRENT), versions::add, _ -> {});
      sim.clock.run(1);
    }
    sim.convergence.require();

    assertThat(searches)
        .filteredOn(search -> search.refusal == null)
        .isNotEmpty()
        .allMatch(search -> search.answer.through() == filled);
    assertThat(searches).allMatch(it -> it.refusal == null || it.refusal.code().retryable());
    assertThat(versions).allMatch(version -> version.through() == filled);
  }

  @Test
  void aCopyThatNoWorkerFillsSaysSoThroughAFailover() {
    start(2, 2, 16, 300);
    sim.workers.forEach(SimWorker::crash);
    assertThat(sim.call(steering.creation(SHOP, "x", 5, true, false)).rows()).isNull();
    sim.log.leader.crash();
    sim.clock.run(5_000);

    var read = new Read.Current(null, 0, false);
    SimSearch search = new SimSearch(sim, sim.nodes.getFirst(), DRAFT, read).start();
    sim.await(60_000, () -> search.ended() ? null : "the search");
    assertThat(search.refusal).hasMessageContaining("still being filled");
    assertThat(search.refusal.code().retryable()).isTrue();
    CollectionState backedUp = Restore.essence(sim.state(DRAFT));
    assertThat(backedUp.isWhole(backedUp.current())).isFalse();
  }

  @Test
  void aPublishLoadsNothingAndARollbackOnlyWhatDiffers() {
    start(2, 2, 4, 300);
    sim.call(steering.guarded(new Call.SetCheckpoint(SHOP, "good", true)));
    write(SHOP, 0, 1);
    sim.clock.run(1_000);
    Tally tally = sim.resetTally();
    sim.call(steering.guarded(new Call.Rollback(SHOP, "good")));
    sim.convergence.require();
    assertThat(tally.loadedBytes).isZero();

    sim.call(steering.creation(SHOP, "x", 4, false, false));
    write(DRAFT, 0, 300);
    sim.convergence.require();
    tally = sim.resetTally();
    sim.call(steering.publishing(DRAFT, 0.5));
    sim.convergence.require();
    assertThat(tally.loadedBytes).isZero();
  }

  @Test
  void aDraftGivesWayToWritesAndSaysWhatItLacks() {
    start(2, 2, 4, 300);
    sim.call(steering.creation(SHOP, "x", 4, false, false));
    write(DRAFT, 0, 500);
    sim.convergence.require();

    Client.Write more = write(SHOP, 300, 600);
    assertThat(more.refusal).isNull();
    sim.await(5_000, () -> sim.state(SHOP).current().through() >= more.change ? null : "the write");
    sim.clock.run(5_000);

    assertThat(sim.call(new Call.Status(SHOP)).blocked()).isNull();
    assertThat(sim.call(new Call.Cluster()).blocked()).isZero();
    assertThat(sim.call(new Call.Cluster()).health().problems())
        .filteredOn(problem -> problem.kind() == Problem.Kind.BLOCKED)
        .extracting(Problem::subject)
        .containsExactly(DRAFT);
    Wait blocked = sim.call(new Call.Status(DRAFT)).blocked();
    assertThat(blocked.cause()).isEqualTo(Wait.Cause.MEMORY);
    assertThat(blocked.bytes()).isBetween(100 * MB, 250 * MB);
    assertThat(steering.refusalOf(steering.publishing(DRAFT, 0)))
        .hasFieldOrPropertyWithValue("code", ErrorCode.NO_ROOM);

    sim.nodes.forEach(node -> node.restartWith(2_000 * MB));
    sim.convergence.require();
    sim.call(steering.publishing(DRAFT, 0));
    sim.convergence.require();
  }

  /** The shop takes a third of two nodes, and all six are nearly three quarters full. */
  @ParameterizedTest
  @ValueSource(ints = {16, 24})
  void shardsMoveForAPublishWhoseDraftLacksRoom(int shards) {
    start(6, 2, 16, 320);
    for (int other = 0; other < 23; other++) {
      String name = "other" + other;
      sim.call(new Call.Create(Client.spec(name, 4, 2), 80 * MB));
      assertThat(write(name, 0, 80).refusal).isNull();
    }
    sim.call(steering.creation(SHOP, "x", shards, false, false));
    write(DRAFT, 0, 320);
    sim.clock.run(10_000);
    assertThat(steering.refusalOf(steering.publishing(DRAFT, 0)))
        .hasFieldOrPropertyWithValue("code", ErrorCode.NO_ROOM);

    var published = new AtomicBoolean();
    for (int tries = 0; tries < 20 && !published.get(); tries++) {
      sim.client.call(steering.publishing(DRAFT, 0), _ -> published.set(true), _ -> {});
      sim.clock.run(3_000);
    }

    assertThat(published).as("published").isTrue();
    sim.convergence.require();
  }

  @Test
  void aCheckpointCostsNoMemoryAndARollbackThatCannotFitIsRefused() {
    start(2, 2, 4, 600);
    sim.call(steering.guarded(new Call.SetCheckpoint(SHOP, "good", true)));
    for (int from = 0; from < 600; from += 100) {
      write(SHOP, from, from + 100);
      sim.convergence.require();
    }
    sim.clock.run(120_000); // The sweep has its turns.

    Call<Call.Saved> back = steering.guarded(new Call.Rollback(SHOP, "good"));
    assertThat(steering.refusalOf(back)).hasFieldOrPropertyWithValue("code", ErrorCode.NO_ROOM);
    sim.nodes.forEach(SimNode::kill);
    sim.clock.run(2_000);
    assertThat(steering.refusalOf(back))
        .as("with its nodes down")
        .hasFieldOrPropertyWithValue("code", ErrorCode.NO_ROOM);
    sim.nodes.forEach(SimNode::start);

    sim.nodes.forEach(node -> node.restartWith(2_000 * MB));
    sim.convergence.require();
    long change = sim.call(back).change();
    assertThat(sim.call(back).change()).isEqualTo(change);
    sim.convergence.require();
  }

  @Test
  void aLateRollbackCannotUndoALaterPublish() {
    start(2, 2, 4, 10);
    sim.call(steering.guarded(new Call.SetCheckpoint(SHOP, "good", true)));
    Call<Call.Saved> late = steering.guarded(new Call.Rollback(SHOP, "good"));
    sim.call(steering.creation(SHOP, "x", 4, true, false));
    sim.call(steering.publishing(DRAFT, 1));

    assertThat(steering.refusalOf(late)).hasFieldOrPropertyWithValue("code", ErrorCode.STALE_TOKEN);
  }

  @Test
  void aDraftThatMissedWritesIsNeverPublished() {
    start(2, 2, 4, 10);
    sim.call(steering.creation(SHOP, "x", 8, true, true));
    sim.workers.getFirst().failsConversions = true;
    for (int i = 0; i <= Draft.MAX_WAITING; i++) {
      sim.client.write(SHOP, sim.client.rows(IntStream.of(100 + i % 7), Row.BYTES, false));
      sim.clock.run(10);
    }
    sim.clock.run(1_000);

    assertThat(sim.tally.refusedWrites).isZero();
    assertThat(steering.refusalOf(steering.publishing(DRAFT, 0)))
        .hasMessageStartingWith(Draft.OVERRUN);
  }
}
