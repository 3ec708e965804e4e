package dev.tidemark.api;

import java.util.List;
import java.util.Set;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * Deletes the rows that pass every filter. There must be one, so that none deletes all by a slip.
 */
public record DeleteRequest(List<Filter> filter) {
  private static final Set<String> CONDITIONS =
      Set.of("eq", "in", "gt", "gte", "lt", "lte", "exists");

  public DeleteRequest {
    filter = Checks.list("filter", Checks.required("filter", filter), Limits.MAX_FILTERS);
    if (filter.isEmpty()) {
      throw Checks.bad("filter needs at least one condition");
    }
    Filter.checkSize(filter);
  }

  /**
   * A search takes a null bound for an open end. Here it may be a variable that its caller failed
   * to set, and leaving that condition out would delete more rows ({@code RequestsTest}).
   */
  public static DeleteRequest read(byte[] body) {
    DeleteRequest request = Json.read(body, DeleteRequest.class);
    try (JsonParser in = Json.MAPPER.createParser(body)) {
      for (JsonToken token; (token = in.nextToken()) != null; ) {
        String key = in.currentName();
        if (token == JsonToken.VALUE_NULL && key != null && CONDITIONS.contains(key)) {
          throw Checks.bad(
              "filter: %s is null. Leave it out if the delete is to go without that condition"
                  .formatted(key));
        }
      }
    }
    return request;
  }
}
