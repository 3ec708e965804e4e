package dev.tidemark.api;

import java.util.List;
import tools.jackson.core.JsonParser;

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
