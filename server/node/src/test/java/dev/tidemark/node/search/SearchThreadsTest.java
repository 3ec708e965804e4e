package dev.tidemark.node.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.engine.HeapAllowance;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SearchThreadsTest {
  private static final int CORES = 32;

  @Test
  void aTurnEndsWithItsCpuTimeAndNotWhileItsThreadWaits() throws InterruptedException {
    long turnNanos = TimeUnit.MILLISECONDS.toNanos(500);
    long deadlineNanos = System.nanoTime() + TimeUnit.HOURS.toNanos(1);
    var attempt = Attempt.ofTurn(deadlineNanos, turnNanos, HeapAllowance.unlimited());

    TimeUnit.NANOSECONDS.sleep(2 * turnNanos);
    assertThat(attempt.hasPassed()).isFalse();

    while (attempt.cpuNanos() < 2 * turnNanos) {
      Thread.onSpinWait();
    }
    assertThat(attempt.hasPassed()).isTrue();
  }

  @Test
  void aTurnThatOnlyWaitsEndsToo() throws InterruptedException {
    long turnNanos = TimeUnit.MILLISECONDS.toNanos(20);
    long deadlineNanos = System.nanoTime() + TimeUnit.HOURS.toNanos(1);
    var attempt = Attempt.ofTurn(deadlineNanos, turnNanos, HeapAllowance.unlimited());

    TimeUnit.NANOSECONDS.sleep((Attempt.CLOCK_OVER_CPU + 1) * turnNanos);
    assertThat(attempt.hasPassed()).isTrue();
  }

  @Test
  void aTurnEndsWithItsSearchsDeadline() {
    long turnNanos = TimeUnit.HOURS.toNanos(1);
    var attempt = Attempt.ofTurn(System.nanoTime() - 1, turnNanos, HeapAllowance.unlimited());
    assertThat(attempt.hasPassed()).isTrue();
  }

  @Test
  void largeResultsAreBuiltAFewAtATimeWhileSmallOnesGoOn() {
    var tried = new Semaphore(0);
    var building = new Semaphore(0);
    var finish = new Semaphore(0);
    try (var threads = new SearchThreads(CORES)) {
      var pages = new ArrayList<CompletableFuture<String>>();
      for (int i = 0; i < CORES; i++) {
        pages.add(
            threads.run(
                "shop",
                0,
                false,
                Long.MAX_VALUE,
                attempt -> {
                  tried.release();
                  attempt.heap.take(8 << 20);
                  building.release();
                  finish.acquireUninterruptibly();
                  return "page";
                }));
      }
      tried.acquireUninterruptibly(CORES + SearchThreads.LARGE_AT_ONCE);
      building.acquireUninterruptibly(SearchThreads.LARGE_AT_ONCE);
      assertThat(threads.run("shop", 0, false, Long.MAX_VALUE, _ -> "small").join())
          .isEqualTo("small");
      int more = building.availablePermits();

      finish.release(CORES);
      assertThat(more).isZero();
      assertThat(pages).map(CompletableFuture::join).containsOnly("page");
    }
  }
}
