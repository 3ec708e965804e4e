package dev.tidemark.bench.conformance;

import dev.tidemark.api.Json;
import dev.tidemark.api.RawJson;
import dev.tidemark.engine.process.EngineCall;
import dev.tidemark.engine.process.EngineCall.Sampled;
import dev.tidemark.engine.process.EngineException;
import dev.tidemark.engine.process.EngineProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;

/**
 * One rule's run of an engine. Segment {@code n} holds numbers whose sum is 10ⁿ and is in shard
 * {@code n % 2}, so each digit of a result says how often that segment was read. Segment {@link
 * #REWRITE} has the ids of segment 0, and no other two share an id.
 */
final class Trial {
  static final List<Integer> BOTH_SHARDS = List.of(0, 1);
  static final int REWRITE = 6;

  /** A rule is broken, in the way that the message says. */
  static final class Broken extends RuntimeException {
    private static final long serialVersionUID = 1;

    Broken(String how) {
      super(how, null, false, false);
    }
  }

  final EngineProcess engine;
  private final Path dir;
  private final List<Sampled> samples;
  private final Duration patience;
  private final Map<String, List<Integer>> views = new HashMap<>();

  /** With the samples that an earlier process wrote into {@code dir}, each with its number. */
  Trial(EngineProcess engine, Path dir, List<Sampled> samples, Duration patience) {
    this.engine = engine;
    this.dir = dir;
    this.samples = samples;
    this.patience = patience;
  }

  Sampled sample(int segment) {
    long sum = Math.powExact(10L, segment);
    List<String> ids = List.of("a" + segment % REWRITE, "b" + segment % REWRITE);
    var call =
        new EngineCall.Sample(sampleFile(segment).toString(), List.of(3 * sum, -2 * sum), ids);
    return must(call).as(Sampled.class);
  }

  Path sampleFile(int segment) {
    return dir.resolve("sample-" + segment);
  }

  RawJson query() {
    return samples.getFirst().query();
  }

  RawJson settings() {
    return samples.getFirst().settings();
  }

  private boolean hides() {
    return samples.getFirst().hides();
  }

  int indexBuilds() {
    return samples.getFirst().indexes().size();
  }

  /** Loads segments, each with every build of its index. */
  void load(int... segments) {
    for (int segment : segments) {
      Sampled sample = samples.get(segment);
      load(object(segment), sampleFile(segment), sample.charge());
      for (int build = 0; build < indexBuilds(); build++) {
        EngineCall.SampledIndex index = sample.indexes().get(build);
        load(index(segment, build), Path.of(index.path()), index.charge());
      }
    }
  }

