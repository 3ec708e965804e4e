package dev.tidemark.engine;

import static java.util.stream.Collectors.toSet;

import dev.tidemark.api.Boost;
import dev.tidemark.api.DateValue;
import dev.tidemark.api.Edit;
import dev.tidemark.api.Facet;
import dev.tidemark.api.FacetCount;
import dev.tidemark.api.Filter;
import dev.tidemark.api.Hit;
import dev.tidemark.api.Row;
import dev.tidemark.api.RowParser;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.Sort;
import dev.tidemark.api.Stats;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/** Answers searches the slow and obvious way, for text of plain lower-case words. */
final class Model {
  private final Map<String, Row> rows = new HashMap<>();
  private final Map<String, Long> revisions = new HashMap<>();

  record Answer(long total, List<Hit> all, Map<String, List<FacetCount>> facets) {}

  void apply(List<Row> batch) {
    batch.forEach(this::apply);
  }

  private void apply(Row line) {
    Edit edit = line.edit();
    Row old = rows.get(line.id());
    if (edit.revision() >= 0 && edit.revision() <= revisions.getOrDefault(line.id(), -1L)) {
      return;
    }
    boolean makesRow = edit.upsert() && old == null;
    if (edit.readsRow()
        && !makesRow
        && (old == null
            || !edit.condition().stream().allMatch(f -> passes(old, f.check(Samples.spec(1)))))) {
      return;
    }
    revisions.merge(line.id(), edit.revision(), Math::max);
    if (line.delete()) {
      rows.remove(line.id());
    } else if (edit.patch() && !makesRow) {
      var values = new LinkedHashMap<>(old.values());
      values.putAll(line.values());
      edit.removed().forEach(values::remove);
      rows.put(line.id(), new RowParser(Samples.spec(1)).row(line.id(), values));
    } else {
      rows.put(line.id(), line);
    }
  }

  List<Row> rows() {
    return rows.values().stream().map(row -> row.with(Edit.NONE)).toList();
  }

  Answer search(SearchRequest request) {
    List<Row> matches = rows.values().stream().filter(row -> matches(row, request)).toList();
    Comparator<Row> order = (_, _) -> 0;
    for (Sort sort : request.sort()) {
      if (sort.byScore()) {
        order = order.thenComparingDouble(row -> -score(row, request));
        continue;
      }
      if (sort.byId()) {
        order = order.thenComparing(Row::id, Model::compare);
        continue;
      }
      Comparator<Object> rising = Model::compare;
      Comparator<Object> values = sort.order() == Sort.Order.ASC ? rising : rising.reversed();
      order =
          order.thenComparing(
              row -> valuesOf(row, sort.field()).stream().min(values).orElse(null),
              Comparator.nullsLast(values));
    }
    if (request.sort().isEmpty()) {
      order = Comparator.comparingDouble(row -> -score(row, request));
    }
    List<String> promoted = request.promote();
    Comparator<Row> promotedFirst =
        Comparator.comparing(row -> promoted.indexOf(row.id()), Integer::compareUnsigned);
    var groups = new HashSet<Object>();
    return new Answer(
        matches.size(),
        matches.stream()
            .sorted(promotedFirst.thenComparing(order).thenComparing(Row::id, Model::compare))
            .filter(row -> request.groupBy() == null || groups.add(groupOf(row, request)))
            .map(
                row ->
                    new Hit(
                        row.id(),
                        promoted.contains(row.id()) ? 0 : score(row, request),
                        row.json()))
            .toList(),
        facets(matches, request));
  }

  static Map<String, List<FacetCount>> facets(List<Row> matches, SearchRequest request) {
    var facets = new HashMap<String, List<FacetCount>>();
    for (Facet facet : request.facets()) {
      Function<Row, Object> counted =
          row -> facet.count() == Facet.Count.GROUPS ? groupOf(row, request) : row.id();
      facets.put(
          facet.name(),
          facet.ranges() == null
              ? byValue(facet, matches, counted).limit(request.facetSize()).toList()
              : byRange(facet, matches, counted));
    }
    return facets;
  }

