package dev.tidemark.model.status;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Locale;

/** A part of the path of a seal, as a {@link ChangeTrace} names it. */
public enum Stage {
  /** The node reads the body, and finds the rows of a delete by filter. */
  @JsonProperty("receive")
  RECEIVE,
  /** The node waits for a worker that then fails, or is overtaken by another. */
  @JsonProperty("retry")
  RETRY,
  /**
   * What is left of a round trip once the other side has said how long it held it. A pause of that
   * process falls here too.
   */
  @JsonProperty("network")
  NETWORK,
  /** The worker waits for a thread, and for room to build in. */
  @JsonProperty("wait")
  WAIT,
  /** The worker or node asks the catalog whether and how to build. */
  @JsonProperty("rules")
  RULES,
  @JsonProperty("parse")
  PARSE,
  @JsonProperty("build")
  BUILD,
  @JsonProperty("upload")
  UPLOAD,
  /** It waits for the planner, or the planner works on it. */
  @JsonProperty("queue")
  QUEUE,
  /** Any wait for the log: its own entries, those of the seal before it, or an election. */
  @JsonProperty("commit")
  COMMIT,
  /** An earlier version of the collection is still loading. */
  @JsonProperty("behind")
  BEHIND,
  /** Some node has no memory for it yet. */
  @JsonProperty("room")
  ROOM,
  @JsonProperty("load")
  LOAD,
  @JsonProperty("open")
  OPEN,
  /** An entry has yet to take the version. */
  @JsonProperty("offer")
  OFFER;

  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** What the time went to, in words for an operator. */
  String meaning() {
    return switch (this) {
      case RECEIVE -> "reading the client's body, or finding the rows to delete";
      case RETRY -> "waiting for a worker that failed or was silent";
      case NETWORK -> "the way to that process, or a pause in it";
      case WAIT -> "waiting for room to build in";
      case RULES, QUEUE -> "waiting for the leading coordinator";
      case PARSE, BUILD -> "that process's CPU";
      case UPLOAD -> "writing to the object store";
      case COMMIT -> "waiting for the coordinators' log, or for an election";
      case BEHIND -> "an earlier write was still loading";
      case ROOM -> "waiting for memory on the nodes";
      case LOAD, OPEN -> "fetching and opening it on that node";
      case OFFER -> "waiting for that node to take the new version";
    };
  }
}
