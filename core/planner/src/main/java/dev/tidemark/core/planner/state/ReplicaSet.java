package dev.tidemark.core.planner.state;

import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.Placement;
import dev.tidemark.core.catalog.collection.Tail;
import dev.tidemark.core.catalog.collection.Waiting;
import dev.tidemark.core.planner.feed.Lengths;
import dev.tidemark.model.Change;
import dev.tidemark.model.Copy;
import dev.tidemark.model.DraftName;
import dev.tidemark.model.Served;
import dev.tidemark.model.ShardSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One collection: its state in the catalog, and its replicas as their nodes report them. */
public final class ReplicaSet {
  private final PlannerState planner;
  private final Map<String, ReplicaState> replicas = new LinkedHashMap<>();

  /** The values of {@link #replicas}, which every pass walks several times. */
  private List<ReplicaState> all = List.of();

  private final Map<Long, Long> savedAt = new HashMap<>();

  private final Lengths lengths;
  private final IgnoredLineCount ignoredLines = new IgnoredLineCount();

  private ShardSet allShards;
  private CollectionState state;
  private @Nullable Backlog backlog;

  private boolean dropped;
  private boolean retired;

  /** While it {@link #isWaking}, the last write that was saved before that. Otherwise -1. */
  private long wakesThrough = -1;

  /**
   * Whether the {@link Agenda} has it for this turn, for when its pace allows, and for the next
   * tick.
   */
  boolean awake;

  boolean paced;
  boolean awakeAtNextTick;

  /** Whether that tick has come, and its pass has not. */
  boolean ticked;

  /** When its last pass was, in which turn, and how many that turn has had. */
  long passedAt;

  long passedInTurn;
  int passes;
  private long touchedAt;

  /**
   * What waits for each of its records that binds what nodes are told, and is not yet committed.
   */
  private final Deque<List<Runnable>> uncommitted = new ArrayDeque<>(2);

  public ReplicaSet(PlannerState planner, String name) {
    this.planner = planner;
    state = planner.catalog().collection(name).orElseThrow();
    allShards = state.spec().allShards();
    lengths = planner.feeder().follow(state, planner.now());
    assignRoles();
    state.waiting().forEach(change -> savedAt.put(change.number(), planner.now()));
    beginWaking();
    awaitCommit();
  }

  /** The one way in which the collection's durable state changes. */
  public void record(CatalogRecord.OfCollection record) {
    Invariant.check(!retired, "a runtime that has gone decides nothing");
    if (record instanceof CatalogRecord.OfTail && !isDraft()) {
      recordOfTail(record);
    } else if (changesBase(record) && waitingEntries() > 0 && !state.tail().isCapped()) {
      setCeiling();
      apply(record);
      liftCeiling();
    } else {
      apply(record);
    }
  }

  /**
   * A base enters service at the current length, which its copies hold, and not at all that the log
   * has released. And an edition takes the place of the entries above that.
   */
  private static boolean changesBase(CatalogRecord record) {
    return record instanceof CatalogRecord.Promoted
        || record instanceof CatalogRecord.Skipped
        || record instanceof CatalogRecord.Published
        || record instanceof CatalogRecord.RolledBack;
  }

  /** Takes back the lengths above current. No leader has offered them, and none now can. */
  public void setCeiling() {
    apply(new CatalogRecord.CeilingSet(name(), served().length(), served().version()));
  }

  /** Has the log release entries as they come. A sleeper's stay until a pass skips them. */
  public void liftCeiling() {
    if (state.tail().isCapped() && !isAsleep()) {
      apply(new CatalogRecord.CeilingLifted(name()));
    }
  }

  private void apply(CatalogRecord.OfCollection record) {
    planner.garbage().note(this, record, now());
    planner.record(record);
    dropped = record instanceof CatalogRecord.Dropped;
    int shards = state.spec().shards();
    long lastChange = state.counters().change();
    CollectionState before = state;
    state = planner.catalog().collection(name()).orElse(state);
    if (!before.placement().hasCopiesOf(placement())
        || before.spec().copies() != state.spec().copies()) {
      assignRoles();
    }
    if (shards != state.spec().shards()) {
      allShards = state.spec().allShards();
      replicas
          .values()
          .forEach(
              each -> each.setActive(Placement.scaled(each.active(), shards, allShards.size())));
    }
    backlog = null;
    if (before.placement().following().isEmpty() != placement().following().isEmpty()) {
      beginWaking();
    }
    if (state.counters().seal() > lastChange
        || record instanceof CatalogRecord.Redefined
        || record instanceof CatalogRecord.RewriteOrdered) {
      touchedAt = now();
    }
    for (Waiting change : state.waiting().reversed()) {
      if (change.number() <= lastChange) {
        break;
      }
      savedAt.put(change.number(), now());
    }
    // A seal that has taken the place of some entries has waited as long as they have.
    savedAt.putAll(lengths.changed(state));
    if (dropped) {
      lengths.close();
    } else if (state.counters().version() > before.counters().version()
        && !state.tail().isEmpty()) {
      feedOnceCommitted();
    }
    if (binds(record)) {
      awaitCommit();
    }
    if (savedAt.size() > 2 * state.waiting().size()) {
      savedAt.keySet().retainAll(waitingNumbers());
    }
  }

