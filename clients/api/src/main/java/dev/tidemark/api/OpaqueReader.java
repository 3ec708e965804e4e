package dev.tidemark.api;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.annotation.JsonDeserialize;

/**
 * Reads settings that are for an engine alone, and changes no number in them. One that a double
 * holds stays a double, so that it equals what earlier releases stored.
 */
final class OpaqueReader extends ValueDeserializer<@Nullable Object> {
  /** Applies it to an index's settings. */
  record InIndex(@JsonDeserialize(using = OpaqueReader.class) Object opaque) {}

  /** Applies it to a segment's or an index's metadata. */
  interface InMetadata {
    @JsonDeserialize(using = OpaqueReader.class)
    Object metadata();
  }

  @Override
  public @Nullable Object deserialize(JsonParser in, DeserializationContext context) {
    return switch (in.currentToken()) {
      case START_OBJECT -> members(in, context);
      case START_ARRAY -> items(in, context);
      case VALUE_NUMBER_FLOAT -> number(in.getString());
      case VALUE_NULL -> null;
      default -> context.readValue(in, Object.class);
    };
  }

  private Map<String, @Nullable Object> members(JsonParser in, DeserializationContext context) {
    var members = new LinkedHashMap<String, @Nullable Object>();
    for (String name; (name = in.nextName()) != null; ) {
      in.nextToken();
      members.put(name, deserialize(in, context));
    }
    return members;
  }

  private List<@Nullable Object> items(JsonParser in, DeserializationContext context) {
    var items = new ArrayList<@Nullable Object>();
    while (in.nextToken() != JsonToken.END_ARRAY) {
      items.add(deserialize(in, context));
    }
    return items;
  }

  private static Number number(String text) {
    try {
      var exact = new BigDecimal(text);
      double near = Double.parseDouble(text);
      return Double.isFinite(near) && exact.compareTo(BigDecimal.valueOf(near)) == 0 ? near : exact;
    } catch (NumberFormatException _) {
      throw Checks.bad("the exponent of " + text + " is out of range");
    }
  }
}
