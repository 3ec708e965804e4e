package dev.tidemark.e2e;

import static org.awaitility.Awaitility.await;

import dev.tidemark.local.LocalCluster;
import dev.tidemark.local.LocalProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.assertj.core.api.ThrowingConsumer;
import org.awaitility.core.ConditionTimeoutException;

/**
 * Shows a test that its writes lie in a paused process, and later that they have been dealt with.
 */
final class Backlog {
  /** Each {@link Revised} row is padded to this, so that it stands out from heartbeats. */
  static final int ROW_BYTES = 4_096;

  /** Short, so that a process is not paused until its connections are given up. */
  private static final Duration ARRIVAL = Duration.ofMillis(1_500);

  private static final int MAX_ATTEMPTS = 20;

  private static final class WentElsewhere extends RuntimeException {
    private static final long serialVersionUID = 1;

    WentElsewhere(Throwable cause) {
      super("the writes did not reach the paused process", cause);
    }
  }

  private Backlog() {}

  /** How many writes wait unread in the process's sockets, by Linux's own tables. */
  static long writesIn(LocalProcess process) {
    String address = process.address();
    return clientsWritesIn(process)
        + writesAt(Integer.parseInt(address.substring(address.lastIndexOf(':') + 1)));
  }

  /** Those that came over HTTP. At the other port, the planner's commands can pass for one. */
  static long clientsWritesIn(LocalProcess process) {
    return writesAt(process.url().getPort());
  }

  private static long writesAt(int port) {
    long writes = 0;
    for (String table : List.of("/proc/net/tcp", "/proc/net/tcp6")) {
      for (String line : lines(Path.of(table))) {
        String[] columns = line.strip().split("[\\s:]+", -1);
        if (!columns[0].equals("sl") && Integer.parseInt(columns[2], 16) == port) {
          long unread = Long.parseLong(columns[7], 16);
          writes += unread / ROW_BYTES;
        }
      }
    }
    return writes;
  }

  /**
   * Runs a test, and runs it again if its writes {@linkplain #fill went elsewhere}. Any other
   * failure stands. The test gets a new suffix for its rows' ids each time.
   */
  static void staged(LocalCluster cluster, ThrowingConsumer<String> test) {
    for (int attempt = 1; ; attempt++) {
      try {
        test.accept("-" + attempt + "-");
        return;
      } catch (WentElsewhere e) {
        if (attempt == MAX_ATTEMPTS) {
          throw e;
        }
      }
      cluster.processes().forEach(LocalProcess::resume);
      Revised.awaitHealth(cluster);
    }
  }

  /**
   * Sends writes, and waits until {@code count} more lie in a paused process. They may never come,
   * since a node that has noticed the pause goes around it.
   */
  static <T> T fill(LocalProcess paused, int count, Supplier<T> send) {
    long wanted = writesIn(paused) + count;
    T replies = send.get();
    try {
      await().pollDelay(Duration.ZERO).atMost(ARRIVAL).until(() -> writesIn(paused) >= wanted);
    } catch (ConditionTimeoutException e) {
      throw new WentElsewhere(e);
    }
    return replies;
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
