package dev.tidemark.core.planner.placement;

import dev.tidemark.core.catalog.collection.Coverage;
import dev.tidemark.model.Copy;
import dev.tidemark.model.ShardSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * Places and drops the copies beyond those that were asked for. They are optional, so they are
 * never moved, mended or searched for: one that is in any trouble goes, and another is placed.
 */
final class ExtraCopies {
  /** So many copies come first, and then they double. The first few are what ends the overload. */
  static final int FIRST_WAVE = 4;

  /** Each part of a copy costs every search a message, and every seal a load. */
  private static final int MAX_PARTS = 4;

  private final Cluster cluster;
  private final Heat heat;

  /** The hot collections whose next copy fits nowhere. */
  private final Set<CollectionPlan> lackingRoom = new HashSet<>();

  /**
   * Whether this answer has dropped a copy that was no longer wanted, and whether the last did.
   * Only the next briefing shows its room as free, and copies that were placed before that were cut
   * into parts beside it.
   */
  private boolean frees;

  private boolean freed;

  ExtraCopies(Cluster cluster, Heat heat) {
    this.cluster = cluster;
    this.heat = heat;
  }

  /**
   * Follows the nodes' reports, drops the copies that are no longer wanted, and returns the
   * collections that are hot or just were.
   */
  Set<CollectionPlan> review() {
    Set<CollectionPlan> concerned = heat.review(!lackingRoom.isEmpty());
    freed = frees;
    frees = false;
    concerned.forEach(this::trim);
    lackingRoom.removeIf(each -> heat.wantedCopies(each) <= each.placedCopies());
    return concerned;
  }

  /**
   * Gives a collection the copies that it wants. One that lacked room tries once a round, or when
   * some came free.
   */
  void adjust(CollectionPlan collection, boolean round) {
    if (!frees && (round || freed || !lacksRoom(collection))) {
      lackingRoom.remove(collection);
      if (!add(collection)) {
        lackingRoom.add(collection);
      }
    }
  }

  boolean lacksRoom(CollectionPlan collection) {
    return lackingRoom.contains(collection);
  }

  void forget(CollectionPlan collection) {
    heat.forget(collection);
    lackingRoom.remove(collection);
  }

  /**
   * Drops the extra copies that are in trouble, and then the newest while there are too many. The
   * rest of a copy goes with a part that it has lost. Filling such gaps with ever smaller parts
   * gave four copies two dozen entries ({@code HeatCopiesTest}).
   */
  void trim(CollectionPlan collection) {
    if (collection.asked().size() == collection.serving().size()) {
      return;
    }
    var staying = new ArrayList<>(collection.serving());
    var dropped = new ArrayList<Copy>();
    for (boolean troubled : List.of(true, false)) {
      int complete = troubled ? 0 : Coverage.of(staying).fewest(collection.spec().allShards());
      for (Copy copy : List.copyOf(staying.reversed())) {
        NodePlan node = cluster.node(copy);
        int wanted =
            collection.isWhole(copy)
                ? heat.wantedCopies(collection)
                : heat.wantedEvenIfSplit(collection);
        int least = Math.clamp(complete, collection.copies(), wanted);
        if (collection.askedOn(node).isEmpty()
            && (!troubled || isInTrouble(collection, copy))
            && isCoveredWithout(collection, staying, copy, least)) {
          staying.remove(copy);
          dropped.add(new Copy(copy.node(), ShardSet.EMPTY));
          cluster.noteIfFailing(collection, node);
        }
      }
    }
    if (!dropped.isEmpty()) {
      frees |= heat.wantedCopies(collection) < collection.placedCopies();
      cluster.propose(collection, dropped, false);
    }
  }

  /** Only copies that are in no trouble count, or an extra one could be a shard's last good one. */
  private boolean isCoveredWithout(
      CollectionPlan collection, List<Copy> copies, Copy gone, int times) {
    var others = new Coverage();
    for (Copy copy : copies) {
      if (!copy.equals(gone) && (isInTrouble(collection, gone) || !isInTrouble(collection, copy))) {
        others.add(copy.shards());
      }
    }
    return others.atLeast(times).containsAll(gone.shards());
  }

  private boolean isInTrouble(CollectionPlan collection, Copy copy) {
    NodePlan node = cluster.node(copy);
    return node.view().lost()
        || Layout.isFailing(collection.troubleOf(copy))
        || node.view().draining()
        || crowdsWrites(collection, node);
  }

