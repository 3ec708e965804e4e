package dev.tidemark.wire;

import dev.tidemark.core.protocol.UploadEpoch;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * What a node has heard of one cell's upload epoch, and the stamp that it puts on each write.
 *
 * <p>A copy of a write can wait in a paused process while its twin is saved. The catalog forgets
 * the twin's key when that epoch closes, so the copy must bear an epoch that is no later, and is
 * then refused. No clock can be trusted to show the pause. But a node that wakes still has the
 * epoch from before, and it keeps to that until it has had time to read what its sockets hold.
 */
public final class KnownEpoch {
  static final long DRAIN_MS = 10_000;

  private final ScheduledExecutorService timer;
  private volatile @Nullable UploadEpoch latest;
  private volatile @Nullable Long stamp;

  public KnownEpoch(ScheduledExecutorService timer) {
    this.timer = timer;
  }

  /** Takes in news, unless it is old. */
  public synchronized void heard(UploadEpoch epoch) {
    UploadEpoch known = latest;
    if (known == null) {
      latest = epoch;
      stamp = epoch.number();
    } else if (epoch.number() > known.number()) {
      latest = epoch;
      // In two halves, so that a second pause cannot use up the whole wait.
      afterHalfTheDrain(epoch, () -> afterHalfTheDrain(epoch, () -> stamp = epoch.number()));
    }
  }

  private void afterHalfTheDrain(UploadEpoch epoch, Runnable task) {
    var _ = timer.schedule(task, Math.min(DRAIN_MS, epoch.lengthMs()) / 2, TimeUnit.MILLISECONDS);
  }

  public @Nullable UploadEpoch latest() {
    return latest;
  }

  /** An epoch that had begun before any request that is being read now reached this process. */
  public @Nullable Long stamp() {
    return stamp;
  }
}
