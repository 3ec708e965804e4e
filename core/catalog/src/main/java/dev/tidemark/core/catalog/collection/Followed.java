package dev.tidemark.core.catalog.collection;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Marks a following copy's waiting seal as its collection's, so that it can be taken back. Without
 * its positions, a feed never sent the writes again that a publish had left out ({@code
 * RebuildTest}).
 *
 * @param earlier the positions that it moved, as they were before it, or {@link #NONE}
 */
public record Followed(@JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Long> earlier) {
  private static final long NONE = -1;

  public Followed {
    earlier =
        Collections.unmodifiableMap(new TreeMap<>(Objects.requireNonNullElse(earlier, Map.of())));
  }

  public static Followed moving(Collection<String> sources, Map<String, Long> positions) {
    var earlier = new TreeMap<String, Long>();
    sources.forEach(source -> earlier.put(source, positions.getOrDefault(source, NONE)));
    return new Followed(earlier);
  }

  /** The mark of all the marked ones among these seals together. */
  public static Followed ofAll(List<Waiting.Seal> seals) {
    var earlier = new TreeMap<String, Long>();
    for (Waiting.Seal seal : seals) {
      if (seal.followed() != null) {
        seal.followed().earlier.forEach(earlier::putIfAbsent);
      }
    }
    return new Followed(earlier);
  }

  /** The positions without it. Those of the draft's {@code own} sources are later, and stay. */
  public Map<String, Long> undo(Map<String, Long> positions, List<String> own) {
    var undone = new TreeMap<>(positions);
    earlier.forEach(
        (source, at) -> undone.compute(source, (_, now) -> own.contains(source) ? now : at));
    undone.values().removeIf(at -> at == NONE);
    return Collections.unmodifiableMap(undone);
  }
}
