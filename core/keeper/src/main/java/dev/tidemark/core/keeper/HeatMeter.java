package dev.tidemark.core.keeper;

import dev.tidemark.core.protocol.FromPeer;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Turns the CPU time that each collection's searches have spent into a report's heat. */
final class HeatMeter {
  private static final long PERIOD_MS = 1_000;

  private final int cores;
  private long takenAtMs;

  /**
   * Of all collections in this period. Adding up thousands for each report took a fifth of a node.
   */
  final AtomicLong spentMicros = new AtomicLong();

  HeatMeter(int cores, long nowMs) {
    this.cores = cores;
    this.takenAtMs = nowMs;
  }

  @Nullable Map<String, Long> takeIfDue(
      Collection<? extends LocalCollection<?>> collections, long nowMs) {
    long elapsedMs = nowMs - takenAtMs;
    if (elapsedMs < PERIOD_MS / 4 || (elapsedMs < PERIOD_MS && !isHotAlready())) {
      return null;
    }
    spentMicros.set(0);
    var heat = new TreeMap<String, Long>();
    for (LocalCollection<?> local : collections) {
      long perSecond = local.spentMicros.getAndSet(0) * 1_000 / elapsedMs;
      if (perSecond > 0) {
        heat.put(local.name, perSecond);
      }
    }
    takenAtMs = nowMs;
    return heat;
  }

  /** Once searches have used enough to make the whole period hot, its end is not waited for. */
  private boolean isHotAlready() {
    return spentMicros.get() > FromPeer.Report.HOT_SHARE * cores * PERIOD_MS * 1_000;
  }
}
