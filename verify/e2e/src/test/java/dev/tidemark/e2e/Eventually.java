package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.local.LocalProcess;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.status.CollectionStatus;
import dev.tidemark.model.status.State;
import dev.tidemark.wire.FaultPlan;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.awaitility.Awaitility;
import org.awaitility.core.ThrowingRunnable;

/** Waits for what the cluster promises to do in the end. */
final class Eventually {
  /** Two minutes to reach the newest version, and one more to free what it supersedes. */
  static final Duration LIMIT = Duration.ofMinutes(3);

  private Eventually() {}

  /** Repeats the assertions, through retryable refusals, until they pass. */
  static void holds(ThrowingRunnable assertions) {
    Awaitility.await()
        .atMost(LIMIT)
        .pollInSameThread()
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(50))
        .dontCatchUncaughtExceptions()
        .ignoreExceptionsMatching(e -> e instanceof TidemarkException t && t.code().retryable())
        .untilAsserted(assertions);
  }

  static CollectionStatus settled(TidemarkClient client, String collection) {
    var last = new AtomicReference<CollectionStatus>();
    holds(
        () -> {
          CollectionStatus status = client.admin().status(collection);
          assertThat(status.state()).as("%s", status).isEqualTo(State.SETTLED);
          last.set(status);
        });
    return last.get();
  }

  /**
   * Replaces the faults of running processes, and returns once each has logged them. The plan's
   * sets and maps may have one member each, since more are logged in any order.
   */
  static void suffer(List<LocalProcess> processes, FaultPlan plan) {
    processes.forEach(process -> process.setFaults(plan));
    for (LocalProcess process : processes) {
      holds(
          () ->
              assertThat(Files.readAllLines(process.log()))
                  .filteredOn(line -> line.contains("Fault hooks: "))
                  .last()
                  .asString()
                  .contains(plan.toString()));
    }
  }
}
