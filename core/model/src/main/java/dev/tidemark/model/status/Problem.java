package dev.tidemark.model.status;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * Something that an operator should know is wrong. Status, explain, the console, the metrics and
 * the alerts all read these, and judge nothing for themselves.
 *
 * @param subject the collection, process or cell that it is about, or empty
 * @param message a sentence that names the subject
 * @param remedy what would help
 */
public record Problem(Kind kind, String subject, String message, String remedy) {

  private static final double SLOW_MS = 1_000;

  /** The most serious first. */
  public enum Kind {
    CELL_DOWN,
    NO_WORKER,
    /** Clients get errors that are not their own fault, or give up. */
    WRITES_FAILING,
    /** Some node has no memory for a collection's writes. */
    NO_ROOM,
    OVER_QUOTA,
    BLOCKED,
    /** Writers are told to wait for earlier writes to be served or compacted. */
    BACKLOG,
    WRITES_UNANSWERED,
    COORDINATOR_DOWN,
    NODE_DOWN,
    /** Workers keep failing to compact a collection, or to build its indexes or summary. */
    JOBS_FAILING,
    /** Losing the coordinators' disks would lose more than a few seconds of writes. */
    ARCHIVE_LAGGING,
    /** A process says so of itself, as when its store fails. */
    WARNING,
    COPY_MISSING,
    /** A saved change has waited long, and is not in service yet. */
    LAGGING,
    SLOW_FRESHNESS;

    public boolean refusesWrites() {
      return this == WRITES_FAILING || this == NO_ROOM || this == OVER_QUOTA || this == BACKLOG;
    }

    @JsonValue
    public String code() {
      return name().toLowerCase(Locale.ROOT);
    }

    /** A kind that a later release adds is read as a warning. */
    @JsonCreator
    static Kind of(String code) {
      return Stream.of(values()).filter(it -> it.code().equals(code)).findAny().orElse(WARNING);
    }
  }

  /** One problem if a collection's last minute was slow, and otherwise none. */
  public static Stream<Problem> ofFreshness(String collection, RecentFreshness recent) {
    return recent.p99Ms() <= SLOW_MS
        ? Stream.empty()
        : Stream.of(
            new Problem(
                Kind.SLOW_FRESHNESS,
                collection,
                String.format(
                    Locale.ROOT,
                    "writes to %s took up to %.1f s to be served in the last minute",
                    collection,
                    recent.maxMs() / 1e3),
                "take a number from the console's slowest changes, or from /v1/changes/slow, and run 'tidemark explain %s --change NUMBER'"
                    .formatted(collection)));
  }

  static List<Problem> plusFreshness(
      List<Problem> others, String collection, RecentFreshness recent) {
    return Stream.concat(others.stream(), ofFreshness(collection, recent)).toList();
  }

  Problem in(String cell) {
    return new Problem(kind, subject, "cell " + cell + ": " + message, remedy);
  }
}
