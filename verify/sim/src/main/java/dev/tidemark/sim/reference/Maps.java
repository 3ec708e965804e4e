package dev.tidemark.sim.reference;

import java.util.Map;
import java.util.TreeMap;

/** Changed copies of maps. The model's states are values, so that the checker can go back. */
final class Maps {
  private Maps() {}

  static <K, V> Map<K, V> with(Map<K, V> map, K key, V value) {
    return overlaid(map, Map.of(key, value));
  }

  static <K, V> Map<K, V> overlaid(Map<K, V> below, Map<K, V> above) {
    var copy = new TreeMap<>(below);
    copy.putAll(above);
    return copy;
  }

  static <K, V> Map<K, V> without(Map<K, V> map, K key) {
    var copy = new TreeMap<>(map);
    copy.remove(key);
    return copy;
  }
}
