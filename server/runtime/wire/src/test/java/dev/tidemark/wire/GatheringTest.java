package dev.tidemark.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class GatheringTest {
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final List<Integer> ran = new ArrayList<>();

  private void pass(long nanos) {
    channel.advanceTimeBy(nanos, TimeUnit.NANOSECONDS);
    channel.runPendingTasks();
  }

  @Test
  void tasksRunTogetherOneGapAfterTheFirst() {
    channel.freezeTime();
    var gathering = new Gathering(channel.eventLoop(), () -> 100);
    gathering.execute(() -> ran.add(1));
    pass(60);
    gathering.execute(() -> ran.add(2));
    assertThat(ran).isEmpty();
    pass(40);
    gathering.execute(() -> ran.add(3));
    pass(60);
    assertThat(ran).containsExactly(1, 2);
    pass(40);
    assertThat(ran).containsExactly(1, 2, 3);
  }

  @Test
  void everyTaskIsRefusedOnceTheLoopHasStopped() {
    var loop = Executors.newSingleThreadScheduledExecutor();
    loop.close();
    var gathering = new Gathering(loop, () -> 100);
    for (int task = 0; task < 2; task++) {
      assertThatThrownBy(() -> gathering.execute(() -> {}))
          .isInstanceOf(RejectedExecutionException.class);
    }
  }
}