  /** Half of their room may be taken, or a copy would go at each small rise of a feed. */
  private static boolean crowdsWrites(CollectionPlan collection, NodePlan node) {
    long writes = node.total().writes() + collection.forWrites(collection.servedOn(node));
    return collection.askedOn(node).isEmpty()
        && writes > 0
        && Room.OPTIONAL.on(node) + node.total().expected() < -writes / 2;
  }

  /** Places the next wave of copies, each in one proposal. Says whether there was room for it. */
  private boolean add(CollectionPlan collection) {
    ShardSet all = collection.spec().allShards();
    // One node whose loads hang would otherwise hold up every later wave.
    List<Copy> awaitedNoLonger =
        collection.serving().stream()
            .filter(
                it -> collection.view().inSync().contains(it) || collection.troubleOf(it) != null)
            .toList();
    int done = Coverage.of(awaitedNoLonger).fewest(all);
    int first = collection.copies() + FIRST_WAVE;
    int wave = Math.min(heat.wantedCopies(collection), done < first ? first : 2 * done);
    for (int placed = collection.placedCopies(); placed < wave; placed++) {
      if (placed < collection.copies()) {
        return true; // A copy that was asked for is missing, and comes first.
      }
      ShardSet lacking = all.minus(Coverage.of(collection.serving()).atLeast(placed + 1));
      // Later waves leave room for the first wave of the next collection to turn hot (HeatTest).
      boolean later = placed >= first;
      ToLongFunction<NodePlan> room =
          node -> roomFor(collection, node) - (later ? node.view().step() : 0);
      boolean splits =
          placed < heat.wantedEvenIfSplit(collection) && !heat.mayGetRoomSoon(collection);
      int maxParts = splits ? MAX_PARTS : 1;
      List<Copy> parts = parts(collection, lacking, maxParts, targets(collection), room);
      if (parts.isEmpty()) {
        return false;
      }
      cluster.propose(collection, parts, false);
    }
    return true;
  }

  /**
   * A large segment's slot may lie in the headroom. One that was larger still had its copy placed,
   * turned down by the ledger and dropped twice a second ({@code HeatCopiesTest}).
   */
  private static long roomFor(CollectionPlan collection, NodePlan node) {
    ShardSet all = collection.spec().allShards();
    long slot = Math.max(0, node.slotGrowth(collection, all) - node.view().step());
    return Room.OPTIONAL.on(node) - collection.forWrites(all) - slot;
  }

  /** The nodes without the collection, those on calm machines that have none of it first. */
  private List<NodePlan> targets(CollectionPlan collection) {
    List<NodePlan> own = collection.placement().following().stream().map(cluster::node).toList();
    Set<String> machines = own.stream().map(Domain.MACHINE::of).collect(Collectors.toSet());
    Set<NodePlan> taken = new HashSet<>(own);
    return cluster.byFill().stream()
        .filter(node -> node.isOpen() && !taken.contains(node) && !node.isSaturated())
        .filter(node -> cluster.takesOptionalCopies(node) && node.canServe(collection))
        .sorted(
            Comparator.comparing(heat::isBusy)
                .thenComparing(node -> machines.contains(Domain.MACHINE.of(node))))
        .toList();
  }

  /**
   * A whole copy if a node has room for one, else the longest runs that fit the roomiest nodes, or
   * none. A run takes in all the shards of its last segment, since those weigh nothing more.
   */
  private static List<Copy> parts(
      CollectionPlan collection,
      ShardSet shards,
      int maxParts,
      List<NodePlan> targets,
      ToLongFunction<NodePlan> room) {
    var parts = new ArrayList<Copy>();
    var left = new ArrayList<>(targets);
    for (ShardSet rest = shards; !rest.isEmpty(); rest = rest.minus(parts.getLast().shards())) {
      long bytes = collection.planned(rest);
      NodePlan node =
          left.stream()
              .filter(each -> bytes <= room.applyAsLong(each))
              .findFirst()
              .or(() -> left.stream().max(Comparator.comparingLong(room)))
              .orElse(null);
      if (node == null || parts.size() == maxParts) {
        return List.of();
      }
      ShardSet run =
          CollectionPlan.longestRun(rest, room.applyAsLong(node), false, collection::planned);
      if (collection.planned(run) > room.applyAsLong(node)) {
        return List.of();
      }
      left.remove(node);
      parts.add(new Copy(node.id(), run));
    }
    return parts;
  }
}
