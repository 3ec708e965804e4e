package dev.tidemark.core.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.WriteToken;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class DelayedTokenSourceTest implements DelayedTokenSource.Clock, Arrival.Caller {
  private static final long EPOCH_MS = 60_000;

  private record Timer(long dueMs, Runnable task) {}

  private final List<Timer> timers = new ArrayList<>();
  private final DelayedTokenSource known = new DelayedTokenSource(this);
  private long nowMs;
  private boolean closed;

  @Test
  void aYoungNodeIsSoonReady() {
    hear(30, 5);
    assertThat(stamp(nowMs)).isEqualTo(WriteToken.FIRST);
    assertThat(known.isReady()).isFalse();
    run(100);
    assertThat(known.isReady()).isTrue();
    assertThat(stamp(0)).isEqualTo(new WriteToken(30, 5));
  }

  @Test
  void newsIsUsedOnlyOnceTheNodeHasHadTimeToReadItsSockets() {
    start();
    hear(30, 6);
    run(DelayedTokenSource.DRAIN_MS - 1);
    assertThat(stamp(nowMs)).isEqualTo(new WriteToken(30, 5));
    assertThat(known.latest()).isEqualTo(new WriteToken(30, 6));
    run(1);
    assertThat(stamp(0)).isEqualTo(new WriteToken(30, 6));
    assertThat(closed).isFalse();
  }

  @Test
  void aPauseDoesNotCountAsTimeToReadThem() {
    start();
    hear(31, 5);
    nowMs += 100 * DelayedTokenSource.DRAIN_MS;
    run(DelayedTokenSource.DRAIN_MS / 2);
    assertThat(stamp(nowMs)).isEqualTo(new WriteToken(30, 5));
  }

  @Test
  void aConnectionThatLivedThroughAnAbsenceNeverGetsTheNews() {
    start();
    long before = nowMs;
    hear(50, 5);
    run(1);
    long backlog = nowMs;
    run(DelayedTokenSource.DRAIN_MS);
    assertThat(stamp(nowMs)).isEqualTo(new WriteToken(50, 5));
    assertThat(closed).isFalse();
    assertThat(List.of(stamp(before), stamp(backlog))).allMatch(token -> token.epoch() <= 30);
    assertThat(closed).isTrue();
  }

  @Test
  void aNodeThatFrozeBeforeItsFirstNewsHasBeenAbsentToo() {
    nowMs = 20 * EPOCH_MS;
    long backlog = nowMs;
    hear(50, 5);
    run(DelayedTokenSource.DRAIN_MS);
    assertThat(stamp(backlog)).isEqualTo(WriteToken.FIRST);
    assertThat(stamp(nowMs)).isEqualTo(new WriteToken(50, 5));
  }

  private void start() {
    hear(30, 5);
    run(1_000);
  }

  private void hear(long epoch, long revision) {
    known.heard(new WriteToken(epoch, revision), EPOCH_MS);
  }

  private WriteToken stamp(long connectedMs) {
    return known.stamp(new Arrival(1, "k", 0, null, connectedMs, nowMs, this));
  }

  private void run(long ms) {
    for (long left = ms; left > 0; left--) {
      nowMs++;
      List<Timer> due = timers.stream().filter(timer -> timer.dueMs() <= nowMs).toList();
      timers.removeAll(due);
      due.forEach(timer -> timer.task().run());
    }
  }

  @Override
  public long nowMs() {
    return nowMs;
  }

  @Override
  public void after(long delayMs, Runnable task) {
    timers.add(new Timer(nowMs + delayMs, task));
  }

  @Override
  public void hasHungUp(Consumer<Boolean> answer) {
    answer.accept(false);
  }

  @Override
  public void closeAfterReply() {
    closed = true;
  }
}
