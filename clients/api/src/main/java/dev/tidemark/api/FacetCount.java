package dev.tidemark.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.math.BigDecimal;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How many matches have a value, which is a String, Long, Double or Boolean.
 *
 * <p>For a range the value is a label such as {@code 10..50}. A filter with its {@code gte} and
 * {@code lt} chooses it, and either is null at an open end.
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record FacetCount(Object value, long count, @Nullable Object gte, @Nullable Object lt) {
  /** A bound of five characters could otherwise have 300 digits in each of two labels. */
  private static final int MOST_PLAIN_PLACES = 24;

  public FacetCount {
    value = widened(value);
    gte = gte == null ? null : widened(gte);
    lt = lt == null ? null : widened(lt);
  }

  public FacetCount(Object value, long count) {
    this(value, count, null, null);
  }

  public static FacetCount ofRange(@Nullable Object gte, @Nullable Object lt, long count) {
    return new FacetCount(label(gte) + ".." + label(lt), count, gte, lt);
  }

  /** Clients write 50 and 50.0 as they please. */
  private static String label(@Nullable Object bound) {
    if (!(bound instanceof Double number)) {
      return Objects.toString(bound, "");
    }
    BigDecimal exact = BigDecimal.valueOf(number).stripTrailingZeros();
    return Math.abs(exact.scale()) <= MOST_PLAIN_PLACES ? exact.toPlainString() : exact.toString();
  }

  /** JSON and CBOR both read a small whole number back as an Integer. */
  private static Object widened(Object value) {
    return value instanceof Integer small ? (Object) small.longValue() : value;
  }
}
