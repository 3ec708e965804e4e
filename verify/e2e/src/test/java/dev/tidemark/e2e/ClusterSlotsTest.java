package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.platform.engine.discovery.DiscoverySelectors.selectClass;

import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;
import org.junit.platform.launcher.listeners.SummaryGeneratingListener;

class ClusterSlotsTest {
  private static final AtomicInteger RUNNING = new AtomicInteger();
  private static final AtomicInteger MOST = new AtomicInteger();

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void testsTakeTurnsAtOneSlotAndGiveItBackThoughTheyFail(@TempDir Path dir) throws Exception {
    Path pipe = dir.resolve("slots");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    var outcomes = new SummaryGeneratingListener();
    try (var slots = new RandomAccessFile(pipe.toFile(), "rw")) {
      slots.write('.');
      LauncherFactory.create()
          .execute(
              LauncherDiscoveryRequestBuilder.request()
                  .selectors(selectClass(SideBySide.class), selectClass(OneCluster.class))
                  .configurationParameter(ClusterSlots.PIPE, pipe.toString())
                  .build(),
              outcomes);
      slots.write('!');
      assertThat(new int[] {slots.read(), slots.read()}).containsExactly('.', '!');
    }
    assertThat(outcomes.getSummary().getTestsFailedCount()).isEqualTo(6);
    assertThat(outcomes.getSummary().getTestsSucceededCount()).isEqualTo(2);
    assertThat(MOST).hasValue(1);
  }

  private static void startCluster() throws InterruptedException {
    MOST.accumulateAndGet(RUNNING.incrementAndGet(), Math::max);
    Thread.sleep(50);
  }

  @Execution(ExecutionMode.CONCURRENT)
  static class SideBySide {
    @RepeatedTest(6)
    void fails() throws InterruptedException {
      startCluster();
      RUNNING.decrementAndGet();
      throw new AssertionError("on purpose");
    }
  }

  static class OneCluster {
    @BeforeAll
    static void start() throws InterruptedException {
      startCluster();
    }

    @RepeatedTest(2)
    void hasItToItself() {
      assertThat(RUNNING).hasValue(1);
    }

    @AfterAll
    static void stop() {
      RUNNING.decrementAndGet();
    }
  }
}
