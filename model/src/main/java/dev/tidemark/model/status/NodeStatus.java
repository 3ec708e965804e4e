package dev.tidemark.model.status;

import com.fasterxml.jackson.annotation.JsonUnwrapped;

/**
 * One query node, as it last reported.
 *
 * @param reserveBytes the part of the budget that growth may not use
 * @param load the share of its cores that searches use
 * @param safeToStop whether every shard that it holds has an in-sync copy on another node
 */
public record NodeStatus(
    String id,
    String url,
    String machine,
    String zone,
    boolean up,
    boolean draining,
    boolean safeToStop,
    long budgetBytes,
    long reserveBytes,
    @JsonUnwrapped Memory memory,
    int copies,
    double load) {}
