package dev.tidemark.api;

import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import java.nio.CharBuffer;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.core.json.JsonFactory;

/** One pass over a request's tokens, which refuses what no call takes before any of it is built. */
final class JsonSkim {
  private static final JsonFactory TOKENS =
      JsonFactory.builder()
          .streamReadConstraints(
              StreamReadConstraints.builder().maxStringLength(Limits.MAX_REQUEST_BYTES).build())
          .build();

  private JsonSkim() {}

  static void check(CharBuffer text) {
    // Decoded UTF-8 can hold half of a surrogate pair only as an escape.
    if (text.limit() > Limits.MAX_JSON_TOKENS || hasEscape(text)) {
      checkTokens(text);
    }
  }

  private static boolean hasEscape(CharBuffer text) {
    for (int at = 0; at < text.limit(); at++) {
      if (text.get(at) == '\\') {
        return true;
      }
    }
    return false;
  }

  private static void checkTokens(CharBuffer text) {
    try (JsonParser in =
        TOKENS.createParser(
            ObjectReadContext.empty(), text.array(), text.arrayOffset(), text.limit())) {
      int count = 0;
      for (JsonToken token = in.nextToken(); token != null; token = in.nextToken()) {
        if (++count > Limits.MAX_JSON_TOKENS) {
          throw new TidemarkException(
              ErrorCode.TOO_LARGE,
              "a body has at most " + Limits.MAX_JSON_TOKENS + " keys, values and brackets");
        }
        if (token == JsonToken.VALUE_STRING || token == JsonToken.PROPERTY_NAME) {
          String fault = Checks.faultOf(in.getString(), Integer.MAX_VALUE);
          if (fault != null) {
            throw Checks.bad(
                "the text at "
                    + Checks.quote(in.streamReadContext().pathAsPointer().toString())
                    + " "
                    + fault);
          }
        }
      }
    } catch (StreamConstraintsException e) {
      throw Checks.bad(JsonErrors.describe(e));
    } catch (JacksonException _) {
      // Binding stops at the same place, and can name the key.
    }
  }
}
