package dev.tidemark.core.planner.placement;

import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.model.Copy;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;

/**
 * Says how many copies a hot collection should have. Each one loads every seal and adds entries, so
 * it gets as few as its load needs: more at once when a node is hot, and fewer by the mean of a
 * period. {@code HeatCopiesTest} has a case for each number, and journal/heat-and-freshness.md
 * their measurements.
 */
final class Heat {
  /** A node whose searches ask for this share of its cores sheds load, if the others are calmer. */
  private static final double HOT = FromPeer.Report.HOT_SHARE;

  private static final double ABOVE_MEAN = 1.3;

  /** A hot collection gets enough copies to use this share of each of its nodes. */
  private static final double WARM = 0.3;

  /**
   * A search that uses a split copy takes about three times the CPU, most of it for messages. So
   * copies are split only if those asked for would be this busy alone. Counting extra ones too
   * would let the order of the first reports decide. The first wave is split until no node is hot.
   */
  private static final double OVERLOADED = 0.8;

  /**
   * Later waves are split only once a collection has been hot for so long. Until the first has
   * worked off the backlog, nodes pass searches to and fro and read half as much again. Copies that
   * were split for such a reading prolonged the overload ({@code HeatTest}).
   */
  private static final long SETTLE_MS = 3_000;

  /** And only while each copy is asked for this much, since such a reading may last. */
  private static final double SWAMPED = 1.25;

  /** A calm node has reported its heat within this time. */
  private static final long REPORTED_MS = 1_200;

  private static final long PERIOD_MS = 30_000;
  private static final int MAX_COPIES = 32;

  /**
   * A collection's extra copies take at most this much in all, until its heat has lasted. A burst
   * of two seconds would otherwise move many gigabytes, which arrive long after it has ended.
   */
  private static final long AT_ONCE_BYTES = 1L << 30;

  /**
   * Heat has lasted after about as long as a copy takes to load, and at least {@link #BURST_MS}.
   */
  private static final long LOADED_BYTES_PER_MS = 500_000;

  private static final long BURST_MS = 5_000;

  /**
   * A collection that wants more copies than its spec has.
   *
   * @param askedCopies what the spec had then. A user who changes that starts afresh.
   * @param evenIfSplit how many of {@code copies} it wants although they fit on no one node
   * @param loads the readings of its load since the period began
   */
  private record Widened(
      int askedCopies, int copies, int evenIfSplit, long since, DoubleSummaryStatistics loads) {}

  private final Cluster cluster;
  private final Map<CollectionPlan, Widened> widened = new LinkedHashMap<>();
  private Set<NodePlan> busy = Set.of();

  /** How long each collection has made a node hot, less how long it then has not. */
  private final Map<CollectionPlan, Long> hotMs = new LinkedHashMap<>();

  private long reviewedAt;

  Heat(Cluster cluster) {
    this.cluster = cluster;
  }

  /** A new adviser takes the copies that it finds beyond a spec's to be there for heat. */
  void inherit(CollectionPlan collection) {
    want(collection, collection.placedCopies(), collection.placedCopies());
  }

  int wantedCopies(CollectionPlan collection) {
    return wanted(collection, Widened::copies);
  }

  int wantedEvenIfSplit(CollectionPlan collection) {
    return wanted(collection, Widened::evenIfSplit);
  }

  private int wanted(CollectionPlan collection, ToIntFunction<Widened> copies) {
    Widened extra = widened.get(collection);
    return extra == null || extra.askedCopies() != collection.copies()
        ? collection.copies()
        : copies.applyAsInt(extra);
  }

  /** Whether searches keep a node or its machine so busy that new copies are better elsewhere. */
  boolean isBusy(NodePlan node) {
    return busy.contains(node);
  }

  /**
   * Whether another collection is about to give up extra copies, whose room may take whole ones.
   * When a hot spot moves, the nodes that it has left say so last.
   */
  boolean mayGetRoomSoon(CollectionPlan collection) {
    boolean justHot = hotMs.getOrDefault(collection, REPORTED_MS) < REPORTED_MS;
    return widened.keySet().stream()
        .anyMatch(other -> !other.equals(collection) && (justHot || hasCooled(other)));
  }

  private boolean hasCooled(CollectionPlan collection) {
    return copiesFor(load(collection), WARM) <= collection.copies();
  }

  void forget(CollectionPlan collection) {
    widened.remove(collection);
    hotMs.remove(collection);
  }

  /**
   * Follows the nodes' reports, and returns the collections that are hot or just were.
   *
   * @param roomWanted whether a hot collection lacks room, so that those which have cooled give up
   *     their copies at once
   */
  Set<CollectionPlan> review(boolean roomWanted) {
    var concerned = new LinkedHashSet<>(widened.keySet());
    concerned.forEach(collection -> cool(collection, roomWanted));
    List<NodePlan> nodes = cluster.nodes().stream().filter(NodePlan::isOpen).toList();
    double calm = ABOVE_MEAN * nodes.stream().mapToDouble(Heat::loadOf).average().orElse(0);
    markBusy(nodes, calm);
    var hot = new LinkedHashSet<CollectionPlan>();
    for (NodePlan node : nodes) {
      if (loadOf(node) > Math.max(HOT, calm)) {
        node.collections().stream()
            .max(Comparator.comparingDouble(node::heatOf))
            .ifPresent(hot::add);
      }
    }
    countTime(hot);
    hot.forEach(collection -> widen(collection, nodes.size()));
    concerned.addAll(widened.keySet());
    return concerned;
  }

