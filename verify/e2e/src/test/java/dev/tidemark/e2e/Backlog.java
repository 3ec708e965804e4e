package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidemark.local.LocalCluster;
import dev.tidemark.local.LocalProcess;
import dev.tidemark.wire.FaultPlan;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.awaitility.core.ConditionTimeoutException;

/**
 * Shows a test that its writes lie in a paused process, and later that they have been dealt with.
 */
final class Backlog {
  /** Each {@link Revised} row is padded to this, so that it stands out from heartbeats. */
  static final int ROW_BYTES = 4_096;

  private static final Duration RELAY_LIMIT = Duration.ofSeconds(5);
  private static final int MAX_TRIALS = 10;

  /** One try at catching writes in a paused process. Its rows' ids end with the suffix. */
  interface Trial {
    boolean caught(String suffix) throws IOException;
  }

  private Backlog() {}

  /**
   * A node sends nothing to a worker that has been silent for 1.5 s, and hedges a write after 1 s.
   * A test on a slow machine can miss either moment, and then starts over with new rows. A failed
   * assertion is never tried again.
   */
  static void untilCaught(LocalCluster cluster, Trial trial) throws IOException {
    untilCaught(cluster, () -> Revised.awaitHealth(cluster), trial);
  }

  static void untilCaught(LocalCluster cluster, Runnable awaitHealth, Trial trial)
      throws IOException {
    for (int count = 1; !trial.caught("-" + count + "-"); count++) {
      assertThat(count).as("trials that caught no write").isLessThan(MAX_TRIALS);
      cluster.processes().forEach(LocalProcess::resume);
      awaitHealth.run();
    }
  }

  /**
   * A node calls its spare copy off once another is answered, which would hide the lack of any
   * other guard. From now on that message is lost, with all else that it sends to the holder.
   */
  static void loseCallOffs(LocalProcess sender, LocalProcess holder) {
    Eventually.suffer(
        List.of(sender), new FaultPlan(Set.of(holder.id()), Set.of(), Map.of(), 0, "", Map.of()));
  }

  /** How many writes from clients wait unread in the process's sockets, by Linux's own tables. */
  static long clientsWritesIn(LocalProcess process) {
    return writesAt(process.url().getPort());
  }

  /** Those from other processes. The planner's commands for a few seals can pass for one. */
  static long relayedWritesIn(LocalProcess process) {
    String address = process.address();
    return writesAt(Integer.parseInt(address.substring(address.lastIndexOf(':') + 1)));
  }

  /**
   * A table that grows while it is read lists its last sockets again, so each is counted by its two
   * addresses. A test that counted lines waited for the refusal of a write that did not exist.
   */
  private static long writesAt(int port) {
    var writes = new HashMap<List<String>, Long>();
    for (String table : List.of("/proc/net/tcp", "/proc/net/tcp6")) {
      for (String line : lines(Path.of(table))) {
        List<String> columns = List.of(line.strip().split("[\\s:]+", -1));
        if (!columns.getFirst().equals("sl") && Integer.parseInt(columns.get(2), 16) == port) {
          writes.put(columns.subList(1, 5), Long.parseLong(columns.get(7), 16) / ROW_BYTES);
        }
      }
    }
    return writes.values().stream().mapToLong(Long::longValue).sum();
  }

  static void awaitClientsWrites(LocalProcess paused, int count) {
    Eventually.holds(() -> assertThat(clientsWritesIn(paused)).isGreaterThanOrEqualTo(count));
  }

  /** Says whether so many came to lie in the paused process, and did not go around it. */
  static boolean awaitRelayedWrites(LocalProcess paused, long count) {
    try {
      await()
          .pollDelay(Duration.ZERO)
          .pollInterval(Duration.ofMillis(20))
          .atMost(RELAY_LIMIT)
          .until(() -> relayedWritesIn(paused) >= count);
      return true;
    } catch (ConditionTimeoutException _) {
      return false;
    }
  }

  /** How many lie there once two counts agree. */
  static long allRelayedWritesIn(LocalProcess paused) {
    long last = -1;
    for (long now; (now = relayedWritesIn(paused)) != last; ) {
      last = now;
    }
    return last;
  }

  /** The sum of a metric over some processes. */
  static double sum(List<LocalProcess> processes, String metric) {
    return processes.stream()
        .flatMap(each -> new Http(each.url()).get("/metrics").body().lines())
        .filter(line -> line.startsWith(metric))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
        .sum();
  }

  private static List<String> lines(Path table) {
    try {
      return Files.exists(table) ? Files.readAllLines(table) : List.of();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
