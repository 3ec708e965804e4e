package dev.tidemark.node.search;

import dev.tidemark.api.SearchResponse;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.wire.Failures;
import io.netty.channel.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Runs one event loop's {@link Turns} between its reads. */
final class Intake {
  private final EventLoop loop;
  private final SearchPool pool;
  private final Turns turns;
  private boolean turnDue;
  private boolean wakeUpDue;

  Intake(EventLoop loop, SearchPool pool) {
    this.loop = loop;
    this.pool = pool;
    this.turns = new Turns(System::nanoTime, pool.warm);
  }

  /** Starts {@code search} in its collection's turn, unless it is refused first. */
  CompletableFuture<SearchResponse> admit(
      String collection, Supplier<CompletableFuture<SearchResponse>> search) {
    var waiting = new Waiting(collection, search);
    onLoop(
        () -> {
          turns.add(collection, waiting);
          scheduleTurn();
        });
    return waiting.result;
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
      var _ = loop.schedule(this::wakeUp, Turns.REST_NANOS, TimeUnit.NANOSECONDS);
    }
  }

  private void wakeUp() {
    wakeUpDue = false;
    scheduleTurn();
  }

  private void onLoop(Runnable task) {
    if (loop.inEventLoop()) {
      task.run();
    } else {
      loop.execute(task);
    }
  }

  private final class Waiting implements Turns.Waiter {
    final CompletableFuture<SearchResponse> result = new CompletableFuture<>();
    private final String collection;
    private final Supplier<CompletableFuture<SearchResponse>> search;

    Waiting(String collection, Supplier<CompletableFuture<SearchResponse>> search) {
      this.collection = collection;
      this.search = search;
    }

    @Override
    public void start() {
      try {
        var _ =
            search
                .get()
                .whenComplete(
                    (response, failure) -> {
                      if (failure == null) {
                        result.complete(response);
                      } else {
                        failed(Failures.unwrap(failure));
                      }
                    });
      } catch (RuntimeException e) {
        failed(e);
      }
    }

    private void failed(Throwable failure) {
      result.completeExceptionally(failure);
      if (failure instanceof TidemarkException refusal
          && refusal.code() == ErrorCode.OVERLOADED
          && pool.hasWaiting(collection)) {
        onLoop(() -> turns.rest(collection));
      }
    }

    @Override
    public void refuse() {
      result.completeExceptionally(
          new TidemarkException(
              ErrorCode.OVERLOADED, "too many searches of " + collection + " wait on this node"));
    }
  }
}
