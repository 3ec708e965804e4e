package dev.tidemark.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.api.Boost;
import dev.tidemark.api.Checks;
import dev.tidemark.api.Facet;
import dev.tidemark.api.FacetCount;
import dev.tidemark.api.Hit;
import dev.tidemark.api.Json;
import dev.tidemark.api.Limits;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.api.SearchResponse.Matched;
import dev.tidemark.api.Sort;
import dev.tidemark.api.VectorQuery;
import dev.tidemark.client.Admin;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.model.Field;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.function.BiConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@Command(name = "search", description = "Search a collection.")
final class SearchCommand extends ClientCommand {
  private static final int FACET_VALUES_SHOWN = 20;
  private static final Pattern WEIGHTED = Pattern.compile("(.*)\\^([-+]?[0-9]*\\.?[0-9]+)");

  @Parameters(index = "0", paramLabel = "COLLECTION")
  String collection;

  @Parameters(index = "1..*", paramLabel = "WORD", description = "Words that must all occur.")
  List<String> words = new ArrayList<>();

  @Option(
      names = {"-q", "--query"},
      paramLabel = "TEXT",
      description = "In place of words: what a shopper typed, unfinished or with typos.")
  @Nullable String query;

  @Option(
      names = "--weight",
      split = ",",
      paramLabel = "FIELD=N",
      description = "Search these fields, keywords too, each counting for N.")
  Map<String, Double> weights = new LinkedHashMap<>();

  @Option(
      names = "--boost",
      paramLabel = "FIELD|FILTER[^N]",
      description =
          "Blend a number or a filter into the rank, such as sales or 'in_stock=false^-3'.")
  List<String> boosts = new ArrayList<>();

  @Option(
      names = "--phrase",
      paramLabel = "WORDS",
      description = "They must occur together, in order.")
  List<String> phrases = new ArrayList<>();

  @Option(names = "--without", paramLabel = "WORDS", description = "A word or phrase to exclude.")
  List<String> without = new ArrayList<>();

  @Option(names = "--promote", paramLabel = "ID", description = "Put these rows first, in order.")
  List<String> promote = new ArrayList<>();

  @Option(
      names = "--scope",
      paramLabel = "FILTER",
      description = "As --filter, for what a shopper cannot change.")
  List<String> scope = new ArrayList<>();

  @Option(
      names = "--min-similarity",
      paramLabel = "COSINE",
      description = "For the vector in --request: how near a row must be, from -1 to 1.")
  @Nullable Double minSimilarity;

  @Option(
      names = "--nearest",
      paramLabel = "N",
      description =
          "For that vector with a query: how many of the nearest come first. Default: 50.")
  @Nullable Integer nearest;

  @Option(
      names = "--filter",
      paramLabel = "FILTER",
      description = "Such as brand=Elm, 'brand=Elm|Oak' or 'price<=90'. All must hold.")
  List<String> filters = new ArrayList<>();

  @Option(
      names = "--sort",
      split = ",",
      paramLabel = "FIELD[:desc]",
      description = "A field may be _score, which is the default.")
  List<String> sorts = new ArrayList<>();

  @Option(names = "--facet", split = ",", paramLabel = "FIELD", description = "Count its values.")
  List<String> facets = new ArrayList<>();

  @Option(
      names = "--facet-ranges",
      paramLabel = "FIELD=BOUNDS",
      description = "Count by range, such as price=10,50.")
  List<String> facetRanges = new ArrayList<>();

  @Option(
      names = "--facet-prefix",
      paramLabel = "FIELD=START",
      description = "Count the values that start so, such as path=Home/.")
  List<String> facetPrefixes = new ArrayList<>();

  @Option(names = "--count-groups", description = "Facets count the groups of --group-by.")
  boolean countGroups;

  @Option(names = "--stats", split = ",", paramLabel = "FIELD", description = "Give its range.")
  List<String> stats = new ArrayList<>();

  @Option(names = "--group-by", paramLabel = "FIELD", description = "One hit for each value.")
  @Nullable String groupBy;

  @Option(names = "--select", split = ",", paramLabel = "FIELD", description = "Return only these.")
  @Nullable List<String> select;

  @Option(names = "--highlight", description = "Show the searched fields with matches marked.")
  boolean highlight;

