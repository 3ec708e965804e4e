package dev.tidemark.core.planner.placement;

import dev.tidemark.model.Copy;
import dev.tidemark.model.ShardSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Takes shards from one node, gives them to another, or both. */
record Move(
    CollectionPlan collection, @Nullable NodePlan from, @Nullable NodePlan to, ShardSet shards) {

  /** Orders moves that lower the same term, by how much they disturb what works. */
  enum Reluctance {
    /** It adds a copy, or takes away one that serves nothing. */
    NONE,
    DROPS_AN_EXTRA_COPY,
    DROPS_AN_ASKED_COPY,
    MOVES_A_LIVE_COPY,
    USES_A_FAILED_NODE
  }

  /** A move, and what it does to the cost. */
  record Weighed(Move move, Cost change, Reluctance reluctance) {
    /** The most serious gain first, then the least harm, then the most of that gain. */
    static final Comparator<Weighed> BEST_FIRST =
        Comparator.comparing(Weighed::gain)
            .thenComparing(Weighed::change, Cost::compareHarm)
            .thenComparing(Weighed::reluctance)
            .thenComparingDouble(move -> move.change.of(move.gain()))
            .thenComparingDouble(move -> move.change.of(Cost.Term.IMBALANCE));

    /** The most serious term that it lowers. */
    Cost.Term gain() {
      return Objects.requireNonNull(change.worst());
    }
  }

  /** Whether its target still holds all the shards, from a move that has not ended. */
  boolean goesBack() {
    return to != null && collection.heldOn(to).containsAll(shards);
  }

  /** What its nodes serve after it. */
  List<Copy> assignments() {
    var copies = new ArrayList<Copy>(2);
    if (from != null) {
      copies.add(new Copy(from.id(), collection.servedOn(from).minus(shards)));
    }
    if (to != null) {
      copies.add(new Copy(to.id(), collection.servedOn(to).union(shards)));
    }
    return copies;
  }
}
