package dev.tidemark.core.protocol;

import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Which collections a listing is to have: the first so many, in order of name.
 *
 * @param prefix what each name begins with
 * @param after the last name of the page before, or empty
 * @param scopes the names that the caller may see, each of which may end in {@code *}
 */
public record NamePage(String prefix, String after, int limit, List<String> scopes) {

  public static final NamePage ALL = after("", Integer.MAX_VALUE);

  public static NamePage after(String name, int limit) {
    return new NamePage("", name, limit, List.of("*"));
  }

  /** It reads no more than a page for each scope, however many names there are. */
  public <T> List<T> of(NavigableMap<String, T> byName) {
    var found = new TreeMap<String, T>();
    for (String scope : scopes) {
      boolean open = scope.endsWith("*");
      String stem = open ? scope.substring(0, scope.length() - 1) : scope;
      String first = Collections.max(List.of(stem, prefix, after + Character.MIN_VALUE));
      String last =
          Collections.min(
              List.of(open ? stem + Character.MAX_VALUE : stem, prefix + Character.MAX_VALUE));
      // A stream of a part of a TreeMap would first count all of that part.
      Iterator<Map.Entry<String, T>> rest = byName.tailMap(first, true).entrySet().iterator();
      for (int left = limit; left > 0 && rest.hasNext(); left--) {
        Map.Entry<String, T> next = rest.next();
        if (next.getKey().compareTo(last) > 0) {
          break;
        }
        found.put(next.getKey(), next.getValue());
      }
    }
    return found.values().stream().limit(limit).toList();
  }
}
