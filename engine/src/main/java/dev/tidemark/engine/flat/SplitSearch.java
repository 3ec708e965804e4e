package dev.tidemark.engine.flat;

import dev.tidemark.engine.Deadline;
import dev.tidemark.engine.HeapAllowance;
import dev.tidemark.engine.IdleCores;
import dev.tidemark.engine.Partial;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Shares a search's segments with {@link IdleCores}, once its first few show that it is heavy. Each
 * thread takes the next segment that nobody has, so the search never waits for one to start.
 *
 * <p>The caller holds the view open only until {@link #run} ends. So that waits for every helper
 * that has begun, also if it fails, and one that begins later reads nothing ({@code
 * SplitSearchTest}).
 */
final class SplitSearch {
  /** The pace of the search is judged after this long. */
  private static final long TRIAL_NANOS = 200_000;

  /** A helper must be woken, and plans the search again, so it needs this much work to pay. */
  private static final long NANOS_PER_THREAD = 750_000;

  private static final int MOST_HELPERS = 7;

  /** Searches the segments that {@code next} numbers, until it gives one past the last. */
  interface Share {
    Partial search(IntSupplier next, Deadline deadline, HeapAllowance heap);
  }

  private final List<OpenSegment> segments;
  private final IdleCores cores;
  private final Share share;
  private final AtomicInteger next = new AtomicInteger();

  /** The threads that are searching. None can join once all have left. */
  private final Phaser searching = new Phaser(1);

  private final Queue<Partial> parts = new ConcurrentLinkedQueue<>();
  private volatile @Nullable Throwable failure;

  /** Only the caller's thread uses these. */
  private long trialStartNanos;

  private boolean judged;

  SplitSearch(List<OpenSegment> segments, IdleCores cores, Share share) {
    this.segments = segments;
    this.cores = cores;
    this.share = share;
  }

  /** The part of each thread that took part. */
  List<Partial> run(Deadline deadline, HeapAllowance heap) {
    try {
      parts.add(share.search(this::nextForCaller, deadline, heap));
    } finally {
      next.set(segments.size());
      searching.awaitAdvance(searching.arriveAndDeregister());
    }
    return switch (failure) {
      case null -> new ArrayList<>(parts);
      case Error e -> throw e;
      default -> throw (RuntimeException) failure;
    };
  }

  /** The first segment is not timed, since the search is planned in it. */
  private int nextForCaller() {
    int at = next.getAndIncrement();
    if (at == 1) {
      trialStartNanos = System.nanoTime();
    } else if (at > 1 && at < segments.size() && !judged) {
      long nanos = System.nanoTime() - trialStartNanos;
      judged = nanos >= TRIAL_NANOS;
      if (judged) {
        askForHelp(nanos * rowsIn(at, segments.size()) / Math.max(1, rowsIn(1, at)), at);
      }
    }
    return at;
  }

  private void askForHelp(double nanosLeft, int at) {
    int threads = (int) Math.min(nanosLeft / NANOS_PER_THREAD, segments.size() - at);
    if (threads > 1) {
      cores.lend(Math.min(threads - 1, MOST_HELPERS), this::help);
    }
  }

  private double rowsIn(int from, int to) {
    double rows = 0;
    for (OpenSegment segment : segments.subList(from, to)) {
      rows += segment.rows.size();
    }
    return rows;
  }

  private void help(Deadline deadline, HeapAllowance heap, BooleanSupplier isSpare) {
    if (next.get() >= segments.size() || searching.register() < 0) {
      return;
    }
    try {
      IntSupplier whileSpare =
          () -> isSpare.getAsBoolean() ? next.getAndIncrement() : segments.size();
      parts.add(share.search(whileSpare, deadline, heap));
    } catch (RuntimeException | Error e) {
      failure = e;
      next.set(segments.size());
    } finally {
      searching.arriveAndDeregister();
    }
  }
}
