package dev.tidemark.core.protocol;

import java.util.List;

/**
 * Where a cluster's coordinators listen, so that whoever replaces it can see that they have
 * stopped.
 *
 * @param group tells them from another cluster's at the same addresses
 */
public record Coordinators(long group, List<String> addresses) {
  /** Releases before 0.5.0 recorded none. Such a cluster is never known to have stopped. */
  public static final Coordinators UNKNOWN = new Coordinators(0, List.of());

  /** Why a cluster that has these coordinators is not replaced, and how to go on. */
  public String whyNotReplaced(String cluster) {
    String doubt =
        addresses.isEmpty()
            ? "the addresses of its coordinators are not on record"
            : "a coordinator among " + addresses + " runs, is paused, or is out of reach";
    return "%s is not known to be stopped: %s. It could go on acknowledging writes that nobody sees. Stop it first or, if you are sure that no client can reach it, add --assume-stopped"
        .formatted(cluster, doubt);
  }
}
