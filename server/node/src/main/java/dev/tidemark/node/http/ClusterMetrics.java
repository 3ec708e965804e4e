package dev.tidemark.node.http;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.status.ClusterStatus;
import dev.tidemark.model.status.CollectionSummary;
import dev.tidemark.model.status.Freshness;
import dev.tidemark.model.status.Problem;
import dev.tidemark.model.status.RecentFreshness;
import dev.tidemark.model.status.Wait;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** The leading coordinator's view of the whole cluster. Every node serves it, and all agree. */
final class ClusterMetrics {
  /** A scrape must not hang with the coordinators: that is when it is needed. */
  private static final long TIMEOUT_SECONDS = 2;

  private final HttpService service;

  ClusterMetrics(HttpService service) {
    this.service = service;
  }

  CompletableFuture<List<MetricSnapshot>> collect() {
    return service
        .call(new Call.Cluster())
        .thenCombine(
            service.call(new Call.ListActive()), (cluster, all) -> of(cluster, all.collections()))
        .orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .exceptionally(_ -> List.of(reachable(0)));
  }

  private static MetricSnapshot reachable(int value) {
    return Gauges.of(
        "tidemark_leader_reachable", "Whether the leading coordinator answered this node.", value);
  }

  private static MetricSnapshot histogram(Freshness freshness) {
    var bounds = new ArrayList<Double>();
    Freshness.BOUNDS_MS.forEach(ms -> bounds.add(ms / 1e3));
    bounds.add(Double.POSITIVE_INFINITY);
    return HistogramSnapshot.builder()
        .name("tidemark_cluster_freshness_seconds")
        .help("Time from saving a seal until it is in current.")
        .dataPoint(
            HistogramDataPointSnapshot.builder()
                .classicHistogramBuckets(ClassicHistogramBuckets.of(bounds, freshness.counts()))
                .sum(freshness.sumMs() / 1e3)
                .build())
        .build();
  }

  private static List<MetricSnapshot> of(
      ClusterStatus cluster, List<CollectionSummary> collections) {
    var blocked = new HashMap<String, Integer>();
    Arrays.stream(Wait.Cause.values()).forEach(cause -> blocked.put(cause.code(), 0));
    long lagMs = 0;
    for (CollectionSummary collection : collections) {
      lagMs = Math.max(lagMs, collection.lagMs());
      if (collection.blocked() != null) {
        blocked.merge(collection.blocked().cause().code(), 1, Integer::sum);
      }
    }
    var problems = new HashMap<String, Integer>();
    for (Problem.Kind kind : Problem.Kind.values()) {
      problems.put(kind.code(), cluster.health().count(kind));
    }
    RecentFreshness recent = cluster.recentFreshness();
    long membersUp = cluster.coordinators().stream().filter(ClusterStatus.Member::up).count();
    return List.of(
        reachable(1),
        Gauges.by(
            "tidemark_cluster_problems", "What is wrong, as status lists it.", "kind", problems),
        histogram(cluster.freshness()),
        Gauges.by(
            "tidemark_cluster_recent_freshness_seconds",
            "Time from a write's arrival until every entry can answer with it, over the last minute.",
            "stat",
            Map.of(
                "p50",
                recent.p50Ms() / 1e3,
                "p99",
                recent.p99Ms() / 1e3,
                "max",
                recent.maxMs() / 1e3)),
        Gauges.of("tidemark_cluster_term", "Rises each time a planner starts.", cluster.term()),
        Gauges.by(
            "tidemark_cluster_coordinators",
            "Members of the coordinator group.",
            "state",
            Map.of("up", membersUp, "down", cluster.coordinators().size() - membersUp)),
        Gauges.by(
            "tidemark_cluster_nodes",
            "Query nodes.",
            "state",
            Map.of("up", cluster.nodesUp(), "down", cluster.nodesDown())),
        Gauges.of(
            "tidemark_cluster_warnings",
            "Warnings in the cluster's status.",
            cluster.warnings().size()),
        Gauges.of(
            "tidemark_cluster_archive_lag_seconds",
            "The age of the oldest change that the archive lacks.",
            cluster.archiveLagMs() / 1e3),
        Gauges.of("tidemark_cluster_workers", "Live workers.", cluster.workers()),
        Gauges.by(
            "tidemark_cluster_collections",
            "Collections.",
            "state",
            Map.of(
                "settled",
                cluster.collections() - cluster.rolling() - cluster.blocked(),
                "rolling",
                cluster.rolling(),
                "blocked",
                cluster.blocked())),
        Gauges.by("tidemark_cluster_blocked", "Blocked collections, by cause.", "cause", blocked),
        Gauges.of(
            "tidemark_cluster_crowded",
            "Collections with a shard whose copies share a machine or zone.",
            cluster.crowded()),
        Gauges.of(
            "tidemark_cluster_lag_seconds",
            "How long the oldest seal not yet in service has waited.",
            lagMs / 1e3));
  }
}
