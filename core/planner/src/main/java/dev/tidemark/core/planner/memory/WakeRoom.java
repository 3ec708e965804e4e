package dev.tidemark.core.planner.memory;

import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.planner.state.NodeState;
import dev.tidemark.core.planner.state.PlannerState;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Copy;
import dev.tidemark.model.ShardSet;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps room on some nodes into which any one on-demand collection fits, so that whatever was
 * acknowledged can be woken. It lowers those nodes' lines for all that is kept. It is not idle
 * memory, since optional claims use it meanwhile.
 *
 * <p>The room grows with the write that needs it. It shrinks, and goes to the emptiest nodes, when
 * it is next planned. Each node's part is a step larger than its copy, for the deletes on either
 * side that may stay.
 */
public final class WakeRoom {
  private static final long PLAN_MS = 500;
  private static final int SORTED_PER_TICK = 1_000;

  /** Plans are this much further apart for each collection that the last one had to look at. */
  private static final long MS_PER_COLLECTION = 10;

  /** Bounds a plan's work where capacity has shrunk so far that many collections cannot fit. */
  private static final int MAX_AFTER_MISFIT = 64;

  private static final int STEPS_OF_DELETES = 3;

  /** Among collections of one kind, whole copies of the largest leave room for any other. */
  private record Kind(@Nullable String engine, int copies) {}

  private record Size(String name, Kind kind, long bytes) {
    static Size of(CollectionSpec spec, long bytes) {
      return new Size(spec.name(), new Kind(spec.engine(), spec.copies()), bytes);
    }
  }

  private static final Comparator<Size> LARGEST_FIRST =
      Comparator.comparingLong(Size::bytes).reversed().thenComparing(Size::name);

  private final PlannerState planner;
  private final Function<NodeState, Ledger> ledgers;
  private final Map<String, Size> sizes = new HashMap<>();
  private final Map<Kind, NavigableSet<Size>> byKind = new LinkedHashMap<>();

  /** Those that are in neither yet, and for each kind one that is, and is no smaller than they. */
  private final Deque<Size> unsorted = new ArrayDeque<>();

  private final Map<Kind, Size> standIns = new HashMap<>();

  /** The nodes that keep any of the room. */
  private final Set<Ledger> keeping = new LinkedHashSet<>();

  private final Set<String> misfits = new LinkedHashSet<>();
  private long planAt;

  WakeRoom(PlannerState planner, Function<NodeState, Ledger> ledgers) {
    this.planner = planner;
    this.ledgers = ledgers;
    long small = segmentCap();
    for (CollectionState state : planner.catalog().collections()) {
      if (state.spec().onDemand()) {
        inherit(state, small);
      }
    }
  }

  /**
   * Sorting 100,000 sizes was a third of a new planner's start, so small ones wait for the ticks.
   */
  private void inherit(CollectionState state, long small) {
    CollectionSpec spec = state.spec();
    boolean plain = state.waiting().isEmpty() && state.tail().isEmpty();
    Size size =
        Size.of(
            spec,
            plain
                ? state.current().all().charge() + Footprint.missingIndexRoom(state)
                : sizeOf(state));
    if (size.bytes() > small || sizes.size() < SORTED_PER_TICK) {
      add(size);
      return;
    }
    Size larger = standIns.get(size.kind());
    if (larger != null && larger.bytes() >= size.bytes()) {
      unsorted.add(size);
    } else {
      standIns.put(size.kind(), size);
      add(size);
    }
  }

  /** The catalog has each one's size now, unless a pass has given a better one. */
  private void sort(int count) {
    for (int left = count; left > 0 && !unsorted.isEmpty(); left--) {
      planner
          .catalog()
          .collection(unsorted.remove().name())
          .filter(state -> state.spec().onDemand() && !sizes.containsKey(state.spec().name()))
          .ifPresent(state -> add(Size.of(state.spec(), sizeOf(state))));
    }
  }

  private static long sizeOf(CollectionState state) {
    return Footprint.saved(state, state.spec().allShards()) + Footprint.missingIndexRoom(state);
  }

  private void add(Size size) {
    if (size.bytes() > 0) {
      sizes.put(size.name(), size);
      byKind.computeIfAbsent(size.kind(), _ -> new TreeSet<>(LARGEST_FIRST)).add(size);
    }
  }

  /** Whether a collection of this size could wake beside all that is kept. It changes nothing. */
  public boolean allows(Need need, Intake intake) {
    if (isCovered(need)) {
      return true;
    }
    List<Ledger> nodes = nodesFor(need.spec());
    ToLongFunction<Ledger> room =
        node -> room(node, need) + (intake == Intake.ROWS ? 0 : node.step() / 2);
    return !need.promise(need.copiesOn(nodes), nodes, room).isEmpty();
  }

  /** Whether it could wake at all, on the nodes that are up or may be back soon. */
  public boolean hasRoomForOneCopy(Need need) {
    return hasRoomFor(1, need, _ -> 0);
  }

