package dev.tidemark.model;

import com.fasterxml.jackson.annotation.JsonProperty;

/** When a collection's copies are in the nodes' memory. */
public enum Residency {
  /** Always. */
  @JsonProperty("memory")
  MEMORY,
  /** From a search until their room is wanted. In between, the collection is asleep. */
  @JsonProperty("on_demand")
  ON_DEMAND
}
