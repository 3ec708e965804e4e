package dev.tidemark.bench.chaos.load;

import dev.tidemark.bench.chaos.history.Event;
import dev.tidemark.bench.chaos.history.Rows;
import dev.tidemark.bench.conformance.Samples;
import dev.tidemark.bench.run.Clock;
import dev.tidemark.client.TidemarkClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** All the clients of a run. Searches go on throughout, and writes and operations go in rounds. */
public final class Clients implements AutoCloseable {
  /** Past both deadlines, so that the history shows by how much one was missed. */
  private static final Duration GIVE_UP = Duration.ofSeconds(200);

  private static final Duration POLL = Duration.ofMillis(250);
  private static final List<Integer> SHARDS = List.of(8, 16, 4, 32, 1, 8);
  private static final int GROWTH_ROWS = 250;
  private static final int STEWARDS = 3;
  private static final int ENGINE_VISITS_IN_AUDIT = 4;
  private static final Duration WAKE_LIMIT = Duration.ofMinutes(2);

  private final Front front;
  private final Watcher watcher;
  private final Reader reader;
  private final SplittableRandom dice;
  private final List<Shelf> shelves = new ArrayList<>();
  private final Map<Shelf, List<Producer>> writers = new LinkedHashMap<>();
  private final List<Racers> racers = new ArrayList<>();
  private final List<Steward> stewards = new ArrayList<>();
  private final TidemarkClient stewardsClient;
  private final Publisher publisher;
  private final Sleepers sleepers;
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final List<CompletableFuture<?>> round = new ArrayList<>();
  private final List<Throwable> bugs = new CopyOnWriteArrayList<>();
  private final AtomicInteger engineVisits = new AtomicInteger();
  private List<String> nodes = List.of();
  private volatile boolean auditing;
  private volatile boolean writing;
  private volatile boolean closed;

  public Clients(Front front, long seed, int collections, @Nullable Samples samples) {
    this.front = front;
    this.watcher = new Watcher(front);
    this.reader = new Reader(front);
    this.dice = new SplittableRandom(seed);
    this.sleepers = new Sleepers(seed);
    var racersDice = new SplittableRandom(~seed);
    for (int i = 0; i < collections; i++) {
      var shelf =
          new Shelf(
              "chaos-" + seed + "-" + i,
              SHARDS.get(i % SHARDS.size()),
              i % SHARDS.size() == 5 ? 3 : 2);
      shelves.add(shelf);
      if (samples != null && i % 2 == 0) {
        shelf.samples = samples;
        writers.put(
            shelf, List.of(new Pipeline(front, shelf, samples, dice.split(), () -> closed)));
        continue;
      }
      var own = new ArrayList<Producer>();
      for (int share = 0; share < Writer.SHARES; share++) {
        own.add(new Writer(front, shelf, share, dice.split(), () -> closed));
      }
      writers.put(shelf, own);
      racers.add(new Racers(front, shelf, racersDice.split(), () -> closed));
    }
    stewardsClient = TidemarkClient.builder(front.urls()).build();
    for (int i = 0; i < STEWARDS; i++) {
      String name = "chaos-" + seed + "-brief-" + i;
      stewards.add(new Steward(front, stewardsClient, name, racersDice.split(), () -> closed));
    }
    publisher =
        new Publisher(front, "chaos-" + seed + "-published", racersDice.split(), () -> closed);
  }

  public Watcher watcher() {
    return watcher;
  }

  /** Those that the cluster itself builds, and so can repair. */
  public List<String> builtCollections() {
    return shelves.stream().filter(it -> it.samples == null).map(shelf -> shelf.name).toList();
  }

  public List<String> collections() {
    return shelves.stream().map(shelf -> shelf.name).toList();
  }

  /** Makes the collections, and adds rows until the nodes are that full. Returns how full. */
  public double fill(double share) {
    create(shelves);
    long deadline = Clock.after(GIVE_UP.multipliedBy(3));
    for (int turn = 0; !Clock.isPast(deadline); turn++) {
      Optional<Event.Nodes> sample = watcher.nodes();
      boolean full = turn >= shelves.size() && sample.filter(it -> it.share() >= share).isPresent();
      if (full) {
        awaitRest(deadline);
        sample = watcher.nodes().filter(it -> it.share() >= share);
        if (sample.isPresent()) {
          nodes = sample.get().nodes().stream().map(Event.Node::id).toList();
          return sample.get().share();
        }
      }
      List<Shelf> growing = shelvesOfEmptiestCell();
      // Near the mark, one batch at a time, so as not to pass it by much.
      int batches = sample.filter(it -> it.share() < share - 0.1).isPresent() ? growing.size() : 1;
      for (int i = 0; i < batches; i++) {
        Shelf shelf = growing.get((turn + i) % growing.size());
        Producer writer = Objects.requireNonNull(writers.get(shelf)).getFirst();
        start(round, () -> writer.grow(GROWTH_ROWS));
      }
      awaitRound(deadline);
    }
    throw new IllegalStateException("the cluster did not fill to " + share + " of its memory");
  }

