package dev.tidemark.engine;

import dev.tidemark.api.Row;
import dev.tidemark.api.SearchRequest;
import java.util.Collection;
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

  /** Which typos count in each round. */
  private enum Typos {
    LIKELY,
    ALL,
    NOT_IN_FIRST_LETTER
  }

  private final SearchRequest request;
  private final Typos typos;
  private final Map<List<Object>, Integer> known = new HashMap<>();

  /** The rows of the first tier in which any passes the filters. It is never shown the others. */
  private final List<Graded> matches;

  /** {@code nearRowPasses} if a hybrid search has a match without its words. */
  static QueryModel of(SearchRequest request, Collection<Row> rows, boolean nearRowPasses) {
    List<Row> passing = rows.stream().filter(row -> Model.passesFilters(row, request)).toList();
    QueryModel model = new QueryModel(request, passing, Typos.LIKELY);
    for (Typos more : List.of(Typos.ALL, Typos.NOT_IN_FIRST_LETTER)) {
      model =
          nearRowPasses || !model.matches.isEmpty()
              ? model
              : new QueryModel(request, passing, more);
    }
    return model;
  }

  private QueryModel(SearchRequest request, List<Row> passing, Typos typos) {
    this.request = request;
    this.typos = typos;
    List<Graded> all = passing.stream().map(this::grade).filter(Objects::nonNull).toList();
    int first = all.stream().mapToInt(Graded::level).min().orElse(0);
    int last = typos == Typos.NOT_IN_FIRST_LETTER ? Math.max(3, first | 1) : 3;
    matches = all.stream().filter(each -> each.level <= last).toList();
  }

  SearchRequest request() {
    return request;
  }

  /** A match's place under a sort by fields, where the closer ones come first. */
  int levelOf(String id) {
    return matches.stream().filter(each -> each.row.id().equals(id)).findAny().orElseThrow().level;
  }

  /** The matches, each with the whole part of its score. */
  Map<String, Integer> ranks() {
    Map<String, Integer> ranks = passing();
    ranks.keySet().removeIf(id -> request.ids() != null && !request.ids().contains(id));
    return ranks;
  }

  /** The same, whatever the ids. */
  Map<String, Integer> passing() {
    var settled = new HashMap<String, Integer>();
    matches.forEach(each -> settled.put(each.row.id(), each.rank));
    return settled;
  }

  /** 3 as typed, 2 in another form or finished, 1 with typos, and 0 not at all. */
  int closeness(int place, String term) {
    return known.computeIfAbsent(List.of(place, term), _ -> compare(place, term));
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
    if (typos != Typos.ALL && term.charAt(0) != word.charAt(0)) {
      return 0;
    }
    int shortest = typos != Typos.LIKELY && unfinished && word.length() >= 5 ? 0 : term.length();
    boolean one =
        word.length() >= 4
            && IntStream.rangeClosed(shortest, term.length())
                .anyMatch(end -> edits(word, term.substring(0, end)) <= 1);
    List<String> forms = otherNumber(word).filter(form -> form.length() >= 4).toList();
    boolean two =
        typos != Typos.LIKELY
            && word.length() >= 8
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
    return IntStream.range(0, words().size()).map(word -> closest(row, word)).toArray();
  }

  private Graded grade(Row row) {
    int[] closest = closest(row);
    long had = IntStream.of(closest).filter(each -> each > 0).count();
    int rank = IntStream.of(closest).min().orElseThrow();
    int tier = rank > 0 ? 0 : had >= 4 ? 2 : 2 * had >= closest.length ? 4 : 6;
    int level = tier + (IntStream.of(closest).anyMatch(each -> each == 1) ? 1 : 0);
    return had == 0 ? null : new Graded(row, level, rank);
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
