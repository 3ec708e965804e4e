package dev.tidemark.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.model.ShardSet;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.DecoderException;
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
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes a record as its components, in order and without their names. It is for the messages that
 * every seal makes, which CBOR spent more on than the planner did. Both sides must have the same
 * records, so nothing that is stored uses it, and a change of one raises {@link
 * Frame#PROTOCOL_VERSION}. See journal/the-hops-of-a-small-seal.md.
 *
 * <p>One instance is for one type. All share two methods, because a process that has slept pays for
 * each piece of code that it touches, more than for what the code does.
 */
final class Positional implements Codec<Object> {
  private enum Kind {
    LONG,
    INT,
    DOUBLE,
    BOOLEAN,
    BYTES,
    STRING,
    SHARDS,
    ENUM,
    SEALED,
    /** Declared as an {@code Object}, as a filter's value is. */
    ANY,
    RECORD,
    LIST,
    SET,
    MAP,
    /** Such as an engine's own settings, which may be any JSON. */
    CBOR
  }

  private static final Map<Class<?>, Kind> KINDS =
      Map.ofEntries(
          Map.entry(long.class, Kind.LONG),
          Map.entry(int.class, Kind.INT),
          Map.entry(double.class, Kind.DOUBLE),
          Map.entry(boolean.class, Kind.BOOLEAN),
          Map.entry(byte[].class, Kind.BYTES),
          Map.entry(String.class, Kind.STRING),
          Map.entry(ShardSet.class, Kind.SHARDS),
          Map.entry(Object.class, Kind.ANY),
          Map.entry(List.class, Kind.LIST),
          Map.entry(Set.class, Kind.SET),
          Map.entry(Map.class, Kind.MAP));

  private static final Map<Type, Positional> KNOWN = new ConcurrentHashMap<>();

  private final Class<?> type;
  private final Kind kind;

  /** An enum's constants, or the usual classes of a value. Any other goes as CBOR. */
  private final List<?> choices;

  /** The types of its components, items, keys and values, or choices. */
  private final Type[] partTypes;

  /** Each is found when its first value comes, so that a type may contain itself. */
  private final @Nullable Positional[] parts;

  private final @Nullable Components components;

  static Positional of(Type type) {
    return KNOWN.computeIfAbsent(type, Positional::new);
  }

  private Positional(Type declared) {
    type = (Class<?>) (declared instanceof ParameterizedType it ? it.getRawType() : declared);
    kind = kindOf(type);
    choices =
        switch (kind) {
          case ENUM -> List.of(type.getEnumConstants());
          case SEALED -> permittedBy(type).distinct().toList();
          case ANY -> List.of(String.class, Long.class, Integer.class, Double.class, Boolean.class);
          default -> List.of();
        };
    partTypes =
        switch (kind) {
          case SEALED, ANY -> choices.stream().map(Type.class::cast).toArray(Type[]::new);
          case RECORD ->
              Stream.of(type.getRecordComponents())
                  .map(RecordComponent::getGenericType)
                  .toArray(Type[]::new);
          case LIST, SET, MAP -> ((ParameterizedType) declared).getActualTypeArguments();
          default -> new Type[0];
        };
    if (kind == Kind.CBOR && declared instanceof ParameterizedType) {
      throw new IllegalArgumentException("cannot write " + declared);
    }
    parts = new Positional[partTypes.length];
    components = kind == Kind.RECORD ? Components.of(type) : null;
  }

  private static Kind kindOf(Class<?> type) {
    Kind known = KINDS.get(MethodType.methodType(type).unwrap().returnType());
    if (known != null) {
      return known;
    } else if (type.isRecord()) {
      return Kind.RECORD;
    } else if (type.isEnum()) {
      return Kind.ENUM;
    }
    return type.isSealed() ? Kind.SEALED : Kind.CBOR;
  }

  private static Stream<Class<?>> permittedBy(Class<?> type) {
    return type.isSealed()
        ? Stream.of(type.getPermittedSubclasses())
            .flatMap(Positional::permittedBy)
            .sorted(Comparator.comparing(Class::getName))
        : Stream.of(type);
  }

  /** Threads may race here, since they find the same instance and its fields are final. */
  private Positional part(int place) {
    Positional found = parts[place];
    if (found == null) {
      found = of(partTypes[place]);
      parts[place] = found;
    }
    return found;
  }

  @Override
  public void write(Object value, ByteBuf out) {
    switch (kind) {
      case LONG -> out.writeLong((Long) value);
      case INT -> out.writeInt((Integer) value);
      case DOUBLE -> out.writeDouble((Double) value);
      case BOOLEAN -> out.writeBoolean((Boolean) value);
      case BYTES -> writeBytes((byte[]) value, out);
      case STRING -> writeBytes(((String) value).getBytes(UTF_8), out);
      case SHARDS -> {
        var set = (ShardSet) value;
        out.writeLong(set.w0()).writeLong(set.w1()).writeLong(set.w2()).writeLong(set.w3());
      }
      case ENUM -> out.writeByte(choices.indexOf(value));
      case SEALED, ANY -> {
        int place = choices.indexOf(value.getClass());
        out.writeByte(place);
        if (place < 0) {
          writeBytes(Cbor.write(value), out);
        } else {
          part(place).write(value, out);
        }
      }
      case RECORD -> {
        @Nullable Object[] values = Objects.requireNonNull(components).split(value);
        out.writeByte(values.length);
        for (int place = 0; place < values.length; place++) {
          writePart(place, values[place], out);
        }
      }
      case LIST, SET -> {
        Object[] items = ((Collection<?>) value).toArray();
        out.writeInt(items.length);
        for (Object item : items) {
          writePart(0, item, out);
        }
      }
      case MAP -> {
        out.writeInt(((Map<?, ?>) value).size());
        for (Map.Entry<?, ?> entry : ((Map<?, ?>) value).entrySet()) {
          writePart(0, entry.getKey(), out);
          writePart(1, entry.getValue(), out);
        }
      }
      case CBOR -> writeBytes(Cbor.write(value), out);
    }
  }

  @Override
  public Object read(ByteBuf in) {
    return switch (kind) {
      case LONG -> in.readLong();
      case INT -> in.readInt();
      case DOUBLE -> in.readDouble();
      case BOOLEAN -> in.readBoolean();
      case BYTES -> readBytes(in);
      case STRING -> new String(readBytes(in), UTF_8);
      case SHARDS -> new ShardSet(in.readLong(), in.readLong(), in.readLong(), in.readLong());
      case ENUM -> choices.get(in.readByte());
      case SEALED, ANY -> {
        int place = in.readByte();
        yield place < 0 ? Cbor.read(readBytes(in), type) : part(place).read(in);
      }
      case RECORD -> readRecord(in);
      case LIST -> readItems(new ArrayList<>(), in);
      case SET -> readItems(new LinkedHashSet<>(), in);
      case MAP -> {
        var map = new LinkedHashMap<@Nullable Object, @Nullable Object>();
        for (int left = in.readInt(); left > 0; left--) {
          map.put(readPart(0, in), readPart(1, in));
        }
        yield map;
      }
      case CBOR -> Cbor.read(readBytes(in), type);
    };
  }

  /** The number of components comes first, to catch a sender whose record has others. */
  private Object readRecord(ByteBuf in) {
    var values = new @Nullable Object[parts.length];
    if (in.readByte() != values.length) {
      throw new DecoderException("its " + type.getSimpleName() + " is of another release");
    }
    for (int place = 0; place < values.length; place++) {
      values[place] = readPart(place, in);
    }
    return Objects.requireNonNull(components).join(values);
  }

  private Object readItems(Collection<@Nullable Object> items, ByteBuf in) {
    for (int left = in.readInt(); left > 0; left--) {
      items.add(readPart(0, in));
    }
    return items;
  }

  /** A part that can be null begins with whether it is there. */
  private void writePart(int place, @Nullable Object value, ByteBuf out) {
    if (mayBeNull(place)) {
      out.writeBoolean(value != null);
    }
    if (value != null) {
      part(place).write(value, out);
    }
  }

  private @Nullable Object readPart(int place, ByteBuf in) {
    return !mayBeNull(place) || in.readBoolean() ? part(place).read(in) : null;
  }

  private boolean mayBeNull(int place) {
    return !(partTypes[place] instanceof Class<?> plain && plain.isPrimitive());
  }

  private static void writeBytes(byte[] bytes, ByteBuf out) {
    out.writeInt(bytes.length).writeBytes(bytes);
  }

  private static byte[] readBytes(ByteBuf in) {
    int length = in.readInt();
    int from = in.readerIndex();
    return ByteBufUtil.getBytes(in.skipBytes(length), from, length);
  }
}
