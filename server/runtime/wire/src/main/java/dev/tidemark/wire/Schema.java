package dev.tidemark.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodType;
import java.lang.reflect.Array;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/** How {@link RecordCodec} lays out one Java type, worked out from its declaration. */
final class Schema {
  enum Kind {
    LONG,
    INT,
    DOUBLE,
    BOOLEAN,
    STRING,
    BYTES,
    LONGS,
    ENUM,
    RECORD,
    /** A sealed type, or an {@code Object} such as a filter's value. */
    ONE_OF,
    LIST,
    SET,
    MAP,
    /** What has no schema here, such as an engine's own settings. It goes as CBOR. */
    JSON
  }

  /** The field in which a shared record has the number that later mentions of it give. */
  static final int SHARED_AS = 2047;

  private static final Map<Class<?>, Kind> KINDS =
      Map.ofEntries(
          Map.entry(long.class, Kind.LONG),
          Map.entry(int.class, Kind.INT),
          Map.entry(double.class, Kind.DOUBLE),
          Map.entry(boolean.class, Kind.BOOLEAN),
          Map.entry(String.class, Kind.STRING),
          Map.entry(byte[].class, Kind.BYTES),
          Map.entry(long[].class, Kind.LONGS),
          Map.entry(Object.class, Kind.ONE_OF),
          Map.entry(List.class, Kind.LIST),
          Map.entry(Set.class, Kind.SET),
          Map.entry(Map.class, Kind.MAP));

  /** What an {@code Object} may be. The last stands for any other JSON value. */
  private static final List<Class<?>> PLAIN_VALUES =
      List.of(String.class, Long.class, Integer.class, Double.class, Boolean.class, Object.class);

  private static final Map<Type, Schema> KNOWN = new ConcurrentHashMap<>();

  final Class<?> type;
  final Kind kind;

  /** What stands for a missing value, unless this is a record or one of several types. */
  final @Nullable Object empty;

  /** An enum's constants, or the classes that a value may have. */
  private final List<?> choices;

  private final int[] choiceNumbers;
  private final Map<Object, Integer> choicePlaces = new HashMap<>();

  /** The types of its components, items, keys and values, or choices. */
  private final Type[] partTypes;

  /** Each is found when its first value comes, so that a type may contain itself. */
  private final @Nullable Schema[] parts;

  private final boolean[] nullable;
  private final @Nullable Components components;

  static Schema of(Type type) {
    return KNOWN.computeIfAbsent(type, declared -> new Schema(declared, kindOf(rawType(declared))));
  }

  private Schema(Type declared, Kind kind) {
    if (kind == Kind.JSON && declared instanceof ParameterizedType) {
      throw new IllegalArgumentException("cannot write " + declared);
    }
    this.kind = kind;
    type = rawType(declared);
    choices =
        switch (kind) {
          case ENUM -> List.of(type.getEnumConstants());
          case ONE_OF -> type.isSealed() ? permittedBy(type).distinct().toList() : PLAIN_VALUES;
          default -> List.of();
        };
    choiceNumbers = choices.stream().mapToInt(Schema::numberOf).toArray();
    for (int place = 0; place < choices.size(); place++) {
      if (placeOfNumber(choiceNumbers[place]) != place) {
        throw new IllegalArgumentException(
            "rename " + choices.get(place) + ": its number is taken");
      }
      choicePlaces.put(choices.get(place), place);
    }
    partTypes =
        switch (kind) {
          case ONE_OF -> choices.stream().map(Type.class::cast).toArray(Type[]::new);
          case RECORD ->
              Stream.of(type.getRecordComponents())
                  .map(RecordComponent::getGenericType)
                  .toArray(Type[]::new);
          case LIST, SET, MAP -> ((ParameterizedType) declared).getActualTypeArguments();
          default -> new Type[0];
        };
    parts = new Schema[partTypes.length];
    nullable = kind == Kind.RECORD ? nullableOf(type.getRecordComponents()) : new boolean[0];
    components = kind == Kind.RECORD ? Components.of(type) : null;
    empty = emptyOf(kind, unboxed(type));
  }

  private static Class<?> rawType(Type type) {
    return (Class<?>) (type instanceof ParameterizedType generic ? generic.getRawType() : type);
  }

  private static Class<?> unboxed(Class<?> type) {
    return MethodType.methodType(type).unwrap().returnType();
  }

  private static Kind kindOf(Class<?> type) {
    if (type.isRecord()) {
      return Kind.RECORD;
    } else if (type.isEnum()) {
      return Kind.ENUM;
    }
    return KINDS.getOrDefault(unboxed(type), type.isSealed() ? Kind.ONE_OF : Kind.JSON);
  }

  private static @Nullable Object emptyOf(Kind kind, Class<?> type) {
    if (type.isPrimitive()) {
      return Array.get(Array.newInstance(type, 1), 0);
    }
    return switch (kind) {
      case STRING -> "";
      case LIST -> List.of();
      case SET -> Set.of();
      case MAP -> Map.of();
      case ENUM -> type.getEnumConstants()[0];
      default -> type.isArray() ? Array.newInstance(type.componentType(), 0) : null;
    };
  }

  private static boolean[] nullableOf(RecordComponent[] components) {
    var nullable = new boolean[components.length];
    for (int place = 0; place < nullable.length; place++) {
      nullable[place] = components[place].getAnnotatedType().isAnnotationPresent(Nullable.class);
    }
    return nullable;
  }

  private static Stream<Class<?>> permittedBy(Class<?> type) {
    return type.isSealed()
        ? Stream.of(type.getPermittedSubclasses()).flatMap(Schema::permittedBy)
        : Stream.of(type);
  }

  /** A hash of its name, within the field numbers whose tags take four bytes. */
  private static int numberOf(Object choice) {
    var hash = new CRC32();
    String name =
        choice instanceof Enum<?> constant ? constant.name() : ((Class<?>) choice).getSimpleName();
    hash.update(name.getBytes(UTF_8));
    return (1 << 24) | ((int) hash.getValue() >>> 8);
  }

  int partCount() {
    return parts.length;
  }

  /** Threads may race here, since a schema's fields are final and either result will do. */
  Schema part(int place) {
    Schema found = parts[place];
    if (found == null) {
      Type part = partTypes[place];
      found = kind == Kind.ONE_OF && part.equals(type) ? new Schema(part, Kind.JSON) : of(part);
      parts[place] = found;
    }
    return found;
  }

  boolean isNullable(int place) {
    return nullable[place];
  }

  Components components() {
    return Objects.requireNonNull(components);
  }

  Object choice(int place) {
    return choices.get(place);
  }

  int numberAt(int place) {
    return choiceNumbers[place];
  }

  /** Of an enum's constant, or of a value's class. */
  int placeOf(Object choice) {
    return choicePlaces.getOrDefault(choice, choices.size() - 1);
  }

  /** Returns -1 for a number that no choice has. */
  int placeOfNumber(int number) {
    for (int place = 0; place < choiceNumbers.length; place++) {
      if (choiceNumbers[place] == number) {
        return place;
      }
    }
    return -1;
  }
}
