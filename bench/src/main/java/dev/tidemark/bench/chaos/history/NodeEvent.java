package dev.tidemark.bench.chaos.history;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One line of a query node's event log. */
public record NodeEvent(
    long timeMs, Kind kind, @Nullable String slice, List<String> objects, long bytes) {

  /** What happened. */
  public enum Kind {
    START,
    LOAD,
    LOADED,
    LOAD_FAILED,
    OPEN,
    CLOSE,
    FREE,
    FREED,
    FREE_FAILED
  }
}
