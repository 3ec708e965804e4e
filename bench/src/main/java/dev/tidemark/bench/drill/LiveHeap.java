package dev.tidemark.bench.drill;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Has another JVM collect its garbage, and count what is left in the same pause. */
final class LiveHeap {
  private static final Pattern TOTAL = Pattern.compile("(?m)^Total +\\d+ +(\\d+)");

  /** What a collector puts in the gaps that are not worth closing. */
  private static final Pattern FILLER =
      Pattern.compile("(\\d+) +(?:\\[L)?jdk\\.internal\\.vm\\.Filler");

  private LiveHeap() {}

  static long bytesOf(long pid) {
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    try {
      Process asked =
          new ProcessBuilder(jcmd, Long.toString(pid), "GC.class_histogram")
              .redirectErrorStream(true)
              .start();
      return bytesIn(new String(asked.getInputStream().readAllBytes(), StandardCharsets.UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static long bytesIn(String histogram) {
    Matcher total = TOTAL.matcher(histogram);
    if (!total.find()) {
      throw new IllegalStateException("jcmd gave no histogram: " + histogram);
    }
    return Long.parseLong(total.group(1))
        - FILLER.matcher(histogram).results().mapToLong(gap -> Long.parseLong(gap.group(1))).sum();
  }
}
