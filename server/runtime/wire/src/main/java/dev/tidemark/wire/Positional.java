package dev.tidemark.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.model.ShardSet;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.DecoderException;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes a record as its components, in order and without their names. It is for the messages that
 * every seal makes, which CBOR spent more on than the planner did. Both sides must have the same
 * records, so nothing that is stored uses it, and a change of one raises {@link
 * Frame#PROTOCOL_VERSION}. See journal/the-hops-of-a-small-seal.md.
 */
final class Positional {
  private static final Map<Class<?>, Codec<?>> PLAIN =
      Map.of(
          ShardSet.class,
          Codec.<ShardSet>of(
              (set, out) ->
                  out.writeLong(set.w0())
                      .writeLong(set.w1())
                      .writeLong(set.w2())
                      .writeLong(set.w3()),
              in -> new ShardSet(in.readLong(), in.readLong(), in.readLong(), in.readLong())),
          long.class,
          Codec.<Long>of((value, out) -> out.writeLong(value), ByteBuf::readLong),
          int.class,
          Codec.<Integer>of((value, out) -> out.writeInt(value), ByteBuf::readInt),
          double.class,
          Codec.<Double>of((value, out) -> out.writeDouble(value), ByteBuf::readDouble),
          boolean.class,
          Codec.<Boolean>of((value, out) -> out.writeBoolean(value), ByteBuf::readBoolean),
          byte[].class,
          Codec.of(Positional::writeBytes, Positional::readBytes),
          String.class,
          Codec.<String>of(
              (text, out) -> writeBytes(text.getBytes(UTF_8), out),
              in -> new String(readBytes(in), UTF_8)));

  private static final ClassValue<Codec<Object>> BY_CLASS =
      new ClassValue<>() {
        @Override
        protected Codec<Object> computeValue(Class<?> type) {
          return ofClass(type);
        }
      };

  private Positional() {}

  static void write(Class<?> type, Object value, ByteBuf out) {
    BY_CLASS.get(type).write(value, out);
  }

  static Object read(Class<?> type, ByteBuf in) {
    return BY_CLASS.get(type).read(in);
  }

  @SuppressWarnings("unchecked") // It is given only values of the class that it was found by.
  private static Codec<Object> ofClass(Class<?> type) {
    Codec<?> plain = PLAIN.get(MethodType.methodType(type).unwrap().returnType());
    if (plain != null) {
      return (Codec<Object>) plain;
    } else if (type.isRecord()) {
      return new OfRecord(type);
    } else if (type.isEnum()) {
      List<?> constants = List.of(type.getEnumConstants());
      return Codec.of(
          (value, out) -> out.writeByte(constants.indexOf(value)),
          in -> constants.get(in.readByte()));
    } else if (type.isSealed()) {
      List<Class<?>> kinds = kindsOf(type).distinct().toList();
      return Codec.of(
          (value, out) ->
              write(value.getClass(), value, out.writeByte(kinds.indexOf(value.getClass()))),
          in -> read(kinds.get(in.readUnsignedByte()), in));
    }
    // Such as an engine's own settings, which may be any JSON.
    return Codec.of(
        (value, out) -> writeBytes(Cbor.write(value), out), in -> Cbor.read(readBytes(in), type));
  }

  private static Stream<Class<?>> kindsOf(Class<?> type) {
    return type.isSealed()
        ? Stream.of(type.getPermittedSubclasses())
            .flatMap(Positional::kindsOf)
            .sorted(Comparator.comparing(Class::getName))
        : Stream.of(type);
  }

  /**
   * The place of a component, an item or a key, any of which may be null. Most are numbers, which
   * it writes itself: going through a codec for each took as long as CBOR had.
   */
  private static final class Slot {
    private final Type type;
    private final boolean isLong;

    /** Found when the first value comes, so that a type may contain itself. */
    private volatile @Nullable Codec<Object> codec;

    Slot(Type type) {
      this.type = type;
      this.isLong = type == long.class || type == Long.class;
    }

    void write(@Nullable Object value, ByteBuf out) {
      out.writeBoolean(value != null);
      if (value instanceof Long number && isLong) {
        out.writeLong(number);
      } else if (value != null) {
        codec().write(value, out);
      }
    }

    @Nullable Object read(ByteBuf in) {
      if (!in.readBoolean()) {
        return null;
      }
      return isLong ? (Object) in.readLong() : codec().read(in);
    }

    private Codec<Object> codec() {
      Codec<Object> found = codec;
      if (found == null) {
        found =
            type instanceof ParameterizedType generic
                ? ofGeneric(generic)
                : BY_CLASS.get((Class<?>) type);
        codec = found;
      }
      return found;
    }
  }

  private static Codec<Object> ofGeneric(ParameterizedType type) {
    Type[] arguments = type.getActualTypeArguments();
    if (type.getRawType() == List.class) {
      return ofItems(new Slot(arguments[0]), ArrayList::new);
    } else if (type.getRawType() == Set.class) {
      return ofItems(new Slot(arguments[0]), LinkedHashSet::new);
    } else if (type.getRawType() == Map.class) {
      return ofMap(new Slot(arguments[0]), new Slot(arguments[1]));
    }
    if (type.getRawType() instanceof Class<?> raw && (raw.isSealed() || raw.isRecord())) {
      return BY_CLASS.get(raw);
    }
    throw new IllegalArgumentException("cannot write " + type);
  }

  private static Codec<Object> ofItems(Slot item, Supplier<Collection<@Nullable Object>> empty) {
    return Codec.of(
        (items, out) -> {
          out.writeInt(((Collection<?>) items).size());
          for (Object each : (Collection<?>) items) {
            item.write(each, out);
          }
        },
        in -> {
          Collection<@Nullable Object> items = empty.get();
          for (int left = in.readInt(); left > 0; left--) {
            items.add(item.read(in));
          }
          return items;
        });
  }

  private static Codec<Object> ofMap(Slot key, Slot value) {
    return Codec.of(
        (map, out) -> {
          out.writeInt(((Map<?, ?>) map).size());
          for (Map.Entry<?, ?> entry : ((Map<?, ?>) map).entrySet()) {
            key.write(entry.getKey(), out);
            value.write(entry.getValue(), out);
          }
        },
        in -> {
          var map = new LinkedHashMap<@Nullable Object, @Nullable Object>();
          for (int left = in.readInt(); left > 0; left--) {
            map.put(key.read(in), value.read(in));
          }
          return map;
        });
  }

  private static void writeBytes(byte[] bytes, ByteBuf out) {
    out.writeInt(bytes.length).writeBytes(bytes);
  }

  private static byte[] readBytes(ByteBuf in) {
    return ByteBufUtil.getBytes(in.readSlice(in.readInt()));
  }

  /** The number of components comes first, to catch a sender whose record has others. */
  private static final class OfRecord implements Codec<Object> {
    private record Component(MethodHandle accessor, Slot slot) {}

    private final Class<?> type;
    private final Component[] components;
    private final MethodHandle constructor;

    OfRecord(Class<?> type) {
      this.type = type;
      RecordComponent[] declared = type.getRecordComponents();
      try {
        MethodHandles.Lookup lookup = MethodHandles.privateLookupIn(type, MethodHandles.lookup());
        components = new Component[declared.length];
        for (int i = 0; i < declared.length; i++) {
          RecordComponent each = declared[i];
          MethodHandle accessor =
              lookup.unreflect(each.getAccessor()).asType(MethodType.genericMethodType(1));
          components[i] = new Component(accessor, new Slot(each.getGenericType()));
        }
        Class<?>[] types =
            Stream.of(declared).map(RecordComponent::getType).toArray(Class<?>[]::new);
        constructor =
            lookup
                .findConstructor(type, MethodType.methodType(void.class, types))
                .asType(MethodType.genericMethodType(types.length))
                .asSpreader(Object[].class, types.length);
      } catch (ReflectiveOperationException e) {
        throw new IllegalArgumentException("cannot look into " + type, e);
      }
    }

    @Override
    public void write(Object value, ByteBuf out) {
      out.writeByte(components.length);
      try {
        for (Component component : components) {
          component.slot().write((Object) component.accessor().invokeExact(value), out);
        }
      } catch (Throwable e) {
        throw unchecked(e);
      }
    }

    @Override
    public Object read(ByteBuf in) {
      var values = new @Nullable Object[components.length];
      if (in.readByte() != values.length) {
        throw new DecoderException("its " + type.getSimpleName() + " is of another release");
      }
      for (int i = 0; i < values.length; i++) {
        values[i] = components[i].slot().read(in);
      }
      try {
        return (Object) constructor.invokeExact(values);
      } catch (Throwable e) {
        throw unchecked(e);
      }
    }

    private static RuntimeException unchecked(Throwable e) {
      if (e instanceof Error error) {
        throw error;
      }
      return e instanceof RuntimeException unchecked ? unchecked : new IllegalStateException(e);
    }
  }
}
