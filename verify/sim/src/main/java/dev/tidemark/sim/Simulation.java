package dev.tidemark.sim;

import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.planner.state.PlannerSettings;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.model.NodeInfo;
import dev.tidemark.model.status.CollectionStatus;
import dev.tidemark.model.status.NodeStatus;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One simulated cluster: three coordinators, a client, and the nodes and workers that are added.
 */
final class Simulation {
  final Clock clock = new Clock();

  final SimEngine engine = new SimEngine();
  final List<SimCoordinator> coordinators = new ArrayList<>();
  final List<SimNode> nodes = new ArrayList<>();
  final List<SimWorker> workers = new ArrayList<>();
  final Map<String, Peer> peers = new LinkedHashMap<>();
  final Dice dice;
  final PlannerSettings settings;
  final Network network;
  final Log log;
  final SimStore store;
  final History history;
  boolean sendsHints;
  final LengthCheck lengths = new LengthCheck(this);
  final LoadCheck loads = new LoadCheck(this);
  final BarrierCheck barrier;
  final Convergence convergence;
  final Client client;
  final CommandCheck commands = new CommandCheck(this);

  /** Is given a line for everything that happens. */
  @Nullable Consumer<String> tracer;

  /** After a restore, the log does not follow from what {@link #history} has read of it. */
  boolean restored;

  Costs costs = Costs.FREE;
  Tally tally = new Tally();
  private long lastId;

  Simulation(Dice dice, PlannerSettings settings) {
    this.dice = dice;
    this.settings = settings;
    network = new Network(this);
    log = new Log(this);
    store = new SimStore(this);
    history = new History(this);
    barrier = new BarrierCheck(this);
    convergence = new Convergence(this);
    client = new Client(this);
    for (int i = 1; i <= 3; i++) {
      coordinators.add(new SimCoordinator(this, "c" + i));
      coordinators.getLast().start();
    }
    join(client);
  }

  SimNode addNode(long budgetBytes) {
    return addNode(budgetBytes, "n" + (nodes.size() + 1), "zone" + nodes.size() % 3);
  }

  SimNode addNode(long budgetBytes, String machine, String zone) {
    String id = "n" + (nodes.size() + 1);
    var info = new NodeInfo(id, id, id, machine, zone, budgetBytes, 8);
    nodes.add(new SimNode(this, info));
    return join(nodes.getLast());
  }

  SimWorker addWorker() {
    workers.add(new SimWorker(this, "w" + (workers.size() + 1)));
    return join(workers.getLast());
  }

  <P extends Peer> P join(P peer) {
    peers.put(peer.name, peer);
    peer.start();
    return peer;
  }

  SimNode node(String name) {
    return (SimNode) Objects.requireNonNull(peers.get(name), name);
  }

  SimCoordinator coordinator(String name) {
    return coordinators.stream().filter(one -> one.name.equals(name)).findFirst().orElseThrow();
  }

  /** Every process but the client. */
  List<SimProcess> servers() {
    var all = new ArrayList<SimProcess>(coordinators);
    all.addAll(nodes);
    all.addAll(workers);
    return all;
  }

  /** The collection as the log has it. */
  CollectionState state(String collection) {
    return log.catalog.collection(collection).orElseThrow();
  }

  /** Starts counting afresh. */
  Tally resetTally() {
    tally = new Tally();
    return tally;
  }

  /** Runs an action at random gaps of this mean. */
  void repeatUntil(BooleanSupplier over, long meanGapMs, Runnable action) {
    clock.repeat(
        () -> dice.between(0, (int) (2 * meanGapMs)),
        () -> {
          if (!over.getAsBoolean()) {
            action.run();
          }
          return !over.getAsBoolean();
        });
  }

  long nextId() {
    return ++lastId;
  }

  /**
   * Runs until nothing is awaited, and returns how long that took.
   *
   * @param awaited says what is still to happen, or null for nothing
   */
  long await(long limitMs, Supplier<@Nullable String> awaited) {
    long startMs = clock.nowMs();
    for (String what = awaited.get(); what != null; what = awaited.get()) {
      long waitedMs = clock.nowMs() - startMs;
      if (waitedMs >= limitMs) {
        throw new Violation(Violation.Kind.DEADLINE, "waited " + limitMs + " ms for " + what);
      }
      clock.run(Math.min(limitMs - waitedMs, Math.clamp(waitedMs / 8, 1, 500)));
    }
    return clock.nowMs() - startMs;
  }

  /** Makes a call as the operator, and runs until it is answered. */
  <R> R call(Call<R> call) {
    var replies = new ArrayList<R>();
    client.call(
        call,
        replies::add,
        why -> {
          throw why;
        });
    await(30_000, () -> replies.isEmpty() ? "an answer to " + call : null);
    return replies.getFirst();
  }

  /** What the planner says of every node, and of every collection that is not settled. */
  List<String> explain() {
    var lines = new ArrayList<String>();
    for (NodeStatus node : call(new Call.ListNodes()).nodes()) {
      lines.add("explain: " + node);
    }
    for (CollectionState state : List.copyOf(log.catalog.collections())) {
      CollectionStatus status = call(new Call.Status(state.spec().name()));
      lines.add(
          "explain: %s is %s at %s, next %s, %d bytes in %d segments, %d changes waiting, on %s"
              .formatted(
                  status.name(),
                  status.state(),
                  status.current(),
                  status.next(),
                  status.bytes(),
                  status.segments(),
                  state.waiting().size(),
                  status.placement()));
      status
          .waits()
          .forEach(wait -> lines.add("explain:   " + wait.cause() + " " + wait.message()));
    }
    return lines;
  }

  void trace(String who, Supplier<String> what) {
    if (tracer != null) {
      tracer.accept(String.format(Locale.ROOT, "%7d %s %s", clock.nowMs(), who, what.get()));
    }
  }

  void traceMessage(String from, String to, Object message) {
    if (tracer != null && !isHeartbeat(message)) {
      trace(from, () -> "> " + to + " " + message);
    }
  }

  private static boolean isHeartbeat(Object message) {
    return switch (message) {
      case ToPeer.Command c ->
          c.sequence() > 0
              && c.assignments().isEmpty()
              && c.released().isEmpty()
              && c.restore().isEmpty();
      case FromPeer.Report r -> r.sequence() > 0 && r.holdings().isEmpty() && r.emptied().isEmpty();
      case FromPeer.WorkerBeat _, ToPeer.Leading _ -> true;
      default -> false;
    };
  }
}
