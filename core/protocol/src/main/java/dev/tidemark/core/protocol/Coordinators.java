package dev.tidemark.core.protocol;

import java.util.List;

/**
 * A cluster's coordinators.
 *
 * @param group tells them from another cluster's at the same addresses
 */
public record Coordinators(long group, List<String> addresses) {
  /** Releases before 0.5.0 recorded none. */
  public static final Coordinators UNKNOWN = new Coordinators(0, List.of());
}
