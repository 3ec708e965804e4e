package dev.tidemark.wire;

import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import io.netty.buffer.ByteBuf;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A connection's unanswered calls. It is confined to the event loop. They share one timer, set for
 * the earliest deadline and left running, so a call that is answered in time touches no timer.
 */
final class PendingCalls {
  /** Calls that time out one after another cost a scan at most this often. */
  private static final long MIN_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  record Pending<R>(
      Method<?, R> method, CompletableFuture<R> reply, long timeoutMs, long dueNanos) {
    long waitedMs(long nowNanos) {
      return timeoutMs - TimeUnit.NANOSECONDS.toMillis(dueNanos - nowNanos);
    }

    void complete(ByteBuf payload) {
      try {
        reply.complete(method.reply().read(payload));
      } catch (RuntimeException | Error e) {
        reply.completeExceptionally(e);
      }
    }
  }

  private final Connection connection;
  private final Map<Integer, Pending<?>> calls = new HashMap<>();
  private final AtomicInteger count = new AtomicInteger();
  private @Nullable Future<?> timer;
  private long timerNanos;

  PendingCalls(Connection connection) {
    this.connection = connection;
  }

  /** Counts a call that is about to be passed to {@link #add}, from any thread. */
  void reserve() {
    count.incrementAndGet();
  }

  /** May be asked from any thread. */
  int count() {
    return count.get();
  }

  <R> void add(int number, Method<?, R> method, CompletableFuture<R> reply, long timeoutMs) {
    long dueNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(timeoutMs);
    calls.put(number, new Pending<>(method, reply, timeoutMs, dueNanos));
    wakeBy(dueNanos);
    if (method.watched()) {
      var _ =
          reply.whenComplete(
              (_, _) -> connection.onLoop(() -> settle(number, call -> callOff(number, call))));
    }
  }

  private void callOff(int number, Pending<?> call) {
    if (call.method().watched()) {
      connection.postAbout(Frame.CALL_OFF, number);
    }
  }

  /** To be called at each pulse. */
  void remind() {
    long now = System.nanoTime();
    calls.entrySet().stream()
        .filter(each -> each.getValue().method().watched())
        .filter(each -> each.getValue().waitedMs(now) >= Liveness.PULSE_MS / 2)
        .map(Map.Entry::getKey)
        .toList()
        .forEach(number -> connection.postAbout(Frame.REMINDER, number));
  }

  /** Whether a call still waits, and has room for a reply of so many bytes. */
  boolean admits(int number, long bytes) {
    Pending<?> call = calls.get(number);
    if (call == null) {
      return false;
    }
    try {
      call.method().admission().accept(bytes);
      return true;
    } catch (TidemarkException noRoom) {
      fail(number, noRoom);
      return false;
    }
  }

  void complete(int number, ByteBuf payload) {
    settle(number, call -> call.complete(payload));
  }

  void fail(int number, TidemarkException failure) {
    settle(number, call -> call.reply().completeExceptionally(failure));
  }

  void failAll(TidemarkException failure) {
    List.copyOf(calls.keySet()).forEach(number -> fail(number, failure));
    if (timer != null) {
      timer.cancel(false);
      timer = null;
    }
  }

  private void settle(int number, Consumer<Pending<?>> outcome) {
    Pending<?> call = calls.remove(number);
    if (call != null) {
      count.decrementAndGet();
      outcome.accept(call);
    }
  }

  private void wakeBy(long dueNanos) {
    if (timer != null) {
      if (timerNanos - dueNanos <= MIN_GAP_NANOS) {
        return;
      }
      timer.cancel(false);
    }
    timerNanos = dueNanos;
    long waitNanos = Math.max(MIN_GAP_NANOS, dueNanos - System.nanoTime());
    timer = connection.eventLoop().schedule(this::expire, waitNanos, TimeUnit.NANOSECONDS);
  }

  private void expire() {
    timer = null;
    long now = System.nanoTime();
    Map.copyOf(calls)
        .forEach(
            (number, call) -> {
              if (call.dueNanos() - now <= 0) {
                String why = connection.peer() + " did not answer in " + call.timeoutMs() + " ms";
                callOff(number, call);
                fail(number, new TidemarkException(ErrorCode.TIMEOUT, why));
              }
            });
    calls.values().stream()
        .mapToLong(call -> call.dueNanos() - now)
        .min()
        .ifPresent(left -> wakeBy(now + left));
  }
}
