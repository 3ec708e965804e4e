package dev.tidemark.node.http;

import dev.tidemark.model.status.Memory;

/**
 * What a node knows of itself without asking a coordinator.
 *
 * @param heapBytes the part of {@code memory} that is on the heap
 * @param oldestPinMs how long ago the oldest version that its searches pin was replaced, or 0
 * @param pinDiskBytes what pinned cursors keep on its disk
 */
public record Vitals(
    long budgetBytes, Memory memory, long heapBytes, long oldestPinMs, long pinDiskBytes) {}
