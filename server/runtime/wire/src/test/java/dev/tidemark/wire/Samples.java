package dev.tidemark.wire;

import dev.tidemark.model.ShardSet;
import dev.tidemark.model.SourcePosition;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Builds a value of any record with every component set, the same on every run. */
final class Samples {
  private int counter;

  /** The records that implement a sealed type, or the record itself. */
  static Stream<Class<?>> recordsOf(Class<?> type) {
    return type.isSealed()
        ? Arrays.stream(type.getPermittedSubclasses()).flatMap(Samples::recordsOf)
        : Stream.of(type);
  }

  Object of(Type type) {
    int n = ++counter;
    if (type instanceof ParameterizedType generic && ((Class<?>) generic.getRawType()).isSealed()) {
      return of(generic.getRawType());
    } else if (type instanceof ParameterizedType generic) {
      Type[] arguments = generic.getActualTypeArguments();
      return generic.getRawType().equals(Map.class)
          ? Map.of(of(arguments[0]), of(arguments[1]))
          : List.of(of(arguments[0]), of(arguments[0]));
    }
    Class<?> plain = (Class<?>) type;
    if (plain == ShardSet.class) {
      return ShardSet.range(3, 70).union(ShardSet.of(200));
    } else if (plain == SourcePosition.class) {
      return new SourcePosition("feed-" + n, (1L << 40) + n, (long) n);
    } else if (plain.isEnum()) {
      return plain.getEnumConstants()[n % plain.getEnumConstants().length];
    } else if (plain.isSealed()) {
      List<Class<?>> kinds = recordsOf(plain).toList();
      return of(kinds.get(n % kinds.size()));
    } else if (plain.isRecord()) {
      return record(plain);
    }
    return switch (plain.getSimpleName()) {
      case "String" -> "é" + n;
      case "long", "Long" -> (Object) ((1L << 40) + n);
      case "int", "Integer" -> (Object) n;
      case "double", "Double" -> (Object) (n + 0.1);
      case "boolean", "Boolean" -> true;
      case "Object" -> Map.of("any", List.of(n, "JSON"));
      case "byte[]" -> new byte[] {(byte) n};
      default -> throw new IllegalArgumentException("no sample of " + plain);
    };
  }

  private Object record(Class<?> type) {
    RecordComponent[] components = type.getRecordComponents();
    try {
      return type.getDeclaredConstructor(
              Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new))
          .newInstance(
              Arrays.stream(components).map(component -> of(component.getGenericType())).toArray());
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("no sample of " + type, e);
    }
  }
}
