package dev.tidemark.sim;

import dev.tidemark.core.planner.state.PlannerSettings;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.Residency;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * One seed: a small cluster of a random shape under random writes, searches, operations and faults.
 * Each seed uses only some kinds of each, which reaches odd corners sooner than using all at once.
 */
final class RandomRun {
  private static final long MB = 1 << 20;

  private enum Operation {
    REWRITE,
    REINDEX,
    SET_COPIES,
    DROP,
    ADD_NODE,
    DRAIN
  }

  /** Shards of an eighth of a node always fit below the rows' line up to this fill. */
  private static final double PACKABLE = 0.96 - 1.0 / 8;

  /** Ids below {@code bulkIds} stand for {@code bulkBytes} each, and the rest for one row. */
  private record Shape(String name, int shards, int copies, int bulkIds, long bulkBytes) {}

  private record BulkWrite(Shape shape, Client.Write write, List<Row> rows) {}

  final Simulation sim;
  private final Dice dice;
  private final Faults faults;
  private final List<Shape> shapes = new ArrayList<>();
  private final List<BulkWrite> bulkWrites = new ArrayList<>();
  private final long budgetBytes;
  private final int nodeCount;

  /** The share of all budgets that the compacted data can reach. */
  private final double fill;

  private boolean healed;

  /** Whether its users also make drafts, publish and roll back. */
  boolean steers;

  /** Whether its writers also send patches and revisions. */
  boolean patches;

  /** Whether small writes go to tails, often many at a time. */
  boolean tails;

  /** Whether the last collection is on demand, and has several more like it that take turns. */
  boolean sleeps;

  private final List<Shape> onDemand = new ArrayList<>();

  RandomRun(long seed) {
    dice = new Dice(seed);
    budgetBytes = dice.pick(List.of(64 * MB, 1_024 * MB, 8_192 * MB));
    nodeCount = dice.between(2, 5);
    fill = dice.pick(List.of(0.05, 0.3, 0.5, 0.7));
    sim =
        new Simulation(
            dice,
            new PlannerSettings(
                dice.pick(List.of(3_000L, 10_000L, 30_000L)),
                dice.pick(List.of(20_000L, 60_000L)),
                512 * MB));
    faults = new Faults(sim);
  }

  void run() {
    setUp();
    if (tails) {
      sim.client.appends = true;
      steers = dice.chance(0.4);
      patches = dice.chance(0.6);
      sim.nodes.forEach(node -> node.busy = dice.pick(List.of(0.0, 0.5, 1.0)));
    }
    var traffic = new Traffic(sim);
    traffic.stalls = dice.pick(List.of(0.0, 0.05, 0.2));
    traffic.cursors = dice.pick(List.of(0.0, 0.0, 0.05));
    traffic.micros = dice.chance(0.1) ? 1_000_000 : 100;
    var steering = new Steering(sim);
    traffic.start(dice.between(50, 300), () -> target(steering, dice.pick(shapes)));
    if (steers) {
      repeat(
          dice.spread(300, tails ? 8_000 : 2_000),
          () -> {
            Shape shape = dice.pick(shapes);
            steering.step(shape.name, shape.shards);
          });
    }
    repeat(dice.spread(tails ? 10 : 100, 1_000), () -> write(steering));
    List<Operation> operations = some(Operation.values());
    repeat(dice.spread(1_500, 10_000), () -> operate(dice.pick(operations)));
    if (sleeps && shapes.size() > onDemand.size()) {
      repeat(
          dice.spread(1_000, 20_000),
          () ->
              sim.client.order(
                  new Call.SetResidency(
                      shapes.getFirst().name, dice.pick(List.of(Residency.values())))));
    }
    List<Faults.Kind> kinds = some(Faults.Kind.values());
    repeat(dice.spread(400, 5_000), () -> faults.inject(dice.pick(kinds)));

    sim.clock.run(dice.spread(4_000, 40_000));

    healed = true;
    traffic.stop();
    faults.heal();
    sim.clock.repeat(() -> 500, sim.convergence::endDrains);
    if (steers) {
      sim.clock.repeat(() -> 500, steering::discardAll);
    }
    sim.clock.run(1_000);
    sim.convergence.require();
  }

  private void setUp() {
    sim.store.slow = dice.chance(0.5);
    for (int i = 0; i < nodeCount; i++) {
      sim.addNode(budgetBytes);
    }
    for (int i = dice.between(1, 2); i > 0; i--) {
      sim.addWorker().bytesPerSecond = Math.max(200 * MB, budgetBytes / 8);
    }
    sim.clock.run(300);
    int collections = dice.between(1, 3);
    for (int i = 0, all = collections + (sleeps ? dice.between(1, 7) : 0); i < all; i++) {
      int copies = dice.between(1, Math.min(nodeCount, 3));
      long bytes = (long) (fill * budgetBytes * nodeCount / collections / copies);
      // No shard takes more than an eighth of a node, so that a packing with room to spare exists.
      int shards = (int) Math.max(dice.between(1, 6), Math.ceilDiv(bytes, budgetBytes / 8));
      int bulkIds = shards * (int) Math.max(2, Math.ceilDiv(bytes / shards, budgetBytes / 40));
      shapes.add(new Shape("c" + (char) ('a' + i), shards, copies, bulkIds, bytes / bulkIds));
      Shape shape = shapes.getLast();
      if (sleeps && i >= collections - 1) {
        onDemand.add(shape);
      }
      sim.call(creation(shape));
      if (dice.chance(0.7)) {
        sim.client.load(shape.name, () -> sim.client.rows(unloaded(shape), shape.bulkBytes, false));
      }
    }
    sim.trace(
        "run",
        () -> nodeCount + " nodes of " + budgetBytes + " bytes, " + shapes + ", " + sim.settings);
  }

