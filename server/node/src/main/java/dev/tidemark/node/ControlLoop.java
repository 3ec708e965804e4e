package dev.tidemark.node;

import dev.tidemark.core.entry.QueryRouter;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.wire.Periodic;
import io.netty.channel.EventLoop;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives the view keeper its events, in bursts, on the event loop of the coordinators' link. A
 * command is then read, obeyed and answered without waking another thread.
 *
 * <p>Its queue is bounded by what feeds it: each load, free, open and release ends once, and
 * messages are dropped when it is long.
 */
final class ControlLoop implements Executor, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ControlLoop.class);
  private static final int MAX_QUEUED_MESSAGES = 100_000;
  private static final int MAX_BURST = 1_024;

  private final Queue<Runnable> events = new LinkedBlockingQueue<>();
  private final EventLoop loop;
  private final Runnable act;
  private final Runnable speak;

  /** Set while a burst is due or under way, and before {@link #start}. */
  private final AtomicBoolean claimed = new AtomicBoolean(true);

  private final AtomicBoolean hurried = new AtomicBoolean();
  private volatile boolean closed;

  /**
   * Both run with each burst of events, and at least every {@link Timing#TICK_MS}.
   *
   * @param act may post events, which are part of the same burst
   * @param speak ends the burst
   */
  ControlLoop(EventLoop loop, Runnable act, Runnable speak) {
    this.loop = loop;
    this.act = act;
    this.speak = speak;
  }

  void start() {
    loop.execute(this::burst);
    var _ =
        Periodic.schedule(loop, this::wake, Timing.TICK_MS, Timing.TICK_MS, TimeUnit.MILLISECONDS);
  }

  /** Has a burst run within {@link QueryRouter#TICK_MS}. An idle node is spared those ticks. */
  void hurry() {
    if (!closed && !hurried.get() && hurried.compareAndSet(false, true)) {
      Runnable tick =
          () -> {
            hurried.set(false);
            wake();
          };
      var _ = loop.schedule(tick, QueryRouter.TICK_MS, TimeUnit.MILLISECONDS);
    }
  }

  @Override
  public void execute(Runnable event) {
    events.add(event);
    wake();
  }

  /** Like {@link #execute}, for an event that can wait for the next. */
  void add(Runnable event) {
    events.add(event);
  }

  /** Like {@link #execute}, for a message that the protocol can do without. */
  void offer(Runnable message) {
    if (events.size() < MAX_QUEUED_MESSAGES) {
      execute(message);
    }
  }

  private void wake() {
    if (!closed && claimed.compareAndSet(false, true)) {
      loop.execute(this::burst);
    }
  }

  private void burst() {
    if (closed) {
      return;
    }
    try {
      int run = 0;
      do {
        for (Runnable event; run < MAX_BURST && (event = events.poll()) != null; run++) {
          event.run();
        }
        act.run();
      } while (run < MAX_BURST && !events.isEmpty());
      speak.run();
    } catch (RuntimeException | Error bug) {
      // A ledger that may be wrong must not free anything, and a restart costs only time.
      LOG.error("The view keeper failed, so the process stops", bug);
      Runtime.getRuntime().halt(1);
    }
    claimed.set(false);
    if (!events.isEmpty()) {
      wake();
    }
  }

  /** Returns once no burst is under way, and none will follow. */
  @Override
  public void close() {
    closed = true;
    loop.submit(() -> {}).awaitUninterruptibly();
  }
}
