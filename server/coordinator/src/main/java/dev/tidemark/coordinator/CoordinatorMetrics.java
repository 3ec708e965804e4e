package dev.tidemark.coordinator;

import dev.tidemark.coordinator.log.ReplicatedLog;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.wire.Failures;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.Unit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** What a coordinator shows at {@code /metrics}. Query nodes report on the cluster as a whole. */
final class CoordinatorMetrics {
  private static final String PREFIX = "tidemark_coordinator_";

  private final PrometheusRegistry registry = new PrometheusRegistry();
  private final Histogram commits =
      Histogram.builder()
          .name(PREFIX + "commit_seconds")
          .help("From the planner's appending a batch until it is committed and applied.")
          .classicOnly()
          .classicUpperBounds(0.0005, 0.001, 0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.25, 1)
          .withoutExemplars()
          .register(registry);

  /** A worker has the same series for the writes that it saves, so their sum counts every write. */
  private final Histogram writes =
      Histogram.builder()
          .name("tidemark_worker_write_seconds")
          .help("From a write's arrival until it is saved or refused.")
          .labelNames("outcome")
          .classicOnly()
          .classicUpperBounds(
              0.001, 0.002, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 5, 30, 300)
          .withoutExemplars()
          .register(registry);

  private final Counter refusals =
      Counter.builder()
          .name(PREFIX + "refusals_total")
          .help("Calls answered with an error.")
          .labelNames("call", "code")
          .withoutExemplars()
          .register(registry);

  PrometheusRegistry registry() {
    return registry;
  }

  void answered(Call<?> call, @Nullable Throwable failure, long arrivedAtNanos) {
    String outcome = failure == null ? "saved" : "internal";
    if (failure != null && Failures.unwrap(failure) instanceof TidemarkException refusal) {
      outcome = refusal.code().code();
      refusals.labelValues(Call.unguarded(call).getClass().getSimpleName(), outcome).inc();
    }
    // One that is sent on to a worker is counted there.
    if (call instanceof Call.Append && !outcome.equals(ErrorCode.LOG_FULL.code())) {
      writes.labelValues(outcome).observe(Unit.nanosToSeconds(System.nanoTime() - arrivedAtNanos));
    }
  }

  void committed(long nanos) {
    commits.observe(Unit.nanosToSeconds(nanos));
  }

  void watch(ReplicatedLog log, Inbox inbox, PlannerLoop planner, CatalogReplica catalog) {
    gauge("leading", "Whether this member leads.", () -> log.leadingTerm() > 0 ? 1 : 0);
    gauge("caught_up", "Whether it has passed the gate.", () -> log.status().caughtUp() ? 1 : 0);
    gauge("raft_term", "Rises with each election.", () -> log.status().term());
    gauge("log_index", "The index of its last log entry.", () -> log.status().logEnd().index());
    gauge("log_first_index", "The index of its oldest log entry.", log::firstIndex);
    gauge("snapshot_index", "The index of the last entry in its snapshot.", log::snapshotIndex);
    gauge("tail_bytes", "Small writes that are in no segment yet.", catalog::tailBytes);
    gauge("receipts", "The keys, fences and files that the catalog remembers.", catalog::receipts);
    gauge("queued_events", "Calls and messages that wait for the planner.", inbox::size);
    counter("snapshots_installed_total", "Snapshots from a leader.", log::snapshotsInstalled);
    counter("planner_starts_total", "Planners that this process has started.", planner::starts);
    counter("planner_failures_total", "Planners that ended with an error.", planner::failures);
  }

  private void gauge(String name, String help, LongSupplier value) {
    GaugeWithCallback.builder()
        .name(PREFIX + name)
        .help(help)
        .callback(sample -> sample.call((double) value.getAsLong()))
        .register(registry);
  }

  private void counter(String name, String help, LongSupplier value) {
    CounterWithCallback.builder()
        .name(PREFIX + name)
        .help(help)
        .callback(sample -> sample.call((double) value.getAsLong()))
        .register(registry);
  }
}
