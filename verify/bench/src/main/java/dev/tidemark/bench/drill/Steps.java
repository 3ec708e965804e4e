package dev.tidemark.bench.drill;

import dev.tidemark.api.ShardView;
import dev.tidemark.api.VersionListing;
import dev.tidemark.bench.run.Clock;
import dev.tidemark.bench.run.Run;
import dev.tidemark.bench.run.Subject;
import dev.tidemark.bench.workload.Write;
import dev.tidemark.local.LocalProcess;
import dev.tidemark.model.status.CollectionStatus;
import dev.tidemark.model.status.NodeStatus;
import dev.tidemark.wire.FaultPlan;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** What several drills do. */
final class Steps {
  /** Promise 5: the time to reach the newest version, and then to free what it supersedes. */
  static final Duration CONVERGE = Duration.ofMinutes(2);

  static final Duration FREE = Duration.ofMinutes(1);
  static final Duration POLL = Duration.ofMillis(100);

  private Steps() {}

  /** Waits for something, and records the seconds since {@code start} as a figure and a guard. */
  static double time(Run run, String what, long start, Duration limit, BooleanSupplier done) {
    boolean inTime = Clock.await(limit.minusNanos(System.nanoTime() - start), POLL, done);
    double seconds = Clock.secondsSince(start);
    run.tally().figure(what + ", s", inTime ? seconds : Double.POSITIVE_INFINITY);
    run.tally()
        .require(what + " within " + limit.toSeconds() + " s", inTime, "%.1f s".formatted(seconds));
    return seconds;
  }

  /**
   * Adds to the workload's own conditions for the store, on some nodes. They then find no peers,
   * from which they would load without meeting those conditions.
   */
  static void slowStore(Run run, List<LocalProcess> processes, String conditions) {
    slowStore(
        run, processes, conditions, conditions.isEmpty() ? Map.of() : Map.of("peer_loss", 1.0));
  }

  /**
   * Slows every way by which a seal reaches the nodes. A worker would otherwise send its objects
   * straight to them, and a load of 90 s took 1.2 s (the guard in {@link Churn}).
   */
  static void slowSeals(Run run, List<LocalProcess> nodes, String conditions) {
    slowStore(run, nodes, conditions, Map.of("delivery_loss", 1.0));
  }

  private static void slowStore(
      Run run, List<LocalProcess> processes, String conditions, Map<String, Double> knobs) {
    String own = run.plan().workload().cluster().store();
    String all = conditions.isEmpty() ? own : own + "," + conditions;
    run.testbed().setFaults(new FaultPlan(Set.of(), Set.of(), Map.of(), 0, all, knobs), processes);
    // A process reads its faults file a few times a second.
    Clock.sleep(Duration.ofMillis(500));
  }

  static List<LocalProcess> nodes(Run run) {
    return run.testbed().local().nodes();
  }

  static String busiestNode(Run run) {
    List<NodeStatus> nodes = run.testbed().admin().nodes();
    return Collections.max(nodes, Comparator.comparingDouble(NodeStatus::load)).id();
  }

  static CollectionStatus status(Run run, Subject subject) {
    return run.testbed().admin().status(subject.name());
  }

  /** The link that takes {@code seconds} to bring a collection to the node that has most of it. */
  static String linkFor(Run run, Subject subject, double seconds) {
    CollectionStatus status = status(run, subject);
    int shards =
        Collections.max(
            status.placement().stream()
                .collect(
                    Collectors.groupingBy(
                        CollectionStatus.CopyStatus::node,
                        Collectors.summingInt(copy -> copy.shards().size())))
                .values());
    VersionListing listing =
        run.testbed().admin().version(status.name(), status.current().version());
    double bytes = segments(listing).values().stream().mapToLong(Steps::length).sum();
    return "link_mb_s=" + bytes * shards / status.shards() / seconds / 1e6;
  }

  static Map<Long, ShardView.SegmentView> segments(VersionListing listing) {
    return listing.shards().stream()
        .flatMap(shard -> shard.segments().stream())
        .collect(Collectors.toMap(ShardView.SegmentView::id, each -> each, (same, _) -> same));
  }

  /** Writes the first {@code rows} rows again, and returns whether every entry served them. */
  static boolean rewrite(Run run, Subject subject, int rows) {
    var write = new Write(Write.Shape.BULK, IntStream.range(0, rows).toArray(), Set.of());
    return run.writer().write(subject, write, System.nanoTime());
  }

  static <T> CompletableFuture<T> inBackground(Supplier<T> work) {
    return CompletableFuture.supplyAsync(work, Thread::startVirtualThread);
  }

  /** Of the searches up to now. */
  static void requireAllAnswered(Run run) {
    int to = run.schedule().second() + 1;
    run.afterwards(
        report -> {
          long unanswered = report.searches().between(0, to).unfinished();
          run.tally().require("no search refused", unanswered == 0, unanswered + " unanswered");
        });
  }

  private static long length(ShardView.SegmentView segment) {
    return segment.bytes() + segment.indexes().stream().mapToLong(ShardView.IndexView::bytes).sum();
  }
}
