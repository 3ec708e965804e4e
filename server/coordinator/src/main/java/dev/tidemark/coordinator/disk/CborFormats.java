package dev.tidemark.coordinator.disk;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.tidemark.model.Piece;
import dev.tidemark.model.StoredObject;
import dev.tidemark.wire.Cbor;
import java.io.InputStream;
import java.lang.reflect.Constructor;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.std.DelegatingDeserializer;
import tools.jackson.databind.introspect.Annotated;
import tools.jackson.databind.introspect.AnnotatedParameter;
import tools.jackson.databind.introspect.JacksonAnnotationIntrospector;
import tools.jackson.databind.module.SimpleModule;

/**
 * Reads formats 1 to 4, which are CBOR with the names of records' components. A {@link
 * Format#SHARED shared} value is there once, as {@code [number, value]}, and after that as its
 * number.
 */
final class CborFormats {
  static final int LAST = 4;

  private static final ObjectMapper MAPPER =
      Cbor.MAPPER
          .rebuild()
          .annotationIntrospector(new MissingIsEmpty())
          .addModule(new SimpleModule("sharing").setDeserializerModifier(new Sharing()))
          .disable(StreamReadFeature.AUTO_CLOSE_SOURCE)
          .build();

  /** The values that one call has read, and those that it found written plainly. */
  private record Read(Map<Integer, Object> numbered, Map<Object, Object> plain) {}

  private CborFormats() {}

  static <T> T read(InputStream in, Class<T> type) {
    return MAPPER.readValue(in, type);
  }

  /** A list, set, map or array that a record has gained since is empty, unless it may be null. */
  private static final class MissingIsEmpty extends JacksonAnnotationIntrospector {
    private static final long serialVersionUID = 1;

    @Override
    public JsonSetter.Value findSetterInfo(MapperConfig<?> config, Annotated member) {
      return member instanceof AnnotatedParameter parameter
              && parameter.getType().isContainerType()
              && parameter.getMember() instanceof Constructor<?> constructor
              && constructor.getDeclaringClass().isRecord()
              && !constructor
                  .getDeclaringClass()
                  .getRecordComponents()[parameter.getIndex()]
                  .getAnnotatedType()
                  .isAnnotationPresent(Nullable.class)
          ? JsonSetter.Value.forValueNulls(Nulls.AS_EMPTY)
          : super.findSetterInfo(config, member);
    }
  }

  private static final class Sharing extends ValueDeserializerModifier {
    private static final long serialVersionUID = 1;

    @Override
    public ValueDeserializer<?> modifyDeserializer(
        DeserializationConfig config, BeanDescription.Supplier type, ValueDeserializer<?> plain) {
      return Format.SHARED.contains(type.getBeanClass()) ? new Reader(plain) : plain;
    }
  }

  private static final class Reader extends DelegatingDeserializer {
    Reader(ValueDeserializer<?> plain) {
      super(plain);
    }

    @Override
    protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> plain) {
      return new Reader(plain);
    }

    @Override
    public Object deserialize(JsonParser in, DeserializationContext context) {
      Read read = readIn(context);
      if (in.hasToken(JsonToken.VALUE_NUMBER_INT)) {
        Object known = read.numbered().get(in.getIntValue());
        return known != null
            ? known
            : context.reportInputMismatch(this, "no value has the number %d", in.getIntValue());
      }
      if (in.isExpectedStartArrayToken()) {
        int number = in.nextIntValue(-1);
        in.nextToken();
        Object value = super.deserialize(in, context);
        in.nextToken();
        read.numbered().put(number, value);
        return value;
      }
      Object value = super.deserialize(in, context);
      // Format 2 repeats a piece, and a logged object's bytes, for each checkpoint that has them.
      return value instanceof Piece || (value instanceof StoredObject object && object.inLog())
          ? read.plain().computeIfAbsent(value, first -> first)
          : value;
    }

    private static Read readIn(DeserializationContext context) {
      if (context.getAttribute(Read.class) instanceof Read read) {
        return read;
      }
      var read = new Read(new HashMap<>(), new HashMap<>());
      context.setAttribute(Read.class, read);
      return read;
    }
  }
}
