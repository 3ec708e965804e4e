package dev.tidemark.bench.run;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A number for each collection, kept at the seconds in which it changed. */
final class Series {
  private final Map<String, NavigableMap<Integer, Integer>> byCollection = new TreeMap<>();

  synchronized void note(String collection, int second, int value) {
    NavigableMap<Integer, Integer> its =
        byCollection.computeIfAbsent(collection, _ -> new TreeMap<>());
    if (its.isEmpty() || its.lastEntry().getValue() != value) {
      its.put(second, value);
    }
  }

  synchronized Map<String, NavigableMap<Integer, Integer>> values() {
    var copy = new TreeMap<String, NavigableMap<Integer, Integer>>();
    byCollection.forEach((collection, its) -> copy.put(collection, new TreeMap<>(its)));
    return copy;
  }
}
