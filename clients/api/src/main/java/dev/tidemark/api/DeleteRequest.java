package dev.tidemark.api;

import java.util.List;

/**
 * Deletes the rows that pass every filter. There must be one, so that none deletes all by a slip.
 */
public record DeleteRequest(List<Filter> filter) {
  public DeleteRequest {
    filter = Checks.list("filter", Checks.required("filter", filter), Limits.MAX_FILTERS);
    if (filter.isEmpty()) {
      throw Checks.bad("filter needs at least one condition");
    }
    Filter.checkSize(filter);
  }
}
