package dev.tidemark.api;

import dev.tidemark.model.CollectionSpec;
import java.util.List;
import tools.jackson.core.JsonParser;

/**
 * Deletes the rows that pass every filter. There must be one, so that none deletes all by a slip.
 */
public record DeleteRequest(List<Filter> filter) {
  public DeleteRequest {
    filter = Checks.list("filter", Checks.required("filter", filter), Limits.MAX_FILTERS);
    Filter.checkSize(filter);
    WriteFilters.requireParts(filter);
  }

  /** Refuses a filter that does not suit the fields, or that no row could fail. */
  public void check(CollectionSpec spec) {
    WriteFilters.requireCondition(filter, spec);
  }

  /** It refuses a {@linkplain NoNullConditions null condition}. */
  public static DeleteRequest read(byte[] body) {
    DeleteRequest request = Json.read(body, DeleteRequest.class);
    try (JsonParser in = new NoNullConditions(Json.MAPPER.createParser(body))) {
      while (in.nextToken() != null) {
        // Reading a token checks it.
      }
    }
    return request;
  }
}
