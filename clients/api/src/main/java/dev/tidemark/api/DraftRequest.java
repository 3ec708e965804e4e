package dev.tidemark.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.DraftLayout;
import dev.tidemark.model.Field;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.annotation.JsonSerialize;

/**
 * A new draft. What it leaves out is as the collection has it.
 *
 * @param from {@code empty} or {@code current}
 * @param follow whether its searches show the collection's later writes. A publish keeps them
 *     either way.
 * @param fields all of the draft's fields
 * @param expectFields the collection's fields from which {@code fields} were worked out
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record DraftRequest(
    String from,
    boolean follow,
    @Nullable Integer shards,
    @JsonSerialize(using = FieldsJson.Writer.class)
        @JsonDeserialize(using = FieldsJson.Reader.class)
        @Nullable List<Field> fields,
    @Nullable Map<String, IndexRequest> indexes,
    @JsonSerialize(using = FieldsJson.Writer.class)
        @JsonDeserialize(using = FieldsJson.Reader.class)
        @Nullable List<Field> expectFields) {
  public static final DraftRequest EMPTY = new DraftRequest("empty", false, null, null, null);
  public static final DraftRequest CURRENT = new DraftRequest("current", false, null, null, null);

  public DraftRequest {
    if (!List.of("empty", "current").contains(Checks.required("from", from))) {
      throw Checks.bad("\"from\" must be \"empty\" or \"current\"");
    }
    if (expectFields != null && fields == null) {
      throw Checks.bad("\"expect_fields\" goes only with \"fields\"");
    }
  }

  public DraftRequest(
      String from,
      boolean follow,
      @Nullable Integer shards,
      @Nullable List<Field> fields,
      @Nullable Map<String, IndexRequest> indexes) {
    this(from, follow, shards, fields, indexes, null);
  }

  /** Has the call refused if the collection's fields are no longer these. */
  public DraftRequest expectingFields(List<Field> seen) {
    return new DraftRequest(from, follow, shards, fields, indexes, seen);
  }

  public DraftRequest following() {
    return new DraftRequest(from, true, shards, fields, indexes, expectFields);
  }

  public DraftRequest withShards(int count) {
    return new DraftRequest(from, follow, count, fields, indexes, expectFields);
  }

  public DraftRequest withFields(List<Field> all) {
    return new DraftRequest(from, follow, shards, all, indexes, expectFields);
  }

  public boolean fromCurrent() {
    return from.equals("current");
  }

  public boolean redefines() {
    return shards != null || fields != null || indexes != null;
  }

  /** What it asks for, if that is valid, or else a {@code bad_request}. */
  public DraftLayout layoutFor(CollectionSpec collection) {
    if (collection.opaque() && (fields != null || indexes != null)) {
      throw Checks.bad("a collection of an engine's own files has no fields or indexes");
    }
    CollectionSpec layout =
        new CreateRequest(
                Objects.requireNonNullElse(shards, collection.shards()),
                null,
                Objects.requireNonNullElse(fields, collection.fields()),
                indexes,
                0)
            .toSpec(collection.name());
    var asked = new TreeMap<>(layout.indexes());
    asked.keySet().retainAll(indexes == null ? Set.of() : indexes.keySet());
    return new DraftLayout(
        shards, fields == null ? null : layout.fields(), asked, layout.indexes(), expectFields);
  }
}