  /** Whether a collection that grows so could wake afterwards, or cannot now either. */
  boolean keepsLastCopy(Need before, Need after) {
    return hasRoomForOneCopy(after) || !hasRoomForOneCopy(before);
  }

  /** A wake lacks room. The nodes where deletes have taken some of it are to compact them away. */
  public void reclaim() {
    keeping.stream()
        .filter(node -> node.room(Ledger.Line.ROWS, 0) < 0)
        .forEach(Ledger::refusedDeletes);
  }

  /** Whether so many copies could wake, once each node has {@code freed} some of what it keeps. */
  public boolean hasRoomFor(int copies, Need need, ToLongFunction<Ledger> freed) {
    List<Ledger> nodes = upOrSoonBack(need.spec());
    return !need.promise(
            Math.min(copies, nodes.size()),
            nodes,
            node -> node.roomToWake(need.largestSegment()) + freed.applyAsLong(node))
        .isEmpty();
  }

  /** Takes in an on-demand collection's size, and keeps the room for it as far as there is any. */
  public void keep(Need toWake) {
    Need need = toWake.plus(_ -> toWake.toRewrite(), 0);
    if (note(need.spec(), need.whole()) && !isCovered(need)) {
      reserveWhatThereIs(need);
    }
  }

  /** For a collection that is dropped, or no longer on demand. */
  public void forget(String name) {
    if (!unsorted.isEmpty() && standIns.containsValue(sizes.get(name))) {
      sort(unsorted.size());
    }
    Size old = sizes.remove(name);
    if (old != null) {
      Objects.requireNonNull(byKind.get(old.kind())).remove(old);
    }
  }

  /** Says whether it has grown. */
  private boolean note(CollectionSpec spec, long bytes) {
    Size size = Size.of(spec, bytes);
    Size old = sizes.get(spec.name());
    if (size.equals(old)) {
      return false;
    }
    forget(spec.name());
    add(size);
    return bytes > (old == null || !old.kind().equals(size.kind()) ? 0 : old.bytes());
  }

  void tick() {
    sort(SORTED_PER_TICK);
    if (planner.now() >= planAt) {
      plan();
    }
  }

  /**
   * Works the room out afresh, as far as it can out of the way of writes that stay in memory. If
   * some collection no longer fits, as after the loss of a node, no node gives up what it kept, so
   * that the collection fits again when the capacity is back.
   */
  public void plan() {
    var before = new LinkedHashMap<Ledger, Long>();
    keeping.forEach(node -> before.put(node, node.wakeRoom()));
    planAt = planner.now() + PLAN_MS;
    if (leftToWriters()
            .noneMatch(left -> planBy(need -> reserve(need, nodesFor(need.spec()), 0, left)))
        && !planBy(this::reserveWhatThereIs)) {
      before.forEach((node, bytes) -> raise(node, bytes, 0));
    }
  }

  /**
   * What each node should keep for writers, best first: its refused write with some headroom, that
   * write alone, or an even share of all refused writes, whose shards can then move.
   */
  private Stream<ToLongFunction<Ledger>> leftToWriters() {
    double share =
        planner.nodes().stream()
            .filter(this::counts)
            .map(ledgers)
            .mapToLong(Ledger::refusedBytes)
            .average()
            .orElse(0);
    return Stream.of(
        node -> node.refusedBytes() + 2 * node.step(), Ledger::refusedBytes, _ -> (long) share);
  }

  /** Says whether every collection has its room. */
  private boolean planBy(Predicate<Need> reserve) {
    keeping.forEach(Ledger::releaseWakeRoom);
    keeping.clear();
    misfits.clear();
    int afterMisfit = 0;
    for (NavigableSet<Size> ofKind : byKind.values()) {
      for (Size size : ofKind) {
        planAt += MS_PER_COLLECTION;
        Need need = needOf(size);
        if (!isCovered(need) && !reserve.test(need)) {
          misfits.add(size.name());
        }
        if (isCovered(new Need(need.spec(), _ -> size.bytes(), largestPossible(need)))
            || (!misfits.isEmpty() && ++afterMisfit > MAX_AFTER_MISFIT)) {
          break;
        }
      }
    }
    return misfits.isEmpty();
  }

  /**
   * Whether a node that is draining must stay, since it keeps some of the room, or a node that was
   * to take that over is down.
   */
  public boolean holdsUpDrainOf(NodeState node) {
    return node.isDraining()
        && (ledgers.apply(node).wakeRoom() > 0
            || keeping.stream().map(Ledger::node).anyMatch(it -> counts(it) && !it.isLive()));
  }

  /** The largest few that the last plan had no room for. */
  public List<String> misfits() {
    return List.copyOf(misfits);
  }

  /** An engine's own file may be all of a smaller collection. Ours are cut to fit any slot. */
  private static long largestPossible(Need need) {
    return need.spec().opaque() ? need.whole() : need.largestSegment();
  }

