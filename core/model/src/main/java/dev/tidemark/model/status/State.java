package dev.tidemark.model.status;

import com.fasterxml.jackson.annotation.JsonProperty;

/** How far a collection is from its goal. */
public enum State {
  /** Nothing is left to build, load or free. */
  @JsonProperty("settled")
  SETTLED,
  @JsonProperty("rolling")
  ROLLING,
  /** It cannot advance until something changes. */
  @JsonProperty("blocked")
  BLOCKED,
  /** No node serves it until a search wakes it. Its waits say whether workers are still busy. */
  @JsonProperty("asleep")
  ASLEEP
}
