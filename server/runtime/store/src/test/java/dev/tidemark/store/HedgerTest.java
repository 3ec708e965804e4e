package dev.tidemark.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class HedgerTest {
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final Hedger hedger = new Hedger(threads);
  private final AtomicInteger attempts = new AtomicInteger();

  @AfterEach
  void stop() {
    threads.shutdownNow();
  }

  @Test
  void aHungAttemptIsOvertakenAndInterrupted() throws Exception {
    var interrupted = new CountDownLatch(1);
    String result =
        hedger.run(
            "1/1-a",
            1,
            () -> {
              if (attempts.incrementAndGet() == 1) {
                try {
                  new CountDownLatch(1).await();
                } catch (InterruptedException e) {
                  throw Interruptible.interrupted(e);
                } finally {
                  interrupted.countDown();
                }
              }
              return "done";
            },
            _ -> {});
    assertThat(result).isEqualTo("done");
    assertThat(interrupted.await(30, TimeUnit.SECONDS)).isTrue();
  }

  @Test
  void aSlowAttemptOutlastsHedgesThatAllFail() throws Exception {
    var othersFailed = new CountDownLatch(Hedger.MAX_ATTEMPTS - 1);
    String result =
        hedger.run(
            "1/1-a",
            1,
            () -> {
              if (attempts.incrementAndGet() > 1) {
                othersFailed.countDown();
                throw new IOException("down");
              }
              try {
                othersFailed.await();
                Thread.sleep(400);
              } catch (InterruptedException e) {
                throw Interruptible.interrupted(e);
              }
              return "done";
            },
            _ -> {});
    assertThat(result).isEqualTo("done");
  }

  @Test
  void anAttemptThatMakesProgressIsNotTakenToHang() throws Exception {
    var looks = new CountDownLatch(40); // More than six attempts would take.
    var talking =
        new Hedger.Attempt<String>() {
          @Override
          public String make() throws IOException {
            attempts.incrementAndGet();
            try {
              return looks.await(1, TimeUnit.MINUTES) ? "done" : "never asked";
            } catch (InterruptedException e) {
              throw Interruptible.interrupted(e);
            }
          }

          @Override
          public long progress() {
            looks.countDown();
            return System.nanoTime();
          }
        };
    assertThat(hedger.run("1/1-a", 1, talking, _ -> {})).isEqualTo("done");
    assertThat(attempts).hasValue(1);
  }

  @Test
  void failuresAreRetriedABoundedNumberOfTimes() {
    assertThatThrownBy(
            () ->
                hedger.runPatiently(
                    "1/",
                    () -> {
                      attempts.incrementAndGet();
                      throw new IOException("down");
                    }))
        .hasMessage("down");
    assertThat(attempts).hasValue(Hedger.MAX_ATTEMPTS);
  }
}
