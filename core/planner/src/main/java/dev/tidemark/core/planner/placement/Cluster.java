package dev.tidemark.core.planner.placement;

import dev.tidemark.core.planner.memory.Demand;
import dev.tidemark.model.Copy;
import dev.tidemark.model.ShardSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * The adviser's own picture of the cell. Each briefing brings it up to date, and each move that is
 * proposed changes it at once, so that the next search counts on that move.
 */
final class Cluster {
  /** A search weighs only the emptiest few nodes, so its effort does not grow with the cell. */
  private static final int TARGETS_PER_ZONE = 8;

  private static final long FEED_REVIEW_MS = 2_000;

  private final Map<String, NodePlan> nodes = new LinkedHashMap<>();
  private final Map<String, CollectionPlan> collections = new HashMap<>();
  private final Map<Domain, Integer> domains = new EnumMap<>(Domain.class);
  private final List<Advice.Proposal> proposals = new ArrayList<>();
  private final long replaceAfterMs;

  /** Until when a node gets no optional copy, since it failed to load one. */
  private final Map<NodePlan, Long> failedUntil = new HashMap<>();

  /** Until when the room that comes free on a node is meant for a shard that fits nowhere else. */
  private final Map<NodePlan, Long> clearedUntil = new HashMap<>();

  /** Until when no missing copy takes that room, as the shard's own node can rewrite nothing. */
  private final Map<NodePlan, Long> keptUntil = new HashMap<>();

  /** The nodes that are half way through a swap. */
  private final Set<NodePlan> trading = new HashSet<>();

  /** The collections that have room kept for their writes, and when that was last worked out. */
  private final SequencedMap<CollectionPlan, Long> fedAt = new LinkedHashMap<>();

  /** What the open nodes have for copies that can wait, or -1 if that may have changed. */
  private long openRoom = -1;

  private boolean outage;
  private long now;

  Cluster(long replaceAfterMs) {
    this.replaceAfterMs = replaceAfterMs;
  }

  /** Returns the collections that the briefing names. */
  List<CollectionPlan> update(Briefing briefing, Consumer<CollectionPlan> dropped) {
    now = briefing.now();
    proposals.clear();
    openRoom = -1;
    failedUntil.values().removeIf(until -> until < now);
    clearedUntil.values().removeIf(until -> until < now);
    keptUntil.values().removeIf(until -> until < now);
    var known = new HashSet<String>();
    for (Briefing.NodeView view : briefing.nodes()) {
      nodes.computeIfAbsent(view.info().id(), _ -> new NodePlan(view)).update(view);
      known.add(view.info().id());
    }
    for (String name : briefing.dropped()) {
      CollectionPlan gone = collections.remove(name);
      if (gone != null) {
        unbook(gone);
        fedAt.remove(gone);
        dropped.accept(gone);
      }
    }
    var changed = new ArrayList<CollectionPlan>();
    for (Briefing.CollectionView view : briefing.changed()) {
      CollectionPlan collection =
          collections.computeIfAbsent(view.state().spec().name(), _ -> new CollectionPlan(view));
      List<Copy> before = collection.placement().following();
      collection.update(view);
      if (!view.demand().equals(Demand.NONE) && hasRoomFor(collection)) {
        collection.countDemand();
      }
      follow(collection, 0);
      book(collection, before);
      changed.add(collection);
    }
    followWrites(briefing.written());
    nodes.values().removeIf(node -> !known.contains(node.id()) && node.collectionCount() == 0);
    nodes.values().forEach(NodePlan::reconcile);
    openRoom = -1;
    countDomains();
    long silent = nodes().stream().filter(node -> !node.isLive() && !node.view().lost()).count();
    outage = silent > Math.max(2, nodes.size() / 50);
    return changed;
  }

  /** Renews the room for writes of those that had some, and of those whose feed has stopped. */
  private void followWrites(Map<String, Long> written) {
    written.forEach(
        (name, bytes) -> {
          CollectionPlan collection = collections.get(name);
          if (collection != null) {
            follow(collection, bytes);
            book(collection, List.of());
          }
        });
    while (!fedAt.isEmpty() && now - fedAt.firstEntry().getValue() >= FEED_REVIEW_MS) {
      CollectionPlan quiet = fedAt.firstEntry().getKey();
      follow(quiet, 0);
      book(quiet, List.of());
    }
  }

