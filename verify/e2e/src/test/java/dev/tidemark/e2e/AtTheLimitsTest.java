package dev.tidemark.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.CreateRequest;
import dev.tidemark.api.Json;
import dev.tidemark.api.Limits;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.client.Batch;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.local.LocalCluster;
import dev.tidemark.local.LocalProcess;
import dev.tidemark.local.Role;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Rows, patches, conditions and searches at the documented limits, alone and together, on processes
 * of the sizes in the manual. Each is served or refused, and a neighbour goes on being answered.
 */
@Tag("slow")
class AtTheLimitsTest {
  private static final String PATH = "/v1/collections/wide";
  private static final int KEYWORDS = Limits.MAX_FIELDS - 4;
  private static final int PLAIN_ROWS = Limits.MAX_OFFSET + Limits.MAX_HITS;

  private final SplittableRandom random = new SplittableRandom(Long.getLong("seed", 1));
  private final List<String> words = list(2_000, _ -> letters(15));

  @AutoClose
  private final LocalCluster cluster =
      Clusters.named("at-the-limits")
          .nodes(2)
          .memory(512 << 20)
          .jvmFlags(Role.NODE, "-XX:MaxRAM=812m")
          .jvmFlags(Role.WORKER, "-Xmx1g")
          .jvmFlags(Role.COORDINATOR, "-Xmx2g")
          .start();

  @AutoClose private final TidemarkClient client = Clusters.client(cluster);
  private final Http http = new Http(cluster.url());
  private long change;

  @Test
  void eachIsServedOrRefused() {
    create();
    write("a search's deepest page", list(PLAIN_ROWS, n -> row("p" + n, 6)));
    write("the most rows", list(Limits.MAX_BATCH_ROWS, n -> Map.of("id", "n" + n, "stock", n)));
    write("the longest texts", list(8, n -> row(longId(n), Limits.MAX_ROW_BYTES / 16 - 100)));
    write("the longest body", list(31, n -> everyField(longId(8 + n), 28_000)));
    write("patches of long rows", list(39, n -> edit("_patch", longId(n), filters(2))));
    write("the most patches", list(Limits.MAX_BATCH_ROWS, n -> edit("_patch", "n" + n, List.of())));
    write("the longest conditions", list(20, n -> edit("_patch", "p" + n, longestFilters())));
    write("conditional deletes", list(2_000, n -> edit("_delete", "n" + n, filters(2))));
    http.post(PATH + "/delete", json(Map.of("filter", noneOf(Limits.MAX_IN_VALUES)))).ok();
    searchAll(limits());

    for (int round = 0; round < Integer.getInteger("rounds", 2); round++) {
      var together = new ArrayList<Map<String, Object>>();
      for (int search = 0; search < Limits.MAX_SEARCHES; search++) {
        var all = new HashMap<String, Object>();
        limits().stream().filter(_ -> random.nextInt(3) == 0).forEach(all::putAll);
        together.add(suited(all));
      }
      List<CompletableFuture<Void>> flood =
          together.stream()
              .map(
                  each ->
                      CompletableFuture.runAsync(
                          () -> tryTo("/search", each), Thread::startVirtualThread))
              .toList();
      tryTo("/searches", Map.of("searches", together.stream().map(this::shortened).toList()));
      write("patches beside searches", list(39, n -> edit("_patch", longId(n), filters(2))));
      flood.forEach(CompletableFuture::join);
    }
    Eventually.settled(client, "wide");
    for (Role role : List.of(Role.NODE, Role.WORKER, Role.COORDINATOR)) {
      assertThat(cluster.processes(role)).allMatch(LocalProcess::isAlive, "alive");
    }
  }

  private void create() {
    var fields = new ArrayList<>(list(KEYWORDS, n -> Field.of("k" + n, FieldType.KEYWORD)));
    fields.add(Field.of("title", FieldType.TEXT));
    fields.add(Field.of("stock", FieldType.LONG));
    fields.add(Field.of("price", FieldType.LONG));
    fields.add(new Field("look", FieldType.VECTOR, Limits.MAX_DIMENSIONS));
    client.admin().create("wide", CreateRequest.of(4, 1, fields));
    var groups =
        list(90, g -> words.subList(1_000 + 10 * g, 1_000 + 10 * g + Limits.MAX_SYNONYM_GROUP));
    http.put(PATH + "/synonyms", json(Map.of("synonyms", groups))).ok();
    client
        .admin()
        .create("other", CreateRequest.of(4, 1, List.of(Field.of("title", FieldType.TEXT))));
    client.write("other", new Batch().put("a", Map.of("title", "lamp")));
    Eventually.settled(client, "other");
  }

  /** A search at each limit. */
  private List<Map<String, Object>> limits() {
    List<String> keywords = list(Limits.MAX_FACETS, n -> "k" + n);
    return List.of(
        Map.of("limit", Limits.MAX_HITS, "offset", Limits.MAX_OFFSET, "select", List.of("price")),
        Map.of("text", typed(0)),
        Map.of("query", typed(0)),
        Map.of("query", typed(1), "highlight", true, "limit", 2, "select", List.of("price")),
        Map.of("query", String.join(" ", words.subList(1_000, 1_010))),
        Map.of("query", letters(Limits.MAX_TEXT_CHARS), "weights", Map.of("title", 1_000, "k0", 1)),
        Map.of("filter", longestFilters()),
        Map.of(
            "ids", list(Limits.MAX_IDS, n -> n % 30 == 0 ? longId(n / 30) : "p" + n), "limit", 1),
        Map.of("sort", list(Limits.MAX_SORTS, n -> Map.of("field", "k" + n)), "limit", 1),
        Map.of("facets", keywords, "facet_size", Limits.MAX_FACET_SIZE),
        Map.of("group_by", "k0", "limit", Limits.MAX_HITS, "select", List.of("price")),
        Map.of(
            "vector",
            Map.of("field", "look", "values", vector(), "candidates", Limits.MAX_CANDIDATES),
            "limit",
            1));
  }

