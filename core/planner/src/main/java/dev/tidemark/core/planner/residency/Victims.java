package dev.tidemark.core.planner.residency;

import dev.tidemark.core.planner.memory.Ledger;
import dev.tidemark.core.planner.state.ByNode;
import dev.tidemark.core.planner.state.PlannerState;
import dev.tidemark.core.planner.state.ReplicaSet;
import dev.tidemark.core.planner.state.ReplicaState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Chooses the on-demand copies that a node can best do without: by their {@link Standing}. */
final class Victims {
  /** A node's order stands for a millisecond for each so many copies, which bounds its cost. */
  private static final int COPIES_PER_MS = 5;

  /** Some copies, and what their collections would free on that node by sleeping. */
  record Choice(List<ReplicaState> copies, long bytes) {}

  /** In the order in which copies go. */
  private enum Standing {
    /**
     * These go by rank. By size, a sweep's tiniest would stay, and displace larger ones that are
     * searched now and then.
     */
    COLD,
    /**
     * These go from the fewest searches for each byte, so that one large copy spares many small.
     */
    IDLE,
    /**
     * These go by rank, or a repeated sweep of small collections would displace a large and busy
     * one.
     */
    IN_USE;

    static Standing of(Uses.Use use, long now) {
      return !use.isIdle(now) ? IN_USE : use.isCold(now) ? COLD : IDLE;
    }
  }

  private record Ranked(
      ReplicaState copy, Uses.Use use, Standing standing, double waste, long rank) {}

  private record Order(List<Ranked> copies, long until) {}

  private final PlannerState planner;
  private final Uses uses;
  private final ByNode<Order> orders = new ByNode<>();

  Victims(PlannerState planner, Uses uses) {
    this.planner = planner;
    this.uses = uses;
  }

  /**
   * The first that free so many bytes, or as many as there are before one that {@code mayGo}
   * spares. Those that are {@code held} are passed over.
   */
  Choice toFree(Ledger node, long bytes, Predicate<ReplicaSet> held, Predicate<Uses.Use> mayGo) {
    var chosen = new ArrayList<ReplicaState>();
    long freed = 0;
    for (Iterator<ReplicaState> copies =
            bytes > 0 ? inOrder(node, held, mayGo).iterator() : Collections.emptyIterator();
        freed < bytes && copies.hasNext(); ) {
      chosen.add(copies.next());
      freed += chosen.getLast().share().kept();
    }
    return new Choice(chosen, freed);
  }

  /** One that was used since the order was made is passed over. */
  Stream<ReplicaState> inOrder(Ledger node, Predicate<ReplicaSet> held, Predicate<Uses.Use> mayGo) {
    return orderOf(node).copies().stream()
        .filter(it -> it.rank() == it.use().rank() && node.onDemand().contains(it.copy()))
        .filter(it -> !held.test(it.copy().collection()))
        .takeWhile(it -> mayGo.test(it.use()))
        .map(Ranked::copy);
  }

  private Order orderOf(Ledger node) {
    long now = planner.now();
    Order order = orders.get(node.node());
    if (order == null || now >= order.until()) {
      var copies = new ArrayList<Ranked>(node.onDemand().size());
      for (ReplicaState copy : node.onDemand()) {
        Uses.Use use = uses.of(copy.collection().name());
        Standing standing = Standing.of(use, now);
        double waste =
            standing != Standing.IDLE ? 0 : (double) (now - use.rank()) * copy.share().kept();
        copies.add(new Ranked(copy, use, standing, waste, use.rank()));
      }
      copies.sort(
          Comparator.comparing(Ranked::standing)
              .thenComparingDouble(it -> -it.waste())
              .thenComparingLong(Ranked::rank));
      order = new Order(copies, now + copies.size() / COPIES_PER_MS);
      orders.put(node.node(), order);
    }
    return order;
  }
}
