package dev.tidemark.local;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** A machine's stand-in for S3. It ends with its standard input, and so with this JVM. */
final class StandInProcess {
  private static final Duration POLL = Duration.ofMillis(20);

  private final Process process;

  /** Starts it, and waits until it answers. */
  StandInProcess(List<String> command, int port, Path log, Probe probe) {
    try {
      process =
          new ProcessBuilder(command)
              .redirectErrorStream(true)
              .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()))
              .start();
    } catch (IOException e) {
      throw new LocalClusterException("cannot start the stand-in for S3: " + e.getMessage(), e);
    }
    while (!probe.isReady(URI.create("http://" + LocalMember.HOST + ":" + port))) {
      if (!process.isAlive()) {
        throw new LocalClusterException("the stand-in for S3 stopped while starting: see " + log);
      }
      Os.sleep(POLL);
    }
  }

  boolean isAlive() {
    return process.isAlive();
  }

  void stop() {
    process.destroyForcibly().onExit().join();
  }
}
