package dev.tidemark.api;

import com.fasterxml.jackson.annotation.JsonProperty;
import org.jspecify.annotations.Nullable;

/** One key of the order of hits. Missing values come last either way, and ties break by id. */
public record Sort(String field, Order order) {
  /** In place of a field: the hit's score. No field's name starts like this. */
  public static final String SCORE = "_score";

  public enum Order {
    @JsonProperty("asc")
    ASC,
    @JsonProperty("desc")
    DESC
  }

  public Sort(String field, @Nullable Order order) {
    this.field = Checks.required("field", field);
    this.order = order != null ? order : field.equals(SCORE) ? Order.DESC : Order.ASC;
  }

  public boolean byScore() {
    return field.equals(SCORE);
  }

  /** Whether this key is the id, which is unique, so that later keys make no difference. */
  public boolean byId() {
    return field.equals("id");
  }

  public static Sort asc(String field) {
    return new Sort(field, Order.ASC);
  }

  public static Sort desc(String field) {
    return new Sort(field, Order.DESC);
  }
}
