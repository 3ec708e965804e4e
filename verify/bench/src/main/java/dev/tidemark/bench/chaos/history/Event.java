package dev.tidemark.bench.chaos.history;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One line of a history. Times are microseconds since 1970. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "event")
public sealed interface Event {
  /** A collection that the run made. */
  record Created(String collection, int shards) implements Event {}

  /** It may sleep, and then needs the coordinators to wake. */
  record OnDemand(String collection) implements Event {}

  /** Its status said that it slept. */
  record Asleep(String collection, long timeUs) implements Event {}

  /** Every coordinator lost its disk, and the archive was restored, unless there is a failure. */
  record Restored(long timeUs, @Nullable String failure) implements Event {}

  /**
   * A batch, before it is first sent. It is sent until it is acknowledged, so its change is known,
   * and that orders it among the other batches of its rows.
   */
  record Written(
      String collection, int batch, long timeUs, List<Integer> puts, List<Integer> deletes)
      implements Event {}

  /**
   * One sending of a batch under its key.
   *
   * @param altered whether the key went with another body, after the batch was acknowledged
   */
  record Save(String collection, int batch, boolean altered, Exchange exchange, long change)
      implements Event {}

  /**
   * A search or a page.
   *
   * @param minVersion what it carried or, through the Java client, had to carry
   */
  record Search(
      String collection,
      Caller caller,
      Ask ask,
      long minVersion,
      long minChange,
      Exchange exchange,
      @Nullable Answer answer)
      implements Event {}

  /** Who searched. */
  enum Caller {
    /** One request to one node. */
    PLAIN,
    JAVA_CLIENT,
    /** As plain, on a cluster that has settled. */
    AUDIT
  }

  /**
   * A collection's status.
   *
   * @param waits the causes of what it waits for
   * @param inSync the nodes with a copy that is in sync
   * @param everywhere whether every copy can serve current, and nothing is left to enter it
   * @param objects those of current, if it was settled
   */
  record Status(
      String collection,
      Exchange exchange,
      long version,
      long through,
      long saved,
      boolean settled,
      List<String> waits,
      Set<String> inSync,
      boolean everywhere,
      String analyzer,
      @Nullable Set<String> objects)
      implements Event {
    /** Whether all shards have the newest version, so that only freeing is left. */
    public boolean hasArrived() {
      return everywhere
          && through == saved
          && Set.of("pin", "freeing", "failed_free").containsAll(waits);
    }
  }

  /** The nodes' status. */
  record Nodes(Exchange exchange, List<Node> nodes) implements Event {
    public boolean areUp() {
      return nodes.stream().allMatch(Node::up);
    }

    public boolean areClean() {
      return nodes.stream().allMatch(node -> node.up() && node.supersededBytes() == 0);
    }

    public double share() {
      return (double) nodes.stream().mapToLong(Node::residentBytes).sum()
          / nodes.stream().mapToLong(Node::budgetBytes).sum();
    }
  }

  /** One node's status. */
  record Node(String id, boolean up, long budgetBytes, long residentBytes, long supersededBytes) {}

  /** A compaction, rebuild, drain or status call, and any other that has no event of its own. */
  record Operation(String what, Exchange exchange) implements Event {}

  /** A fault began or ended. */
  record Fault(long timeUs, String what, boolean begins) implements Event {}

  /** What may cost the drafts that are open. */
  sealed interface Break extends Event {
    long fromUs();

    long untilUs();
  }

  /** An operator gave up a coordinator's disk, which forces the others to go on. */
  record Forced(String process, long fromUs, long untilUs) implements Break {}

  /** A coordinator was started while most of its group had yet to get over a restart. */
  record MajorityRestarted(String process, long fromUs, long untilUs) implements Break {}

  /** Every coordinator was down, and nothing else was wrong. */
  record Outage(long fromUs, long untilUs) implements Event {}

  /** How long the run waited for the cluster to get over a lost object unaided. */
  record Repair(String what, long fromUs, long untilUs, boolean repaired) implements Event {}

  /** A process ended although nobody had killed it. */
  record Exited(long timeUs, String process) implements Event {}

  /** A node was sent SIGTERM, and had gone by {@code untilUs}. */
  record Stopped(String process, long fromUs, long untilUs) implements Event {}

  /** A long pause was over at {@code fromUs}, and no other fault began before {@code untilUs}. */
  record Woken(String what, long fromUs, long untilUs) implements Event {}

  /** A coordinator that was left behind came back, and installed so many snapshots to catch up. */
  record Returned(String what, long fromUs, long untilUs, long snapshots) implements Event {}

  /** What another cluster held when it was made at freed addresses, and when it was stopped. */
  record Neighbour(long timeUs, List<String> made, List<String> found) implements Event {}

  /** What the one user of a collection's name did or saw. These never overlap in time. */
  sealed interface OfCommands extends Event {
    String collection();

    long timeUs();
  }

  /** A command was acknowledged, and every other attempt of it had been answered or hung up on. */
  record Commanded(String collection, Command command, long timeUs) implements OfCommands {}

  /** A node said that there is no such collection. */
  record Absent(String collection, long timeUs) implements OfCommands {}

  /** The collection's status. */
  record Defined(String collection, long timeUs, long id, String analyzer, int copies)
      implements OfCommands {}

  /** All its rows, in order, through the last that was saved. */
  record Listed(String collection, long timeUs, long version, List<Integer> rows)
      implements OfCommands {}

  /**
   * A turn was acknowledged. Those of one collection are recorded in the order that they took
   * effect.
   *
   * @param change its number in the collection, or 0 if it left the collection's rows alone
   */
  record Turned(String collection, Turn turn, long change) implements Event {}

  /** All the rows of such a collection, each as its two numbers, as one client saw them. */
  record Viewed(
      String collection, long timeUs, long version, long through, Map<Integer, List<Integer>> rows)
      implements Event {}

  /** From {@code healedUs} there were no faults and no new batches, until {@code untilUs}. */
  record Calm(Set<String> collections, long healedUs, long untilUs) implements Event {}
}