  /** Adds on-demand collections, which together need more memory than {@link #fill} has left. */
  public void addSleepers(double share) {
    sleepers.add(front, () -> closed);
    create(sleepers.shelves);
    long rows = shelves.stream().mapToLong(shelf -> (long) shelf.rows.get() * shelf.copies).sum();
    start(round, () -> sleepers.fill(rows * (1 - share) / share, GROWTH_ROWS));
    if (!awaitRound(Clock.after(GIVE_UP))) {
      throw new IllegalStateException("the on-demand collections did not take their rows");
    }
  }

  /** Cells hold different numbers of copies, so one would be full before the other is near it. */
  private List<Shelf> shelvesOfEmptiestCell() {
    List<String> cells = watcher.cellsByFill();
    return shelves.stream()
        .filter(shelf -> shelf.cell != null && cells.contains(shelf.cell))
        .min(Comparator.comparingInt(shelf -> cells.indexOf(shelf.cell)))
        .map(first -> shelves.stream().filter(it -> Objects.equals(it.cell, first.cell)).toList())
        .orElse(shelves);
  }

  private void create(List<Shelf> group) {
    group.forEach(shelf -> create(shelf, group.indexOf(shelf)));
  }

  private void create(Shelf shelf, int number) {
    var definition =
        new HashMap<String, Object>(
            Map.of("shards", shelf.shards, "copies", shelf.copies, "fields", Rows.FIELDS));
    if (shelf.samples != null) {
      definition.remove("fields");
      definition.putAll(
          Map.of("engine", Samples.ENGINE, "settings", shelf.samples.kind.settings()));
    }
    if (shelf.onDemand) {
      definition.put("residency", "on_demand");
      front.recorder().record(new Event.OnDemand(shelf.name));
    }
    // Only an even deal lets every cell fill.
    List<String> cells = watcher.cells();
    if (!cells.isEmpty()) {
      shelf.cell = cells.get(number % cells.size());
      definition.put("cell", shelf.cell);
    }
    if (!front.operate("PUT", shelf.path(), definition)
        || watcher.wholeStatus(shelf.name).filter(status -> status.saved() == 0).isEmpty()) {
      throw new IllegalStateException("cannot make a new, empty collection " + shelf.name);
    }
    front.recorder().record(new Event.Created(shelf.name, shelf.shards));
  }

  /** Starts that many visits a second, however slowly earlier ones are served. */
  public void startSearching(int rate) {
    SplittableRandom own = dice.split();
    run(
        () -> {
          for (long due = System.nanoTime(); !closed; due += 1_000_000_000L / rate) {
            Clock.sleep(Duration.ofNanos(Math.max(0, due - System.nanoTime())));
            // The earlier collections are the hotter ones.
            Shelf shelf = shelves.get(own.ints(2, 0, shelves.size()).min().orElseThrow());
            SplittableRandom visitor = own.split();
            run(() -> visit(shelf, visitor));
          }
        });
  }

  private void visit(Shelf shelf, SplittableRandom visitor) {
    if (shelf.samples == null) {
      reader.visit(shelf, visitor);
      return;
    }
    try {
      if (engineVisits.incrementAndGet() <= ENGINE_VISITS_IN_AUDIT || !auditing) {
        reader.visit(shelf, visitor);
      }
    } finally {
      engineVisits.decrementAndGet();
    }
  }

  /**
   * No search of an audit may be refused, although the visits go on. A user's engine may serve
   * fewer than they ask, and a node is then right to refuse some. So meanwhile it gets only a few
   * at a time, which cannot pile up.
   */
  private void audit() {
    auditing = true;
    while (engineVisits.get() > ENGINE_VISITS_IN_AUDIT) {
      Clock.sleep(Duration.ofMillis(20));
    }
    shelves.forEach(reader::audit);
    auditing = false;
    sleepers.audit(watcher, reader, WAKE_LIMIT);
  }

