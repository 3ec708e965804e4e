package dev.tidemark.core.catalog.collection;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * What an opaque collection's waiting seal did to the positions of streams, so that its withdrawal
 * can undo that. With the position left, the batch was dropped as a duplicate when it came again
 * ({@code OpaqueHistoryTest}).
 *
 * @param sources those that it moved, which may be none
 * @param earlier their positions before it, where they had one
 * @param madeOwn those that became a draft's {@link ChangesSinceFork#ownSources} by it
 * @param reached their positions after it
 */
@JsonInclude(JsonInclude.Include.NON_EMPTY)
public record MovedPositions(
    List<String> sources,
    Map<String, Long> earlier,
    List<String> madeOwn,
    Map<String, Long> reached) {

  public MovedPositions {
    reached =
        Collections.unmodifiableMap(new TreeMap<>(Objects.requireNonNullElse(reached, Map.of())));
    sources = Objects.requireNonNullElse(sources, List.of());
    earlier =
        Collections.unmodifiableMap(new TreeMap<>(Objects.requireNonNullElse(earlier, Map.of())));
    madeOwn = Objects.requireNonNullElse(madeOwn, List.of());
  }

  public static MovedPositions of(CollectionState before, Map<String, Long> reached) {
    List<String> sources = reached.keySet().stream().sorted().toList();
    var earlier = new TreeMap<String, Long>();
    sources.forEach(source -> earlier.compute(source, (_, _) -> before.sources().get(source)));
    List<String> own = before.sinceFork().map(ChangesSinceFork::ownSources).orElse(sources);
    return new MovedPositions(
        sources, earlier, sources.stream().filter(it -> !own.contains(it)).toList(), reached);
  }

  public Map<String, Long> undo(Map<String, Long> positions) {
    var undone = new TreeMap<>(positions);
    sources.forEach(undone::remove);
    undone.putAll(earlier);
    return Collections.unmodifiableMap(undone);
  }
}
