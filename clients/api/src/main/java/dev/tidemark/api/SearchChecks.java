package dev.tidemark.api;

import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.TidemarkException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What makes a {@link SearchRequest} a {@code bad_request}. */
final class SearchChecks {
  private static final Set<FieldType> WORDS = EnumSet.of(FieldType.TEXT, FieldType.KEYWORD);
  private static final Set<FieldType> NUMBERS = EnumSet.of(FieldType.LONG, FieldType.DOUBLE);
  private static final Set<FieldType> COLUMNS =
      EnumSet.complementOf(EnumSet.of(FieldType.TEXT, FieldType.VECTOR));
  private static final Set<FieldType> RANGES =
      EnumSet.complementOf(
          EnumSet.of(FieldType.TEXT, FieldType.VECTOR, FieldType.KEYWORD, FieldType.BOOLEAN));

  private SearchChecks() {}

  static void checkWords(String key, @Nullable String words) {
    if (words != null) {
      Checks.atMost(key, words.length(), Limits.MAX_TEXT_CHARS);
      Checks.text(key, words, Integer.MAX_VALUE);
    }
  }

  /** Returns an immutable copy. */
  static List<String> checkPhrases(String key, List<String> phrases) {
    List<String> checked = Checks.list(key, phrases, Limits.MAX_PHRASES);
    int chars = 0;
    for (String phrase : checked) {
      checkWords("an entry of " + key, phrase);
      chars += phrase.length();
    }
    if (chars > Limits.MAX_PHRASES_CHARS) {
      throw Checks.bad(
          "%s has %d characters in all, and the limit is %d"
              .formatted(key, chars, Limits.MAX_PHRASES_CHARS));
    }
    return checked;
  }

  /** Returns an immutable copy. */
  static List<Boost> checkBoosts(List<Boost> boosts) {
    List<Boost> checked = Checks.list("boost", boosts, Limits.MAX_BOOSTS);
    var filters = new ArrayList<Filter>();
    for (Boost boost : checked) {
      filters.addAll(orNone(boost.filter()));
    }
    Filter.checkSize("boost", filters);
    return checked;
  }

  /** Each after {@link Filter#check}. */
  static List<Filter> typed(List<Filter> filters, CollectionSpec spec) {
    var typed = new Filter[filters.size()];
    Arrays.setAll(typed, at -> filters.get(at).check(spec));
    return List.of(typed);
  }

  /** The same for those under another key, which a refusal then names. */
  static List<Filter> typed(String key, List<Filter> filters, CollectionSpec spec) {
    try {
      return typed(filters, spec);
    } catch (TidemarkException e) {
      throw new TidemarkException(e.code(), key + ": " + e.getMessage(), e);
    }
  }

  /** Returns the timeout that counts. */
  static int checkWaiting(long minVersion, long minChange, int timeoutMs) {
    Checks.between("min_version", minVersion, 0, Long.MAX_VALUE);
    Checks.between("min_change", minChange, 0, Long.MAX_VALUE);
    Checks.between("timeout_ms", timeoutMs, 1, Integer.MAX_VALUE);
    return Math.min(timeoutMs, Limits.MAX_TIMEOUT_MS);
  }

  /** Returns an immutable copy. */
  static Map<String, Double> checkWeights(Map<String, Double> weights) {
    if (weights.isEmpty()) {
      return Map.of();
    }
    Checks.atMost("weights", weights.size(), Limits.MAX_FIELDS);
    weights.forEach(
        (field, weight) -> {
          if (weight == null || !(weight >= 0 && weight <= Limits.MAX_WEIGHT)) {
            throw Checks.bad(
                "weights: %s must be from 0 to %d"
                    .formatted(Checks.quote(field), Limits.MAX_WEIGHT));
          }
        });
    return Collections.unmodifiableMap(new TreeMap<>(weights));
  }

  static void checkFields(SearchRequest search, CollectionSpec spec) {
    for (Sort key : search.sort()) {
      if (key.byScore()) {
        if (key.order() == Sort.Order.ASC) {
          throw Checks.bad("sort: _score can only be sorted in descending order");
        }
      } else if (!key.byId()) {
        checkColumn(spec, "sort", key.field());
      } else if (key.order() == Sort.Order.DESC) {
        throw Checks.bad("sort: ids can only be sorted in ascending order");
      }
    }
    search.facets().forEach(facet -> checkFacet(facet, search, spec));
    search.stats().forEach(name -> check(spec, "stats", name, RANGES, "a number or date"));
    for (String name : search.weights().keySet()) {
      check(spec, "weights", name, WORDS, "text or a keyword");
    }
    for (String name : orNone(search.highlight())) {
      check(spec, "highlight", name, WORDS, "text or a keyword");
    }
    for (String name : orNone(search.select())) {
      if (!name.equals("id")) {
        Checks.field(spec, "select", name);
      }
    }
    for (Boost boost : search.boost()) {
      if (boost.field() != null) {
        check(spec, "boost", boost.field(), NUMBERS, "a number");
      }
    }
    if (search.groupBy() != null) {
      check(spec, "group_by", search.groupBy(), Set.of(FieldType.KEYWORD), "a keyword");
    }
    VectorQuery vector = search.vector();
    if (vector != null) {
      Field field = check(spec, "vector", vector.field(), Set.of(FieldType.VECTOR), "a vector");
      Values.of(field, vector.values());
    }
  }

  private static void checkFacet(Facet facet, SearchRequest search, CollectionSpec spec) {
    checkColumn(spec, "facets", facet.field());
    if (facet.ranges() != null) {
      check(spec, "facets", facet.field(), RANGES, "a number or date, as ranges needs");
    }
    if (facet.prefix() != null) {
      check(spec, "facets", facet.field(), Set.of(FieldType.KEYWORD), "a keyword, as prefix needs");
    }
    if (facet.count() == Facet.Count.GROUPS && search.groupBy() == null) {
      throw Checks.bad("facets: counting groups needs group_by");
    }
    for (Facet other : search.facets()) {
      if (other.name().equals(facet.name()) && !Objects.equals(other, facet)) {
        throw Checks.bad(
            "facets: two would be answered under %s, so give one a name"
                .formatted(Checks.quote(facet.name())));
      }
    }
  }

  static Field checkColumn(CollectionSpec spec, String key, String name) {
    return check(spec, key, name, COLUMNS, "a keyword, number or boolean");
  }

  private static Field check(
      CollectionSpec spec, String key, String name, Set<FieldType> types, String wanted) {
    Field field = Checks.field(spec, key, name);
    if (!types.contains(field.type())) {
      throw Checks.bad(key + ": field \"" + name + "\" is not " + wanted);
    }
    return field;
  }

  private static <T> List<T> orNone(@Nullable List<T> items) {
    return items == null ? List.of() : items;
  }
}