  private void follow(CollectionPlan collection, long written) {
    if (fedAt.remove(collection) != null || written > 0) {
      long step =
          collection.asked().stream().mapToLong(it -> node(it).view().step()).min().orElse(0);
      collection.wrote(written, step, now);
      if (collection.isFed()) {
        fedAt.put(collection, now);
      }
    }
  }

  /** A node that is down counts, as it may be back soon. */
  private void countDomains() {
    for (Domain domain : Domain.values()) {
      Stream<NodePlan> staying = nodes().stream().filter(node -> !node.view().draining());
      domains.put(domain, (int) staying.map(domain::of).distinct().count());
    }
  }

  /**
   * Whether moving shards can be expected to make room for a refused write. The last step of a node
   * does not count, since moves into it would only have that node's writes refused instead.
   */
  private boolean hasRoomFor(CollectionPlan collection) {
    Demand demand = collection.view().demand();
    ShardSet all = collection.spec().allShards();
    long largestShard =
        all.stream()
            .mapToObj(ShardSet::of)
            .mapToLong(shard -> collection.saved(shard) + demand.charge(shard))
            .max()
            .orElseThrow();
    long room = 0;
    int largeEnough = 0;
    for (NodePlan node : nodes().stream().filter(this::takesCopies).toList()) {
      Briefing.NodeView view = node.view();
      long needed = view.kept() - node.total().leaving() - node.surplus();
      room += Math.max(0, view.line() - view.step() - needed);
      largeEnough += largestShard <= view.line() ? 1 : 0;
    }
    return largeEnough >= collection.copies() && collection.copies() * demand.charge(all) <= room;
  }

  private void unbook(CollectionPlan collection) {
    collection.placement().following().forEach(copy -> node(copy).book(collection, null));
  }

  /** Books a collection on its nodes, and takes it off those of {@code before} that it has left. */
  private void book(CollectionPlan collection, List<Copy> before) {
    List<String> entries = collection.placement().entries();
    for (Copy copy : before) {
      if (!entries.contains(copy.node())) {
        node(copy).book(collection, null);
      }
    }
    for (Copy copy : collection.placement().following()) {
      node(copy).book(collection, collection.bookingOn(node(copy)));
    }
  }

  /** Proposes that some nodes serve other shards of a collection, all or none of them. */
  void propose(CollectionPlan collection, List<Copy> assignments, boolean overdraws) {
    proposals.add(
        new Advice.Proposal(collection.spec(), collection.serving(), assignments, overdraws));
    List<Copy> before = collection.placement().following();
    collection.place(collection.placement().assign(assignments));
    openRoom = -1;
    book(collection, before);
  }

  /** Those since the last briefing. */
  List<Advice.Proposal> proposals() {
    return proposals;
  }

  long now() {
    return now;
  }

  Collection<NodePlan> nodes() {
    return nodes.values();
  }

  boolean knows(Copy copy) {
    return nodes.containsKey(copy.node());
  }

  NodePlan node(Copy copy) {
    return Objects.requireNonNull(nodes.get(copy.node()), copy.node());
  }

  int count(Domain domain) {
    return domains.getOrDefault(domain, 0);
  }

  /** Many nodes falling silent at once is overload or the network, which moves would make worse. */
  boolean isOutage() {
    return outage;
  }

  /** To be called before shards leave a node, which is avoided if it could not load them. */
  void noteIfFailing(CollectionPlan collection, NodePlan node) {
    var copy = new Copy(node.id(), collection.servedOn(node));
    if (collection.troubleOf(copy) == Briefing.Trouble.FAILING) {
      failedUntil.put(node, now + 2 * replaceAfterMs);
    }
  }

  /** Each round renews this for as long as the shard waits. */
  void noteCleared(Clearing.Plan plan) {
    long until = now + 2 * PlacementAdviser.ROUND_MS;
    clearedUntil.put(plan.home(), until);
    if (plan.want().isCornered()) {
      keptUntil.put(plan.home(), until);
    }
  }

  boolean isKeptForCornered(NodePlan node) {
    return keptUntil.containsKey(node);
  }