  /** Leaves out what cannot go together, and one time in two asks for whole rows. */
  private Map<String, Object> suited(Map<String, Object> search) {
    search.keySet().removeIf(key -> key.equals("text") && search.containsKey("query"));
    search.keySet().removeIf(key -> key.equals("sort") && search.containsKey("vector"));
    search.keySet().removeIf(key -> key.equals("select") && random.nextBoolean());
    return search;
  }

  /** Sixteen of the longest filters would not fit one body. */
  private Map<String, Object> shortened(Map<String, Object> search) {
    var shorter = new HashMap<>(search);
    shorter.computeIfPresent("filter", (_, _) -> filters(2));
    return shorter;
  }

  private void searchAll(List<Map<String, Object>> searches) {
    for (Map<String, Object> search : searches) {
      var waiting = new HashMap<>(search);
      waiting.put("timeout_ms", Limits.MAX_TIMEOUT_MS);
      Http.Reply reply = tryTo("/search", waiting);
      assertThat(reply.status()).as("%s: %.300s", search.keySet(), reply.body()).isIn(200, 413);
    }
  }

  /** A refusal must be one that the manual gives for a limit or for load. */
  private Http.Reply tryTo(String call, Map<String, ?> body) {
    Http.Reply reply = http.post(PATH + call, json(body));
    if (reply.status() != 200) {
      assertThat(reply.json().findValue("code").asString())
          .as("%s: %.300s", body.keySet(), reply.body())
          .isIn("too_large", "overloaded", "timeout");
    }
    theNeighbourIsAnswered();
    return reply;
  }

  /** Every write here is within the limits, so it must be saved and come to be served. */
  private void write(String what, List<? extends Map<String, ?>> lines) {
    byte[] body = lines.stream().map(AtTheLimitsTest::json).collect(joining("\n")).getBytes(UTF_8);
    assertThat(body.length).as(what).isLessThanOrEqualTo(Limits.MAX_WRITE_BYTES);
    change = client.write("wide", body, "write-" + change);
    theNeighbourIsAnswered();
    String served = json(Map.of("limit", 0, "min_change", change));
    Eventually.holds(
        () -> assertThat(http.post(PATH + "/search", served).status()).as(what).isEqualTo(200));
  }

  private void theNeighbourIsAnswered() {
    assertThat(client.search("other", SearchRequest.builder().text("lamp").build()).total())
        .isOne();
  }

  private Map<String, Object> row(String id, int length) {
    String title = String.join(" ", list(length, _ -> words.get(random.nextInt(words.size()))));
    return new HashMap<>(Map.of("id", id, "title", title, "stock", 1, "k0", letters(3)));
  }

  private Map<String, Object> everyField(String id, int length) {
    Map<String, Object> row = row(id, length);
    IntStream.range(0, KEYWORDS).forEach(n -> row.put("k" + n, letters(Limits.MAX_KEYWORD_BYTES)));
    row.put("look", vector());
    return row;
  }

  private Map<String, Object> edit(String kind, String id, List<Object> condition) {
    var line = new HashMap<String, Object>(Map.of("id", id, kind, true));
    line.putAll(kind.equals("_patch") ? Map.of("price", random.nextInt(100)) : Map.of());
    line.putAll(condition.isEmpty() ? Map.of() : Map.of("_if", condition));
    return line;
  }

  /** As many filters as there may be, side by side, which no row passes. */
  private List<Object> noneOf(int values) {
    return list(
        Limits.MAX_FILTERS, n -> Map.of("field", "k" + n, "in", list(values, _ -> letters(8))));
  }

  private List<Object> longestFilters() {
    return filters(Limits.MAX_IN_VALUES);
  }

  /** As many as there may be and as deep, and every row passes. */
  private List<Object> filters(int values) {
    Object deep =
        Map.of(
            "not",
            Map.of(
                "any",
                list(
                    Limits.MAX_FILTERS - Limits.MAX_FILTER_DEPTH,
                    n -> Map.of("field", "k" + n, "in", list(values, _ -> letters(8))))));
    for (int depth = 2; depth < Limits.MAX_FILTER_DEPTH; depth++) {
      deep = Map.of("all", List.of(deep));
    }
    return List.of(deep);
  }

  /** The most words, which have the most characters too, each with so many typos. */
  private String typed(int typos) {
    return String.join(
        " ",
        list(
            Limits.MAX_QUERY_WORDS,
            _ -> words.get(random.nextInt(1_000)).substring(typos) + letters(typos)));
  }

  private List<Integer> vector() {
    return list(Limits.MAX_DIMENSIONS, _ -> random.nextInt(1, 10));
  }

  private static String longId(int n) {
    return ("%0" + Limits.MAX_ID_BYTES + "d").formatted(n);
  }

  private String letters(int count) {
    return random.ints(count, 'a', 'z' + 1).mapToObj(Character::toString).collect(joining());
  }

  private static <T> List<T> list(int size, IntFunction<T> each) {
    return IntStream.range(0, size).mapToObj(each).toList();
  }

  private static String json(Object value) {
    return new String(Json.write(value), UTF_8);
  }
}
