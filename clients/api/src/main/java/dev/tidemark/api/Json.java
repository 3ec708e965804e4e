package dev.tidemark.api;

import dev.tidemark.model.Content;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.Index;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.status.CollectionStatus;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.cfg.CoercionAction;
import tools.jackson.databind.cfg.CoercionInputShape;
import tools.jackson.databind.cfg.EnumFeature;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.type.LogicalType;

/** The snake_case JSON that users send and see. */
public final class Json {
  /** Reads requests strictly, within the limits, and writes everything. */
  public static final JsonMapper MAPPER =
      strict(
          JsonFactory.builder()
              .streamReadConstraints(requestLimits().build())
              .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
              .build());

  /**
   * For a pass over the lines of a write that nobody has checked yet. To find repeated keys, a
   * parser keeps all of an object's, and one object of a million took twelve times its size. A
   * string takes up to ten times its bytes while it is built, so none is built that is far longer
   * than an id may be. One that is skipped may have any length ({@code LineIdsTest}).
   */
  public static final JsonMapper UNCHECKED_LINES =
      strict(
          JsonFactory.builder()
              .streamReadConstraints(
                  requestLimits().maxStringLength(8 * Limits.MAX_ID_BYTES).build())
              .build());

  /**
   * Reads replies, passing over keys that a later release may add. An engine's result may be any
   * JSON, so the limits that guard against a request do not apply.
   */
  public static final JsonMapper REPLIES =
      common(
              JsonFactory.builder()
                  .streamReadConstraints(
                      StreamReadConstraints.builder()
                          .maxNameLength(Integer.MAX_VALUE)
                          .maxStringLength(Integer.MAX_VALUE)
                          .maxNumberLength(Integer.MAX_VALUE)
                          .maxNestingDepth(Integer.MAX_VALUE)
                          .build())
                  .build())
          .build();

  private Json() {}

  private static StreamReadConstraints.Builder requestLimits() {
    return StreamReadConstraints.builder()
        .maxNestingDepth(Limits.MAX_NESTING)
        .maxNumberLength(400)
        .maxNameLength(1024);
  }

  private static JsonMapper strict(JsonFactory factory) {
    return common(factory)
        .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
        .enable(EnumFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
        .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
        .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
        .withCoercionConfig(
            LogicalType.Textual,
            text ->
                text.setCoercion(CoercionInputShape.Integer, CoercionAction.Fail)
                    .setCoercion(CoercionInputShape.Float, CoercionAction.Fail)
                    .setCoercion(CoercionInputShape.Boolean, CoercionAction.Fail))
        .build();
  }

  private static JsonMapper.Builder common(JsonFactory factory) {
    return JsonMapper.builder(factory)
        .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
        .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
        .addMixIn(CollectionStatus.class, FieldsJson.InStatus.class)
        .addMixIn(Content.class, OpaqueReader.InMetadata.class)
        .addMixIn(Index.class, OpaqueReader.InMetadata.class)
        .addMixIn(IndexSettings.Opaque.class, OpaqueReader.InIndex.class);
  }

  /**
   * Reads a request's body. An empty body stands for {@code {}}.
   *
   * @throws TidemarkException a {@code bad_request} that names the key at fault, or {@code
   *     too_large}
   */
  public static <T> T read(byte[] body, Class<T> type) {
    CharBuffer text =
        body.length == 0 ? CharBuffer.wrap("{}".toCharArray()) : decode(body, 0, body.length);
    JsonSkim.check(text);
    try (JsonParser in = MAPPER.createParser(text.array(), text.arrayOffset(), text.limit())) {
      return Checks.required("a JSON object", MAPPER.readValue(in, type));
    } catch (JacksonException e) {
      throw Checks.bad(JsonErrors.describe(e));
    }
  }

  /** Reads a reply's body. Its rows are copied as they are, and not parsed and written again. */
  public static <T> T readReply(byte[] body, Class<T> type) {
    return REPLIES.readerFor(type).withAttribute(RawJson.SOURCE, body).readValue(body);
  }

  /**
   * The same for JSON whose keys may be data. A shared factory keeps thousands of the keys that it
   * has seen, however long they are ({@code JsonOutlineTest}).
   */
  public static <T> T readForeign(byte[] body, Class<T> type) {
    try (JsonParser in =
        REPLIES.tokenStreamFactory().copy().createParser(ObjectReadContext.empty(), body)) {
      return REPLIES.readerFor(type).withAttribute(RawJson.SOURCE, body).readValue(in);
    }
  }

  public static byte[] write(Object value) {
    return MAPPER.writeValueAsBytes(value);
  }

  /** For a user's bytes: Jackson would guess at the encoding and let overlong UTF-8 through. */
  static CharBuffer decode(byte[] bytes, int offset, int length) {
    try {
      return StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes, offset, length));
    } catch (CharacterCodingException e) {
      throw new TidemarkException(ErrorCode.BAD_REQUEST, "the text is not valid UTF-8", e);
    }
  }
}
