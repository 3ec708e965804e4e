package dev.tidemark.core.protocol;

/**
 * A receipt on its way to another catalog, where it is to expire when it would have in its own.
 *
 * @param age how many upload epochs have begun since it was made
 */
public record AgedReceipt(long key, long digest, long change, int age) {}