  /** As on a node, the object is a file of its own, under a name that its writer never saw. */
  private void load(String object, Path from, long charge) {
    try {
      Files.deleteIfExists(fileOf(object));
      must(
          new EngineCall.Load(
              object, Files.copy(from, fileOf(object)).toString(), charge, settings()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  Path fileOf(String object) {
    return dir.resolve("a node's cache").resolve(object.replace('/', '_'));
  }

  static String object(int segment) {
    return "1/7-s" + segment + "@0";
  }

  static String index(int segment, int build) {
    return "1/7-i" + segment + "b" + build + "@0";
  }

  void open(String view, int build, Integer... segments) {
    must(opening(view, build, segments));
  }

  /** The call that opens segments, each with that build of its index if it has any. */
  EngineCall.Open opening(String view, int build, Integer... segments) {
    views.put(view, List.of(segments));
    var listed = new ArrayList<EngineCall.Segment>();
    for (int segment : segments) {
      List<EngineCall.Index> indexes =
          samples.get(segment).indexes().stream()
              .skip(build)
              .limit(1)
              .map(
                  each ->
                      new EngineCall.Index(
                          index(segment, build), each.name(), each.settings(), each.metadata()))
              .toList();
      listed.add(
          new EngineCall.Segment(
              object(segment),
              segment % 2,
              segment + 1L,
              indexes,
              samples.get(segment).metadata()));
    }
    return new EngineCall.Open(view, settings(), listed);
  }

  /**
   * Opens segments in the order that {@code changes} gives. An engine that hides rows must not read
   * {@code hidden}.
   */
  void openInOrder(String view, List<Integer> segments, List<Long> changes, int hidden) {
    var listed = new ArrayList<EngineCall.Segment>();
    for (EngineCall.Segment it : opening(view, 0, segments.toArray(Integer[]::new)).segments()) {
      listed.add(
          new EngineCall.Segment(
              it.object(), it.shard(), changes.get(listed.size()), it.indexes(), it.metadata()));
    }
    views.put(view, segments.stream().filter(it -> it != hidden || !hides()).toList());
    must(new EngineCall.Open(view, settings(), listed));
  }

  EngineCall.Search searching(String view, List<Integer> shards) {
    return new EngineCall.Search(view, shards, query(), patience.toMillis());
  }

  void expect(String view, String when) {
    expect(view, BOTH_SHARDS, List.of(must(searching(view, BOTH_SHARDS))), when);
  }

  /** Merges the partial results, which must have read each of the view's segments there once. */
  void expect(String view, List<Integer> shards, List<RawJson> partials, String when) {
    List<Integer> segments =
        Objects.requireNonNull(views.get(view)).stream()
            .filter(n -> shards.contains(n % 2))
            .toList();
    long right = segments.stream().mapToLong(n -> Math.powExact(10L, n)).sum();
    RawJson result = must(new EngineCall.Merge(settings(), query(), partials));
    if (!result.tree().isNumber() || result.tree().asDouble() != (double) right) {
      throw new Broken(
          "%s, shards %s of view %s gave %s. They have segments %s, whose numbers add up to %d"
              .formatted(when, shards, view, result, segments, right));
    }
  }

  RawJson must(EngineCall call) {
    return await(call, engine.call(call));
  }

  RawJson await(EngineCall call, CompletableFuture<RawJson> reply) {
    try {
      return reply.orTimeout(patience.toMillis(), TimeUnit.MILLISECONDS).join();
    } catch (CompletionException e) {
      throw new Broken(describe(call) + " " + fateOf(e));
    }
  }

  /** The engine must answer with an error, and go on running. */
  EngineException.Kind mustFail(EngineCall call, String otherwise) {
    try {
      var _ = engine.call(call).orTimeout(patience.toMillis(), TimeUnit.MILLISECONDS).join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof TimeoutException
          || EngineException.kindOf(e) == EngineException.Kind.ENDED) {
        throw new Broken(describe(call) + " " + fateOf(e));
      }
      return EngineException.kindOf(e);
    }
    throw new Broken(describe(call) + " succeeded " + otherwise);
  }

  /** Whether any of its processes has the object's file mapped or open, where that can be seen. */
  boolean holdsFile(String object) {
    String file = fileOf(object).toString();
    return engine.processes().stream()
        .flatMap(each -> Stream.concat(EngineProcess.proc(each, "maps"), openFiles(each)))
        .anyMatch(line -> line.endsWith(file));
  }

  private static Stream<String> openFiles(ProcessHandle process) {
    var files = new ArrayList<String>();
    try (var links =
        Files.newDirectoryStream(Path.of("/proc", Long.toString(process.pid()), "fd"))) {
      for (Path link : links) {
        files.add(link.toFile().getCanonicalPath());
      }
    } catch (IOException goneOrNoProc) {
      // Then nothing more is known to be open.
    }
    return files.stream();
  }

  private String fateOf(CompletionException e) {
    if (e.getCause() instanceof TimeoutException) {
      return "had no reply in " + patience.toSeconds() + " s. Is each reply one line, and flushed?";
    }
    String why = Objects.requireNonNullElse(e.getCause(), e).getMessage();
    return EngineException.kindOf(e) == EngineException.Kind.ENDED
        ? "ended the engine: it " + why
        : "failed: " + why;
  }

  private static String describe(EngineCall call) {
    String params = Json.MAPPER.writeValueAsString(call);
    return call.method()
        + " "
        + (params.length() > 160 ? params.substring(0, 160) + "..." : params);
  }
}