  private Call.Create creation(Shape shape) {
    return new Call.Create(
        Client.spec(shape.name, shape.shards, shape.copies)
            .withResidency(onDemand.contains(shape) ? Residency.ON_DEMAND : null),
        dice.chance(0.5) ? shape.bulkIds * shape.bulkBytes : 0);
  }

  private String target(Steering steering, Shape shape) {
    return steers ? steering.itOrADraft(shape.name) : shape.name;
  }

  private void write(Steering steering) {
    Shape shape = dice.pick(shapes);
    boolean bulk = dice.chance(tails ? 0.03 : 0.15);
    int first = bulk ? 0 : shape.bulkIds;
    int last = first + (bulk ? shape.bulkIds : 3 * shape.shards) - 1;
    long count = dice.spread(1, bulk ? 4 : last - first + 1);
    IntStream ids = IntStream.generate(() -> dice.between(first, last)).limit(count).distinct();
    String target = target(steering, shape);
    List<Row> rows = sim.client.rows(ids, bulk ? shape.bulkBytes : Row.BYTES, dice.chance(0.2));
    Client.Write write =
        sim.client.write(target, patches ? rows.stream().map(this::edited).toList() : rows);
    if (bulk && target.equals(shape.name)) {
      bulkWrites.add(new BulkWrite(shape, write, rows));
    }
  }

  /**
   * The ids for a collection's first load. Faults can hold that up until later writes have saved
   * many of them. It stays whole, but for as many of those as cannot be held twice.
   */
  private IntStream unloaded(Shape shape) {
    var saved = new TreeSet<Integer>();
    bulkWrites.stream()
        .filter(it -> it.shape.equals(shape) && it.write.change != 0)
        .sorted(Comparator.comparingLong(it -> it.write.change))
        .flatMap(it -> it.rows.stream())
        .forEach(
            row -> {
              if (row.kind() == Row.Kind.PUT) {
                saved.add(row.id());
              } else if (row.delete() && !patches) { // With revisions it may have been ignored.
                saved.remove(row.id());
              }
            });
    double spare = (PACKABLE - fill) * budgetBytes * nodeCount / shapes.size();
    Set<Integer> leftOut =
        saved.stream()
            .skip((long) (spare / shape.copies / shape.bulkBytes))
            .collect(Collectors.toSet());
    return IntStream.range(0, shape.bulkIds).filter(id -> !leftOut.contains(id));
  }

  /** Revisions rise with time, and stray so far that many come too late. */
  private Row edited(Row row) {
    Row.Kind kind = !row.delete() && dice.chance(0.5) ? Row.Kind.PATCH : row.kind();
    long revision = dice.chance(0.3) ? sim.clock.nowMs() + dice.between(1, 10_000) : 0;
    return Row.written(row.id(), row.count(), kind, row.write(), revision);
  }

  private void operate(Operation operation) {
    Shape shape = dice.pick(shapes);
    Client client = sim.client;
    switch (operation) {
      case REWRITE -> client.order(new Call.CompactAll(shape.name));
      case REINDEX -> {
        var settings = new IndexSettings.Text(dice.pick(List.of("standard", "english")));
        client.order(new Call.SetIndex(shape.name, Client.TEXT, settings));
      }
      case SET_COPIES ->
          client.order(new Call.SetCopies(shape.name, dice.between(1, shape.copies)));
      case DROP ->
          client.call(new Call.Drop(shape.name), _ -> client.order(creation(shape)), _ -> {});
      case ADD_NODE -> {
        if (sim.nodes.size() < nodeCount + 2) {
          sim.addNode(budgetBytes);
        }
      }
      case DRAIN -> client.order(new Call.Drain(dice.pick(sim.nodes).name, dice.chance(0.7)));
    }
  }

  private void repeat(long meanGapMs, Runnable action) {
    sim.repeatUntil(() -> healed, meanGapMs, action);
  }

  private <T> List<T> some(T[] all) {
    double share = dice.pick(List.of(0.15, 0.5, 1.0));
    List<T> chosen = Arrays.stream(all).filter(_ -> dice.chance(share)).toList();
    return chosen.isEmpty() ? List.of(dice.pick(List.of(all))) : chosen;
  }
}
