package dev.tidemark.engine;

import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.Field;
import dev.tidemark.model.Index;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.StoredObject;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * What an index object was built for. The object records it, because an index joined to other rows
 * of the same number would give wrong answers and no error.
 *
 * @param spansShards whether the rows are of several shards
 */
public record IndexLabel(
    Field field,
    IndexSettings settings,
    long rowsLength,
    int rowsCrc32c,
    int rowCount,
    boolean spansShards) {

  /** Without whether its field is quantized, which the rows say, and an index does not repeat. */
  public IndexLabel asStored() {
    var plain = new Field(field.name(), field.type(), field.dimensions());
    return new IndexLabel(plain, settings, rowsLength, rowsCrc32c, rowCount, spansShards);
  }

  /** The label that an index of {@code content} must have. */
  public static IndexLabel of(Field field, IndexSettings settings, Content content) {
    StoredObject rows = content.rows();
    return new IndexLabel(
        field,
        settings,
        rows.length(),
        rows.crc32c(),
        content.rowCount(),
        content.shards().size() > 1);
  }

  /**
   * The label of each index of {@code content}, which must be exactly those that the spec needs.
   */
  public static Map<Index, IndexLabel> allOf(CollectionSpec spec, Content content) {
    return allOf(spec, spec.fields().size(), content);
  }

  /**
   * The same for rows that were written when the collection had only its first {@code fields}. A
   * swap may have given them an index of a later field, which is empty and is left out ({@code
   * DefinitionTest}).
   */
  public static Map<Index, IndexLabel> allOf(CollectionSpec spec, int fields, Content content) {
    var labels = new LinkedHashMap<Index, IndexLabel>();
    for (Field field : spec.fields().subList(0, fields)) {
      if (spec.indexes().containsKey(field.name())) {
        Index index =
            content
                .index(field.name())
                .orElseThrow(
                    () ->
                        new InvalidObjectException(
                            "%s has no index of %s".formatted(content.rows().id(), field.name())));
        labels.put(index, of(field, index.settings(), content));
      }
    }
    long ofLaterFields =
        spec.fields().stream()
            .skip(fields)
            .filter(field -> content.index(field.name()).isPresent())
            .count();
    if (labels.size() + ofLaterFields != content.indexes().size()) {
      throw new InvalidObjectException(content.rows().id() + " has an index that no field needs");
    }
    return labels;
  }
}
