package dev.tidemark.core.write;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** When a call waits for another's event loop. */
class UnansweredCallsTest implements Arrival.Caller {
  private final UnansweredCalls calls = new UnansweredCalls();
  private final List<Runnable> afterPoll = new ArrayList<>();
  private final Arrival.Poller loop = afterPoll::add;
  private boolean connected = true;
  private int passed;

  @Test
  void onlyALoopThatMayHaveAHangUpIsWaitedFor() {
    Runnable answered = calls.add("shop", this);
    calls.afterPolling("shop", () -> passed++);
    assertThat(passed).isEqualTo(1);

    connected = false;
    calls.afterPolling("shop", () -> passed++);
    assertThat(passed).isEqualTo(1);
    afterPoll.removeFirst().run();
    assertThat(passed).isEqualTo(2);

    answered.run();
    calls.afterPolling("shop", () -> passed++);
    assertThat(passed).isEqualTo(3);
  }

  @Override
  public Arrival.Poller poller() {
    return loop;
  }

  @Override
  public boolean isSurelyConnected() {
    return connected;
  }

  @Override
  public void hasHungUp(Consumer<Boolean> answer) {
    answer.accept(!connected);
  }

  @Override
  public void closeAfterReply() {}
}
