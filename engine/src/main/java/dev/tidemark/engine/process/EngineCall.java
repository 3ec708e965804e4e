package dev.tidemark.engine.process;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tidemark.api.RawJson;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The engine protocol. Each record is the parameters of the JSON-RPC method of its name. Settings,
 * queries, partial results and results are JSON values that only the engine looks into.
 */
public sealed interface EngineCall {
  default String method() {
    return getClass().getSimpleName().toLowerCase(Locale.ROOT);
  }

  /**
   * Makes a segment or an index resident. The file stays as it is until the object is freed.
   *
   * @param settings the collection's
   * @param charge the memory that its pipeline declared for it
   */
  record Load(String object, String path, long charge, RawJson settings) implements EngineCall {
    private static final long BYTES_PER_SECOND = 4 << 20;

    /** How much longer than any other call it may take, and so may those that wait for it. */
    Duration allowedTime() {
      return Duration.ofMillis(1_000 * charge / BYTES_PER_SECOND);
    }
  }

  /** Joins loaded objects into a view, which never changes. No view's name is used twice. */
  record Open(String view, RawJson settings, List<Segment> segments) implements EngineCall {
    /** The names of its segments and their indexes. */
    public List<String> objects() {
      return objectsOf(segments);
    }

    public static List<String> objectsOf(List<Segment> segments) {
      var names = new ArrayList<String>();
      for (Segment segment : segments) {
        names.add(segment.object());
        segment.indexes().forEach(index -> names.add(index.object()));
      }
      return names;
    }
  }

  /**
   * One segment of a view.
   *
   * @param change its place in its shard's order: a segment with a higher one has newer rows,
   *     however either has been compacted
   * @param metadata what its pipeline gave with it, if anything
   */
  record Segment(
      String object,
      int shard,
      long change,
      List<Index> indexes,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable RawJson metadata) {}

  record Index(
      String object,
      String name,
      RawJson settings,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable RawJson metadata) {}

  /** Gives a partial result from a view's segments of these shards. */
  record Search(String view, List<Integer> shards, RawJson query, long timeoutMs)
      implements EngineCall {}

  /** Gives the result, from partial results that cover each shard once. It needs no view. */
  record Merge(RawJson settings, RawJson query, List<RawJson> partials) implements EngineCall {}

  /** Ends a view, all of whose searches are answered. Its objects stay loaded. */
  record Close(String view) implements EngineCall {}

  /** Gives an object's memory back, or fails. It must fail while an open view has the object. */
  record Free(String object) implements EngineCall {}

  /**
   * For checks alone: writes a segment that holds these numbers, and gives a {@link Sampled}.
   *
   * @param path of the file to write. Its indexes go into files whose paths begin the same.
   * @param ids of the numbers' rows, which only an engine that {@link Sampled#hides} needs
   */
  record Sample(String path, List<Long> numbers, List<String> ids) implements EngineCall {}

  /**
   * What a sample is.
   *
   * @param settings of a collection of samples
   * @param query one whose result is the sum of all the numbers in the segments searched
   * @param indexes none, or other builds of one index, any of which the segment may be served with
   * @param hides whether a row hides those of its id in its shard's older segments
   * @param metadata what every open is to give with the segment
   */
  record Sampled(
      long charge,
      RawJson settings,
      RawJson query,
      List<SampledIndex> indexes,
      boolean hides,
      @Nullable RawJson metadata) {}

  record SampledIndex(
      String path, long charge, String name, RawJson settings, @Nullable RawJson metadata) {}
}
