package dev.tidemark.node.search;

import dev.tidemark.api.SearchCall;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import io.netty.channel.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;

/** Runs one event loop's {@link Turns} between its reads. It is confined to that loop. */
final class TurnRunner {
  private static final long REST_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private final EventLoop loop;
  private final Turns turns;
  private boolean turnDue;
  private boolean wakeUpDue;

  TurnRunner(EventLoop loop, Turns.Cores cores) {
    this.loop = loop;
    this.turns = new Turns(System::nanoTime, cores);
  }

  /**
   * What is left of a search's timeout when its turn comes.
   *
   * @throws TidemarkException if that is so little that starting it would likely be wasted
   */
  static int leftMs(long timeoutMs, long waitedMs) {
    if (waitedMs > timeoutMs * 9 / 10) {
      throw new TidemarkException(ErrorCode.TIMEOUT, "the search waited too long for its turn");
    }
    return Math.toIntExact(timeoutMs - waitedMs);
  }

  void add(String collection, Waiter waiter) {
    turns.add(collection, waiter);
    scheduleTurn();
  }

  /** Queues another node's call. {@code search} is given the milliseconds that it waited. */
  <T> CompletableFuture<T> call(
      String collection, SearchCall call, LongFunction<CompletableFuture<T>> search) {
    return Waiter.inTurn(waiter -> add(collection, waiter), call, search);
  }

  int waiting(String collection) {
    return turns.waiting(collection);
  }

  /** Unlike a plain task, a scheduled one lets the loop read its sockets first. */
  private void scheduleTurn() {
    if (!turnDue) {
      turnDue = true;
      var _ = loop.schedule(this::takeTurn, 0, TimeUnit.NANOSECONDS);
    }
  }

  private void takeTurn() {
    turnDue = false;
    Turns.Next next = turns.take();
    if (next == Turns.Next.ANOTHER_TURN) {
      scheduleTurn();
    } else if (next == Turns.Next.REST && !wakeUpDue) {
      wakeUpDue = true;
      var _ = loop.schedule(this::wakeUp, REST_NANOS, TimeUnit.NANOSECONDS);
    }
  }

  private void wakeUp() {
    wakeUpDue = false;
    scheduleTurn();
  }
}
