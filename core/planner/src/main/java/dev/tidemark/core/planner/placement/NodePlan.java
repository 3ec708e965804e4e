package dev.tidemark.core.planner.placement;

import dev.tidemark.core.planner.state.NodeState;
import dev.tidemark.model.ShardSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The adviser's picture of one node, with the moves that it has just proposed. */
final class NodePlan {
  /**
   * What one collection, or all of them, put on the node.
   *
   * @param kept the bytes of its copies that cannot be evicted, with a refused write's
   * @param refused how much of {@code kept} is that write's
   * @param leaving how much of {@code kept} stays only until its new copy is in sync
   * @param expected what its copies are expected to grow by
   * @param writes the {@link WriteRoom} of its copies
   * @param extra the bytes of copies beyond those asked for, with the room for their writes
   * @param incoming how many of its copies are still being loaded
   * @param empty how many of its copies have next to nothing yet
   */
  record Booking(
      long kept,
      long refused,
      long leaving,
      long expected,
      long writes,
      long extra,
      int incoming,
      int empty) {
    static final Booking NONE = new Booking(0, 0, 0, 0, 0, 0, 0, 0);

    Booking plus(Booking other, int sign) {
      return new Booking(
          kept + sign * other.kept,
          refused + sign * other.refused,
          leaving + sign * other.leaving,
          expected + sign * other.expected,
          writes + sign * other.writes,
          extra + sign * other.extra,
          incoming + sign * other.incoming,
          empty + sign * other.empty);
    }
  }

  /** How many copies a node loads at once. This is the one budget of moves. */
  private static final int MAX_INCOMING = 4;

  /** A copy counts as empty while it has less than this. */
  static final long EMPTY_BYTES = 32 << 10;

  private final Map<CollectionPlan, Booking> bookings = new LinkedHashMap<>();

  /** The slots that its serving copies need, where those are larger than usual. */
  private final Map<CollectionPlan, Long> slots = new HashMap<>();

  private Briefing.NodeView view;
  private Booking total = Booking.NONE;

  /** What the ledger has charged beyond the copies' versions, such as a rewrite that grows. */
  private long unlisted;

  /** How much more than the others it is to keep free. See {@link Reserve}. */
  private long reserved;

  NodePlan(Briefing.NodeView view) {
    this.view = view;
  }

  void update(Briefing.NodeView newer) {
    view = newer;
  }

  /** To be called once its collections are as of the same moment. */
  void reconcile() {
    unlisted = view.kept() - (total.kept() - total.refused());
  }

  void book(CollectionPlan collection, @Nullable Booking booking) {
    Booking old = booking == null ? bookings.remove(collection) : bookings.put(collection, booking);
    total =
        total
            .plus(Objects.requireNonNullElse(booking, Booking.NONE), 1)
            .plus(Objects.requireNonNullElse(old, Booking.NONE), -1);
    long slot = booking == null ? 0 : collection.slotOf(collection.askedOn(this), this);
    if (slot > view.step()) {
      slots.put(collection, slot);
    } else {
      slots.remove(collection);
    }
  }

  /** The slot that it needs once its moves are done. */
  private long slot() {
    return slots.isEmpty() ? view.step() : Collections.max(slots.values());
  }

  /**
   * By how much its slot grows if it serves these shards of a collection. A segment from the days
   * of a larger budget was otherwise moved to where it could not be split either ({@code
   * SmallerBudgetsTest}).
   */
  long slotGrowth(CollectionPlan collection, ShardSet shards) {
    long slot = collection.slotOf(shards, this);
    for (Map.Entry<CollectionPlan, Long> each : slots.entrySet()) {
      slot = each.getKey().equals(collection) ? slot : Math.max(slot, each.getValue());
    }
    return slot - slot();
  }

  /** How much it may keep once its moves are done. */
  long line() {
    return view.usualLine() - (slot() - view.step());
  }

  /** Those that it keeps. An on-demand collection is never moved for room: it sleeps. */
  List<CollectionPlan> collections() {
    return bookings.keySet().stream().filter(it -> !it.spec().onDemand()).toList();
  }

  int collectionCount() {
    return bookings.size();
  }

  Briefing.NodeView view() {
    return view;
  }

  String id() {
    return view.info().id();
  }

  long budget() {
    return view.info().budgetBytes();
  }

  boolean isLive() {
    return view.presence() == NodeState.Presence.LIVE;
  }

  /** After a restore the nodes greet a new planner one by one, and the first would get it all. */
  boolean isAboutToReport() {
    return view.presence() == NodeState.Presence.UNHEARD && view.downMs() < Allocator.STUCK_MS;
  }

  boolean isOpen() {
    return isLive() && !view.draining();
  }

  boolean canServe(CollectionPlan collection) {
    return view.info().canServe(collection.spec());
  }

  Booking total() {
    return total;
  }

  /** What its ledger would keep, were the proposed moves made and the refusals granted. */
  long kept() {
    return total.kept() + unlisted + view.awaited();
  }

  /**
   * What it is meant to keep once its moves are done. The unlisted bytes take room, but do not
   * count here, since no move is known to take them along. The room for patches would otherwise
   * send their collection from node to node for ever ({@code PlacementTest}).
   */
  long planned() {
    return total.kept() - total.leaving() + total.expected() + view.awaited();
  }

  /** That, the room for its writes and its part of the reserve: what balance evens out. */
  long load() {
    return planned() + total.writes() + reserved;
  }

  void reserve(long bytes) {
    reserved = bytes;
  }

  long reserved() {
    return reserved;
  }

  /** What its copies for heat take beyond its part of the reserve. */
  long extraPastReserve() {
    return Math.max(0, total.extra() - reserved);
  }

  /** The load at which small writes have no room left. */
  long capacity() {
    return Math.max(1, view.comfortable());
  }

  double fill() {
    return (double) load() / capacity();
  }

  /** Whether a copy of the collection stays here only until its replacement is in sync. */
  boolean isLeftBy(CollectionPlan collection) {
    return bookings.getOrDefault(collection, Booking.NONE).leaving() > 0;
  }

  /** What must move to other nodes. It is negative if there is that much to spare. */
  long excess() {
    long over = kept() - line();
    return (view.lacking() == 0 ? over : Math.max(over, view.lacking())) - total.leaving();
  }

  /** How far it is past what is comfortable. It is negative if there is that much to spare. */
  long inHeadroom() {
    return planned() - view.comfortable();
  }

  /** The bytes of extra shards beside ones that were asked for, which are kept until dropped. */
  long surplus() {
    long bytes = 0;
    for (CollectionPlan each : collections()) {
      ShardSet asked = each.askedOn(this);
      ShardSet served = each.servedOn(this);
      bytes += asked.isEmpty() || served.equals(asked) ? 0 : each.saved(served) - each.saved(asked);
    }
    return bytes;
  }

  /** The bytes of the shards that were asked for here, and are in sync elsewhere too. */
  long secondCopies() {
    long bytes = 0;
    for (CollectionPlan each : collections()) {
      ShardSet asked = each.askedOn(this);
      bytes += each.saved(asked) - each.saved(asked.minus(each.inSyncBeside(this)));
    }
    return bytes;
  }

  /** Whether it is loading as many new copies as it may. */
  boolean isSaturated() {
    return total.incoming() >= MAX_INCOMING;
  }

  /** The share of its cores that a collection's searches ask for. */
  double heatOf(CollectionPlan collection) {
    return view.heat().getOrDefault(collection.name(), 0L) / (1e6 * view.info().cores());
  }
}
