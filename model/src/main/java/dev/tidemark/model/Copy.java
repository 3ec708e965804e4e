package dev.tidemark.model;

/** One node's copy of some shards. The copies on one node overlap only while shards move. */
public record Copy(String node, ShardSet shards) {}
