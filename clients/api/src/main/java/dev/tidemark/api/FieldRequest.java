package dev.tidemark.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Field;
import dev.tidemark.model.Field.Quantization;
import dev.tidemark.model.FieldType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A field to add to a collection. Only a vector has {@code dimensions} and {@code quantize}. */
public record FieldRequest(
    FieldType type,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) int dimensions,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Quantization quantize) {
  public FieldRequest {
    Checks.required("type", type);
  }

  public FieldRequest(FieldType type, int dimensions) {
    this(type, dimensions, null);
  }

  /** A valid definition of just this field and its index, or a {@code bad_request}. */
  public CollectionSpec toSpec(String collection, String name) {
    return CreateRequest.of(1, 1, List.of(new Field(name, type, dimensions, quantize)))
        .toSpec(collection);
  }
}
