package dev.tidemark.core.planner.placement;

import dev.tidemark.model.ShardSet;

/** Shards that have several copies in one machine or zone, one of them on {@code node}. */
public record Crowding(Domain domain, String place, String node, ShardSet shards) {}
