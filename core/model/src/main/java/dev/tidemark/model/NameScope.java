package dev.tidemark.model;

import java.util.List;

/** The collections that an access token is for: names, each of which may end in {@code *}. */
public final class NameScope {
  private NameScope() {}

  public static boolean covers(List<String> scope, String collection) {
    for (String each : scope) {
      if (each.endsWith("*")
          ? collection.regionMatches(0, each, 0, each.length() - 1)
          : each.equals(collection)) {
        return true;
      }
    }
    return false;
  }
}
