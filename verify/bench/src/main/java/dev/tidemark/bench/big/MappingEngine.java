package dev.tidemark.bench.big;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.api.Json;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.LongBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The engine of {@link OpaqueFiles}. It keeps every page of a file in memory until it is freed. It
 * answers calls side by side, since reading a file in or unmapping it takes longer than a search
 * may.
 */
public final class MappingEngine {
  static final String NAME = "mapping";
  static final int AMOUNTS_BYTES = Sums.COUNT * Long.BYTES;

  private record Loaded(Arena arena, LongBuffer amounts) {}

  private final Map<JsonNode, Loaded> objects = new ConcurrentHashMap<>();
  private final Map<JsonNode, JsonNode> views = new ConcurrentHashMap<>();

  private MappingEngine() {}

  /** What starts it, for a shell. */
  static String command() {
    return Stream.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xmx64m",
            "-XX:+UseSerialGC",
            "-cp",
            System.getProperty("java.class.path"),
            MappingEngine.class.getName())
        .map(word -> "'" + word.replace("'", "'\\''") + "'")
        .collect(Collectors.joining(" "));
  }

  static void main() {
    var engine = new MappingEngine();
    var calls = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    try (var threads = Executors.newCachedThreadPool()) {
      calls.lines().forEach(line -> threads.execute(() -> engine.reply(line)));
    }
  }

  @SuppressWarnings("SystemOut") // It is the protocol.
  private void reply(String line) {
    JsonNode call = Json.REPLIES.readTree(line);
    ObjectNode reply = Json.REPLIES.createObjectNode().put("jsonrpc", "2.0");
    try {
      reply.put("result", answer(call.path("method").asString(), call.path("params")));
    } catch (IOException | RuntimeException e) {
      reply.putObject("error").put("code", 1).put("message", e.toString());
    }
    System.out.println(reply.set("id", call.path("id")));
  }

  private long answer(String method, JsonNode call) throws IOException {
    switch (method) {
      case "load" -> objects.put(call.path("object"), load(Path.of(call.path("path").asString())));
      case "free" -> Objects.requireNonNull(objects.remove(call.path("object"))).arena().close();
      case "open" -> views.put(call.path("view"), call.path("segments"));
      case "close" -> views.remove(call.path("view"));
      case "merge" -> {
        return call.path("partials").valueStream().mapToLong(JsonNode::asLong).sum();
      }
      case "search" -> {
        return search(call);
      }
      default -> throw new IllegalArgumentException("no method is called " + method);
    }
    return 0;
  }

  private long search(JsonNode call) {
    Set<JsonNode> shards = call.path("shards").valueStream().collect(Collectors.toSet());
    return Objects.requireNonNull(views.get(call.path("view")))
        .valueStream()
        .filter(segment -> shards.contains(segment.path("shard")))
        .map(segment -> Objects.requireNonNull(objects.get(segment.path("object"))))
        .mapToLong(loaded -> loaded.amounts().get(call.path("query").asInt()))
        .sum();
  }

  @SuppressWarnings("MustBeClosedChecker") // A free closes it.
  private static Loaded load(Path path) throws IOException {
    try (var file = FileChannel.open(path)) {
      var arena = Arena.ofShared();
      MemorySegment bytes = file.map(FileChannel.MapMode.READ_ONLY, 0, file.size(), arena);
      bytes.load();
      MemorySegment amounts = bytes.asSlice(file.size() - AMOUNTS_BYTES);
      return new Loaded(arena, amounts.asByteBuffer().asLongBuffer());
    }
  }
}
