package dev.tidemark.tools.model;

import dev.tidemark.sim.reference.Action.Read;
import dev.tidemark.sim.reference.Reply;
import dev.tidemark.sim.reference.Schema;
import dev.tidemark.tools.model.Exchanges.Response;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Reads a collection or a draft: its status, and then all its rows and matches at one version. */
record Reads(Exchanges http, String path, boolean opaque) {
  private static final int WAIT_MS = 2_000;

  /** What a draft's status says of a write that it can never take. */
  private static final Pattern STUCK =
      Pattern.compile("does not fit the draft's fields|may or may not have expired");

  private static final List<Map<String, Object>> SEARCHES =
      List.of(
          Map.of("limit", 100),
          Map.of("limit", 100, "text", Schema.TEXT),
          Map.of("limit", 100, "query", Schema.QUERY + " "));

  /** Begins again after any retryable error, since the change that it waits for may have gone. */
  Reply read(Read read) throws InterruptedException {
    String why;
    do {
      Response status = read == Read.READ_SERVED ? null : http.get(path);
      if (status != null && !status.ok()) {
        return HttpDriver.replyOf(status);
      }
      if (status != null && STUCK.matcher(status.body().path("waits").toString()).find()) {
        return Reply.of(Reply.Code.CONFLICT, "it is blocked: " + status.body().path("waits"));
      }
      if (status != null && read == Read.READ_SETTLED && !isSettled(status.body())) {
        why = "it has not settled: " + status.body().path("waits");
        continue;
      }
      long saved = status == null ? 0 : status.body().path("saved").asLong();
      Response found = http.once("POST", searchPath(), searchBody(saved), Map.of());
      if (found.ok()) {
        return answer(found.body(), status == null ? null : status.body());
      } else if (!found.isRetryable()) {
        return HttpDriver.replyOf(found);
      }
      why = found.message() + (status == null ? "" : "; " + status.body().path("waits"));
    } while (http.mayTryAgain());
    return Reply.of(Reply.Code.BROKEN, why);
  }

  Reply await(long change) throws InterruptedException {
    return HttpDriver.replyOf(http.ask("POST", searchPath(), searchBody(change)));
  }

  private String searchPath() {
    return path + (opaque ? "/query" : "/searches");
  }

  private String searchBody(long minChange) {
    var body = new HashMap<String, Object>(Map.of("min_change", minChange, "timeout_ms", WAIT_MS));
    body.put(opaque ? "query" : "searches", opaque ? "list" : SEARCHES);
    return Bodies.of(body);
  }

  private static boolean isSettled(JsonNode status) {
    return status.path("state").asString().equals("settled");
  }

  private Reply answer(JsonNode found, @Nullable JsonNode status) {
    var rows = new TreeMap<String, Map<String, String>>();
    int listed = opaque ? listFiles(found.path("result"), rows) : listHits(found, rows);
    if (listed != rows.size()) {
      return Reply.of(Reply.Code.BROKEN, "an answer counts a row twice: " + found);
    }
    long version = found.path("version").asLong();
    long through = found.path("through").asLong();
    boolean describes =
        status != null
            && status.path("saved").asLong() == through
            && status.at("/current/through").asLong() == through;
    return new Reply.Answer(
        version,
        through,
        rows,
        opaque ? null : new Reply.Matches(scores(found, 1), scores(found, 2)),
        status != null && describes ? statusOf(status, version) : null);
  }

  private static int listHits(JsonNode found, Map<String, Map<String, String>> rows) {
    for (JsonNode hit : found.at("/results/0/hits")) {
      rows.put(
          hit.path("id").asString(),
          mapOf(hit.path("row"), v -> v.isNumber() ? String.valueOf(v.asLong()) : v.asString()));
    }
    return found.at("/results/0/total").asInt();
  }

  /** A file's text is its own name and then its ids, and an index's is its name. */
  private static int listFiles(JsonNode files, Map<String, Map<String, String>> rows) {
    int listed = 0;
    for (JsonNode file : files) {
      List<String> words = List.of(file.path(0).asString().split(" "));
      var values = new TreeMap<>(Map.of(Schema.FILE, words.getFirst()));
      if (file.has(1)) {
        values.put(Schema.INDEX, file.path(1).asString());
      }
      words.stream().skip(1).forEach(id -> rows.put(id, values));
      listed += words.size() - 1;
    }
    return listed;
  }

  private static Map<String, Double> scores(JsonNode found, int search) {
    var scores = new TreeMap<String, Double>();
    for (JsonNode hit : found.path("results").path(search).path("hits")) {
      scores.put(hit.path("id").asString(), hit.path("score").asDouble());
    }
    return scores;
  }

  private static Reply.Status statusOf(JsonNode status, long version) {
    return new Reply.Status(
        isSettled(status) && status.at("/current/version").asLong() == version,
        status.path("shards").asInt(),
        status.path("copies").asInt(),
        mapOf(status.path("fields"), JsonNode::asString),
        mapOf(status.path("indexes"), index -> index.path("analyzer").asString()),
        mapOf(status.path("sources"), JsonNode::asLong));
  }

  private static <V> Map<String, V> mapOf(JsonNode object, Function<JsonNode, V> value) {
    var map = new TreeMap<String, V>();
    object.forEachEntry((key, each) -> map.put(key, value.apply(each)));
    return map;
  }
}
