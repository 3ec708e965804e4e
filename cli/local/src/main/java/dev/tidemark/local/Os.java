package dev.tidemark.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.stream.Stream;

/** What the JDK cannot do to another process, on Linux and macOS. */
final class Os {
  private static final Duration STOP_LIMIT = Duration.ofMinutes(1);

  private Os() {}

  /** After STOP it returns only once every thread has stopped. */
  static void signal(ProcessHandle process, String name) {
    run("/bin/sh", "-c", "kill -s " + name + " " + process.pid());
    if (name.equals("STOP")) {
      awaitStop(process);
    }
  }

  /**
   * Linux gives SIGSTOP to one thread, and the others run on until that one gets a core. On a busy
   * machine a node thus read requests that were sent after it had been paused.
   */
  private static void awaitStop(ProcessHandle process) {
    long deadline = System.nanoTime() + STOP_LIMIT.toNanos();
    while (hasRunningThread(process)) {
      if (System.nanoTime() - deadline > 0) {
        throw new LocalClusterException("process " + process.pid() + " did not stop");
      }
      sleep(Duration.ofMillis(1));
    }
  }

  private static boolean hasRunningThread(ProcessHandle process) {
    try (Stream<Path> threads = Files.list(Path.of("/proc/" + process.pid() + "/task"))) {
      return threads.anyMatch(thread -> statusLine(thread, "State:").matches("State:\\s[RSD].*"));
    } catch (IOException | UncheckedIOException goneOrNotLinux) {
      return false;
    }
  }

  /** 0 for a process that has gone. */
  static long residentBytes(ProcessHandle process) {
    String kib =
        Files.isDirectory(Path.of("/proc/self"))
            ? statusLine(Path.of("/proc/" + process.pid()), "VmRSS:")
            : run("ps", "-o", "rss=", "-p", Long.toString(process.pid()));
    String digits = kib.replaceAll("\\D", "");
    return digits.isEmpty() ? 0 : Long.parseLong(digits) << 10;
  }

  private static String statusLine(Path processOrThread, String label) {
    try {
      return Files.readAllLines(processOrThread.resolve("status")).stream()
          .filter(line -> line.startsWith(label))
          .findFirst()
          .orElse("");
    } catch (IOException gone) {
      return "";
    }
  }

  /** The first argument of a running process. One that has exited has none, even if not reaped. */
  static Optional<String> firstArgument(ProcessHandle process) {
    return process.info().arguments().flatMap(arguments -> Stream.of(arguments).findFirst());
  }

  static void sleep(Duration time) {
    try {
      Thread.sleep(time);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new LocalClusterException("interrupted while waiting for a process", e);
    }
  }

  private static String run(String... command) {
    try {
      Process process =
          new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.DISCARD).start();
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);
      process.onExit().join();
      return output;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
