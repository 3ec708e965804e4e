package dev.tidemark.model.status;

import java.util.List;

/**
 * The control plane at a glance.
 *
 * @param leader the id of the leading coordinator
 * @param term rises each time a planner starts, and fences its commands
 */
public record ClusterStatus(
    String leader,
    long term,
    List<Member> coordinators,
    int nodesUp,
    int nodesDown,
    int workers,
    int collections,
    int rolling,
    int blocked,
    Freshness freshness) {
  /** A member of the coordinator group. */
  public record Member(String id, String address, boolean up) {}
}
