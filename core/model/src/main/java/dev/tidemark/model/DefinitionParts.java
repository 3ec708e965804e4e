package dev.tidemark.model;

import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Counts the heap that some definitions take. Their <em>parts</em> are the fields, the index
 * settings, the synonyms and an own engine's settings. Definitions mostly share those, so each
 * instance counts once, however many hold it. It is not thread-safe.
 */
public final class DefinitionParts {
  /** An object's header and fields, with the entry that refers to it. */
  private static final long OBJECT_BYTES = 48;

  private final IdentityHashMap<Object, Integer> holders = new IdentityHashMap<>();
  private long bytes;

  public static List<Object> of(CollectionSpec spec) {
    return Stream.concat(of(spec.definition()).stream(), Stream.ofNullable(spec.settings()))
        .toList();
  }

  public static List<Object> of(Definition definition) {
    return List.of(definition.fields(), definition.indexes(), definition.synonyms());
  }

  /** About what a part takes. */
  public static long weigh(@Nullable Object part) {
    return switch (part) {
      case SynonymGroups synonyms -> synonyms.heapBytes();
      case String text -> OBJECT_BYTES + 2L * text.length();
      case Field field -> OBJECT_BYTES + weigh(field.name());
      case IndexSettings.Opaque(Object json) -> OBJECT_BYTES + weigh(json);
      case Map<?, ?> map -> OBJECT_BYTES + weigh(map.keySet()) + weigh(map.values());
      case Collection<?> items ->
          OBJECT_BYTES + items.stream().mapToLong(DefinitionParts::weigh).sum();
      case null, default -> OBJECT_BYTES;
    };
  }

  public void hold(List<Object> parts) {
    for (Object part : parts) {
      bytes += holders.merge(part, 1, Integer::sum) == 1 ? weigh(part) : 0;
    }
  }

  public void release(List<Object> parts) {
    for (Object part : parts) {
      if (holders.merge(part, -1, Integer::sum) == 0) {
        holders.remove(part);
        bytes -= weigh(part);
      }
    }
  }

  public long bytes() {
    return bytes;
  }

  /** What holding these would add. */
  public long addedBy(List<Object> parts) {
    return bytesWithHolders(parts, 0);
  }

  /** What releasing these would free. */
  public long freedBy(List<Object> parts) {
    return bytesWithHolders(parts, 1);
  }

  private long bytesWithHolders(List<Object> parts, int count) {
    return parts.stream()
        .filter(part -> holders.getOrDefault(part, 0) == count)
        .mapToLong(DefinitionParts::weigh)
        .sum();
  }
}
