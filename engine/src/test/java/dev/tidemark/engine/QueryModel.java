package dev.tidemark.engine;

import dev.tidemark.api.Row;
import dev.tidemark.api.SearchRequest;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tartarus.snowball.ext.EnglishStemmer;

/** Which rows a query settles on, the slow and obvious way, for plain lower-case words. */
final class QueryModel {
  private record Graded(Row row, int level, int rank) {}

  private final SearchRequest request;
  private final Collection<Row> rows;
  private final Map<List<Object>, Integer> known = new HashMap<>();

  /** By word: the rows that have it without typos, or all rows if enough have every word. */
  private final long[] spelt;

  /** By word, with the typos that it may have. */
  private final float[] rarities;

  /** Whether it guesses at every word, and stops at the first level with a row that passes. */
  private final boolean further;

  /** {@code nearRowPasses} if a hybrid search has a match without its words. */
  static QueryModel of(SearchRequest request, Collection<Row> rows, boolean nearRowPasses) {
    var usual = new QueryModel(request, rows, false);
    return (request.filter().isEmpty()
                && request.phrases().isEmpty()
                && request.without().isEmpty())
            || nearRowPasses
            || !usual.passing().isEmpty()
        ? usual
        : new QueryModel(request, rows, true);
  }

  private QueryModel(SearchRequest request, Collection<Row> rows, boolean further) {
    this.further = further;
    this.request = request;
    this.rows = rows;
    spelt = new long[words().size()];
    Arrays.fill(spelt, further ? 0 : Long.MAX_VALUE);
    if (!further
        && rows.stream().filter(row -> IntStream.of(closest(row)).allMatch(c -> c > 0)).count()
            < 10) {
      Arrays.setAll(spelt, this::rowsWith);
    }
    rarities = new float[spelt.length];
    for (int word = 0; word < spelt.length; word++) {
      long some = Math.max(1, rowsWith(word));
      rarities[word] = (float) Math.log(1 + (rows.size() - some + 0.5) / (some + 0.5));
    }
  }

  SearchRequest request() {
    return request;
  }

  private long rowsWith(int word) {
    return rows.stream().filter(row -> closest(row, word) > 0).count();
  }

  /** The matches, each with the whole part of its score. */
  Map<String, Integer> ranks() {
    Map<String, Integer> ranks = passing();
    ranks.keySet().removeIf(id -> request.ids() != null && !request.ids().contains(id));
    return ranks;
  }

  /** The same, whatever the ids. */
  Map<String, Integer> passing() {
    List<Graded> all =
        rows.stream()
            .map(this::grade)
            .filter(Objects::nonNull)
            .sorted(Comparator.comparingInt(Graded::level))
            .toList();
    var settled = new HashMap<String, Integer>();
    for (int i = 0; i < all.size(); i++) {
      Graded each = all.get(i);
      int before = i == 0 ? 0 : all.get(i - 1).level;
      int enough = before < 2 ? 10 : 10 * Math.max(1, words().size() - 2);
      if ((further ? !settled.isEmpty() : i >= enough) && each.level > before) {
        break;
      }
      if (Model.passesFilters(each.row, request)) {
        settled.put(each.row.id(), each.rank);
      }
    }
    return settled;
  }

  /** 3 as typed, 2 in another form or finished, 1 with typos, and 0 not at all. */
  int closeness(int place, String term) {
    return known.computeIfAbsent(List.of(place, spelt[place], term), _ -> compare(place, term));
  }

