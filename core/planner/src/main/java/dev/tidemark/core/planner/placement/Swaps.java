package dev.tidemark.core.planner.placement;

import dev.tidemark.model.ShardSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Evens out two nodes by trading a copy for a smaller one. On full nodes any one copy is larger
 * than the gap that it should close, and a split would cost every search a message.
 *
 * <p>The fuller node has no room for the smaller copy until the larger has gone, so a swap is two
 * moves in turn. Between them no other optional move may use either node. A swap is in no log: if
 * its leader is lost, the next finds two uneven nodes and one move that cures them.
 */
final class Swaps {
  /** What each byte that goes either way costs, in the units of {@link Cost.Term#IMBALANCE}. */
  private static final double PRICE_OF_A_BYTE = 0.02;

  /** And what any swap does, in budgets, so that none is made for a trifle. */
  private static final double PRICE_OF_A_SWAP = 0.001;

  /** Two moves, and what they change together in {@link Cost.Term#IMBALANCE}. */
  record Swap(NodePlan full, NodePlan roomy, Move out, Move back, double change) {}

  private final Cluster cluster;
  private final Heat heat;

  /** Those whose first move has been proposed, and whose second has not. */
  private final List<Swap> begun = new ArrayList<>();

  private long effort;

  Swaps(Cluster cluster, Heat heat) {
    this.cluster = cluster;
    this.heat = heat;
  }

  /** The swap with one of {@code targets} that does most for a node. */
  Optional<Swap> best(NodePlan full, Collection<NodePlan> targets) {
    var swaps = new ArrayList<Swap>();
    List<CollectionPlan> leaving = tradable(full);
    for (NodePlan roomy : targets) {
      List<CollectionPlan> returning = tradable(roomy);
      for (CollectionPlan larger : leaving) {
        long out = larger.loadOn(full);
        if (out <= Room.OPTIONAL.on(roomy)) {
          effort += returning.size();
          for (CollectionPlan smaller : returning) {
            long back = smaller.loadOn(roomy);
            double change = back >= out ? 0 : change(full, roomy, out, back);
            if (change < 0 && back - out <= Room.OPTIONAL.on(full)) {
              swaps.add(
                  new Swap(
                      full,
                      roomy,
                      whole(larger, full, roomy),
                      whole(smaller, roomy, full),
                      change));
            }
          }
        }
      }
    }
    return swaps.stream()
        .sorted(Comparator.comparingDouble(Swap::change))
        .filter(swap -> isHarmless(swap.out(), swap.roomy()) && isHarmless(swap.back(), full))
        .findFirst();
  }

  private static double change(NodePlan full, NodePlan roomy, long out, long back) {
    return Cost.strain(full, back - out)
        + Cost.strain(roomy, out - back)
        + PRICE_OF_A_SWAP * full.budget()
        + PRICE_OF_A_BYTE * (double) (out + back);
  }

  /** The work since this was last asked, as in {@link MoveSearch#effort}. */
  long takeEffort() {
    long spent = effort;
    effort = 0;
    return spent;
  }

  void begin(Swap swap) {
    cluster.propose(swap.out().collection(), swap.out().assignments(), false);
    cluster.setTrading(swap, true);
    begun.add(swap);
  }

  /** Makes the second move of one swap whose first has ended, and says whether there was one. */
  boolean finishOne() {
    for (var each = begun.iterator(); each.hasNext(); ) {
      Swap swap = each.next();
      if (!isUnderWay(swap)) {
        each.remove();
        cluster.setTrading(swap, false);
        if (mayFinish(swap)) {
          cluster.propose(swap.back().collection(), swap.back().assignments(), false);
          return true;
        }
      }
    }
    return false;
  }

  private static boolean isUnderWay(Swap swap) {
    CollectionPlan larger = swap.out().collection();
    return swap.full().isOpen()
        && swap.roomy().isOpen()
        && swap.full().isLeftBy(larger)
        && larger.servedOn(swap.roomy()).equals(swap.out().shards());
  }

  /** The first move may have been turned down or called off, and anything else have changed. */
  private boolean mayFinish(Swap swap) {
    CollectionPlan smaller = swap.back().collection();
    long back = smaller.loadOn(swap.roomy());
    return swap.full().isOpen()
        && !cluster.isOutage()
        && tradable(swap.roomy()).contains(smaller)
        && smaller.servedOn(swap.roomy()).equals(swap.back().shards())
        && back <= Room.OPTIONAL.on(swap.full())
        && Cost.strain(swap.full(), back) + Cost.strain(swap.roomy(), -back) < 0
        && isHarmless(swap.back(), swap.full());
  }

  private static Move whole(CollectionPlan collection, NodePlan from, NodePlan to) {
    return new Move(collection, from, to, collection.servedOn(from));
  }

  /** The node's collections that have no trouble and no copy for heat, and are not moving. */
  private static List<CollectionPlan> tradable(NodePlan node) {
    return node.collections().stream()
        .filter(it -> it.placement().moving().isEmpty() && it.asked().equals(it.serving()))
        .filter(it -> it.view().troubles().isEmpty() && !it.servedOn(node).isEmpty())
        .toList();
  }

  /** Whether a move changes nothing but the balance. */
  private boolean isHarmless(Move move, NodePlan to) {
    CollectionPlan collection = move.collection();
    ShardSet shards = move.shards();
    effort += collection.serving().size();
    if (!to.canServe(collection)
        || !collection.heldOn(to).isEmpty()
        || to.slotGrowth(collection, shards) > 0) {
      return false;
    }
    var layout = new Layout(cluster, heat, collection);
    Cost after = layout.cost(collection.placement().assign(move.assignments()).serving());
    return after.minus(layout.cost(collection.serving())).worst() == null;
  }
}
