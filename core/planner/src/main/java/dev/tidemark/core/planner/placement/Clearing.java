package dev.tidemark.core.planner.placement;

import dev.tidemark.model.Copy;
import dev.tidemark.model.ShardSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes room for a shard that must go somewhere and fits nowhere, by moving other shards out of its
 * way. The free memory may be on nodes that have the shard already, or in pieces that are each too
 * small (PackedRun). Nothing moves unless the whole way is clear, so this comes to an end.
 */
final class Clearing {
  /** Shards that are to be placed together, and to leave {@code from} if there is one. */
  record Want(CollectionPlan collection, ShardSet shards, @Nullable NodePlan from) {
    /** Whether they lie on a node that can rewrite nothing until they have gone. */
    boolean isCornered() {
      return from != null && from.view().cornered() && from.secondCopies() == 0;
    }
  }

  /** A node that will have the room once these moves, and those under way, are done. */
  record Plan(Want want, NodePlan home, List<Move> moves) {}

  private record Option(Want want, NodePlan home, long lack) {}

  private final Cluster cluster;
  private final Room room;
  private final List<NodePlan> nodes;

  Clearing(Cluster cluster, Room room) {
    this.cluster = cluster;
    this.room = room;
    nodes = Cluster.firstOfEachZone(cluster.byFill(), node -> node.excess() <= 0);
  }

  /** The plan for whichever of them needs the fewest bytes moved. */
  Optional<Plan> plan(Stream<Want> wants) {
    return wants
        .flatMap(this::options)
        .sorted(Comparator.comparingLong(Option::lack))
        .flatMap(option -> clear(option).stream())
        .findFirst();
  }

  /** There are none if the shard fits somewhere already, and so waits for something else. */
  private Stream<Option> options(Want want) {
    var options = new ArrayList<Option>();
    for (NodePlan home : nodes) {
      if (allowed(want.collection(), want.shards(), want.from(), home).equals(want.shards())) {
        long lack = gained(want.collection(), home, want.shards()) - room.on(home);
        if (lack <= 0) {
          return Stream.empty();
        }
        options.add(new Option(want, home, lack - home.total().leaving()));
      }
    }
    return options.stream();
  }

  private Optional<Plan> clear(Option option) {
    NodePlan home = option.home();
    var rooms = new LinkedHashMap<NodePlan, Long>();
    nodes.forEach(node -> rooms.put(node, node.equals(home) ? 0 : Math.max(0, room.on(node))));
    long lack = option.lack();
    boolean cornered = option.want().isCornered();
    if (!cornered && lack > rooms.values().stream().mapToLong(Long::longValue).sum()) {
      return Optional.empty();
    }
    var moves = new ArrayList<Move>();
    for (CollectionPlan collection : home.collections()) {
      boolean own = collection.equals(option.want().collection());
      ShardSet stays = own && !cornered ? ShardSet.EMPTY : collection.askedOn(home);
      for (Map.Entry<NodePlan, Long> target : rooms.entrySet()) {
        ShardSet taken = ShardSet.EMPTY;
        long freed = 0;
        for (int shard : allowed(collection, stays, home, target.getKey()).stream().toArray()) {
          ShardSet more = taken.union(ShardSet.of(shard));
          if (freed >= lack || gained(collection, target.getKey(), more) > target.getValue()) {
            break;
          }
          taken = more;
          freed = collection.saved(stays) - collection.saved(stays.minus(taken));
        }
        if (freed > 0) {
          moves.add(new Move(collection, home, target.getKey(), taken));
          target.setValue(target.getValue() - gained(collection, target.getKey(), taken));
          stays = stays.minus(taken);
          lack -= freed;
        }
      }
      if (cornered && lack > 0) {
        ShardSet given = secondCopies(collection, home, stays, lack);
        long freed = collection.saved(stays) - collection.saved(stays.minus(given));
        if (freed > 0) {
          moves.add(new Move(collection, home, null, given));
          lack -= freed;
        }
      }
    }
    return lack > 0 ? Optional.empty() : Optional.of(new Plan(option.want(), home, moves));
  }

  /**
   * The fewest of a node's shards that are in sync elsewhere and free so much. They give way to a
   * cornered node's, since nothing else would ever make its room ({@code SmallerBudgetsTest}).
   */
  private static ShardSet secondCopies(
      CollectionPlan collection, NodePlan home, ShardSet stays, long bytes) {
    ShardSet given = ShardSet.EMPTY;
    for (int shard : stays.intersection(collection.inSyncBeside(home)).stream().toArray()) {
      if (collection.saved(stays) - collection.saved(stays.minus(given)) < bytes) {
        given = given.union(ShardSet.of(shard));
      }
    }
    return given;
  }

  /** Those of the shards that can go to a node, and then share no machine that they need not. */
  private ShardSet allowed(
      CollectionPlan collection, ShardSet shards, @Nullable NodePlan from, NodePlan to) {
    boolean apart = collection.copies() <= cluster.count(Domain.MACHINE);
    ShardSet allowed = to.canServe(collection) ? shards : ShardSet.EMPTY;
    for (Copy copy : collection.serving()) {
      NodePlan node = cluster.node(copy);
      boolean shares = !node.equals(from) && Domain.MACHINE.of(node).equals(Domain.MACHINE.of(to));
      allowed = node.equals(to) || (apart && shares) ? allowed.minus(copy.shards()) : allowed;
    }
    return allowed;
  }

  private long gained(CollectionPlan collection, NodePlan node, ShardSet shards) {
    ShardSet has = collection.servedOn(node);
    ShardSet all = has.union(shards);
    long forWrites = room.sparesFeeds() ? collection.forWrites(all.minus(has)) : 0;
    return collection.saved(all)
        - collection.saved(has)
        + forWrites
        + node.slotGrowth(collection, all);
  }
}