  private static Stream<FacetCount> byValue(
      Facet facet, List<Row> matches, Function<Row, Object> counted) {
    var having = new TreeMap<Object, Set<Object>>(Model::compare);
    for (Row row : matches) {
      for (Object value : valuesOf(row, facet.field())) {
        if (facet.prefix() == null || ((String) value).startsWith(facet.prefix())) {
          having.computeIfAbsent(inUtc(value), _ -> new HashSet<>()).add(counted.apply(row));
        }
      }
    }
    return having.entrySet().stream()
        .map(entry -> new FacetCount(shown(entry.getKey()), entry.getValue().size()))
        .sorted(Comparator.comparingLong(count -> -count.count()));
  }

  private static List<FacetCount> byRange(
      Facet facet, List<Row> matches, Function<Row, Object> counted) {
    var counts = new ArrayList<FacetCount>();
    for (int range = 0; range <= facet.ranges().size(); range++) {
      Object gte = range == 0 ? null : facet.ranges().get(range - 1);
      Object lt = range == facet.ranges().size() ? null : facet.ranges().get(range);
      var within = new Filter(facet.field(), null, null, null, gte, lt, null, null);
      counts.add(
          FacetCount.ofRange(
              gte,
              lt,
              matches.stream().filter(row -> passes(row, within)).map(counted).distinct().count()));
    }
    return counts;
  }

  private static Object groupOf(Row row, SearchRequest request) {
    return valuesOf(row, request.groupBy()).stream().min(Model::compare).orElse(List.of(row.id()));
  }

  /** Of a number. */
  Stats stats(SearchRequest request, String field) {
    List<Object> values =
        rows.values().stream()
            .filter(row -> matches(row, request))
            .flatMap(row -> valuesOf(row, field).stream())
            .sorted(Model::compare)
            .toList();
    return values.isEmpty()
        ? new Stats(null, null)
        : new Stats(values.getFirst(), values.getLast());
  }

  private static boolean matches(Row row, SearchRequest request) {
    boolean sought =
        (request.vector() == null || isNear(row, request))
            && words(request.text()).stream().allMatch(word -> weight(row, word, request) > 0);
    return (sought || request.promote().contains(row.id()))
        && (request.ids() == null || request.ids().contains(row.id()))
        && passes(row, Filter.allOf(request.scope()))
        && passesFilters(row, request);
  }

  /** With the phrases and the excluded words. */
  static boolean passesFilters(Row row, SearchRequest request) {
    return passes(row, Filter.allOf(request.filter()))
        && request.phrases().stream().allMatch(it -> it.isBlank() || has(row, it, request))
        && request.without().stream().allMatch(it -> it.isBlank() || !has(row, it, request));
  }

  static Set<String> searched(SearchRequest request) {
    return request.weights().isEmpty()
        ? Set.of("title", "notes")
        : request.weights().keySet().stream()
            .filter(field -> request.weights().get(field) > 0)
            .collect(toSet());
  }

  private static boolean has(Row row, String phrase, SearchRequest request) {
    return searched(request).stream()
        .flatMap(field -> valuesOf(row, field).stream())
        .anyMatch(text -> (" " + text + " ").contains(" " + phrase + " "));
  }

  private static boolean isNear(Row row, SearchRequest request) {
    Double least = request.vector().minSimilarity();
    return row.values().containsKey(request.vector().field())
        && (least == null || score(row, request) >= least.floatValue());
  }

  static boolean passes(Row row, Filter filter) {
    if (filter.any() != null) {
      return filter.any().stream().anyMatch(part -> passes(row, part));
    }
    if (filter.all() != null) {
      return filter.all().stream().allMatch(part -> passes(row, part));
    }
    if (filter.not() != null) {
      return !passes(row, filter.not());
    }
    List<Object> values = valuesOf(row, filter.field());
    return values.isEmpty()
        ? passes((Object) null, filter)
        : values.stream().anyMatch(value -> passes(value, filter));
  }

