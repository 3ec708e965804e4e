package dev.tidemark.bench.typing;

import dev.tidemark.api.Json;
import dev.tidemark.bench.run.PlainHttp;
import dev.tidemark.model.TidemarkException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Sends searches of one kind, one at a time, and takes their time and the nodes' CPU time. */
final class SearchTimer {
  private static final int TIMEOUT_MS = 60_000;

  private final PlainHttp http;
  private final String url;
  private final List<Long> pids;
  private final Map<Path, Long> cpuBefore;
  private final List<Double> millis = new ArrayList<>();
  private long cpuNanos;

  /** Why searches got no answer. */
  final List<String> failures = new ArrayList<>();

  SearchTimer(PlainHttp http, String node, Target target, List<Long> pids) {
    this.http = http;
    this.url = node + "/v1/collections/" + target.name() + "/search";
    this.pids = pids;
    cpuBefore = cpuByThread();
  }

  int count() {
    return millis.size();
  }

  Optional<JsonNode> send(Map<String, ?> request) {
    var whole = new HashMap<String, Object>(request);
    whole.putAll(Map.of("min_version", 1, "timeout_ms", TIMEOUT_MS));
    byte[] body = Json.write(whole);
    long start = System.nanoTime();
    try {
      byte[] answer = http.send("POST", url, body);
      millis.add((System.nanoTime() - start) / 1e6);
      return Optional.of(Json.REPLIES.readTree(answer));
    } catch (TidemarkException e) {
      millis.add(Double.POSITIVE_INFINITY);
      failures.add("a search got no answer: " + e.getMessage());
      return Optional.empty();
    }
  }

  void stop() {
    cpuByThread()
        .forEach((thread, nanos) -> cpuNanos += nanos - cpuBefore.getOrDefault(thread, 0L));
  }

  Typing.Figures figures(SearchKind kind, @Nullable Double recall) {
    return Typing.Figures.of(kind, millis, cpuNanos, recall);
  }

  /** A process's own total comes in ticks of 10 ms, and has its compilers, which are left out. */
  private Map<Path, Long> cpuByThread() {
    var nanos = new HashMap<Path, Long>();
    for (Path thread : pids.stream().flatMap(SearchTimer::threadsOf).toList()) {
      try {
        if (!Files.readString(thread.resolve("comm")).contains("CompilerThre")) {
          String ran = Files.readString(thread.resolve("schedstat")).split(" ", -1)[0];
          nanos.put(thread, Long.parseLong(ran));
        }
      } catch (IOException ended) {
        // A thread that has ended no longer counts.
      }
    }
    return nanos;
  }

  private static Stream<Path> threadsOf(long pid) {
    Path tasks = Path.of("/proc", Long.toString(pid), "task");
    return Stream.of(Objects.requireNonNullElse(tasks.toFile().list(), new String[0]))
        .map(tasks::resolve);
  }
}
