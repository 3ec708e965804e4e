package dev.tidemark.node;

import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Whether this JVM's compilers are behind the work that it is given. Until they have caught up, a
 * search costs several times as much, and they compete with it for the cores.
 *
 * <p>Their time is by the clock, so it includes their waits for a core. A node on a crowded machine
 * therefore stays warming for as long as it really takes. See journal/warming-up.md.
 */
final class Warmth {
  /** A compiler thread with a backlog is busy all the time. A warm node's are near 0. */
  private static final double BEHIND = 0.5;

  /** A compilation counts only when it ends, which may take seconds. */
  private static final double SMOOTHING_MS = 3_000;

  private final LongSupplier compilingMs;
  private long lastCompilingMs;
  private long lastMs;

  /** How many compiler threads have lately been busy. */
  private double busy;

  Warmth(LongSupplier compilingMs, long nowMs) {
    this.compilingMs = compilingMs;
    this.lastMs = nowMs;
  }

  static Warmth ofThisJvm(long nowMs) {
    List<CompilationMXBean> all = ManagementFactory.getPlatformMXBeans(CompilationMXBean.class);
    return new Warmth(
        () -> all.stream().mapToLong(CompilationMXBean::getTotalCompilationTime).sum(), nowMs);
  }

  boolean isWarming(long nowMs) {
    long total = compilingMs.getAsLong();
    busy *= Math.exp((lastMs - nowMs) / SMOOTHING_MS);
    busy += (total - lastCompilingMs) / SMOOTHING_MS;
    lastCompilingMs = total;
    lastMs = nowMs;
    return busy > BEHIND;
  }
}
