package dev.tidemark.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import org.jspecify.annotations.Nullable;

/**
 * One field of a collection's rows. Text and vector fields each have an index.
 *
 * @param dimensions the length of a vector field's values, and 0 for any other field
 * @param quantize what a vector field's values are rounded to, or null to keep their floats
 */
public record Field(
    String name,
    FieldType type,
    int dimensions,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Quantization quantize) {
  /** A smaller form of a vector. */
  public enum Quantization {
    /** One byte for each dimension. */
    @JsonProperty("int8")
    INT8
  }

  public Field(String name, FieldType type, int dimensions) {
    this(name, type, dimensions, null);
  }

  public static Field of(String name, FieldType type) {
    return new Field(name, type, 0);
  }

  /** What one value of a vector field takes in a segment's rows. */
  public int vectorBytes() {
    return quantize == null ? Float.BYTES * dimensions : Float.BYTES + dimensions;
  }
}
