package dev.tidemark.api;

import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.StreamWriteCapability;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.annotation.JsonSerialize;

/**
 * A JSON value kept as its UTF-8 bytes, which nobody may change. A row travels this way from its
 * segment to the client, so that no node parses it. In a binary format it is a byte string.
 */
@JsonSerialize(using = RawJson.Writer.class)
@JsonDeserialize(using = RawJson.Reader.class)
public final class RawJson {
  /** The attribute that holds all the bytes being read, so that a value can be cut out of them. */
  static final Object SOURCE = new Object();

  private final byte[] bytes;

  public RawJson(byte[] bytes) {
    this.bytes = bytes;
  }

  public byte[] bytes() {
    return bytes;
  }

  public JsonNode tree() {
    return Json.REPLIES.readTree(bytes);
  }

  /**
   * The value as one's own record or class, whose camelCase names also match snake_case fields.
   *
   * @throws JacksonException if it does not fit, as 12.5 does not fit an {@code int}
   */
  public <T> T as(Class<T> type) {
    return OwnTypes.read(bytes, type);
  }

  /** The value at which a parser of {@code source} stands, which it leaves at that value's end. */
  static RawJson cutOut(byte[] source, JsonParser in) {
    int from = (int) in.currentTokenLocation().getByteOffset();
    if (in.hasToken(JsonToken.VALUE_STRING)) {
      return new RawJson(Arrays.copyOfRange(source, from, endOfString(source, from)));
    }
    in.skipChildren().finishToken();
    return new RawJson(
        Arrays.copyOfRange(source, from, (int) in.currentLocation().getByteOffset()));
  }

  /** The parser would decode it to find this, in four times its bytes. It checks it as it skips. */
  private static int endOfString(byte[] source, int quote) {
    int at = quote + 1;
    while (at < source.length && source[at] != '"') {
      at += source[at] == '\\' ? 2 : 1;
    }
    return at + 1;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof RawJson that && Arrays.equals(bytes, that.bytes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }

  @Override
  public String toString() {
    return new String(bytes, StandardCharsets.UTF_8);
  }

  static final class Writer extends ValueSerializer<RawJson> {
    @Override
    public void serialize(RawJson value, JsonGenerator out, SerializationContext context) {
      if (out.has(StreamWriteCapability.CAN_WRITE_BINARY_NATIVELY)) {
        out.writeBinary(value.bytes);
      } else {
        out.writeRawValue(value.toString());
      }
    }
  }

  static final class Reader extends ValueDeserializer<RawJson> {
    @Override
    public RawJson deserialize(JsonParser in, DeserializationContext context) {
      if (in.hasToken(JsonToken.VALUE_EMBEDDED_OBJECT)) {
        return new RawJson(in.getBinaryValue());
      }
      if (context.getAttribute(SOURCE) instanceof byte[] source
          && (in.currentToken().isStructStart() || in.hasToken(JsonToken.VALUE_STRING))) {
        return cutOut(source, in);
      }
      var bytes = new ByteArrayOutputStream(256);
      try (JsonGenerator out = Json.REPLIES.createGenerator(bytes)) {
        out.copyCurrentStructureExact(in);
      }
      return new RawJson(bytes.toByteArray());
    }
  }
}
