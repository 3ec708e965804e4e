package dev.tidemark.api;

import java.util.function.Consumer;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Reads which rows a write names, and builds none of its values. */
public final class LineIds {
  private LineIds() {}

  /** Hands over each line's id, and says whether all lines could be read. */
  public static boolean read(byte[] jsonLines, Consumer<String> ids) {
    try (JsonParser lines = Json.UNCHECKED_LINES.createParser(jsonLines)) {
      while (lines.nextToken() == JsonToken.START_OBJECT) {
        for (String key = lines.nextName(); key != null; key = lines.nextName()) {
          if (lines.nextToken() == JsonToken.VALUE_STRING && key.equals("id")) {
            ids.accept(lines.getString());
          }
          lines.skipChildren();
        }
      }
      return !lines.hasCurrentToken();
    } catch (JacksonException _) {
      return false;
    }
  }
}