  /** It changes no segment, file or copy, and comes thousands of times a second. */
  private void recordOfTail(CatalogRecord.OfCollection record) {
    planner.record(record);
    state = planner.catalog().collection(name()).orElseThrow();
    if (record instanceof CatalogRecord.Appended) {
      touchedAt = now();
      lengths.appended(state, now());
      feedOnceCommitted();
    }
  }

  private void feedOnceCommitted() {
    long change = state.counters().change();
    long version = state.counters().version();
    planner.output().afterCommit(() -> lengths.committed(change, version));
  }

  public Lengths lengths() {
    return lengths;
  }

  /** What is in service. The catalog says only what may be. */
  public Served served() {
    return lengths.current();
  }

  /** Its tail, with the length that is in service. */
  public Tail servedTail() {
    return state.tail().promoted(served().length(), served().version());
  }

  /** How many tail entries are not in service yet. */
  public int waitingEntries() {
    return lengths.waiting();
  }

  /** How long the oldest of those has waited. */
  public long tailLagMs() {
    return lengths.lagMs(now());
  }

  /**
   * Whether nodes may hear of a record only from the log. Loading admits nothing, so a seal and its
   * next go to them beside their entry. A failover may lose that one next, so each term leaves out
   * one number: see {@code verify/spec/early_load.pml}. Entries take numbers too, and so a next
   * waits for those before it.
   */
  private boolean binds(CatalogRecord.OfCollection record) {
    return switch (record) {
      case CatalogRecord.Saved saved -> !(saved.change() instanceof Change.Seal);
      case CatalogRecord.NextChosen _ -> lengths.hasUncommitted();
      case CatalogRecord.Retired _ -> false;
      default -> true;
    };
  }

  private void awaitCommit() {
    uncommitted.addLast(new ArrayList<>());
    planner.output().afterCommit(() -> uncommitted.removeFirst().forEach(Runnable::run));
  }

  /** Runs a task once the log has all that an assignment would now rest on. */
  public void whenCommitted(Runnable task) {
    if (uncommitted.isEmpty()) {
      task.run();
    } else {
      uncommitted.getLast().add(task);
    }
  }

  public IgnoredLineCount ignoredLines() {
    return ignoredLines;
  }

  public CollectionState state() {
    return state;
  }

  public Placement placement() {
    return state.placement();
  }

  /** Tells each replica its part in the placement, in one pass however many they are. */
  private void assignRoles() {
    Placement placement = placement();

    Map<String, List<Copy>> serving = byNode(placement.serving());
    Map<String, List<Copy>> askedOf = byNode(placement.asked(state.spec().copies()));
    Map<String, List<Copy>> moving = byNode(placement.moving());
    Map<String, List<Copy>> leaving = byNode(placement.leaving());
    placement.all().forEach(copy -> on(planner.node(copy.node())));
    replicas.forEach(
        (node, replica) -> {
          ShardSet served = Copy.shardsOf(serving.getOrDefault(node, List.of()));
          List<Copy> moves = moving.getOrDefault(node, List.of());
          replica.assume(
              new ReplicaState.Role(
                  served,
                  Copy.shardsOf(askedOf.getOrDefault(node, List.of())),
                  moves,
                  served.union(Copy.shardsOf(moves)),
                  leaving.containsKey(node)));
        });
  }

  private static Map<String, List<Copy>> byNode(List<Copy> copies) {
    return copies.stream().collect(Collectors.groupingBy(Copy::node));
  }

  public Backlog backlog() {
    if (backlog == null) {
      backlog = Backlog.of(state);
    }
    return backlog;
  }

  public Set<Long> waitingNumbers() {
    var numbers = new HashSet<Long>();
    state.waiting().forEach(change -> numbers.add(change.number()));
    return numbers;
  }

  /** How long a change has waited, as far as this planner knows. */
  public long waitedMs(Waiting change) {
    return now() - savedAt.getOrDefault(change.number(), now());
  }

  /** See {@link PlannerState#listenedMs}. */
  public long listenedMs() {
    return planner.listenedMs();
  }

  /** How long ago a user last wrote to it or ordered a rewrite, or this planner started. */
  public long untouchedMs() {
    return now() - touchedAt;
  }

  /** How long the oldest write that is not yet in service has waited. */
  public long lagMs() {
    if (isAsleep()) {
      return 0;
    }
    for (Waiting change : state.waiting()) {
      if (change instanceof Waiting.Seal) {
        return Math.max(waitedMs(change), tailLagMs());
      }
    }
    return tailLagMs();
  }

  public String name() {
    return state.spec().name();
  }

  public ShardSet allShards() {
    return allShards;
  }

  /**
   * Whether the cluster may rewrite its segments. It may not if its own pipeline does, while its
   * rows are all being replaced, or in a stage that has to vouch for a checkpoint's very files.
   */
  public boolean mayBeRewritten() {
    return !state().spec().opaque() && state().opening() == null && !DraftName.isFixedStage(name());
  }

