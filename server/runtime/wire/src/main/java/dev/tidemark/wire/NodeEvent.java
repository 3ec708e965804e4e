package dev.tidemark.wire;

import dev.tidemark.model.StoredObject;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One line of the event log that a query node writes for a fault test to check.
 *
 * @param timeMs by the machine's clock
 * @param slice for {@code OPEN}, {@code KEEP} and {@code CLOSE}: the collection, shards and view
 *     version
 * @param objects their {@link StoredObject#id ids}; none for {@code CLOSE}
 * @param bytes their charge
 */
public record NodeEvent(
    long timeMs, Kind kind, @Nullable String slice, List<String> objects, long bytes) {

  /**
   * What happened. An object takes room from {@code LOAD} to {@code LOAD_FAILED} or {@code FREED}.
   */
  public enum Kind {
    /** The process started, holding nothing. */
    START,
    LOAD,
    LOADED,
    LOAD_FAILED,
    /** A slice began to open. It reads its objects until its {@code CLOSE}. */
    OPEN,
    CLOSE,
    FREE,
    FREED,
    FREE_FAILED,
    /** A slice that has been replaced stays open for pinned cursors. */
    KEEP
  }
}
