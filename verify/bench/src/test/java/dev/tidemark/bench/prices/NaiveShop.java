package dev.tidemark.bench.prices;

import dev.tidemark.api.Facet;
import dev.tidemark.api.FacetCount;
import dev.tidemark.api.Filter;
import dev.tidemark.api.Hit;
import dev.tidemark.api.Json;
import dev.tidemark.api.RawJson;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.api.Sort;
import dev.tidemark.bench.workload.Dataset;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToIntFunction;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.automaton.Automaton;
import org.apache.lucene.util.automaton.LevenshteinAutomata;
import org.apache.lucene.util.automaton.Operations;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A collection that knows only the JSON it is sent, and shares no code with the judge. It keeps
 * every version, so that a test can answer from the wrong one.
 */
final class NaiveShop {
  private static final Map<String, Automaton> NEAR = new ConcurrentHashMap<>();

  private final List<TreeMap<String, ObjectNode>> versions = new ArrayList<>();

  /** Change 1 loads it. */
  NaiveShop(Dataset dataset) {
    versions.add(new TreeMap<>());
    save(
        new String(dataset.upserts(IntStream.range(0, dataset.rows()), 0), StandardCharsets.UTF_8));
  }

  long newest() {
    return versions.size() - 1L;
  }

  long save(String body) {
    var rows = new TreeMap<>(versions.getLast());
    for (String text : body.lines().toList()) {
      ObjectNode line = Json.MAPPER.readValue(text, ObjectNode.class);
      String id = line.remove("id").asString();
      if (line.has("_delete")) {
        rows.remove(id);
      } else if (line.remove("_patch") != null) {
        rows.computeIfPresent(id, (_, old) -> old.deepCopy().setAll(line));
      } else {
        rows.put(id, line);
      }
    }
    versions.add(rows);
    return newest();
  }

  /** A query has only its first tier, and scores 2, or 1 with typos. */
  SearchResponse search(SearchRequest request, long through) {
    Stream<Map.Entry<String, ObjectNode>> found =
        versions.get((int) through).entrySet().stream()
            .filter(row -> request.ids() == null || request.ids().contains(row.getKey()))
            .filter(row -> request.filter().stream().allMatch(it -> passes(row.getValue(), it)))
            .filter(
                row -> request.query() == null || hasWords(row.getValue(), request.query(), true));
    for (Sort sort : request.sort()) {
      int sign = sort.order() == Sort.Order.DESC ? -1 : 1;
      found =
          found.sorted(
              Comparator.comparingDouble(
                  row -> sign * row.getValue().path(sort.field()).asDouble()));
    }
    ToIntFunction<Map.Entry<String, ObjectNode>> score =
        row ->
            request.query() == null ? 0 : hasWords(row.getValue(), request.query(), false) ? 2 : 1;
    List<Map.Entry<String, ObjectNode>> matches =
        found.sorted(Comparator.comparingInt(score).reversed()).toList();
    List<Hit> hits =
        matches.stream()
            .limit(request.limit())
            .map(
                row ->
                    new Hit(
                        row.getKey(),
                        score.applyAsInt(row),
                        new RawJson(Json.write(row.getValue()))))
            .toList();
    var facets = new HashMap<String, List<FacetCount>>();
    for (String field : request.facets().stream().map(Facet::field).toList()) {
      List<String> values =
          matches.stream().map(row -> row.getValue().path(field).asString()).toList();
      facets.put(
          field,
          new TreeSet<>(values)
              .stream()
                  .map(value -> new FacetCount(value, Collections.frequency(values, value)))
                  .sorted(Comparator.comparingLong(facet -> -facet.count()))
                  .toList());
    }
    return new SearchResponse(
        through,
        through,
        matches.size(),
        hits,
        facets,
        null,
        null,
        null,
        matches.stream().anyMatch(row -> score.applyAsInt(row) == 1)
            ? SearchResponse.Matched.WITH_TYPOS
            : SearchResponse.Matched.ALL_WORDS,
        null);
  }

  private static boolean passes(ObjectNode row, Filter filter) {
    JsonNode value = row.path(filter.field());
    JsonNode bounds = Json.MAPPER.valueToTree(filter);
    return bounds.has("eq")
        ? bounds.path("eq").equals(value)
        : bounds.path("gte").asDouble() <= value.asDouble()
            && value.asDouble() <= bounds.path("lte").asDouble(Double.MAX_VALUE);
  }

  private static boolean hasWords(ObjectNode row, String query, boolean withTypos) {
    String text =
        " " + row.path("title").asString() + " " + row.path("description").asString() + " ";
    List<String> words = List.of(query.split(" ", -1));
    return words.stream()
        .allMatch(
            word ->
                Pattern.compile(" " + word.replaceFirst("s$", "") + "s? ").matcher(text).find()
                    || (word.equals(words.getLast()) && text.contains(" " + word))
                    || (withTypos
                        && Stream.of(text.strip().split(" ", -1))
                            .anyMatch(term -> isTypo(word, term))));
  }

  /** One edit after the first letter, of the singular or the plural. */
  private static boolean isTypo(String word, String term) {
    String singular = word.replaceFirst("s$", "");
    return term.startsWith(word.substring(0, 1))
        && Stream.of(singular, singular + "s")
            .map(
                form ->
                    NEAR.computeIfAbsent(
                        form, _ -> new LevenshteinAutomata(form, true).toAutomaton(1)))
            .anyMatch(near -> Operations.run(near, term));
  }
}
