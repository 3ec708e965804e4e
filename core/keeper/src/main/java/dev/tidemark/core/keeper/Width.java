package dev.tidemark.core.keeper;

import dev.tidemark.model.ShardSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalDouble;
import java.util.Set;

/**
 * How many loads a lane runs at once. Slow loads have one of two causes. If each request to the
 * store is slow, more at once cost nothing, and 64 shards should take one round and not five. If
 * the link is the limit, more only delay the oldest ({@code ChurnTest}).
 *
 * <p>So a lane with a slow load tries twice as many. If those run about as fast as the first it
 * goes on in steps of four times, and otherwise it steps back. No lane then tries again until the
 * slow loads have ended.
 */
final class Width {
  /** A load is slow, and its speed is known, once it has run for this long. */
  static final long SLOW_MS = 1_000;

  /** Each load has a thread. A collection has at most so many shards. */
  static final int MOST = ShardSet.MAX_SHARDS;

  private static final double ABOUT_AS_FAST = 0.8;

  /** What the lanes have found out about the link that they share. */
  static final class Link {
    /** The lanes that have loads running, and have had a slow one since they were last idle. */
    private final Set<Width> busy = new HashSet<>();

    private boolean full;
  }

  final int least;
  private final Link link;

  /** The loads beyond the least whose speed is not known yet. */
  private final List<Load> onTrial = new ArrayList<>();

  private int width;

  /** What it was before its last step. */
  private int proven;

  private double firstSpeed;

  Width(int least, Link link) {
    this.link = link;
    this.least = least;
    this.width = least;
  }

  int get() {
    return width;
  }

  void tryOut(Load load) {
    onTrial.add(load);
  }

  /** Adjusts it to the loads that run. */
  void review(Collection<Load> running, boolean queued, long nowMs) {
    onTrial.removeIf(load -> !running.contains(load));
    OptionalDouble slow = speedOf(running, nowMs);
    if (running.isEmpty() && !queued) {
      width = least;
      link.busy.remove(this);
      link.full &= !link.busy.isEmpty();
    } else if (width == least && slow.isPresent()) {
      link.busy.add(this);
      firstSpeed = slow.getAsDouble();
      widen();
    } else if (speedOf(onTrial, nowMs).orElse(-1) >= ABOUT_AS_FAST * firstSpeed) {
      onTrial.clear();
      widen();
    } else if (!onTrial.isEmpty() && isJudged(nowMs)) {
      onTrial.clear();
      width = proven;
      proven = least;
      link.full = true;
    }
  }

  /** On a full link, a load may get no byte at all. */
  private boolean isJudged(long nowMs) {
    return speedOf(onTrial, nowMs).isPresent()
        || nowMs - onTrial.getFirst().startedAtMs >= Stalls.PATIENCE_MS;
  }

  private void widen() {
    if (!link.full) {
      proven = width;
      width = Math.max(least, Math.min(MOST, (width == least ? 2 : 4) * width));
    }
  }

  /** The mean of those that are slow and getting bytes. */
  private static OptionalDouble speedOf(Collection<Load> loads, long nowMs) {
    return loads.stream()
        .filter(load -> load.isArriving() && nowMs - load.startedAtMs >= SLOW_MS)
        .mapToDouble(Load::speed)
        .average();
  }
}
