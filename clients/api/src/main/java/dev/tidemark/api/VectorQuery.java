package dev.tidemark.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Asks for the rows nearest to {@code values} by cosine similarity, among those that match.
 *
 * @param candidates how many neighbours each index search keeps, or 0 to let the engine choose
 * @param minSimilarity the least cosine at which a row is near, or null for any, or in a hybrid
 *     search for 0.5
 * @param nearest how many of the nearest rows a hybrid search fuses with the best by words, or 0
 *     for 50
 */
@SuppressWarnings("ArrayRecordComponent") // Boxed floats would cost more than the search.
public record VectorQuery(
    String field,
    @JsonSetter(contentNulls = Nulls.FAIL) float[] values,
    int candidates,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Double minSimilarity,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) int nearest) {
  public VectorQuery {
    Checks.required("field", field);
    Checks.required("values", values);
    Checks.between("candidates", candidates, 0, Limits.MAX_CANDIDATES);
    Checks.between("nearest", nearest, 0, Limits.MAX_HITS);
    if (minSimilarity != null && !(minSimilarity >= -1 && minSimilarity <= 1)) {
      throw Checks.bad("min_similarity must be from -1 to 1");
    }
  }

  public VectorQuery(String field, float[] values, int candidates) {
    this(field, values, candidates, null, 0);
  }

  public VectorQuery withMinSimilarity(@Nullable Double cosine) {
    return new VectorQuery(field, values, candidates, cosine, nearest);
  }

  public VectorQuery withNearest(int rows) {
    return new VectorQuery(field, values, candidates, minSimilarity, rows);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof VectorQuery that
        && field.equals(that.field)
        && Arrays.equals(values, that.values)
        && candidates == that.candidates
        && Objects.equals(minSimilarity, that.minSimilarity)
        && nearest == that.nearest;
  }

  @Override
  public int hashCode() {
    return Objects.hash(field, Arrays.hashCode(values), candidates, minSimilarity, nearest);
  }
}