  private int compare(int place, String term) {
    String word = words().get(place);
    boolean unfinished = place == words().size() - 1 && !request.query().endsWith(" ");
    if (term.equals(word)) {
      return 3;
    }
    if ((unfinished && term.startsWith(word))
        || (word.length() > 2 && stem(term).equals(stem(word)))) {
      return 2;
    }
    if (spelt[place] >= 10) {
      return 0;
    }
    int shortest = unfinished && word.length() >= 5 ? 0 : term.length();
    boolean one =
        word.length() >= 4
            && IntStream.rangeClosed(shortest, term.length())
                .anyMatch(end -> edits(word, term.substring(0, end)) <= 1);
    List<String> forms =
        spelt[place] > 0
            ? List.of()
            : otherNumber(word).filter(form -> form.length() >= 4).toList();
    boolean two =
        word.length() >= 8
            && term.charAt(0) == word.charAt(0)
            && Stream.concat(Stream.of(word), forms.stream())
                .anyMatch(form -> edits(form.substring(1), term.substring(1)) <= 2);
    boolean ofForm =
        word.length() >= 4
            && forms.stream()
                .filter(form -> shortest > 0 || !form.startsWith(word))
                .anyMatch(form -> edits(form, term) <= 1);
    return one || two || ofForm ? 1 : 0;
  }

  List<String> words() {
    return List.of(request.query().strip().split(" +"));
  }

  private int closest(Row row, int word) {
    return Model.searched(request).stream()
        .flatMap(field -> valuesOf(row, field).stream())
        .flatMap(text -> Stream.of(((String) text).split(" ")))
        .mapToInt(term -> closeness(word, term))
        .max()
        .orElse(0);
  }

  private int[] closest(Row row) {
    return IntStream.range(0, spelt.length).map(word -> closest(row, word)).toArray();
  }

  private Graded grade(Row row) {
    int[] closest = closest(row);
    float all = 0;
    float lacking = 0;
    for (int word = 0; word < closest.length; word++) {
      all += rarities[word];
      lacking += closest[word] == 0 ? rarities[word] : 0;
    }
    int rank = IntStream.of(closest).min().orElseThrow();
    int level = rank >= 2 ? 0 : rank == 1 ? 1 : 2 + Math.min(7, (int) (8 * lacking / all));
    return IntStream.of(closest).sum() == 0 ? null : new Graded(row, level, rank);
  }

  static List<?> valuesOf(Row row, String field) {
    Object value = row.values().get(field);
    return value == null ? List.of() : value instanceof List<?> items ? items : List.of(value);
  }

  private static String stem(String word) {
    var stemmer = new EnglishStemmer();
    stemmer.setCurrent(word);
    stemmer.stem();
    return stemmer.getCurrent();
  }

  /** The first of these endings that a word has gives way to each of those after it. */
  private static Stream<String> otherNumber(String word) {
    return Stream.of(
            "ies,y,ie",
            "ves,f,fe,ve",
            "(o|[sxz]|[cs]h)es,$1,$1e",
            "([^s])s,$1",
            "(fe?),ves,$1s",
            "([^aeou])y,$1ies",
            "([sxz]|[cs]h),$1es",
            ",s")
        .map(rule -> List.of(rule.split(",")))
        .filter(rule -> word.matches(".*" + rule.getFirst()))
        .limit(1)
        .flatMap(
            rule ->
                rule.stream().skip(1).map(end -> word.replaceFirst(rule.getFirst() + "$", end)));
  }

  private static int edits(String a, String b) {
    var d = new int[a.length() + 1][b.length() + 1];
    for (int i = 0; i <= a.length(); i++) {
      for (int j = 0; j <= b.length(); j++) {
        if (i == 0 || j == 0) {
          d[i][j] = i + j;
          continue;
        }
        int changed = d[i - 1][j - 1] + (a.charAt(i - 1) == b.charAt(j - 1) ? 0 : 1);
        d[i][j] = Math.min(changed, 1 + Math.min(d[i - 1][j], d[i][j - 1]));
        if (i > 1
            && j > 1
            && a.charAt(i - 1) == b.charAt(j - 2)
            && a.charAt(i - 2) == b.charAt(j - 1)) {
          d[i][j] = Math.min(d[i][j], d[i - 2][j - 2] + 1);
        }
      }
    }
    return d[a.length()][b.length()];
  }
}
