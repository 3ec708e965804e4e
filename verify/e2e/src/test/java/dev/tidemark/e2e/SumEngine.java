package dev.tidemark.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * The least that an engine in its own process can be: a segment is a file of numbers, and a search
 * adds them up. It can be given a flaw, and a query of "crash", "hang" or "grow" does just that.
 */
public final class SumEngine {
  enum Flaw {
    NONE,
    FREES_ON_CLOSE,
    FREES_IN_USE,
    READS_NEWEST_VIEW,
    READS_EVERY_SHARD,
    HIDES_FAILED_FREE,
    KEEPS_FILE_OPEN,
    KEEPS_FREED_OBJECT,
    CLAIMS_TO_HIDE
  }

  /** Files with these sums are bad. */
  static final long FAILS_AN_OPEN = 666_666_666_001L;

  static final long CRASHES_A_LOAD = 666_666_666_002L;
  static final long CRASHES_AN_OPEN = 666_666_666_003L;

  private static final JsonMapper JSON = new JsonMapper();

  private final Flaw flaw;
  private final Map<String, Long> sums = new HashMap<>();
  private final SequencedMap<String, JsonNode> views = new LinkedHashMap<>();
  private final List<Object> leaked = new ArrayList<>();

  private SumEngine(Flaw flaw) {
    this.flaw = flaw;
  }

  static List<String> command(Flaw flaw) {
    return List.of(
        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
        "-Xshare:auto",
        "-XX:TieredStopAtLevel=1",
        "-XX:+UseSerialGC",
        "-cp",
        System.getProperty("java.class.path"),
        SumEngine.class.getName(),
        flaw.name());
  }

  public static void main(String[] args) throws IOException {
    var engine = new SumEngine(Flaw.valueOf(args[0]));
    var in = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    System.out.println("Libraries print banners, which must do no harm.");
    for (String line; (line = in.readLine()) != null; ) {
      JsonNode call = JSON.readTree(line);
      var reply = JSON.createObjectNode().put("jsonrpc", "2.0").set("id", call.get("id"));
      try {
        reply.putPOJO("result", engine.answer(call.get("method").asString(), call.get("params")));
      } catch (IOException | InterruptedException | RuntimeException e) {
        int code = e instanceof IllegalArgumentException ? -32602 : -32000;
        reply.putObject("error").put("code", code).put("message", e.toString());
      }
      System.out.println(JSON.writeValueAsString(reply));
    }
  }

  private Object answer(String method, JsonNode call) throws IOException, InterruptedException {
    String object = call.path("object").asString("");
    String view = call.path("view").asString("");
    switch (method) {
      case "load" -> {
        Path file = Path.of(call.get("path").asString());
        try (Stream<String> lines = Files.lines(file)) {
          sums.put(object, lines.filter(each -> !each.isBlank()).mapToLong(Long::parseLong).sum());
        }
        if (sums.get(object) == CRASHES_A_LOAD) {
          Runtime.getRuntime().halt(8);
        }
        if (flaw == Flaw.KEEPS_FILE_OPEN) {
          leaked.add(FileChannel.open(file));
        }
      }
      case "open" -> {
        objectsOf(call.get("segments"))
            .forEach(each -> Objects.requireNonNull(sums.get(each), each));
        if (objectsOf(call.get("segments")).anyMatch(each -> sums.get(each) == FAILS_AN_OPEN)) {
          throw new IllegalStateException("a bad file");
        }
        if (objectsOf(call.get("segments")).anyMatch(each -> sums.get(each) == CRASHES_AN_OPEN)) {
          Runtime.getRuntime().halt(9);
        }
        views.put(view, call.get("segments"));
      }
      case "search" -> {
        return search(view, call);
      }
      case "merge" -> {
        return call.get("partials").valueStream().mapToLong(JsonNode::asLong).sum();
      }
      case "close" -> {
        JsonNode closed = views.remove(view);
        if (flaw == Flaw.FREES_ON_CLOSE) {
          objectsOf(closed).forEach(sums::remove);
        }
      }
      case "free" -> free(object);
      case "sample" -> {
        Path file = Path.of(call.get("path").asString());
        Files.write(file, call.get("numbers").valueStream().map(JsonNode::toString).toList());
        return Map.of(
            "charge",
            100_000 + Files.size(file),
            "settings",
            Map.of(),
            "query",
            "sum",
            "indexes",
            List.of(),
            "hides",
            flaw == Flaw.CLAIMS_TO_HIDE);
      }
      default -> throw new UnsupportedOperationException(method);
    }
    return Map.of();
  }

  private long search(String view, JsonNode call) throws InterruptedException {
    JsonNode segments = Objects.requireNonNull(views.get(view), view);
    switch (call.get("query").isString() ? call.get("query").asString() : "") {
      case "sum" -> {}
      case "metadata" -> {
        return metadataIn(segments, call.get("shards"));
      }
      case "crash" -> Runtime.getRuntime().halt(7);
      case "hang" -> Thread.sleep(Long.MAX_VALUE);
      case "grow" -> {
        var ballast = new byte[600 << 20];
        Arrays.fill(ballast, (byte) 1);
        leaked.add(ballast);
      }
      default -> throw new IllegalArgumentException("the only query is \"sum\"");
    }
    List<Integer> shards = call.get("shards").valueStream().map(JsonNode::asInt).toList();
    return (flaw == Flaw.READS_NEWEST_VIEW ? views.lastEntry().getValue() : segments)
        .valueStream()
        .filter(
            each -> flaw == Flaw.READS_EVERY_SHARD || shards.contains(each.get("shard").asInt()))
        .flatMap(each -> objectsOf(JSON.createArrayNode().add(each)))
        .mapToLong(sums::get)
        .sum();
  }

  private static long metadataIn(JsonNode segments, JsonNode shards) {
    return segments
        .valueStream()
        .filter(each -> shards.valueStream().anyMatch(each.get("shard")::equals))
        .flatMap(each -> each.findValues("metadata").stream())
        .mapToLong(each -> each.get("n").asLong())
        .sum();
  }

  private void free(String object) {
    boolean inUse = views.values().stream().flatMap(SumEngine::objectsOf).anyMatch(object::equals);
    if (inUse && flaw == Flaw.HIDES_FAILED_FREE) {
      return;
    }
    if (inUse && flaw != Flaw.FREES_IN_USE) {
      throw new IllegalStateException(object + " is in use");
    }
    if (flaw != Flaw.KEEPS_FREED_OBJECT) {
      sums.remove(object);
    }
  }

  /** An index is a file of numbers too, so that a test can see which one was read. */
  private static Stream<String> objectsOf(JsonNode segments) {
    return segments.findValuesAsString("object").stream();
  }
}
