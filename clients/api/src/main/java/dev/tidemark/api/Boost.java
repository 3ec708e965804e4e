package dev.tidemark.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tidemark.model.CollectionSpec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Multiplies a row's relevance, by a number that it has or because it passes some filters.
 *
 * @param field each tenfold rise in this number adds a quarter of the weight
 * @param weight 1 if left out. One below 0 divides by what its opposite would multiply by.
 * @param filter passing all of these adds the whole weight, so a weight of 1 doubles relevance
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Boost(@Nullable String field, Double weight, @Nullable List<Filter> filter) {
  public Boost(@Nullable String field, @Nullable Double weight, @Nullable List<Filter> filter) {
    if ((field == null) == (filter == null)) {
      throw Checks.bad("either field or filter is required, and not both");
    }
    this.field = field;
    this.filter = filter == null ? null : Checks.list("filter", filter, Limits.MAX_FILTERS);
    this.weight = weight == null ? 1 : weight;
    if (!(Math.abs(this.weight) <= Limits.MAX_WEIGHT)) {
      throw Checks.bad("weight must be from -%d to %<d".formatted(Limits.MAX_WEIGHT));
    }
  }

  public Boost(String field, @Nullable Double weight) {
    this(field, weight, null);
  }

  public static Boost of(String field) {
    return new Boost(field, null);
  }

  public static Boost where(List<Filter> filter, double weight) {
    return new Boost(null, weight, filter);
  }

  /** As {@link Filter#check}. */
  Boost check(CollectionSpec spec) {
    return filter == null ? this : where(SearchChecks.typed("boost", filter, spec), weight);
  }
}
