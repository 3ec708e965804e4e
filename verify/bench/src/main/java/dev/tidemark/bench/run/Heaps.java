package dev.tidemark.bench.run;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.regex.Pattern;

/** Measures another JVM's heap. */
public final class Heaps {
  /** The serial collector has one such line for each generation. */
  private static final Pattern USED =
      Pattern.compile("(?:(?:total|committed) \\d+K,|ZHeap) +used (\\d+)([KM])");

  private Heaps() {}

  /** What it holds now, garbage included. */
  public static long usedBytes(long pid) {
    return ask(pid, "GC.heap_info");
  }

  /**
   * What is left right after a whole collection. A class histogram would be exact, but pauses a
   * process several times as long.
   */
  public static long liveBytes(long pid) {
    return ask(pid, "GC.run\nGC.heap_info");
  }

  private static long ask(long pid, String commands) {
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    try {
      Process asked =
          new ProcessBuilder(jcmd, Long.toString(pid), commands).redirectErrorStream(true).start();
      return bytesIn(new String(asked.getInputStream().readAllBytes(), StandardCharsets.UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static long bytesIn(String reply) {
    return USED.matcher(reply)
        .results()
        .map(used -> Long.parseLong(used.group(1)) << (used.group(2).equals("K") ? 10 : 20))
        .reduce(Long::sum)
        .orElseThrow(() -> new IllegalStateException("jcmd did not describe a heap: " + reply));
  }
}
