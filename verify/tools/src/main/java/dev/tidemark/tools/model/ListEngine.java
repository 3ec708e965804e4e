package dev.tidemark.tools.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;

/**
 * The engine of the opaque trials. Every query gets a list with an entry for each segment: its
 * file's text, and then the text of its index if it has one.
 */
public final class ListEngine {
  static final String NAME = "list";
  private static final JsonMapper JSON = new JsonMapper();

  private final Map<String, String> texts = new HashMap<>();
  private final Map<String, JsonNode> views = new HashMap<>();

  private ListEngine() {}

  @SuppressWarnings("SystemOut") // It is the protocol.
  static void main() throws IOException {
    var engine = new ListEngine();
    var in = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    for (String line = in.readLine(); line != null; line = in.readLine()) {
      JsonNode call = JSON.readTree(line);
      ArrayNode result = engine.answer(call.path("method").asString(), call.path("params"));
      System.out.println(
          JSON.writeValueAsString(
              Map.of("jsonrpc", "2.0", "id", call.path("id"), "result", result)));
    }
  }

  private ArrayNode answer(String method, JsonNode call) throws IOException {
    ArrayNode result = JSON.createArrayNode();
    String object = call.path("object").asString("");
    String view = call.path("view").asString("");
    switch (method) {
      case "load" -> texts.put(object, Files.readString(Path.of(call.path("path").asString())));
      case "free" -> texts.remove(object);
      case "open" -> views.put(view, call.path("segments"));
      case "close" -> views.remove(view);
      case "merge" -> call.path("partials").forEach(partial -> partial.forEach(result::add));
      default -> {
        for (JsonNode segment : Objects.requireNonNull(views.get(view), view)) {
          if (call.path("shards").valueStream().anyMatch(segment.path("shard")::equals)) {
            ArrayNode entry = result.addArray().add(textOf(segment));
            segment.path("indexes").forEach(index -> entry.add(textOf(index)));
          }
        }
      }
    }
    return result;
  }

  private String textOf(JsonNode named) {
    return Objects.requireNonNull(texts.get(named.path("object").asString()), "not loaded");
  }
}
