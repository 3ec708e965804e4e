package dev.tidemark.api;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.exc.InputCoercionException;
import tools.jackson.core.util.JsonParserDelegate;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.deser.jdk.NumberDeserializers;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;

/**
 * Reads JSON into a user's types, and drops no number's fraction. Jackson either cuts 12.5 to an
 * {@code int} or refuses 12.0 too, which is how a whole number in a {@code double} field may come.
 */
final class OwnTypes {
  private static final JsonMapper MAPPER =
      Json.REPLIES
          .rebuild()
          .addModule(new SimpleModule().addDeserializer(BigInteger.class, new WholeBigInteger()))
          .build();

  private OwnTypes() {}

  static <T> T read(byte[] json, Class<T> type) {
    boolean keepsNames =
        type == Object.class
            || Map.class.isAssignableFrom(type)
            || JsonNode.class.isAssignableFrom(type);
    try (var in = new WholeNumbers(MAPPER.createParser(keepsNames ? json : withSnakeCase(json)))) {
      return MAPPER.readValue(in, type);
    }
  }

  /** The values stay as text, since a tree would round their numbers to doubles. */
  private static byte[] withSnakeCase(byte[] json) {
    var fields = new LinkedHashMap<String, RawJson>();
    try (JsonParser in = MAPPER.createParser(json)) {
      if (in.nextToken() != JsonToken.START_OBJECT) {
        return json;
      }
      for (String name; (name = in.nextName()) != null; ) {
        in.nextToken();
        fields.put(name, RawJson.cutOut(json, in));
      }
    }
    for (String name : List.copyOf(fields.keySet())) {
      String sought = PropertyNamingStrategies.SNAKE_CASE.nameForField(null, null, name);
      fields.putIfAbsent(sought, fields.get(name));
    }
    return MAPPER.writeValueAsBytes(fields);
  }

  private static <N> N exact(JsonParser in, Class<N> type, Function<BigDecimal, N> convert) {
    try {
      return convert.apply(in.getDecimalValue());
    } catch (ArithmeticException _) {
      String why = "%s does not fit %s".formatted(in.getString(), type.getSimpleName());
      throw new InputCoercionException(in, why, in.currentToken(), type);
    }
  }

  private static boolean hasPoint(JsonParser in) {
    return in.hasToken(JsonToken.VALUE_NUMBER_FLOAT);
  }

  private static final class WholeNumbers extends JsonParserDelegate {
    WholeNumbers(JsonParser in) {
      super(in);
    }

    @Override
    public byte getByteValue() {
      return hasPoint(this)
          ? exact(this, byte.class, BigDecimal::byteValueExact)
          : super.getByteValue();
    }

    @Override
    public short getShortValue() {
      return hasPoint(this)
          ? exact(this, short.class, BigDecimal::shortValueExact)
          : super.getShortValue();
    }

    @Override
    public int getValueAsInt() {
      return hasPoint(this)
          ? exact(this, int.class, BigDecimal::intValueExact)
          : super.getValueAsInt();
    }

    @Override
    public long getValueAsLong() {
      return hasPoint(this)
          ? exact(this, long.class, BigDecimal::longValueExact)
          : super.getValueAsLong();
    }
  }

  private static final class WholeBigInteger extends NumberDeserializers.BigIntegerDeserializer {
    @Override
    public BigInteger deserialize(JsonParser in, DeserializationContext context) {
      BigInteger cut = super.deserialize(in, context); // It refuses a huge exponent.
      return hasPoint(in) ? exact(in, BigInteger.class, BigDecimal::toBigIntegerExact) : cut;
    }
  }
}
