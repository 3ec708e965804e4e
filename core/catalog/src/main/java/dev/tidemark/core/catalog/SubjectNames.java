package dev.tidemark.core.catalog;

import dev.tidemark.model.CollectionSpec;
import java.util.List;

/** The names under which {@link Revisions} remembers a collection's changes. */
public final class SubjectNames {
  private SubjectNames() {}

  public static String existence(String collection) {
    return "collection " + collection;
  }

  public static String use(String collection) {
    return "the use of " + collection;
  }

  public static String settings(String collection) {
    return "the definition of " + collection;
  }

  /** A restore makes the calls late that a create would, and ends its lease. */
  static List<String> ofRestored(CollectionSpec spec) {
    String name = spec.name();
    return List.of(existence(name), settings(name), use(name), RestoreLease.used(spec.id()));
  }
}
