package dev.tidemark.core.planner.placement;

import dev.tidemark.core.planner.memory.Ledger;
import dev.tidemark.core.planner.memory.Ledgers;
import dev.tidemark.core.planner.memory.Need;
import dev.tidemark.core.planner.memory.Shortage;
import dev.tidemark.core.planner.runtime.CollectionRuntime;
import dev.tidemark.core.planner.runtime.Runtimes;
import dev.tidemark.core.planner.state.Adviser;
import dev.tidemark.core.planner.state.NodeState;
import dev.tidemark.core.planner.state.PlannerState;
import dev.tidemark.core.planner.state.ReplicaSet;
import dev.tidemark.core.planner.state.ReplicaState;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Copy;
import dev.tidemark.model.ShardSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Placement's part on the promoting thread. It searches for nothing: it tells the {@link
 * PlacementAdviser} what has changed, and records those of its proposals that still hold.
 */
public final class Allocator {
  /** How long compaction and other moves get to help a stuck node, before it gives up copies. */
  static final long STUCK_MS = 3_000;

  /** How long a copy waits for other moves to make room for it. */
  private static final long CRAMPED_MS = 2 * STUCK_MS;

  /** A briefing ends once it has so many replicas, so that making one is a short step. */
  private static final int MAX_BRIEFED = 256;

  /** Room is made and kept for a restore for this long after it was last refused. */
  private static final long ARRIVAL_MS = 60_000;

  /** A collection that is to be restored, and what its copies need on each of their nodes. */
  record Arrival(List<Copy> way, Map<String, Long> bytes) {}

  private final PlannerState planner;
  private final Runtimes runtimes;
  private final Ledgers ledgers;
  private final Handover handover;
  private final Adviser adviser;

  /** Only the adviser's thread may touch it. */
  private final PlacementAdviser placement;

  private final SequencedSet<CollectionRuntime> changed = new LinkedHashSet<>();
  private final List<String> dropped = new ArrayList<>();
  private final Map<String, Advice.Verdict> verdicts = new HashMap<>();
  private Set<String> open = Set.of();
  private Map<String, Long> lackToDrain = Map.of();

  /** See {@link Briefing#written}. */
  private Map<String, Long> written = new HashMap<>();

  private @Nullable Arrival arrival;
  private long arrivalUntil;
  private boolean due;

  /** How many collections the adviser must yet hear of before it searches, or -1 between rounds. */
  private int untold = -1;

  public Allocator(PlannerState planner, Runtimes runtimes, Ledgers ledgers, Adviser adviser) {
    this.planner = planner;
    this.runtimes = runtimes;
    this.ledgers = ledgers;
    this.adviser = adviser;
    handover = new Handover(planner, runtimes, ledgers, new AbsentCopies());
    placement = new PlacementAdviser(planner.settings().replaceAfterMs());
    runtimes.withoutDrafts().forEach(changed::add);
  }

  /** Has a collection looked at without waiting for a tick, since a caller waits for it. */
  public void hurry(CollectionRuntime runtime) {
    changed.addFirst(runtime);
    due = true;
  }

  public void forget(CollectionRuntime runtime) {
    changed.remove(runtime);
    handover.absent().forget(runtime.replicas());
    dropped.add(runtime.name());
    verdicts.remove(runtime.name());
  }

  /** To be called after each pass of the collection. */
  public void advance(CollectionRuntime runtime) {
    handover.advance(runtime);
    if (!runtime.replicas().isDraft()) {
      changed.add(runtime);
    }
  }

  /** A small write was saved, which takes about so much on one copy. */
  public void wrote(CollectionRuntime runtime, long bytes) {
    written.merge(runtime.name(), bytes, Long::sum);
  }

  public void tick() {
    due = true;
  }

  /** Briefs the adviser if that is due, and says whether it was. */
  public boolean consult() {
    if (!due || !adviser.isIdle()) {
      return false;
    }
    var views = new ArrayList<Briefing.CollectionView>();
    for (int replicas = 0; !changed.isEmpty() && replicas < MAX_BRIEFED; ) {
      CollectionRuntime runtime = changed.removeFirst();
      replicas += Math.max(1, runtime.replicas().replicas().size());
      if (runtime.state().isAsleep()) {
        forget(runtime); // It is placed by its wake.
      } else {
        views.add(view(runtime));
      }
    }
    // Busy collections could keep changing for ever, so a search waits only for those that had
    // changed when its first briefing was made.
    untold =
        Math.min(untold < 0 ? changed.size() : Math.max(0, untold - views.size()), changed.size());
    boolean whole = untold == 0;
    untold = whole ? -1 : untold;
    due = !whole;
    Map<String, Long> awaited = arrival().map(Arrival::bytes).orElse(Map.of());
    var briefing =
        new Briefing(planner.now(), nodeViews(awaited), views, List.copyOf(dropped), written);
    dropped.clear();
    written = new HashMap<>();
    adviser.ask(() -> placement.advise(briefing, whole), this::take);
    return true;
  }

  Briefing briefingOfNodes() {
    return new Briefing(planner.now(), nodeViews(Map.of()), List.of(), List.of(), Map.of());
  }

  /** Has shards move as if a restore had been given its room. It takes the place of any other. */
  void await(Arrival refused) {
    arrival = refused;
    arrivalUntil = planner.now() + ARRIVAL_MS;
  }

  Optional<Arrival> arrival() {
    return Optional.ofNullable(arrival).filter(_ -> planner.now() < arrivalUntil);
  }

  void place(CollectionRuntime runtime, List<Copy> copies) {
    arrival = null;
    handover.begin(runtime, copies);
    hurry(runtime);
  }

  private List<Briefing.NodeView> nodeViews(Map<String, Long> awaited) {
    return planner.nodes().stream()
        .map(node -> view(node, awaited.getOrDefault(node.id(), 0L)))
        .toList();
  }

