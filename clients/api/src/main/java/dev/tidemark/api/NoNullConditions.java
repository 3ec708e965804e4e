package dev.tidemark.api;

import java.util.Set;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.util.JsonParserDelegate;

/**
 * Reads the filters of a write. A search takes a null bound for an open end. Here it may be a
 * variable that its caller failed to set, and leaving that condition out would change more rows.
 */
final class NoNullConditions extends JsonParserDelegate {
  private static final Set<String> CONDITIONS =
      Set.of("eq", "in", "gt", "gte", "lt", "lte", "exists");

  NoNullConditions(JsonParser in) {
    super(in);
  }

  @Override
  public JsonToken nextToken() {
    JsonToken token = super.nextToken();
    String key = token == JsonToken.VALUE_NULL ? currentName() : null;
    if (key != null && CONDITIONS.contains(key)) {
      throw Checks.bad(
          "filter: %s is null. Leave it out if the change is to go without that condition"
              .formatted(key));
    }
    return token;
  }
}