  /** What the catalog alone does not show, such as the rows of patches, may be in any shard. */
  private Need needOf(Size size) {
    CollectionState state = planner.catalog().collection(size.name()).orElseThrow();
    ShardSet all = state.spec().allShards();
    long unlisted = Math.max(0, size.bytes() - Footprint.saved(state, all));
    return new Need(
        state.spec(),
        shards -> Footprint.saved(state, shards) + unlisted,
        Footprint.largestSaved(state),
        Footprint.missingIndexRoom(state));
  }

  private boolean isCovered(Need need) {
    List<Ledger> nodes =
        keeping.stream()
            .filter(it -> counts(it.node()) && it.node().info().canServe(need.spec()))
            .toList();
    int copies =
        need.copiesOn(nodes.size() >= need.spec().copies() ? nodes : nodesFor(need.spec()));
    ToLongFunction<Ledger> kept =
        node -> room(node, need) - Math.max(0, node.room(Ledger.Line.ROWS, 0));
    return !need.promise(copies, nodes, kept).isEmpty();
  }

  /**
   * Deletes on both sides may have taken a full collection a little past its room, and capacity may
   * have shrunk. A new planner would otherwise give all of that room away ({@code SleepTest}).
   *
   * <p>A draining node keeps what the others have no room for, which holds its drain up, however
   * long it has been down. It was otherwise called safe to stop, and took a sleeper's room with it
   * ({@code WakeRoomTest}).
   */
  private boolean reserveWhatThereIs(Need need) {
    List<Ledger> all = nodesWhere(need.spec(), _ -> true);
    List<Ledger> staying = nodesFor(need.spec());
    List<Ledger> present = upOrSoonBack(need.spec());
    boolean drains = all.stream().anyMatch(it -> it.node().isDraining() && !staying.contains(it));
    for (int fewer = 0; fewer < need.spec().copies(); fewer++) {
      // Room that deletes would have to give back first is no reason to let a node go.
      if (reserveTightly(need, staying, fewer, drains ? 1 : STEPS_OF_DELETES)) {
        return fewer == 0;
      } else if (drains
          && reserveTightly(need, all, fewer, STEPS_OF_DELETES)
          && reserveTightly(need, present, fewer, STEPS_OF_DELETES)) {
        break;
      }
    }
    return false;
  }

  private boolean reserveTightly(Need need, List<Ledger> nodes, int fewer, int steps) {
    long own = HeldSynonyms.weigh(need.spec().synonyms()) + need.toRewrite();
    return reserve(need, nodes, fewer, _ -> 0)
        || reserve(need, nodes, fewer, node -> -steps * node.step() - node.overlookable() - own);
  }

  /** Keeps room for all but {@code fewer} copies, as if each node held so much more for writers. */
  private boolean reserve(
      Need need, List<Ledger> among, int fewer, ToLongFunction<Ledger> toWriters) {
    List<Ledger> nodes =
        among.stream().sorted(Comparator.comparingLong(node -> -node.roomToPromise(0))).toList();
    List<Copy> copies =
        need.promise(
            Math.max(0, need.copiesOn(nodes) - fewer),
            nodes,
            node -> room(node, need) - toWriters.applyAsLong(node));
    for (Copy copy : copies) {
      Ledger node = ledgers.apply(planner.node(copy.node()));
      raise(
          node,
          need.of(copy.shards()) + node.roomToPromise(0) - room(node, need),
          HeldSynonyms.weigh(need.spec().synonyms()));
    }
    return !copies.isEmpty();
  }

  private void raise(Ledger node, long bytes, long ownSynonyms) {
    node.keepWakeRoom(bytes, ownSynonyms);
    keeping.add(node);
  }

  private static long room(Ledger node, Need need) {
    return node.roomToPromise(need.largestSegment()) - node.step();
  }

  /** The nodes that are expected to stay, or all that could serve it if none is. */
  private List<Ledger> nodesFor(CollectionSpec spec) {
    List<Ledger> staying = nodesWhere(spec, this::counts);
    return staying.isEmpty() ? nodesWhere(spec, _ -> true) : staying;
  }

  private List<Ledger> upOrSoonBack(CollectionSpec spec) {
    return nodesWhere(spec, this::isUpOrSoonBack);
  }

  private List<Ledger> nodesWhere(CollectionSpec spec, Predicate<NodeState> test) {
    return planner.nodes().stream()
        .filter(node -> test.test(node) && node.info().canServe(spec))
        .map(ledgers)
        .toList();
  }

  private boolean isUpOrSoonBack(NodeState node) {
    return node.downMs(planner.now()) < planner.settings().replaceAfterMs();
  }

  private boolean counts(NodeState node) {
    return !node.isDraining() && isUpOrSoonBack(node);
  }

  /** The largest segment that enlarges no node's slot, wherever its collection wakes. */
  public long segmentCap() {
    long cap = Long.MAX_VALUE;
    for (NodeState node : planner.nodes()) {
      cap = Math.min(cap, ledgers.apply(node).step());
    }
    return cap;
  }
}
