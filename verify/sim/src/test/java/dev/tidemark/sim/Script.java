package dev.tidemark.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.entry.Read;
import dev.tidemark.core.planner.state.PlannerSettings;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.Version;
import dev.tidemark.model.status.CollectionStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * The words that scenarios are written in. The simulator's own checks run all the while, so a
 * script asserts only what is particular to it.
 */
abstract class Script {
  static final long MB = 1_000_000;
  static final long GB = 1_000 * MB;
  static final long SECOND = 1_000;
  static final String SHOP = "shop";

  final Simulation sim = new Simulation(new Dice(1), settings());
  private final List<Traffic> searchers = new ArrayList<>();
  private boolean writing;

  PlannerSettings settings() {
    return PlannerSettings.DEFAULTS;
  }

  void cluster(int nodes, long budgetBytes) {
    for (int i = 0; i < nodes; i++) {
      sim.addNode(budgetBytes);
    }
    sim.addWorker();
    sim.addWorker();
    run(SECOND);
  }

  /** Creates a collection with one segment of {@code shardBytes} in each shard, and serves it. */
  void collection(String name, int shards, int copies, long shardBytes) {
    sim.call(new Call.Create(Client.spec(name, shards, copies), shards * shardBytes));
    if (shardBytes > 0) {
      new PatientWriter(sim).save(name, () -> IntStream.range(0, shards), shardBytes);
    }
    sim.await(600 * SECOND, sim.convergence::unsettled);
  }

  /** Offers a seal, and returns at once. */
  Client.Write write(String collection, IntStream ids, long bytesEach) {
    return sim.client.write(collection, sim.client.rows(ids, bytesEach, false));
  }

  /** Saves one small row in every shard, and returns the seal's number. */
  long seal(String collection) {
    int shards = sim.state(collection).spec().shards();
    return saved(write(collection, IntStream.range(100 * shards, 101 * shards), Row.BYTES));
  }

  long saved(Client.Write write) {
    until(30 * SECOND, "the seal to be saved", write::ended);
    assertThat(write.refusal).isNull();
    return write.change;
  }

  /** Runs until current has the seal, and returns how long that took. */
  long served(String collection, long seal, long limitMs) {
    return until(
        limitMs,
        "seal " + seal + " to be served",
        () -> sim.history.servedThrough(collection) >= seal);
  }

  void keepWriting(long gapMs, String... collections) {
    writing = true;
    sim.clock.repeat(
        () -> gapMs,
        () -> {
          if (writing) {
            String collection = sim.dice.pick(List.of(collections));
            write(collection, IntStream.of(100_000 + sim.dice.between(0, 99)), Row.BYTES);
          }
          return writing;
        });
  }

  Traffic keepSearching(int gapMs, String... collections) {
    searchers.add(new Traffic(sim).start(gapMs, () -> sim.dice.pick(List.of(collections))));
    return searchers.getLast();
  }

  /** Stops the writers and searchers, and requires promise 5. */
  void settle() {
    writing = false;
    searchers.forEach(Traffic::stop);
    sim.convergence.require();
  }

  void assertNoSearchWasRefused() {
    assertThat(sim.tally.answers).isPositive();
    assertThat(sim.tally.refusals).isZero();
  }

  /** A search that has not been started yet. Without {@code minVersion} it confirms current. */
  SimSearch search(SimNode entry, Long minVersion) {
    return new SimSearch(sim, entry, SHOP, new Read.Current(minVersion, 0, false));
  }

  SimSearch outcome(SimSearch search) {
    until(11 * SECOND, "the search to end", search::ended);
    return search;
  }

  /** The version that a search through {@code entry} is answered at. */
  long answerAt(SimNode entry) {
    SimSearch search = outcome(search(entry, 0L).start());
    assertThat(search.refusal).isNull();
    return search.answer.version();
  }

  void run(long ms) {
    sim.clock.run(ms);
  }

  long until(long limitMs, String what, BooleanSupplier done) {
    return sim.await(limitMs, () -> done.getAsBoolean() ? null : what);
  }

  Version current(String collection) {
    return sim.state(collection).current();
  }

  CollectionStatus status(String collection) {
    return sim.call(new Call.Status(collection));
  }

  /** The first node that serves a shard of {@link #SHOP}. */
  SimNode holderOf(int shard) {
    return sim.state(SHOP).placement().serving().stream()
        .filter(copy -> copy.shards().contains(shard))
        .map(copy -> sim.node(copy.node()))
        .findFirst()
        .orElseThrow();
  }

  static List<StoredObject> objects(Version version) {
    return version.pieces().stream().flatMap(piece -> piece.content().objects().stream()).toList();
  }

  static boolean holdsAny(SimNode node, List<StoredObject> objects) {
    return objects.stream().anyMatch(node.memory().charged()::contains);
  }

  /** Holds back the messages to a node that pass {@code test}, until the result is run. */
  Runnable holdBack(SimNode node, Predicate<ToPeer> test) {
    var held = new ArrayList<Runnable>();
    sim.network.tap =
        new Network.Tap() {
          @Override
          public void toPeer(String from, String to, ToPeer message, Consumer<ToPeer> send) {
            if (to.equals(node.name) && test.test(message)) {
              held.add(() -> send.accept(message));
            } else {
              send.accept(message);
            }
          }
        };
    return () -> {
      sim.network.tap = Network.UNTAPPED;
      held.forEach(Runnable::run);
    };
  }

  /** Kills the leading coordinator, and runs until another has begun its term. */
  void failOver() {
    long term = sim.log.catalog.term();
    SimCoordinator old = sim.log.leader;
    old.crash();
    until(3 * SECOND, "a new term", () -> sim.log.catalog.term() > term);
    old.start();
  }

  /** Prints a figure, if the property {@code sim.figures} asks for them. */
  void figure(String what, Object value) {
    if (Boolean.getBoolean("sim.figures")) {
      System.out.println(getClass().getSimpleName() + ": " + what + ": " + value);
    }
  }

  @Override
  public String toString() {
    return "at " + sim.clock.nowMs() + " ms, " + sim.tally;
  }
}
