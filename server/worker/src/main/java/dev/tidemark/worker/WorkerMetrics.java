package dev.tidemark.worker;

import dev.tidemark.core.protocol.Job;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.status.Stage;
import dev.tidemark.store.StoreObserver;
import dev.tidemark.wire.Failures;
import dev.tidemark.wire.TraceNotes;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.Locale;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** What a worker shows at {@code /metrics}. */
final class WorkerMetrics {
  private static final double[] SECONDS = {
    0.001, 0.002, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 5, 30, 300
  };

  final PrometheusRegistry registry = new PrometheusRegistry();

  private final Histogram writes =
      histogram(
          "tidemark_worker_write_seconds",
          "From a write's arrival until it is saved or refused.",
          "outcome");
  private final Histogram jobs =
      histogram(
          "tidemark_worker_job_seconds", "How long the planner's jobs ran.", "kind", "outcome");

  private final Histogram stages =
      histogram(
          "tidemark_worker_seal_stage_seconds",
          "How long each stage of a seal took.",
          "stage",
          "size");
  private final Histogram requests =
      histogram(
          "tidemark_worker_store_seconds",
          "How long single requests to the store took.",
          "request",
          "size",
          "outcome");

  void sealed(long bytes, TraceNotes.Held held) {
    for (TraceNotes.Lap lap : held.laps()) {
      String stage = lap.stage() == Stage.COMMIT ? "share" : lap.stage().label();
      stages.labelValues(stage, size(bytes)).observe(lap.micros() / 1e6);
    }
    stages.labelValues("submit", size(bytes)).observe(held.submit() / 1e6);
  }

  /** A request whose thread was interrupted had been overtaken by a hedge. */
  void storeRequestEnded(StoreObserver.Request request, long bytes, boolean succeeded, long nanos) {
    String outcome =
        Thread.currentThread().isInterrupted() ? "abandoned" : succeeded ? "done" : "failed";
    requests.labelValues(label(request), size(bytes), outcome).observe(nanos / 1e9);
  }

  void writeEnded(@Nullable Throwable failure, long startNanos) {
    String outcome =
        failure == null
            ? "saved"
            : Failures.unwrap(failure) instanceof TidemarkException refusal
                ? refusal.code().code()
                : "internal";
    writes.labelValues(outcome).observe(secondsSince(startNanos));
  }

  void jobEnded(Job job, boolean done, long startNanos) {
    String kind =
        job instanceof Job.Compact compact && compact.gather()
            ? "gather"
            : job.getClass().getSimpleName().toLowerCase(Locale.ROOT);
    jobs.labelValues(kind, done ? "done" : "failed").observe(secondsSince(startNanos));
  }

  void gauge(String name, String help, IntSupplier value) {
    GaugeWithCallback.builder()
        .name(name)
        .help(help)
        .callback(sink -> sink.call(value.getAsInt()))
        .register(registry);
  }

  private Histogram histogram(String name, String help, String... labels) {
    return Histogram.builder()
        .name(name)
        .help(help)
        .labelNames(labels)
        .classicOnly()
        .classicUpperBounds(SECONDS)
        .withoutExemplars()
        .register(registry);
  }

  private static String label(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }

  private static String size(long bytes) {
    return bytes <= WriteService.SMALL_BYTES ? "small" : "large";
  }

  private static double secondsSince(long startNanos) {
    return (System.nanoTime() - startNanos) / 1e9;
  }
}
