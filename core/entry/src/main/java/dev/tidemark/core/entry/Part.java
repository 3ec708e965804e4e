package dev.tidemark.core.entry;

import dev.tidemark.core.protocol.SliceId;

/**
 * What one slice found for some of its shards.
 *
 * @param views the shards searched, and their view version in the slice that was read
 * @param digest their {@link Digests digest} in that slice
 */
public record Part<P>(String node, SliceId views, long digest, P found) {}
