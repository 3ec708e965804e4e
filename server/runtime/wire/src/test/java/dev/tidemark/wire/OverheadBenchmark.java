package dev.tidemark.wire;

import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.core.protocol.ToPeer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Measures what the wire costs beside an exchange: idle connections, and encoding. */
final class OverheadBenchmark {
  private static final Method<byte[], byte[]> ECHO = new Method<>(40, Codec.BYTES, Codec.BYTES);
  private static final int CONNECTIONS = 1_000;
  private static final int SECONDS = 20;

  private OverheadBenchmark() {}

  /** Takes {@code idle} or {@code codec}. */
  public static void main(String[] arguments) throws Exception {
    if (arguments[0].equals("idle")) {
      idle();
    } else {
      codec(ToPeer.Command.class, CoordinatorProtocol.TO_PEER.codec());
      codec(FromPeer.Report.class, CoordinatorProtocol.FROM_PEER.codec());
    }
    System.exit(0);
  }

  /** Both ends of connections that were opened at different moments, and used once. */
  private static void idle() throws IOException, InterruptedException {
    var handlers =
        new Handlers().serve(ECHO, (_, bytes) -> CompletableFuture.completedFuture(bytes));
    String address =
        new Wire("server", 1, WireOptions.DEFAULT).listen(Processes.ANY_PORT, handlers);
    var client = new Wire("client", 1, WireOptions.DEFAULT);
    for (int i = 0; i < CONNECTIONS; i++) {
      client
          .dialer(address, () -> true, client.eventLoop(), new Handlers())
          .connection()
          .call(ECHO, new byte[1], 10_000)
          .join();
      Thread.sleep(2);
    }
    Thread.sleep(5_000);
    long wakeUps = wakeUps();
    long cpuNanos = loopsCpuNanos();
    Thread.sleep(SECONDS * 1_000L);
    System.out.printf(
        "%d idle connections: %d wake-ups and %.2f CPU-ms a second%n",
        CONNECTIONS, (wakeUps() - wakeUps) / SECONDS, (loopsCpuNanos() - cpuNanos) / 1e6 / SECONDS);
  }

  private static long loopsCpuNanos() {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().startsWith("wire"))
        .mapToLong(
            thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()))
        .sum();
  }

  private static long wakeUps() throws IOException {
    long sum = 0;
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path thread : threads) {
        List<String> lines = Files.readAllLines(thread.resolve("status"));
        for (String line : lines) {
          if (lines.getFirst().contains("wire") && line.startsWith("voluntary_ctxt_switches")) {
            sum += Long.parseLong(line.replaceAll("\\D", ""));
          }
        }
      }
    }
    return sum;
  }

  private static <T> void codec(Class<? extends T> kind, Codec<T> codec) {
    T message = kind.cast(new Samples().of(kind));
    ByteBuf buffer = ByteBufAllocator.DEFAULT.ioBuffer();
    int rounds = 30_000;
    long best = Long.MAX_VALUE;
    for (int run = 0; run < 6; run++) {
      long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      for (int i = 0; i < rounds; i++) {
        codec.write(message, buffer.clear());
        Objects.requireNonNull(codec.read(buffer));
      }
      best = Math.min(best, ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start);
    }
    System.out.printf(
        "%s: %d bytes, %.1f CPU-us to write and read%n",
        kind.getSimpleName(), buffer.writerIndex(), best / 1e3 / rounds);
  }
}