  /**
   * Starts the writers, the racers, the stewards, the publisher, the operator and the watching of
   * status.
   */
  public void startRound() {
    writing = true;
    writers.values().stream()
        .flatMap(List::stream)
        .forEach(writer -> start(round, () -> whileWriting(() -> writer.step(reader))));
    racers.forEach(each -> start(round, () -> whileWriting(() -> each.step(reader))));
    stewards.forEach(each -> start(round, () -> whileWriting(each::step)));
    start(round, () -> whileWriting(publisher::step));
    start(round, () -> whileWriting(publisher::view));
    if (!sleepers.shelves.isEmpty()) {
      start(round, () -> whileWriting(sleepers::write));
      start(round, () -> whileWriting(() -> sleepers.visit(watcher, reader)));
    }
    var operator =
        new Operator(
            front, shelves.stream().filter(it -> it.samples == null).toList(), nodes, dice.split());
    start(
        round,
        () -> {
          whileWriting(operator::step);
          operator.finish(() -> closed);
        });
    SplittableRandom own = dice.split();
    start(
        round,
        () ->
            whileWriting(
                () -> {
                  watcher.status(shelves.get(own.nextInt(shelves.size())));
                  watcher.nodes();
                  Clock.sleep(POLL);
                }));
  }

  /**
   * To be called once the faults are healed. Lets the batches under way finish, waits for the
   * cluster to settle, and reads everything. Returns whether it settled.
   */
  public boolean finishRound() {
    long healedUs = front.recorder().nowUs();
    long deadline = Clock.after(GIVE_UP);
    writing = false;
    boolean settled = awaitRound(deadline) && awaitRest(deadline);
    if (settled) {
      audit();
      stewards.forEach(Steward::look);
      publisher.view();
      watcher.nodes();
    }
    Set<String> names = allShelves().stream().map(shelf -> shelf.name).collect(Collectors.toSet());
    front.recorder().record(new Event.Calm(names, healedUs, front.recorder().nowUs()));
    return settled;
  }

  /** Whether a new batch is saved in the next three seconds, and every node is then up. */
  public boolean isSavingOnAllNodes() {
    Shelf shelf = shelves.getFirst();
    long before = watcher.status(shelf).map(Event.Status::saved).orElse(Long.MAX_VALUE);
    Clock.sleep(Duration.ofSeconds(3));
    return watcher.status(shelf).filter(status -> status.saved() > before).isPresent()
        && watcher.nodes().filter(Event.Nodes::areUp).isPresent();
  }

  private boolean awaitRound(long deadline) {
    while (!round.stream().allMatch(CompletableFuture::isDone) && !Clock.isPast(deadline)) {
      Clock.sleep(Duration.ofMillis(20));
    }
    if (!bugs.isEmpty()) {
      throw new IllegalStateException("a client failed: " + bugs.getFirst(), bugs.getFirst());
    }
    round.removeIf(CompletableFuture::isDone);
    return round.isEmpty();
  }

  /** Rest must last a second, because the planner may start a move just after it has settled. */
  private boolean awaitRest(long deadline) {
    List<Shelf> all = allShelves();
    for (int calmPolls = 0; calmPolls < 5; Clock.sleep(POLL)) {
      long resting =
          all.stream()
              .filter(
                  shelf ->
                      watcher
                          .status(shelf)
                          .filter(it -> it.settled() && it.hasArrived())
                          .isPresent())
              .count();
      boolean clean = watcher.nodes().filter(Event.Nodes::areClean).isPresent();
      calmPolls = clean && resting == all.size() ? calmPolls + 1 : 0;
      if (Clock.isPast(deadline)) {
        return false;
      }
    }
    return true;
  }

  private List<Shelf> allShelves() {
    return Stream.concat(shelves.stream(), sleepers.shelves.stream()).toList();
  }

  private void whileWriting(Runnable step) {
    while (writing && !closed) {
      step.run();
    }
  }

  private void start(List<CompletableFuture<?>> group, Runnable task) {
    var done = new CompletableFuture<Boolean>();
    group.add(done);
    run(
        () -> {
          try {
            task.run();
          } finally {
            done.complete(true);
          }
        });
  }

  private void run(Runnable task) {
    threads.execute(
        () -> {
          try {
            task.run();
          } catch (RuntimeException e) {
            bugs.add(e);
          }
        });
  }

  @Override
  public void close() {
    closed = true;
    threads.close();
    reader.close();
    stewardsClient.close();
  }
}
