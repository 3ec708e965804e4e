package dev.tidemark.core.planner.placement;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What is wrong with a placement, or what a move changes about that. Any amount of one term weighs
 * more than all of those after it, so a move that lowers the cost can never be undone by another.
 */
@SuppressWarnings("EnumOrdinal") // The order of the terms is their meaning.
final class Cost {
  /** The terms, most serious first, each with the room that a move which lowers it may take. */
  enum Term {
    /** Shards that no copy can serve. */
    UNSERVED(Room.ONLY_COPY),
    /** Bytes past a node's line, or that a change lacks there. */
    OVERFLOW(Room.NEEDED),
    /** Copies of shards that the user asked for, and that have no node. */
    MISSING(Room.ASKED),
    /** Those whose node has long been down, cannot load them, or has no room for them. */
    FAILING(Room.RESTORING),
    /** Copies of shards that share a machine. */
    MACHINE(Room.OPTIONAL),
    /** Copies of shards on draining nodes. */
    DRAINING(Room.CAN_WAIT),
    /** Copies of shards that share a zone. */
    ZONE(Room.OPTIONAL),
    /** Copies of shards beyond those that are wanted. */
    SURPLUS(Room.OPTIONAL),
    /** Bytes in the writers' headroom. They go before a write is refused ({@code HeadroomTest}). */
    HEADROOM(Room.OPTIONAL),
    /**
     * How uneven the room is that is left once writes have theirs, with a price for each split copy
     * and each byte moved.
     */
    IMBALANCE(Room.OPTIONAL);

    final Room room;

    Term(Room room) {
      this.room = room;
    }

    /** Whether it only says how the bytes are spread, which is no reason to drop a copy. */
    boolean isBalance() {
      return this == HEADROOM || this == IMBALANCE;
    }
  }

  private static final Term[] TERMS = Term.values();

  /** A byte moves if its node is about 1.7 times as full as another, or has that much less room. */
  private static final double PRICE_OF_MOVING = 0.53;

  /** Each part of a split copy costs every search a message. This is in budgets. */
  static final double PRICE_OF_A_PART = 0.06;

  /** A node with this much less room than the mean, about a seventh, is worth a swap. */
  private static final double SHORT_OF_THE_MEAN = 0.15;

  /** With so many steps of room it is not, whatever the others have. */
  private static final int AMPLE_STEPS = 6;

  /** The strain gets no steeper past this fill, since writes may want more room than there is. */
  private static final double STEEPEST_FILL = 0.995;

  private final double[] amounts = new double[TERMS.length];

  void add(Term term, double amount) {
    amounts[term.ordinal()] += amount;
  }

  double of(Term term) {
    return amounts[term.ordinal()];
  }

  Cost minus(Cost other) {
    var difference = new Cost();
    Arrays.setAll(difference.amounts, at -> amounts[at] - other.amounts[at]);
    return difference;
  }

  /** The most serious term that is not zero. */
  @Nullable Term worst() {
    for (Term term : TERMS) {
      if (of(term) != 0) {
        return term;
      }
    }
    return null;
  }

  /** Orders changes by the harm that they do on the side, but for imbalance. */
  static int compareHarm(Cost a, Cost b) {
    for (int at = 0; at < Term.IMBALANCE.ordinal(); at++) {
      int order = Double.compare(Math.max(0, a.amounts[at]), Math.max(0, b.amounts[at]));
      if (order != 0) {
        return order;
      }
    }
    return 0;
  }

  /** Adds what a node's terms change by as its copies, their writes' room and its slot grow. */
  void addNode(NodePlan node, long bytes, long forWrites, long slotBytes) {
    addPast(Term.OVERFLOW, node.excess(), bytes + slotBytes);
    addPast(Term.HEADROOM, node.inHeadroom(), bytes);
    long load = bytes + forWrites;
    add(Term.IMBALANCE, strain(node, load) + PRICE_OF_MOVING * Math.max(0, load));
  }

  private void addPast(Term term, long past, long bytes) {
    add(term, (double) (Math.max(0, past + bytes) - Math.max(0, past)));
  }

  /** Whether moving even the first byte from one node to another would even them out. */
  static boolean isUneven(NodePlan from, NodePlan to) {
    return (from.inHeadroom() > 0 && to.inHeadroom() < 0)
        || slope(from.fill()) - slope(to.fill()) > PRICE_OF_MOVING;
  }

  /** Whether a node has little room, and clearly less than one of the mean fill. */
  static boolean isShort(NodePlan node, double meanFill) {
    return node.capacity() - node.load() < AMPLE_STEPS * node.view().step()
        && slope(node.fill()) - slope(meanFill) > SHORT_OF_THE_MEAN;
  }

  /** What a node's strain changes by when its {@linkplain NodePlan#load load} grows so much. */
  static double strain(NodePlan node, long bytes) {
    double capacity = node.capacity();
    return capacity * (strain((node.load() + bytes) / capacity) - strain(node.fill()));
  }

  /** It is steep at both ends, so an empty node draws copies and a full one sheds them. */
  private static double strain(double fill) {
    double near = bounded(fill);
    return near * Math.log(near) + (1 - near) * Math.log(1 - near) + (fill - near) * slope(near);
  }

  private static double slope(double fill) {
    return Math.log(bounded(fill) / (1 - bounded(fill)));
  }

  private static double bounded(double fill) {
    return Math.clamp(fill, 1e-9, STEEPEST_FILL);
  }
}