  private static List<Object> valuesOf(Row row, String field) {
    return switch (row.values().get(field)) {
      case null -> List.of();
      case List<?> items -> List.copyOf(items);
      case Object value -> List.of(value);
    };
  }

  private static Object inUtc(Object value) {
    return value instanceof DateValue date ? DateValue.ofMicros(date.micros()) : value;
  }

  private static Object shown(Object value) {
    return value instanceof DateValue date ? date.text() : value;
  }

  private static boolean passes(Object value, Filter filter) {
    return (filter.exists() == null || filter.exists() == (value != null))
        && (filter.in() == null
            || filter.in().stream().anyMatch(one -> holds(value, one, order -> order == 0)))
        && holds(value, filter.eq(), order -> order == 0)
        && holds(value, filter.gt(), order -> order > 0)
        && holds(value, filter.gte(), order -> order >= 0)
        && holds(value, filter.lt(), order -> order < 0)
        && holds(value, filter.lte(), order -> order <= 0);
  }

  private static boolean holds(Object value, Object bound, IntPredicate test) {
    if (bound instanceof DateValue day && day.isDay() && value instanceof DateValue date) {
      return test.test(inUtc(date).toString().substring(0, 10).compareTo(day.text()));
    }
    return bound == null || (value != null && test.test(compare(value, bound)));
  }

  static float score(Row row, SearchRequest request) {
    if (request.vector() != null) {
      float[] a = request.vector().values();
      float[] b = (float[]) row.values().get(request.vector().field());
      return b == null ? 0 : (float) (dot(a, b) / Math.sqrt(dot(a, a)) / Math.sqrt(dot(b, b)));
    }
    double product = 1;
    for (Boost boost : request.boost()) {
      double lift = boost.weight() * share(row, boost);
      product *= (float) (lift >= 0 ? 1 + lift : 1 / (1 - lift));
    }
    long sum =
        words(request.text()).stream().distinct().mapToLong(w -> weight(row, w, request)).sum();
    boolean byBoostAlone = !request.boost().isEmpty() && words(request.text()).isEmpty();
    return (byBoostAlone ? 1 : (float) (sum / 1000.0)) * (float) product;
  }

  /** How much of a boost's weight a row gets. */
  private static double share(Row row, Boost boost) {
    if (boost.filter() != null) {
      return passes(row, Filter.allOf(boost.filter())) ? 1 : 0;
    }
    double value =
        valuesOf(row, boost.field()).stream()
            .mapToDouble(each -> ((Number) each).doubleValue())
            .max()
            .orElse(0);
    return Math.signum(value) * StrictMath.log10(1 + Math.abs(value)) / 4;
  }

  private static long weight(Row row, String word, SearchRequest request) {
    long sum = 0;
    for (String field : searched(request)) {
      List<String> words =
          valuesOf(row, field).stream().flatMap(text -> words((String) text).stream()).toList();
      int count = Collections.frequency(words, word);
      sum += Math.round(1000 * count * 2.2 / (count + 1.2 * (0.25 + 0.75 * words.size() / 10)));
    }
    return sum;
  }

  private static List<String> words(String text) {
    return text == null || text.isBlank() ? List.of() : List.of(text.strip().split(" +"));
  }

  private static double dot(float[] a, float[] b) {
    double sum = 0;
    for (int i = 0; i < a.length; i++) {
      sum += (double) a[i] * b[i];
    }
    return sum;
  }

  private static int compare(Object a, Object b) {
    return switch (a) {
      case String s ->
          Arrays.compare(s.codePoints().toArray(), ((String) b).codePoints().toArray());
      case Long n -> n.compareTo(((Number) b).longValue());
      case Double n -> n.compareTo((Double) b);
      case DateValue date -> Long.compare(date.micros(), ((DateValue) b).micros());
      default -> ((Boolean) a).compareTo((Boolean) b);
    };
  }
}
