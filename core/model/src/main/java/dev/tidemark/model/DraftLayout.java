package dev.tidemark.model;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a new draft is to have otherwise than its collection. The rest is filled in as the draft
 * begins. Filled in earlier, it would leave out a field that was added in between, and the publish
 * would remove that field ({@code SwitchesTest}).
 *
 * @param fields all of them
 * @param indexes the settings that were asked for
 * @param defaults the settings of any other field that the collection lacks, or has with another
 *     type
 * @param expected the fields that the collection must have, as {@code fields} were made from them
 */
public record DraftLayout(
    @Nullable Integer shards,
    @Nullable List<Field> fields,
    Map<String, IndexSettings> indexes,
    Map<String, IndexSettings> defaults,
    @Nullable List<Field> expected) {
  public DraftLayout(
      @Nullable Integer shards,
      @Nullable List<Field> fields,
      Map<String, IndexSettings> indexes,
      Map<String, IndexSettings> defaults) {
    this(shards, fields, indexes, defaults, null);
  }

  public static DraftLayout ofShards(int shards) {
    return new DraftLayout(shards, null, Map.of(), Map.of());
  }

  /** A definition with the draft's shards, fields and indexes. */
  public CollectionSpec over(CollectionSpec collection) {
    if (expected != null && !Set.copyOf(expected).equals(Set.copyOf(collection.fields()))) {
      throw new TidemarkException(
          ErrorCode.CONFLICT,
          "the fields of " + collection.name() + " have changed since they were read; start again");
    }
    List<Field> all = Objects.requireNonNullElse(fields, collection.fields());
    var settings = new TreeMap<String, IndexSettings>();
    for (Field field : all) {
      IndexSettings usual =
          (collection.fields().contains(field) ? collection.indexes() : defaults).get(field.name());
      if (usual != null) {
        settings.put(field.name(), usual);
      }
    }
    indexes.forEach(
        (field, wanted) -> {
          IndexSettings usual = settings.put(field, wanted);
          if (usual == null || usual.getClass() != wanted.getClass()) {
            throw new TidemarkException(
                ErrorCode.BAD_REQUEST,
                "field " + field + " has no index that takes these settings");
          }
        });
    return new CollectionSpec(
        collection.name(),
        0,
        Objects.requireNonNullElse(shards, collection.shards()),
        collection.copies(),
        all,
        settings);
  }
}
