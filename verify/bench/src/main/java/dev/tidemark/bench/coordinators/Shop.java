package dev.tidemark.bench.coordinators;

/**
 * One collection during a run.
 *
 * @param shardRows the live rows of each shard, which writes only replace
 */
record Shop(String name, long shardRows, SavedWrites writes, Freshness freshness) {}
