package dev.tidemark.sim.reference;

import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** How a call ended. */
public sealed interface Reply {
  Code code();

  enum Code {
    DONE,
    /** A write at or below its source's position. */
    DUPLICATE,
    BAD_REQUEST,
    NOT_FOUND,
    CONFLICT,
    /** Its user gave up, and has had the reply to a fence. */
    FENCED,
    /** The driver found nothing to send, such as no segment for a pipeline to compact. */
    NOT_SENT,
    /** No final reply came in time, or one that no call may get. */
    BROKEN
  }

  static Reply done(long change) {
    return new Plain(Code.DONE, change, "");
  }

  static Reply of(Code code, String message) {
    return new Plain(code, 0, message);
  }

  /**
   * Any reply but the answer to a read.
   *
   * @param change or 0 if it names none
   */
  record Plain(Code code, long change, String message) implements Reply {
    @Override
    public String toString() {
      return code + (change == 0 ? "" : " as " + change) + (message.isEmpty() ? "" : " " + message);
    }
  }

  /**
   * The answer to a read.
   *
   * @param matches null where nothing searches words
   * @param status if the status that was read just before had these very seals, saved and served
   */
  record Answer(
      long version,
      long through,
      Map<String, Map<String, String>> rows,
      @Nullable Matches matches,
      @Nullable Status status)
      implements Reply {
    @Override
    public Code code() {
      return Code.DONE;
    }

    boolean settled() {
      return status != null && status.settled();
    }

    @Override
    public String toString() {
      return "version %d through %d%s, rows %s"
          .formatted(version, through, settled() ? ", settled" : "", new TreeMap<>(rows).keySet());
    }
  }

  /** The ids that {@link Schema#TEXT} and {@link Schema#QUERY} found, with their scores. */
  record Matches(Map<String, Double> text, Map<String, Double> query) {
    Set<String> ids(boolean ofQuery) {
      return (ofQuery ? query : text).keySet();
    }
  }

  /**
   * What a status said.
   *
   * @param settled whether it said so of the very version that answered
   */
  record Status(
      boolean settled,
      int shards,
      int copies,
      Map<String, String> fields,
      Map<String, String> analyzers,
      Map<String, Long> sources) {}
}
