package dev.tidemark.node;

import dev.tidemark.core.keeper.UsageMeter;
import dev.tidemark.core.protocol.Call;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Has the catalog add what this node's {@link UsageMeter} has counted, exactly once. One report is
 * under way at a time, and is sent again under the same number until it is answered.
 */
final class UsageReporter {

  static final long PERIOD_MS = 5_000;

  /** How long a node that is stopping waits for its last report. */
  private static final long LAST_MS = 500;

  private final UsageMeter meter;
  private final Function<Call.ReportUsage, CompletableFuture<Long>> catalog;
  private Call.ReportUsage next;
  private CompletableFuture<?> underWay = CompletableFuture.completedFuture(null);

  /** {@code first} should be above the numbers of the node's earlier processes, as a clock's is. */
  UsageReporter(
      String node,
      long first,
      UsageMeter meter,
      Function<Call.ReportUsage, CompletableFuture<Long>> catalog) {
    this.meter = meter;
    this.catalog = catalog;
    next = new Call.ReportUsage(node, first, List.of());
  }

  synchronized void report() {
    if (!underWay.isDone()) {
      return;
    }
    if (next.used().isEmpty()) {
      next = new Call.ReportUsage(next.node(), next.number(), meter.take());
    }
    if (!next.used().isEmpty()) {
      underWay = catalog.apply(next).thenAccept(this::answered).exceptionally(_ -> null);
    }
  }

  /** A higher number is an earlier process's, and means that the report has not been counted. */
  private synchronized void answered(long last) {
    next =
        new Call.ReportUsage(
            next.node(), last + 1, last == next.number() ? List.of() : next.used());
  }

  /** Reports what is left, if the coordinators answer promptly. It blocks. */
  void finish() {
    reported()
        .thenCompose(_ -> reported())
        .completeOnTimeout(null, LAST_MS, TimeUnit.MILLISECONDS)
        .join();
  }

  private synchronized CompletableFuture<?> reported() {
    report();
    return underWay;
  }
}
