package dev.tidemark.wire;

import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats a task whatever it throws. An executor would cancel it at its first exception, in
 * silence, and a process would run on without its heartbeats or redials ({@code PeriodicTest}).
 */
public final class Periodic implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(Periodic.class);

  private final Runnable task;
  private boolean failing;

  private Periodic(Runnable task) {
    this.task = task;
  }

  /** As {@link ScheduledExecutorService#scheduleWithFixedDelay}. */
  public static ScheduledFuture<?> schedule(
      ScheduledExecutorService on, Runnable task, long first, long delay, TimeUnit unit) {
    return on.scheduleWithFixedDelay(new Periodic(task), first, delay, unit);
  }

  /** Logs the first of each run of failures. */
  @Override
  public void run() {
    try {
      task.run();
      failing = false;
    } catch (RuntimeException | Error bug) {
      if (!failing) {
        LOG.error("A periodic task failed, and will run again", bug);
      }
      failing = true;
    }
  }
}
