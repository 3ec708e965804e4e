package dev.tidemark.engine;

import dev.tidemark.api.DateValue;
import dev.tidemark.api.Edit;
import dev.tidemark.api.FacetCount;
import dev.tidemark.api.Filter;
import dev.tidemark.api.Hit;
import dev.tidemark.api.Row;
import dev.tidemark.api.RowParser;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.Sort;
import dev.tidemark.api.Stats;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/** Answers searches the slow and obvious way, for text of plain lower-case words. */
final class Model {
  private final Map<String, Row> rows = new HashMap<>();
  private final Map<String, Long> revisions = new HashMap<>();

  record Answer(List<Hit> all, Map<String, List<FacetCount>> facets) {}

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
    var facets = new HashMap<String, List<FacetCount>>();
    for (String field : request.facets()) {
      var counts = new TreeMap<Object, Long>(Model::compare);
      matches.stream()
          .flatMap(row -> valuesOf(row, field).stream().map(Model::inUtc).distinct())
          .forEach(value -> counts.merge(value, 1L, Long::sum));
      facets.put(
          field,
          counts.entrySet().stream()
              .map(entry -> new FacetCount(shown(entry.getKey()), entry.getValue()))
              .sorted(Comparator.comparingLong(count -> -count.count()))
              .limit(request.facetSize())
              .toList());
    }
    return new Answer(
        matches.stream()
            .sorted(order.thenComparing(Row::id, Model::compare))
            .map(row -> new Hit(row.id(), score(row, request), row.json()))
            .toList(),
        facets);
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
    return (request.ids() == null || request.ids().contains(row.id()))
        && (request.vector() == null || isNear(row, request))
        && words(request.text()).stream().allMatch(word -> weight(row, word) > 0)
        && request.filter().stream().allMatch(f -> passes(row, f));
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
      float[] a = unit(request.vector().values());
      float[] b = unit((float[]) row.values().get(request.vector().field()));
      return (float) dot(a, b);
    }
    if (request.boost() != null && words(request.text()).isEmpty()) {
      double value =
          valuesOf(row, request.boost().field()).stream()
              .mapToDouble(each -> ((Number) each).doubleValue())
              .max()
              .orElse(0);
      double lift =
          request.boost().weight() / 4 * Math.signum(value) * StrictMath.log10(1 + Math.abs(value));
      return (float) (lift >= 0 ? 1 + lift : 1 / (1 - lift));
    }
    long sum = words(request.text()).stream().distinct().mapToLong(w -> weight(row, w)).sum();
    return (float) (sum / 1000.0);
  }

  private static long weight(Row row, String word) {
    long sum = 0;
    for (String field : List.of("title", "notes")) {
      List<String> words =
          valuesOf(row, field).stream().flatMap(text -> words((String) text).stream()).toList();
      int count = Collections.frequency(words, word);
      sum += Math.round(1000 * count * 2.2 / (count + 1.2 * (0.25 + 0.75 * words.size() / 10)));
    }
    return sum;
  }

  private static List<String> words(String text) {
    return text == null || text.isEmpty() ? List.of() : List.of(text.split(" "));
  }

  private static float[] unit(float[] vector) {
    var unit = new float[vector.length];
    for (int i = 0; i < unit.length; i++) {
      unit[i] = (float) (vector[i] / Math.sqrt(dot(vector, vector)));
    }
    return unit;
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
      case Long n -> n.compareTo((Long) b);
      case Double n -> n.compareTo((Double) b);
      case DateValue date -> Long.compare(date.micros(), ((DateValue) b).micros());
      default -> ((Boolean) a).compareTo((Boolean) b);
    };
  }
}
