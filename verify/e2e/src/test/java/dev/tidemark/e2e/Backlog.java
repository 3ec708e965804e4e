package dev.tidemark.e2e;

import static org.awaitility.Awaitility.await;

import dev.tidemark.local.LocalProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;

/**
 * Shows a test that its writes lie in a paused process, and later that they have been dealt with.
 */
final class Backlog {
  /** Each {@link Revised} row is padded to this, so that it stands out from heartbeats. */
  static final int ROW_BYTES = 4_096;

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
   * Sends writes, and waits until {@code count} more lie in a paused process. A node that has
   * noticed the pause goes around it, so the {@code detours} are paused until then too.
   */
  static <T> T fill(LocalProcess paused, List<LocalProcess> detours, int count, Supplier<T> send) {
    long wanted = writesIn(paused) + count;
    detours.forEach(LocalProcess::pause);
    try {
      T replies = send.get();
      await()
          .pollDelay(Duration.ZERO)
          .pollInterval(Duration.ofMillis(20))
          .atMost(Eventually.LIMIT)
          .until(() -> writesIn(paused) >= wanted);
      return replies;
    } finally {
      detours.forEach(LocalProcess::resume);
    }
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