  private void countTime(Set<CollectionPlan> hot) {
    long passedMs = cluster.now() - reviewedAt;
    reviewedAt = cluster.now();
    hotMs.replaceAll(
        (collection, ms) ->
            hot.contains(collection)
                ? Math.min(ms + passedMs, lastingMs(collection))
                : ms - passedMs);
    hotMs.values().removeIf(ms -> ms < 0);
    hot.forEach(collection -> hotMs.putIfAbsent(collection, 0L));
  }

  private static long lastingMs(CollectionPlan collection) {
    return Math.max(BURST_MS, bytesOf(collection) / LOADED_BYTES_PER_MS);
  }

  /** The most copies that are worth making for its heat so far. */
  private int worthMaking(CollectionPlan collection) {
    return hotMs.getOrDefault(collection, 0L) >= lastingMs(collection)
        ? MAX_COPIES
        : (int) Math.min(MAX_COPIES, collection.copies() + AT_ONCE_BYTES / bytesOf(collection));
  }

  private static long bytesOf(CollectionPlan collection) {
    return Math.max(1, collection.saved(collection.spec().allShards()));
  }

  private void widen(CollectionPlan collection, int nodes) {
    double load = load(collection);
    int most = Math.min(nodes, worthMaking(collection));
    boolean overloaded = load / collection.copies() > OVERLOADED;
    int copies = Math.min(copiesFor(load, WARM), most);
    int mostIfSplit = hasSettled(collection) ? most : Math.min(most, firstWave(collection));
    int evenIfSplit = overloaded ? Math.min(evenIfSplit(collection, load), mostIfSplit) : 0;
    if (copies > wantedCopies(collection) || evenIfSplit > wantedEvenIfSplit(collection)) {
      want(
          collection,
          Math.max(copies, wantedCopies(collection)),
          Math.max(evenIfSplit, wantedEvenIfSplit(collection)));
    }
  }

  /** Readings differ by half from second to second, and the highest would keep too many copies. */
  private void cool(CollectionPlan collection, boolean roomWanted) {
    Widened old = Objects.requireNonNull(widened.get(collection));
    double load = load(collection);
    old.loads().accept(load);
    if (old.askedCopies() != collection.copies() || (roomWanted && hasCooled(collection))) {
      widened.remove(collection);
    } else if (cluster.now() - old.since() >= PERIOD_MS) {
      double mean = old.loads().getAverage();
      want(
          collection,
          Math.min(old.copies(), copiesFor(mean, WARM)),
          Math.min(old.evenIfSplit(), evenIfSplit(collection, mean)));
    }
  }

  /** Begins a period. */
  private void want(CollectionPlan collection, int copies, int evenIfSplit) {
    int asked = collection.copies();
    if (copies > asked) {
      var loads = new DoubleSummaryStatistics();
      widened.put(
          collection,
          new Widened(asked, copies, Math.max(asked, evenIfSplit), cluster.now(), loads));
    } else {
      widened.remove(collection);
    }
  }

  private static int evenIfSplit(CollectionPlan collection, double load) {
    return Math.max(
        Math.min(copiesFor(load, HOT), firstWave(collection)), copiesFor(load, SWAMPED));
  }

  private static int firstWave(CollectionPlan collection) {
    return collection.copies() + ExtraCopies.FIRST_WAVE;
  }

  private boolean hasSettled(CollectionPlan collection) {
    return hotMs.getOrDefault(collection, 0L) >= SETTLE_MS;
  }

  /** How many copies would each use {@code share} of their nodes. */
  private static int copiesFor(double load, double share) {
    return (int) Math.ceil(load / share);
  }

  /** How many nodes its searches would fill. A split copy counts once, at its parts' mean load. */
  private double load(CollectionPlan collection) {
    double total = 0;
    for (Copy copy : collection.serving()) {
      total += cluster.node(copy).heatOf(collection) * copy.shards().size();
    }
    return total / collection.spec().shards();
  }

  /** Nodes that share a machine share its cores, whatever each was told that it has. */
  private void markBusy(List<NodePlan> nodes, double calm) {
    Map<String, DoubleSummaryStatistics> machines =
        nodes.stream()
            .collect(
                Collectors.groupingBy(
                    Domain.MACHINE::of, Collectors.summarizingDouble(Heat::loadOf)));
    busy =
        nodes.stream()
            .filter(
                node -> {
                  DoubleSummaryStatistics loads =
                      Objects.requireNonNull(machines.get(Domain.MACHINE.of(node)));
                  return loadOf(node) > Math.max(HOT, calm)
                      || (loads.getSum() > HOT && loads.getAverage() > calm);
                })
            .collect(Collectors.toSet());
  }

  private static double loadOf(NodePlan node) {
    return node.view().load();
  }
}