  private Briefing.NodeView view(NodeState node, long awaited) {
    Ledger ledger = ledgers.of(node);
    return new Briefing.NodeView(
        node.info(),
        node.presence(),
        node.isDraining(),
        node.downMs(planner.now()),
        handover.isLost(node),
        ledger.line(Ledger.Line.ROWS, 0),
        ledger.line(Ledger.Line.USUAL_SLOT, 0) - ledger.step() - ledger.wakeRoom(),
        ledger.comfortable() - ledger.wakeRoom(),
        ledger.step(),
        ledger.total().firm(),
        ledger.lacking(),
        awaited,
        ledger.stuckMs() >= STUCK_MS && ledger.isCornered(),
        node.heat(),
        node.load(),
        ledger.wakeRoom());
  }

  private Briefing.CollectionView view(CollectionRuntime runtime) {
    ReplicaSet collection = runtime.replicas();
    var troubles = new HashMap<Copy, Briefing.Trouble>();
    for (Copy copy : collection.placement().following()) {
      ReplicaState replica = collection.of(copy);
      Shortage shortage = runtime.admission().shortageOf(copy);
      if (shortage != null
          && shortage.lasting()
          && ((shortage.isOptional() && ledgers.of(replica.node()).onDemand().isEmpty())
              || shortage.waitedMs() >= CRAMPED_MS)) {
        troubles.put(copy, Briefing.Trouble.CRAMPED);
      } else if (replica.isStalled()) {
        boolean failing = replica.stalledMs() >= planner.settings().replaceAfterMs();
        troubles.put(copy, failing ? Briefing.Trouble.FAILING : Briefing.Trouble.STALLED);
      }
    }
    return new Briefing.CollectionView(
        collection.state(),
        collection.active(),
        collection.routable(),
        troubles,
        runtime.footprint().expected(collection.allShards()),
        runtime.writes().demand(),
        runtime.reservations().unbuiltPatches().bytesPerShard());
  }

  private void take(@Nullable Advice advice) {
    if (advice == null) {
      // The adviser failed, perhaps with moves of its own that nobody has heard of.
      runtimes.withoutDrafts().forEach(changed::add);
      return;
    }
    open = advice.open();
    lackToDrain = advice.lackToDrain();
    due |= advice.more();
    advice.verdicts().forEach(this::take);
    for (Advice.Proposal proposal : advice.proposals()) {
      runtimes
          .find(proposal.spec().name())
          .ifPresent(
              runtime -> {
                changed.addFirst(runtime);
                if (stillHolds(runtime, proposal)) {
                  handover.begin(runtime, proposal.assignments());
                }
              });
    }
  }

  private boolean stillHolds(CollectionRuntime runtime, Advice.Proposal proposal) {
    CollectionSpec spec = runtime.state().spec();
    return spec.id() == proposal.spec().id()
        && spec.shards() == proposal.spec().shards()
        && spec.copies() == proposal.spec().copies()
        && runtime.replicas().placement().serving().equals(proposal.before())
        && proposal.assignments().stream()
            .allMatch(copy -> fits(runtime, copy, proposal.overdraws()));
  }

  private boolean fits(CollectionRuntime runtime, Copy copy, boolean overdraws) {
    ReplicaSet collection = runtime.replicas();
    ShardSet served = collection.placement().servedBy(copy.node());
    NodeState node = planner.findNode(copy.node()).orElse(null);
    if (served.containsAll(copy.shards())) {
      return true;
    } else if (node == null || !node.isLive()) {
      return false;
    }
    ShardSet has =
        collection.find(copy.node()).map(ReplicaState::activeShards).orElse(served).union(served);
    long bytes =
        runtime.footprint().saved(has.union(copy.shards())) - runtime.footprint().saved(has);
    Ledger ledger = ledgers.of(node);
    if (collection.maySleep()) {
      Need need = runtime.footprint().toWake();
      ShardSet placed = collection.find(copy.node()).map(ReplicaState::placedShards).orElse(has);
      return need.of(placed.union(copy.shards()))
          <= Math.max(0, ledger.roomToWake(need.largestSegment()));
    }
    return overdraws
        || bytes == 0
        || bytes <= ledger.line(Ledger.Line.ROWS, 0) - ledger.total().firm();
  }

  private void take(String name, Advice.Verdict verdict) {
    if (!dropped.contains(name)) {
      CollectionRuntime runtime = runtimes.get(name);
      if (!verdict.equals(verdict(runtime))) {
        runtime.replicas().wake(); // Its status has changed.
      }
      verdicts.put(name, verdict);
      runtime.compaction().part(verdict.toPart());
    }
  }

  private Advice.Verdict verdict(CollectionRuntime runtime) {
    int copies = runtime.state().spec().copies();
    Advice.Verdict last = verdicts.get(runtime.name());
    return last != null && last.askedCopies() == copies
        ? last
        : new Advice.Verdict(copies, copies, false, List.of(), List.of());
  }

  public int wantedCopies(CollectionRuntime runtime) {
    return verdict(runtime).wantedCopies();
  }

  /** Whether the adviser found nothing that could be done for it, with the nodes that are open. */
  public boolean isUnhelped(CollectionRuntime runtime) {
    return verdict(runtime).unhelped()
        && planner.nodes().stream().allMatch(node -> !node.isOpen() || open.contains(node.id()));
  }

  public List<Crowding> crowding(CollectionRuntime runtime) {
    return verdict(runtime).crowding();
  }

  /** How many bytes the other nodes lack to take all of a draining node's copies, or 0. */
  public long lackToDrain(NodeState node) {
    return lackToDrain.getOrDefault(node.id(), 0L);
  }
}