  boolean hasFailed(NodePlan node) {
    return failedUntil.containsKey(node);
  }

  boolean takesOptionalCopies(NodePlan node) {
    return !hasFailed(node) && !clearedUntil.containsKey(node) && !isTrading(node);
  }

  void setTrading(Swaps.Swap swap, boolean underWay) {
    if (underWay) {
      trading.addAll(List.of(swap.full(), swap.roomy()));
    } else {
      List.of(swap.full(), swap.roomy()).forEach(trading::remove);
    }
  }

  boolean isTrading(NodePlan node) {
    return trading.contains(node);
  }

  /** The bytes of the largest whole copy of a collection that stays in memory. */
  long largestCopy() {
    return collections.values().stream()
        .filter(it -> !it.spec().onDemand())
        .mapToLong(it -> it.planned(it.spec().allShards()))
        .max()
        .orElse(0);
  }

  /** The {@linkplain NodePlan#fill fill} that the open nodes would have if they were even. */
  double meanFill() {
    List<NodePlan> open = nodes().stream().filter(NodePlan::isOpen).toList();
    return (double) open.stream().mapToLong(NodePlan::load).sum()
        / Math.max(1, open.stream().mapToLong(NodePlan::capacity).sum());
  }

  /** A drain that does not fit gives way, so its node still takes the copies that are needed. */
  boolean takesCopies(NodePlan node) {
    return node.isOpen() || (node.isLive() && lackToDrain(node) > 0);
  }

  /**
   * How many bytes the other nodes lack to take all of a draining node's copies, or 0. It keeps
   * room for sleepers only if they lack that too.
   */
  long lackToDrain(NodePlan node) {
    if (openRoom < 0) {
      openRoom =
          nodes().stream()
              .filter(NodePlan::isOpen)
              .mapToLong(other -> Math.max(0, Room.CAN_WAIT.on(other)))
              .sum();
    }
    return Math.max(0, node.planned() + node.total().writes() - openRoom) + node.view().wakeRoom();
  }

  /** The nodes that take copies, emptiest first. */
  List<NodePlan> byFill() {
    return byFill(0);
  }

  /**
   * The same once each empty copy has grown to the usual size, and with full nodes last. By their
   * bytes alone, all collections that were created together went to the two emptiest nodes ({@code
   * NewCollectionsTest}).
   */
  List<NodePlan> byFillOnceGrown() {
    long bytes = nodes().stream().mapToLong(NodePlan::planned).sum();
    long grown =
        nodes().stream().mapToLong(node -> node.collectionCount() - node.total().empty()).sum();
    return byFill(Math.max(NodePlan.EMPTY_BYTES, bytes / Math.max(1, grown))).stream()
        .sorted(Comparator.comparing(node -> node.inHeadroom() > 0))
        .toList();
  }

  private List<NodePlan> byFill(long perEmptyCopy) {
    record Ranked(NodePlan node, double fill) {}
    ToLongFunction<NodePlan> bytes =
        node -> node.load() + node.extraPastReserve() + perEmptyCopy * node.total().empty();
    return nodes().stream()
        .filter(this::takesCopies)
        .map(node -> new Ranked(node, (double) bytes.applyAsLong(node) / node.budget()))
        .sorted(
            Comparator.comparingDouble(Ranked::fill)
                .thenComparingInt(each -> each.node().collectionCount()))
        .map(Ranked::node)
        .toList();
  }

  /** Of nodes in order, the first few of each zone that pass {@code test}. */
  static List<NodePlan> firstOfEachZone(List<NodePlan> nodes, Predicate<NodePlan> test) {
    return firstOfEachZone(nodes, TARGETS_PER_ZONE, test);
  }

  static List<NodePlan> firstOfEachZone(List<NodePlan> nodes, int count, Predicate<NodePlan> test) {
    var taken = new HashMap<String, Integer>();
    var first = new ArrayList<NodePlan>();
    for (NodePlan node : nodes) {
      String zone = Domain.ZONE.of(node);
      if (taken.getOrDefault(zone, 0) < count && test.test(node)) {
        taken.merge(zone, 1, Integer::sum);
        first.add(node);
      }
    }
    return first;
  }
}
