package dev.tidemark.coordinator.disk;

import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.Definition;
import dev.tidemark.model.Piece;
import dev.tidemark.model.StoredObject;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JacksonModule;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.std.DelegatingDeserializer;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.ser.ValueSerializerModifier;
import tools.jackson.databind.ser.std.DelegatingSerializer;

/**
 * Keeps what versions, drafts and checkpoints share on the heap shared on disk. Such a value is
 * written once, as {@code [number, value]}, and after that as its number. Jackson's own object ids
 * cannot be used, since they do not work for records.
 *
 * <p>A hundred checkpoints of the same rows would otherwise be read back as a hundred copies. A
 * coordinator that had run well then ran out of heap at its next start (SharingTest).
 */
final class Sharing {
  private static final Set<Class<?>> SHARED =
      Set.of(
          Piece.class, Content.class, StoredObject.class, CollectionSpec.class, Definition.class);

  /** The values that one call has written. */
  private record Written(IdentityHashMap<Object, Integer> numbers) {}

  /** The values that one call has read, and those that it found written plainly. */
  private record Read(Map<Integer, Object> numbered, Map<Object, Object> plain) {}

  private Sharing() {}

  /** Reads shared and plain values alike, and writes plain ones. */
  static JacksonModule module() {
    return new SimpleModule("sharing")
        .setSerializerModifier(
            new ValueSerializerModifier() {
              @Override
              public ValueSerializer<?> modifySerializer(
                  SerializationConfig config,
                  BeanDescription.Supplier type,
                  ValueSerializer<?> plain) {
                return SHARED.contains(type.getBeanClass()) ? new Writer(plain) : plain;
              }
            })
        .setDeserializerModifier(
            new ValueDeserializerModifier() {
              @Override
              public ValueDeserializer<?> modifyDeserializer(
                  DeserializationConfig config,
                  BeanDescription.Supplier type,
                  ValueDeserializer<?> plain) {
                return SHARED.contains(type.getBeanClass()) ? new Reader(plain) : plain;
              }
            });
  }

  /** A writer that shares, for one value. */
  static ObjectWriter once(ObjectWriter plain) {
    return plain.withAttribute(Written.class, new Written(new IdentityHashMap<>()));
  }

  private static final class Writer extends DelegatingSerializer {
    Writer(ValueSerializer<?> plain) {
      super(plain);
    }

    @Override
    protected ValueSerializer<Object> newDelegatingInstance(ValueSerializer<?> plain) {
      return new Writer(plain);
    }

    @Override
    public void serialize(Object value, JsonGenerator out, SerializationContext context) {
      if (!(context.getAttribute(Written.class) instanceof Written(var numbers))) {
        super.serialize(value, out, context);
        return;
      }
      int fresh = numbers.size();
      Integer known = numbers.putIfAbsent(value, fresh);
      if (known != null) {
        out.writeNumber(known);
        return;
      }
      out.writeStartArray(null, 2).writeNumber(fresh);
      super.serialize(value, out, context);
      out.writeEndArray();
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
