package dev.tidemark.core.planner.residency;

import dev.tidemark.core.planner.memory.Ledger;
import dev.tidemark.core.planner.memory.Ledgers;
import dev.tidemark.core.planner.memory.Need;
import dev.tidemark.core.planner.state.NodeState;
import dev.tidemark.core.planner.state.PlannerState;
import dev.tidemark.core.planner.state.ReplicaSet;
import dev.tidemark.core.planner.state.ReplicaState;
import dev.tidemark.model.Copy;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * One round of choosing nodes for the wakes that wait, oldest first. Each gets its room on all its
 * nodes or on none. Any on-demand copy makes way for it, but for those that other wakes hold.
 */
final class WakePlacement {
  /**
   * Once wakes hold one part in so many of a node, the next waits for their room, and takes none
   * from a better collection.
   */
  private static final int HELD_PART = 10;

  /** Empty collections would otherwise all go to the same node. */
  private static final long BYTES_PER_COPY = 16 << 10;

  /** What a wake is to do. */
  sealed interface Verdict {}

  record Place(List<Copy> copies) implements Verdict {}

  /** Other wakes hold its room. */
  record Wait() implements Verdict {}

  /** It does not fit beside what is kept, even with one copy. */
  record NoRoom() implements Verdict {}

  private final PlannerState planner;
  private final Ledgers ledgers;
  private final Sleep sleep;
  private final Victims victims;
  private final FailedLoaders failed;

  /** What older wakes hold on each node, or wait for. */
  private final Map<Ledger, Long> held = new HashMap<>();

  WakePlacement(
      PlannerState planner, Ledgers ledgers, Sleep sleep, Victims victims, FailedLoaders failed) {
    this.failed = failed;
    this.planner = planner;
    this.ledgers = ledgers;
    this.sleep = sleep;
    this.victims = victims;
  }

  /** Counts a collection that may not be put to sleep. */
  void hold(ReplicaSet collection) {
    for (ReplicaState copy : collection.replicas()) {
      held.merge(ledgers.of(copy.node()), copy.share().kept(), Long::sum);
    }
  }

  /**
   * With too little capacity it does with fewer copies, and then with nodes that have failed to
   * load or are about to go.
   *
   * @param patient whether it would still rather wait than displace a collection of a higher rank
   */
  Verdict choose(Need need, Uses.Use use, boolean patient) {
    List<Ledger> live = inOrder(need, use);
    List<Ledger> open =
        live.stream().filter(it -> it.node().isOpen() && !it.node().isStopping()).toList();
    List<Ledger> sound = open.stream().filter(it -> !failed.includes(it.node())).toList();
    for (List<Ledger> nodes : Stream.of(sound, open, live).distinct().toList()) {
      for (int copies = need.copiesOn(nodes); copies > 0; copies--) {
        List<Copy> alone =
            need.place(copies, nodes, node -> node.roomToWake(need.largestSegment()));
        if (!alone.isEmpty()) {
          List<Copy> now = chooseNow(need, use, copies, nodes, patient);
          (now.isEmpty() ? alone : now)
              .forEach(copy -> held.merge(ledgerOf(copy), need.of(copy.shards()), Long::sum));
          return now.isEmpty() ? new Wait() : new Place(now);
        }
      }
    }
    return new NoRoom();
  }

  private List<Copy> chooseNow(
      Need need, Uses.Use use, int copies, List<Ledger> nodes, boolean patient) {
    ToLongFunction<Ledger> room = node -> roomNow(node, need);
    List<Copy> first = need.place(copies, nodes, room);
    List<Ledger> dear = dearAmong(first, need, use);
    if (dear.isEmpty()) {
      return first;
    }
    List<Copy> second =
        need.place(
            copies, nodes.stream().sorted(Comparator.comparing(dear::contains)).toList(), room);
    if (!second.isEmpty() && dearAmong(second, need, use).isEmpty()) {
      return second;
    }
    boolean waits =
        patient
            && dear.stream()
                .anyMatch(node -> held.getOrDefault(node, 0L) >= node.roomToWake(0) / HELD_PART);
    return waits ? List.of() : first;
  }

  private long roomNow(Ledger node, Need need) {
    long room =
        Math.min(
            node.roomToWake(need.largestSegment()),
            node.spare() + node.awakeBytes() + sleep.yielding(node));
    return room - held.getOrDefault(node, 0L);
  }

  /** The nodes on which these copies would displace a collection in use that ranks higher. */
  private List<Ledger> dearAmong(List<Copy> copies, Need need, Uses.Use use) {
    var dear = new ArrayList<Ledger>(0);
    for (Copy copy : copies) {
      Ledger node = ledgerOf(copy);
      long lack = need.of(copy.shards()) - Math.max(0, node.spare());
      if (victims
              .toFree(
                  node,
                  lack,
                  sleep::isHeld,
                  it -> it.isIdle(planner.now()) || it.rank() <= use.rank())
              .bytes()
          < lack) {
        dear.add(node);
      }
    }
    return dear;
  }

  /**
   * The live nodes, best first: those that have its files and the room, those with plenty of room,
   * and those that have its files. The rest follow by their spare room.
   */
  private List<Ledger> inOrder(Need need, Uses.Use use) {
    record Ranked(Ledger node, int tier, long fill) {}
    long bytes = need.whole();
    var ranked = new ArrayList<Ranked>();
    for (NodeState each : planner.nodes()) {
      if (each.isLive() && each.info().canServe(need.spec())) {
        Ledger node = ledgers.of(each);
        long left = node.spare() - bytes;
        int tier =
            use.holders.contains(each.id())
                ? (left >= 0 ? 0 : 2)
                : (left > 2 * Sleep.HEADROOM_STEPS * node.step() ? 1 : 3);
        ranked.add(
            new Ranked(
                node, each.isUnready() ? 4 : tier, BYTES_PER_COPY * node.onDemand().size() - left));
      }
    }
    return ranked.stream()
        .sorted(Comparator.comparingInt(Ranked::tier).thenComparingLong(Ranked::fill))
        .map(Ranked::node)
        .toList();
  }

  private Ledger ledgerOf(Copy copy) {
    return ledgers.of(planner.node(copy.node()));
  }
}