  public boolean isDraft() {
    return state.draft() != null;
  }

  /** Whether it is on demand, or a draft of a collection that is. */
  public boolean maySleep() {
    return owner().spec().onDemand();
  }

  /** A draft sleeps and wakes with its collection. */
  public boolean isAsleep() {
    return placement().following().isEmpty() && owner().isAsleep();
  }

  private CollectionState owner() {
    return isDraft() ? planner.catalog().collection(DraftName.owner(name())).orElse(state) : state;
  }

  /** Whether it has been given copies after a sleep, and they cannot answer yet. */
  public boolean isWaking() {
    return wakesThrough >= 0;
  }

  /** The last write that was saved before it began to wake. */
  public long wakesThrough() {
    return wakesThrough;
  }

  public void woke() {
    wakesThrough = -1;
  }

  /** A new planner must assume a wake too. The changes that have slept were waiting for nobody. */
  private void beginWaking() {
    wakesThrough = maySleep() && !placement().following().isEmpty() ? state.counters().seal() : -1;
    if (isWaking()) {
      savedAt.replaceAll((_, _) -> now());
    }
  }

  /** Its collection is dormant from now on, or has another runtime. */
  public void retire() {
    retired = true;
    lengths.close();
  }

  /** Whether it is still its collection's. Queues may hold one that is not. */
  public boolean hasRuntime() {
    return !dropped && !retired;
  }

  public boolean isOnAgenda() {
    return isDue() || awakeAtNextTick;
  }

  public boolean isDropped() {
    return dropped;
  }

  /** The cluster's feature level. */
  public int level() {
    return planner.catalog().level();
  }

  public long now() {
    return planner.now();
  }

  /** Whether a pass is due in this turn, or as soon as its pace allows. */
  public boolean isDue() {
    return awake || paced;
  }

  public void wake() {
    planner.agenda().add(this);
  }

  /** For the steps of a seal, which come as often as anyone likes. See {@link Agenda#turn}. */
  public void wakeAtItsPace() {
    planner.agenda().addPaced(this);
  }

  /** For a step that waits on time rather than on an event. */
  public void wakeAtNextTick() {
    planner.agenda().addAtNextTick(this);
  }

  /** The list stays as it is when replicas come or go. */
  public List<ReplicaState> replicas() {
    return all;
  }

  /** The node's replica, which is made if it has none yet. */
  public ReplicaState on(NodeState node) {
    ReplicaState replica = replicas.get(node.id());
    if (replica == null) {
      replica = new ReplicaState(this, node);
      replicas.put(node.id(), replica);
      all = List.copyOf(replicas.values());
      node.add(replica);
    }
    return replica;
  }

  public ReplicaState of(Copy copy) {
    return Objects.requireNonNull(replicas.get(copy.node()), copy.node());
  }

  public Optional<ReplicaState> find(String node) {
    return Optional.ofNullable(replicas.get(node));
  }

  public void forget(ReplicaState replica) {
    replicas.remove(replica.node().id());
    all = List.copyOf(replicas.values());
    replica.node().remove(replica);
    replica.feed().close();
  }

  /** The in-sync set: the active copies that can serve current. */
  public List<Copy> inSync() {
    return active(ReplicaState::isInSync);
  }

  /** The in-sync set, and the followers that are about to join it. */
  public List<Copy> routable() {
    return active(ReplicaState::isRoutable);
  }

  public List<Copy> active() {
    return active((_, _) -> true);
  }

  /** The active copies that pass {@code test}. */
  public List<Copy> active(BiPredicate<ReplicaState, Copy> test) {
    var copies = new ArrayList<Copy>(all.size());
    for (ReplicaState replica : all) {
      for (Copy copy : replica.active()) {
        if (test.test(replica, copy)) {
          copies.add(copy);
        }
      }
    }
    return copies;
  }

  /**
   * Leaves out the copies on nodes that are stopping, wherever others have their shards in sync.
   */
  public List<Copy> withoutStopping(List<Copy> copies) {
    for (ReplicaState some : all) {
      if (some.node().isStopping()) {
        ShardSet elsewhere =
            Copy.shardsOf(
                active((replica, copy) -> !replica.node().isStopping() && replica.isInSync(copy)));
        return copies.stream()
            .filter(copy -> !of(copy).node().isStopping() || !elsewhere.containsAll(copy.shards()))
            .toList();
      }
    }
    return copies;
  }

  /** The shards that none of {@code copies} has. */
  public ShardSet missingFrom(List<Copy> copies) {
    return allShards.minus(Copy.shardsOf(copies));
  }

  /** Whether the active copies that pass {@code test} have every shard. It stops once they do. */
  public boolean isCoveredBy(BiPredicate<ReplicaState, Copy> test) {
    ShardSet missing = allShards;
    for (ReplicaState replica : all) {
      if (replica.activeShards().intersects(missing)) {
        missing = missing.minus(replica.shardsWhere(test));
        if (missing.isEmpty()) {
          return true;
        }
      }
    }
    return false;
  }

  public boolean isCoveredBy(List<Copy> copies) {
    return missingFrom(copies).isEmpty();
  }
}
