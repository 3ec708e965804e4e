package dev.tidemark.wire;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Takes records of one class apart and puts them together, each with a single call. */
record Components(MethodHandle accessors, MethodHandle constructor) {
  static Components of(Class<?> type) {
    RecordComponent[] declared = type.getRecordComponents();
    int count = declared.length;
    try {
      MethodHandles.Lookup lookup = MethodHandles.privateLookupIn(type, MethodHandles.lookup());
      var each = new MethodHandle[count];
      for (int i = 0; i < count; i++) {
        each[i] =
            lookup.unreflect(declared[i].getAccessor()).asType(MethodType.genericMethodType(1));
      }
      MethodHandle intoArray =
          MethodHandles.identity(Object[].class).asCollector(Object[].class, count);
      Class<?>[] types = Stream.of(declared).map(RecordComponent::getType).toArray(Class<?>[]::new);
      return new Components(
          MethodHandles.permuteArguments(
              MethodHandles.filterArguments(intoArray, 0, each),
              MethodType.methodType(Object[].class, Object.class),
              new int[count]),
          lookup
              .findConstructor(type, MethodType.methodType(void.class, types))
              .asType(MethodType.genericMethodType(count))
              .asSpreader(Object[].class, count));
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("cannot look into " + type, e);
    }
  }

  @Nullable Object[] split(Object value) {
    try {
      return (Object[]) accessors.invokeExact(value);
    } catch (Throwable e) {
      throw unchecked(e);
    }
  }

  Object join(@Nullable Object[] values) {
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
