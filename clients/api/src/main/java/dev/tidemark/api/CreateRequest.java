package dev.tidemark.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.Residency;
import dev.tidemark.model.ShardSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.annotation.JsonSerialize;

/**
 * A new collection's definition.
 *
 * @param shards 16 if left out
 * @param copies 2 if left out
 * @param indexes settings of text and vector fields, where the defaults will not do
 * @param expectedBytes how large one copy is expected to grow, to guide its first placement, or 0
 * @param cell the cell to hold it, if not the one with most room
 * @param engine the name of an engine that the nodes run, for a collection with no fields
 * @param settings any JSON value, for that engine
 * @param residency if left out, memory for a new collection, and no change for one that exists
 */
public record CreateRequest(
    @Nullable Integer shards,
    @Nullable Integer copies,
    @JsonSerialize(using = FieldsJson.Writer.class)
        @JsonDeserialize(using = FieldsJson.Reader.class)
        List<Field> fields,
    @Nullable Map<String, IndexRequest> indexes,
    long expectedBytes,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String cell,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String engine,
    @JsonInclude(JsonInclude.Include.NON_NULL) @JsonDeserialize(using = OpaqueReader.class)
        @Nullable Object settings,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Residency residency) {
  public CreateRequest {
    fields =
        Checks.list(
            "fields",
            engine == null ? Checks.required("fields", fields) : fields,
            Limits.MAX_FIELDS);
    if (engine == null ? settings != null : !fields.isEmpty() || indexes != null) {
      throw Checks.bad("a collection has either fields and indexes, or an engine and its settings");
    }
    if (engine != null) {
      Checks.engineName(engine);
      settings = Checks.opaque("settings", Objects.requireNonNullElse(settings, Map.of()));
    }
    Checks.between("expected_bytes", expectedBytes, 0, 1L << 50);
    if (cell != null) {
      Checks.cellName(cell);
    }
  }

  public CreateRequest(
      @Nullable Integer shards,
      @Nullable Integer copies,
      List<Field> fields,
      @Nullable Map<String, IndexRequest> indexes,
      long expectedBytes) {
    this(shards, copies, fields, indexes, expectedBytes, null);
  }

  public CreateRequest(
      @Nullable Integer shards,
      @Nullable Integer copies,
      List<Field> fields,
      @Nullable Map<String, IndexRequest> indexes,
      long expectedBytes,
      @Nullable String cell) {
    this(shards, copies, fields, indexes, expectedBytes, cell, null, null, null);
  }

  /** A collection of an engine's own files. */
  public static CreateRequest opaque(int shards, int copies, String engine, Object settings) {
    return new CreateRequest(shards, copies, List.of(), null, 0, null, engine, settings, null);
  }

  public static CreateRequest of(int shards, int copies, List<Field> fields) {
    return new CreateRequest(shards, copies, fields, null, 0);
  }

  public CreateRequest withExpectedBytes(long bytes) {
    return new CreateRequest(
        shards, copies, fields, indexes, bytes, cell, engine, settings, residency);
  }

  public CreateRequest withResidency(@Nullable Residency wanted) {
    return new CreateRequest(
        shards, copies, fields, indexes, expectedBytes, cell, engine, settings, wanted);
  }

  public CreateRequest inCell(String name) {
    return new CreateRequest(
        shards, copies, fields, indexes, expectedBytes, name, engine, settings, residency);
  }

  /** The valid spec, with id 0 and its fields in the order given, or a {@code bad_request}. */
  public CollectionSpec toSpec(String name) {
    int shardCount = shards == null ? 16 : shards;
    Checks.between("shards", shardCount, 1, ShardSet.MAX_SHARDS);
    int copyCount = new CopiesRequest(copies == null ? 2 : copies).copies();
    var names = new HashSet<String>();
    var wanted = new TreeMap<String, IndexSettings>();
    for (Field field : fields) {
      if (!names.add(Checks.fieldName(field.name()))) {
        throw Checks.bad("field \"" + field.name() + "\" is declared twice");
      }
      if (field.type() == FieldType.VECTOR) {
        Checks.between(
            "fields." + field.name() + ".dimensions", field.dimensions(), 1, Limits.MAX_DIMENSIONS);
      } else if (field.dimensions() != 0) {
        throw Checks.bad("field \"" + field.name() + "\" is not a vector, and has no dimensions");
      } else if (field.quantize() != null) {
        throw Checks.bad("field \"" + field.name() + "\" is not a vector, and cannot be quantized");
      }
      if (field.type() == FieldType.TEXT || field.type() == FieldType.VECTOR) {
        wanted.put(field.name(), IndexRequest.DEFAULTS.settingsFor(fields, field.name()));
      }
    }
    if (indexes != null) {
      indexes.forEach(
          (field, request) ->
              wanted.put(
                  field,
                  Objects.requireNonNullElse(request, IndexRequest.DEFAULTS)
                      .settingsFor(fields, field)));
    }
    var spec =
        new CollectionSpec(Checks.collectionName(name), 0, shardCount, copyCount, fields, wanted)
            .withResidency(residency);
    return engine == null || settings == null
        ? spec
        : spec.withEngine(engine).withSettings(settings);
  }
}
