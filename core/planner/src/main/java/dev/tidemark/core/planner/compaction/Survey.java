package dev.tidemark.core.planner.compaction;

import dev.tidemark.core.protocol.Job;
import java.util.List;
import java.util.Set;

/**
 * What a collection needs at one moment.
 *
 * @param jobs those that could start now, most urgent first. No two rule each other out.
 * @param more whether others only wait for their time
 * @param awaitsRoom whether others wait until its nodes have more room
 * @param debt how many more segments there are than there would be if compaction kept up. Fresh
 *     ones also count by their share of a node's memory.
 * @param wantedBytes what its jobs would free on nodes that are tight
 * @param outdated the numbers of the waiting changes that are to be built again
 */
public record Survey(
    List<Job> jobs,
    boolean more,
    boolean awaitsRoom,
    int debt,
    long wantedBytes,
    Set<Long> outdated) {
  static final Survey NOTHING = new Survey(List.of(), false, false, 0, 0, Set.of());
}
