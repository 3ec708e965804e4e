package dev.tidemark.node.http;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.status.CollectionSummary;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The series that name a collection, for {@code /metrics/collections}. Each family has at most
 * {@link #MAX_NAMES} names, however many collections there are.
 */
final class CollectionMetrics {
  static final int MAX_NAMES = 100;

  /** No collection can have this name. */
  private static final String OTHERS = "(others)";

  private static final String LABEL = "collection";
  private static final long TIMEOUT_SECONDS = 2;
  private static final long FORGET_NANOS = TimeUnit.MINUTES.toNanos(10);

  private static final class Traffic {
    final LongAdder requests = new LongAdder();
    final LongAdder refusals = new LongAdder();
    final LongAdder nanos = new LongAdder();

    // As of the last scrape that saw a change.
    long seenRequests = -1;
    long seenNanos;
  }

  private final HttpService service;
  private final Map<String, Traffic> traffic = new ConcurrentHashMap<>();
  private final Traffic others = new Traffic();

  CollectionMetrics(HttpService service) {
    this.service = service;
  }

  /** A name gets series only by a success, so that mistyped ones take none. */
  void answered(String collection, boolean refused, long nanos) {
    Traffic its = traffic.get(collection);
    if (its == null) {
      its = refused || traffic.size() >= MAX_NAMES ? others : admit(collection);
    }
    its.requests.increment();
    its.nanos.add(nanos);
    if (refused) {
      its.refusals.increment();
    }
  }

  private synchronized Traffic admit(String collection) {
    return traffic.size() >= MAX_NAMES
        ? others
        : traffic.computeIfAbsent(collection, _ -> new Traffic());
  }

  CompletableFuture<List<MetricSnapshot>> collect() {
    return service
        .call(new Call.ListActive())
        .thenApply(Call.Summaries::collections)
        .orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .exceptionally(_ -> List.of())
        .thenApplyAsync(
            all -> Stream.concat(ofCluster(all).stream(), ofNode().stream()).toList(),
            Thread::startVirtualThread);
  }

  /** Those with a problem come first, then those that lag by whole seconds, then the largest. */
  private static List<MetricSnapshot> ofCluster(List<CollectionSummary> all) {
    List<CollectionSummary> shown =
        all.stream()
            .sorted(
                Comparator.comparing((CollectionSummary each) -> !each.problems().isEmpty())
                    .thenComparingLong(each -> each.lagMs() / 1_000)
                    .thenComparingLong(CollectionSummary::bytes)
                    .reversed())
            .limit(MAX_NAMES)
            .toList();
    return List.of(
        gauge(
            "lag_seconds",
            "How long its oldest seal not yet in service has waited.",
            shown,
            each -> each.lagMs() / 1e3),
        gauge("blocked", "Whether it is blocked.", shown, each -> each.blocked() == null ? 0 : 1),
        gauge("bytes", "The size of its current version.", shown, CollectionSummary::bytes),
        gauge(
            "quota_used_ratio",
            "The size of its current version, as a share of its quota.",
            all.stream()
                .filter(each -> each.quotaBytes() != null)
                .sorted(Comparator.comparingDouble(CollectionMetrics::quotaUsed).reversed())
                .limit(MAX_NAMES)
                .toList(),
            CollectionMetrics::quotaUsed),
        gauge(
            "segments", "The segments of its current version.", shown, CollectionSummary::segments),
        gauge(
            "ignored_lines",
            "Its saved lines that had no effect. It can fall when the coordinators' leader changes.",
            all.stream()
                .filter(each -> each.ignoredLines() > 0)
                .sorted(Comparator.comparingLong(CollectionSummary::ignoredLines).reversed())
                .limit(MAX_NAMES)
                .toList(),
            CollectionSummary::ignoredLines));
  }

  private static double quotaUsed(CollectionSummary collection) {
    return (double) collection.bytes() / Objects.requireNonNull(collection.quotaBytes());
  }

  private static MetricSnapshot gauge(
      String name,
      String help,
      List<CollectionSummary> shown,
      Function<CollectionSummary, Number> value) {
    return Gauges.by(
        "tidemark_collection_" + name,
        help,
        LABEL,
        shown.stream().collect(Collectors.toMap(CollectionSummary::name, value)));
  }

  private synchronized List<MetricSnapshot> ofNode() {
    long now = System.nanoTime();
    for (Traffic each : traffic.values()) {
      long requests = each.requests.sum();
      each.seenNanos = requests == each.seenRequests ? each.seenNanos : now;
      each.seenRequests = requests;
    }
    traffic.values().removeIf(each -> now - each.seenNanos > FORGET_NANOS);
    return List.of(
        counter(
            "searches",
            "Searches that this node has answered or refused.",
            each -> each.requests.sum()),
        counter("search_refusals", "Those that it refused.", each -> each.refusals.sum()),
        counter("search_seconds", "The time that they took.", each -> each.nanos.sum() / 1e9));
  }

  private MetricSnapshot counter(String name, String help, ToDoubleFunction<Traffic> value) {
    var all = new HashMap<>(traffic);
    all.put(OTHERS, others);
    CounterSnapshot.Builder counter =
        CounterSnapshot.builder().name("tidemark_collection_" + name).help(help);
    all.forEach(
        (collection, each) ->
            counter.dataPoint(
                CounterSnapshot.CounterDataPointSnapshot.builder()
                    .labels(Labels.of(LABEL, collection))
                    .value(value.applyAsDouble(each))
                    .build()));
    return counter.build();
  }
}
