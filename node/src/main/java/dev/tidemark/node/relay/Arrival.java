package dev.tidemark.node.relay;

import java.util.function.BooleanSupplier;

/**
 * How a client's request came to this node.
 *
 * @param readNanos when its first bytes were read, or earlier if they may have waited
 * @param abandoned whether the client has hung up since
 */
public record Arrival(long readNanos, BooleanSupplier abandoned) {}
