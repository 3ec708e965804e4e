package dev.tidemark.bench.chaos.check;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** What a history is checked for. docs/testing.md#chaos says which promise each stands for. */
public enum Rule {
  WHOLE_VERSION,
  ONE_MEANING,
  SAME_ANSWER,
  MONOTONIC,
  READ_YOUR_WRITE,
  PINNED,
  EXACTLY_ONCE,
  LAST_COMMAND,
  OWN_CLUSTER,
  RETRYABLE,
  OUTAGE,
  FREED_IN_USE,
  BUDGET,
  HONEST_STATUS,
  DEADLINE,
  NO_CRASH,
  GRACEFUL,
  /** The history holds too little to show anything. */
  EVIDENCE;

  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
