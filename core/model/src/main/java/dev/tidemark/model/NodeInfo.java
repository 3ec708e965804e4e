package dev.tidemark.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a query node says of itself.
 *
 * @param address where other processes reach it, as {@code host:port}
 * @param url where clients reach it
 * @param machine a shard's copies go on different machines, and on different zones where possible
 * @param engines the names of the users' own that it runs, or null if it has not said
 */
public record NodeInfo(
    String id,
    String address,
    String url,
    String machine,
    String zone,
    long budgetBytes,
    int cores,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<String> engines) {

  public NodeInfo(
      String id,
      String address,
      String url,
      String machine,
      String zone,
      long budgetBytes,
      int cores) {
    this(id, address, url, machine, zone, budgetBytes, cores, null);
  }

  /** Whether it has the engine that a copy of this collection needs. */
  public boolean canServe(CollectionSpec spec) {
    return !spec.opaque() || engines == null || engines.contains(spec.engine());
  }
}
