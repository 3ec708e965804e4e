package dev.tidemark.node.cells;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.protocol.Outcome;
import dev.tidemark.core.write.Arrival;
import dev.tidemark.core.write.DelayedTokenSource;
import dev.tidemark.model.WriteToken;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** The greeter's rhythm, on a clock whose timers are a little late. */
class GreeterTest implements DelayedTokenSource.Clock, Arrival.Caller {
  private static final long EPOCH_MS = 250;
  private static final int MAX_LATE_MS = 20;

  private record Timer(long dueMs, Runnable task) {}

  private final PriorityQueue<Timer> timers =
      new PriorityQueue<>(Comparator.comparingLong(Timer::dueMs));
  private final SplittableRandom random = new SplittableRandom(1);
  private final DelayedTokenSource known = new DelayedTokenSource(this);
  private long nowMs;
  private long greetAtMs;
  private int closed;

  @Test
  void aHealthyNodeNeverTakesItselfForAbsent() {
    tick();
    while (nowMs < 1_000 * EPOCH_MS) {
      Timer next = timers.remove();
      nowMs = next.dueMs();
      next.task().run();
      new Arrival(1, "k", 0, null, 0, nowMs, this)
          .send(known, (_, _) -> {}, (_, _) -> {}, _ -> {}, new Outcome<Long>(_ -> {}, _ -> {}));
    }

    assertThat(closed).as("replies after which the connection was closed").isZero();
  }

  private void tick() {
    after(Greeter.tickMs(EPOCH_MS), this::tick);
    if (nowMs >= greetAtMs) {
      known.heard(new WriteToken(1 + nowMs / EPOCH_MS, 1), EPOCH_MS);
      greetAtMs = nowMs + Greeter.pauseMs(EPOCH_MS);
    }
  }

  @Override
  public long nowMs() {
    return nowMs;
  }

  @Override
  public void after(long delayMs, Runnable task) {
    timers.add(new Timer(nowMs + delayMs + random.nextInt(MAX_LATE_MS), task));
  }

  @Override
  public void hasHungUp(Consumer<Boolean> answer) {
    answer.accept(false);
  }

  @Override
  public void closeAfterReply() {
    closed++;
  }
}
