package dev.tidemark.wire;

import dev.tidemark.core.protocol.UploadEpoch;
import java.util.Optional;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;

/** What a node has heard of one cell's upload epoch, and so how old a request may be. */
public final class KnownEpoch {
  /** Writes are refused until the first news is in use, so that wait is short. */
  static final long FIRST_DRAIN_MS = 100;

  private final Hindsight numbers;
  private volatile @Nullable UploadEpoch latest;

  public KnownEpoch(ScheduledExecutorService timer) {
    numbers = new Hindsight(timer);
  }

  /** Takes in news, unless it is old. */
  public synchronized void heard(UploadEpoch epoch) {
    long drainMs = latest == null ? FIRST_DRAIN_MS : Math.min(Hindsight.DRAIN_MS, epoch.lengthMs());
    if (numbers.heard(epoch.number(), drainMs)) {
      latest = epoch;
    }
  }

  public @Nullable UploadEpoch latest() {
    return latest;
  }

  /** As {@link Hindsight#before}. */
  public Optional<Long> before(long readNanos) {
    return numbers.before(readNanos);
  }
}
