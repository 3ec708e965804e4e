package dev.tidemark.model.status;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * One thing that promotion or freeing waits for.
 *
 * @param message what is awaited, in plain words
 * @param remedy what would help
 * @param bytes missing, for a lack of memory; otherwise still to load or free
 * @param waitingMs for how long so far
 * @param permanent whether no retry will end it, as for a row that does not fit a draft
 */
public record Wait(
    Cause cause,
    String message,
    String remedy,
    @Nullable Integer shard,
    @Nullable String node,
    @Nullable String object,
    long bytes,
    long waitingMs,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean permanent) {
  /**
   * In any message of status, comes before the words of a job or an own engine, which may quote a
   * row. They run to the end of the message.
   */
  public static final String REPORTED = "it reports: ";

  public Wait(
      Cause cause,
      String message,
      String remedy,
      @Nullable Integer shard,
      @Nullable String node,
      @Nullable String object,
      long bytes,
      long waitingMs) {
    this(cause, message, remedy, shard, node, object, bytes, waitingMs, false);
  }

  public enum Cause {
    /** A step does not fit on a node. */
    MEMORY,
    /** A shard has no copy on a live node. */
    NO_COPY,
    OBJECT_LOST,
    LOAD_STALLED,
    NO_WORKER,
    LOADING,
    BUILDING,
    MOVING,
    /** An entry's searches or cursors, or its silence, retain a superseded version. */
    PIN,
    FREEING,
    FAILED_FREE;

    @JsonValue
    public String code() {
      return name().toLowerCase(Locale.ROOT);
    }
  }
}
