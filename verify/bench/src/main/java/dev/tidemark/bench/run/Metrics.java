package dev.tidemark.bench.run;

import dev.tidemark.local.LocalProcess;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;

/** Reads a local process's {@code /metrics}. */
public final class Metrics {
  private Metrics() {}

  /** The value of one that has no labels. */
  public static long of(LocalProcess process, String name) {
    String prefix = name + " ";
    try (InputStream metrics = process.url().resolve("/metrics").toURL().openStream()) {
      return new String(metrics.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .filter(line -> line.startsWith(prefix))
          .mapToLong(line -> (long) Double.parseDouble(line.substring(prefix.length())))
          .findFirst()
          .orElseThrow();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