  @Option(names = "--offset", paramLabel = "N", description = "Skip this many hits.")
  @Nullable Integer offset;

  @Option(names = "--id", paramLabel = "ID", description = "Look up only these rows.")
  @Nullable List<String> ids;

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "Hits a page. Default: 10, or one for each id.")
  @Nullable Integer limit;

  @Option(names = "--min-change", paramLabel = "N", description = "Wait for this seal.")
  @Nullable Long minChange;

  @Option(names = "--all", description = "Print every page, all from one version.")
  boolean all;

  @Option(
      names = "--request",
      paramLabel = "JSON",
      description = "A search as HTTP takes it, to which the other flags add.")
  String request = "{}";

  @Override
  void run(TidemarkClient client) {
    SearchRequest search = search(client.admin());
    Stream<SearchResponse> pages =
        all ? client.pages(collection, search) : Stream.of(client.search(collection, search));
    pages.forEach(page -> output.result(page, () -> text(page)));
  }

  private SearchRequest search(Admin admin) {
    SearchRequest base = Json.read(request.getBytes(UTF_8), SearchRequest.class);
    boolean typed =
        !facetRanges.isEmpty() || !Stream.of(filters, scope, boosts).allMatch(List::isEmpty);
    List<Field> fields = typed ? admin.status(collection).fields() : List.of();
    var allWeights = new LinkedHashMap<>(base.weights());
    allWeights.putAll(weights);
    return base.toBuilder()
        .text(words.isEmpty() ? base.text() : String.join(" ", words))
        .filter(concat(base.filter(), filters.stream().map(f -> FilterText.parse(f, fields))))
        .sort(concat(base.sort(), sorts.stream().map(SearchCommand::sort)))
        .facetsBy(facets(base.facets(), fields))
        .scope(concat(base.scope(), scope.stream().map(f -> FilterText.parse(f, fields))))
        .phrases(concat(base.phrases(), phrases.stream()))
        .without(concat(base.without(), without.stream()))
        .promote(concat(base.promote(), promote.stream()))
        .query(query == null ? base.query() : query)
        .weights(allWeights)
        .boosts(concat(base.boost(), boosts.stream().map(each -> boost(each, fields))))
        .vector(vector(base.vector()))
        .stats(concat(base.stats(), stats.stream()))
        .groupBy(groupBy == null ? base.groupBy() : groupBy)
        .select(union(base.select(), select))
        .highlight(highlight ? List.of() : base.highlight())
        .offset(Objects.requireNonNullElse(offset, base.offset()))
        .ids(union(base.ids(), ids))
        .limit(limitWith(base))
        .minChange(Objects.requireNonNullElse(minChange, base.minChange()))
        .pin(all || base.pin())
        .build();
  }

  /** Null leaves it to the default, which depends on the ids. */
  private @Nullable Integer limitWith(SearchRequest base) {
    if (limit != null) {
      return limit;
    }
    if (all) {
      return Limits.MAX_HITS;
    }
    return Json.REPLIES.readTree(request).hasNonNull("limit") ? base.limit() : null;
  }

  private static @Nullable List<String> union(
      @Nullable List<String> given, @Nullable List<String> more) {
    if (given == null || more == null) {
      return given == null ? more : given;
    }
    return Stream.concat(given.stream(), more.stream()).distinct().toList();
  }

  private static void forEachPair(
      String flag, List<String> pairs, BiConsumer<String, String> action) {
    for (String pair : pairs) {
      String[] halves = pair.split("=", 2);
      if (halves.length < 2) {
        throw Checks.bad(flag + " needs a field and = before its value, not " + Checks.quote(pair));
      }
      action.accept(halves[0], halves[1]);
    }
  }

  private List<Facet> facets(List<Facet> given, List<Field> fields) {
    var all = new ArrayList<>(concat(given, facets.stream().map(Facet::of)));
    forEachPair(
        "--facet-ranges",
        facetRanges,
        (field, bounds) -> {
          List<Object> typed =
              Stream.of(bounds.split(",", -1))
                  .map(each -> FilterText.value(field, each.strip(), fields))
                  .toList();
          all.add(apartFrom(all, Facet.of(field).withRanges(typed), "ranges"));
        });
    forEachPair(
        "--facet-prefix",
        facetPrefixes,
        (field, start) -> all.add(apartFrom(all, Facet.of(field).withPrefix(start), "prefix")));
    all.replaceAll(each -> countGroups ? each.countingGroups() : each);
    return all;
  }

  private static Facet apartFrom(List<Facet> others, Facet facet, String kind) {
    List<String> taken = others.stream().map(Facet::name).toList();
    String name = facet.name();
    for (int n = 1; taken.contains(name); n++) {
      name = facet.name() + " by " + kind + (n == 1 ? "" : " " + n);
    }
    return name.equals(facet.name()) ? facet : facet.named(name);
  }

  private static Boost boost(String text, List<Field> fields) {
    Matcher weighted = WEIGHTED.matcher(text);
    String what = weighted.matches() ? weighted.group(1) : text;
    double weight = weighted.hasMatch() ? Double.parseDouble(weighted.group(2)) : 1;
    return what.matches("[^<>=]*")
        ? new Boost(what, weight)
        : Boost.where(List.of(FilterText.parse(what, fields)), weight);
  }

  private @Nullable VectorQuery vector(@Nullable VectorQuery given) {
    if (given == null) {
      if (minSimilarity != null || nearest != null) {
        throw Checks.bad("--min-similarity and --nearest need a vector in --request");
      }
      return null;
    }
    return given
        .withMinSimilarity(minSimilarity == null ? given.minSimilarity() : minSimilarity)
        .withNearest(Objects.requireNonNullElse(nearest, given.nearest()));
  }

  private static <T> List<T> concat(List<T> first, Stream<T> more) {
    return Stream.concat(first.stream(), more).toList();
  }

  private static Sort sort(String key) {
    return key.endsWith(":desc") || key.equals(Sort.SCORE)
        ? Sort.desc(key.replaceFirst(":desc$", ""))
        : Sort.asc(key.replaceFirst(":asc$", ""));
  }

  private static String text(SearchResponse answer) {
    var text = new StringJoiner("\n");
    text.add(
        String.format(
            Locale.ROOT,
            "%,d found%s%s in version %d, through change %d.\n",
            answer.total(),
            answer.groups() == null
                ? ""
                : String.format(Locale.ROOT, " in %,d groups", answer.groups()),
            switch (Objects.requireNonNullElse(answer.matched(), Matched.ALL_WORDS)) {
              case ALL_WORDS -> "";
              case WITH_TYPOS -> ", allowing for typos,";
              case SOME_WORDS -> ", some without all the words,";
            },
            answer.version(),
            answer.through()));
    if (!answer.hits().isEmpty()) {
      text.add(hits(answer.hits()).toString());
    }
    answer.facets().forEach((field, counts) -> text.add(facet(field, counts)));
    if (answer.stats() != null) {
      var table = new Table("field", "min", "max");
      answer
          .stats()
          .forEach((field, range) -> table.add(field, orDash(range.min()), orDash(range.max())));
      text.add(table.toString());
    }
    return text.toString();
  }

  private static Object orDash(@Nullable Object value) {
    return Objects.requireNonNullElse(value, "-");
  }

  private static JsonNode shown(Hit hit) {
    ObjectNode row = hit.row().tree().asObject();
    return hit.highlight() == null ? row : row.setAll(hit.highlight().tree().asObject());
  }

  private static Table hits(List<Hit> hits) {
    List<JsonNode> rows = hits.stream().map(SearchCommand::shown).toList();
    List<String> fields =
        rows.stream().flatMap(r -> r.propertyNames().stream()).distinct().toList();
    var table = new Table(concat(List.of("id"), fields.stream()).toArray(String[]::new));
    for (int i = 0; i < rows.size(); i++) {
      Stream<String> cells =
          fields.stream()
              .map(rows.get(i)::path)
              .map(v -> v.isString() ? v.asString() : v.toString());
      table.add(concat(List.of(hits.get(i).id()), cells).toArray());
    }
    return table;
  }

  private static String facet(String field, List<FacetCount> counts) {
    var table = new Table(field, "count");
    counts.stream().limit(FACET_VALUES_SHOWN).forEach(c -> table.add(c.value(), c.count()));
    int more = counts.size() - FACET_VALUES_SHOWN;
    return table + (more > 0 ? "and " + more + " more, which --json shows\n" : "");
  }
}
