package dev.tidemark.model.status;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import org.jspecify.annotations.Nullable;

/**
 * One query node, as it last reported.
 *
 * @param reserveBytes the part of the budget that growth may not use
 * @param load the share of its cores that searches ask for, which is over 1 in an overload
 * @param safeToStop whether every shard that it holds has an in-sync copy on another node, which
 *     must also be warm and have the cores to spare if this one is serving searches
 * @param cell null for a cluster on its own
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
    double load,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String cell) {

  public NodeStatus(
      String id,
      String url,
      String machine,
      String zone,
      boolean up,
      boolean draining,
      boolean safeToStop,
      long budgetBytes,
      long reserveBytes,
      Memory memory,
      int copies,
      double load) {
    this(
        id,
        url,
        machine,
        zone,
        up,
        draining,
        safeToStop,
        budgetBytes,
        reserveBytes,
        memory,
        copies,
        load,
        null);
  }

  public NodeStatus in(String home) {
    return new NodeStatus(
        id,
        url,
        machine,
        zone,
        up,
        draining,
        safeToStop,
        budgetBytes,
        reserveBytes,
        memory,
        copies,
        load,
        home);
  }
}
