package dev.tidemark.api;

import dev.tidemark.model.Residency;

/** When a collection's copies should be in memory. */
public record ResidencyRequest(Residency residency) {
  public ResidencyRequest {
    Checks.required("residency", residency);
  }
}
