package dev.tidemark.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class PeriodicTest {
  @Test
  void aTaskRunsAgainAfterItThrows() throws InterruptedException {
    var runs = new CountDownLatch(3);
    Runnable failing =
        () -> {
          runs.countDown();
          throw new IllegalStateException("a bug");
        };
    try (var thread = Executors.newSingleThreadScheduledExecutor()) {
      var _ = Periodic.schedule(thread, failing, 0, 1, TimeUnit.MILLISECONDS);
      assertThat(runs.await(30, TimeUnit.SECONDS)).isTrue();
    }
  }
}
