package dev.tidemark.node.http;

import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.status.Memory;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The Prometheus metrics. No label's values come from users, so the series are bounded. */
final class Metrics {
  /** Stands for the call of a request that was refused on its headers. */
  static final String NOT_ADMITTED = "not_admitted";

  private final HttpService service;
  private final ClusterMetrics cluster;
  private final CollectionMetrics collections;
  private final PrometheusRegistry registry = new PrometheusRegistry();
  private final AtomicBoolean watchingJvm = new AtomicBoolean();

  private final Histogram durations =
      Histogram.builder()
          .name("tidemark_http_request_seconds")
          .help("Time from a request's headers to its reply.")
          .labelNames("call")
          .classicOnly()
          .classicUpperBounds(.0005, .001, .0025, .005, .01, .025, .05, .1, .25, .5, 1, 2.5, 10)
          .withoutExemplars()
          .register(registry);

  private final Counter refusals =
      Counter.builder()
          .name("tidemark_refusals_total")
          .help("Requests answered with an error.")
          .labelNames("call", "code", "retryable")
          .withoutExemplars()
          .register(registry);

  Metrics(HttpService service) {
    this.service = service;
    this.cluster = new ClusterMetrics(service);
    this.collections = new CollectionMetrics(service);
    // A series must exist before its first event for a rate to see that event.
    for (String call : List.of("search", "searches", "query")) {
      durations.initLabelValues(call);
      for (ErrorCode code : ErrorCode.values()) {
        if (code.retryable() || code == ErrorCode.INTERNAL) {
          refusals.initLabelValues(call, code.code(), Boolean.toString(code.retryable()));
        }
      }
    }
    gauge(
        "tidemark_ready",
        "Whether this node takes searches.",
        () -> service.whyNotReady().isEmpty() ? 1 : 0);
  }

  /** Takes null for a request that was refused on its headers. */
  void answered(HttpAdmission.@Nullable Admitted request, boolean refused, long nanos) {
    durations
        .labelValues(request == null ? NOT_ADMITTED : request.endpoint().name())
        .observe(nanos / 1e9);
    if (request != null && request.endpoint().access() == Access.SEARCH) {
      collections.answered(request.variables().getFirst(), refused, nanos);
    }
  }

  void refused(String call, ErrorCode code) {
    refusals.labelValues(call, code.code(), Boolean.toString(code.retryable())).inc();
  }

  void gauge(String name, String help, LongSupplier value) {
    GaugeWithCallback.builder()
        .name(name)
        .help(help)
        .callback(to -> to.call((double) value.getAsLong()))
        .register(registry);
  }

  CompletableFuture<Reply> scrape() {
    Vitals vitals = service.vitals();
    return cluster
        .collect()
        .thenApplyAsync(ofCluster -> render(vitals, ofCluster), Thread::startVirtualThread);
  }

  CompletableFuture<Reply> scrapeCollections() {
    return collections.collect().thenApply(Metrics::text);
  }

  private Reply render(Vitals vitals, List<MetricSnapshot> ofCluster) {
    // The JVM's management beans are slow to load, and a node that nobody scrapes needs none.
    if (!watchingJvm.getAndSet(true)) {
      ProcessMetrics.builder().register(registry);
      JvmMemoryMetrics.builder().register(registry);
      JvmGarbageCollectorMetrics.builder().register(registry);
    }
    var all = new ArrayList<>(ofCluster);
    all.addAll(ofNode(vitals));
    registry.scrape().forEach(all::add);
    return text(all);
  }

  private static Reply text(List<MetricSnapshot> all) {
    var text = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(text, new MetricSnapshots(all));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new Reply(200, PrometheusTextFormatWriter.CONTENT_TYPE, text.toByteArray(), Map.of());
  }

  private static List<MetricSnapshot> ofNode(Vitals vitals) {
    Memory memory = vitals.memory();
    return List.of(
        Gauges.of(
            "tidemark_budget_bytes", "The budget for segments and indexes.", vitals.budgetBytes()),
        Gauges.by(
            "tidemark_resident_bytes",
            "Resident segments and indexes, by what holds them.",
            "use",
            Map.of(
                "current",
                memory.currentBytes(),
                "next",
                memory.nextBytes(),
                "staged",
                memory.stagedBytes(),
                "superseded",
                memory.supersededBytes())),
        Gauges.of(
            "tidemark_resident_heap_bytes",
            "The part of the resident bytes that is on the heap.",
            vitals.heapBytes()),
        Gauges.of("tidemark_failed_frees", "Objects whose last free failed.", memory.failedFrees()),
        Gauges.of(
            "tidemark_failed_free_bytes",
            "The charge of objects whose last free failed.",
            memory.failedFreeBytes()),
        Gauges.of(
            "tidemark_pin_disk_bytes",
            "What pinned cursors keep on the disk.",
            vitals.pinDiskBytes()),
        Gauges.of(
            "tidemark_oldest_pin_seconds",
            "Time since the oldest version pinned here was replaced.",
            vitals.oldestPinMs() / 1e3));
  }
}
