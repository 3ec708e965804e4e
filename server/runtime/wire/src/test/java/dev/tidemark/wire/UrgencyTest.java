package dev.tidemark.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class UrgencyTest {
  private static final Path SCHEDULING = Path.of("/proc/thread-self/sched");
  private static final String SHORT = "se.slice +: +" + Urgency.TURN_NANOS + "\n";

  @Test
  void aThreadGetsShortTurnsAndThoseThatItStartsDoNot() throws Exception {
    assumeThat(SCHEDULING).exists();
    assumeThat(Runtime.Version.parse(kernel())).isGreaterThan(Runtime.Version.parse("6.11"));

    String childs =
        onNewThread(
            () -> {
              Urgency.claim();
              assertThat(scheduling()).containsPattern(SHORT);
              return onNewThread(UrgencyTest::scheduling);
            });

    assertThat(childs).contains("se.slice").doesNotContainPattern(SHORT);
  }

  /** Such as 6.12, in the form that a Java version has. */
  private static String kernel() {
    return System.getProperty("os.version").replaceAll("(\\d+)(\\.[1-9]\\d*)?.*", "$1$2");
  }

  private static String scheduling() throws IOException {
    return Files.readString(SCHEDULING);
  }

  private static String onNewThread(Callable<String> work) throws Exception {
    var task = new FutureTask<>(work);
    Thread.ofPlatform().start(task);
    return task.get();
  }
}
