package dev.tidemark.model;

import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.WeakHashMap;

/** Keeps one instance of equal immutable values, for as long as anything uses it. Thread-safe. */
final class Interner<T> {

  private final Map<T, WeakReference<T>> instances = new WeakHashMap<>();

  synchronized T intern(T value) {
    WeakReference<T> known = instances.get(value);
    T shared = known == null ? null : known.get();
    if (shared != null) {
      return shared;
    }
    instances.put(value, new WeakReference<>(value));
    return value;
  }
}
