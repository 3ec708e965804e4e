package dev.tidemark.cli.imports;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** The fields that {@code --clear} names. As with columns, a name stands for its best fit. */
final class ClearedFields {
  private final List<String> names;
  private final Set<String> fields = new HashSet<>();
  private Set<String> cleared = Set.of();

  ClearedFields(List<String> names) {
    this.names = names;
  }

  /** To be told of a field before it is asked about that. */
  void learn(Collection<String> existing) {
    if (fields.addAll(existing)) {
      cleared =
          names.stream()
              .map(name -> NameFit.best(name, fields))
              .filter(fits -> fits.size() == 1)
              .map(List::getFirst)
              .collect(Collectors.toSet());
    }
  }

  boolean areAll() {
    return names.contains("*");
  }

  boolean areNone() {
    return names.isEmpty();
  }

  boolean include(String field) {
    return areAll() || cleared.contains(field);
  }

  /** The names that fit no field, or several alike. */
  List<String> unmatched() {
    return names.stream().filter(it -> !areAll() && NameFit.best(it, fields).size() != 1).toList();
  }
}
