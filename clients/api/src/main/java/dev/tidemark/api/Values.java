package dev.tidemark.api;

import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.TidemarkException;
import java.math.BigInteger;
import java.time.temporal.Temporal;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** What each type of field accepts, in rows and in filters alike. */
public final class Values {
  private Values() {}

  /** As {@link #of}, or a list of those for an array, which booleans and vectors do not take. */
  public static Object inRow(Field field, Object value) {
    if (field.type() == FieldType.BOOLEAN
        || field.type() == FieldType.VECTOR
        || !(value instanceof List<?> items)) {
      return of(field, value);
    }
    var typed = new Object[items.size()];
    for (int i = 0; i < typed.length; i++) {
      Object item = items.get(i);
      if (item == null) {
        throw Checks.bad("field \"" + field.name() + "\" cannot have null in an array");
      }
      typed[i] = of(field, item);
    }
    return List.of(typed);
  }

  /**
   * One value as its field holds it: a String, Long, Double, Boolean, DateValue or float[].
   *
   * @throws TidemarkException if it does not suit the field
   */
  public static Object of(Field field, Object value) {
    return switch (field.type()) {
      case TEXT -> string(field, value, Limits.MAX_ROW_BYTES);
      case KEYWORD -> string(field, value, Limits.MAX_KEYWORD_BYTES);
      case LONG -> whole(field, value);
      case DOUBLE -> finite(field, value);
      case BOOLEAN -> {
        if (value instanceof Boolean) {
          yield value;
        }
        throw wrong(field, "true or false", value);
      }
      case DATE -> date(field, value);
      case VECTOR -> rounded(field, vector(field, value));
    };
  }

  private static String string(Field field, Object value, int maxBytes) {
    if (value instanceof String text) {
      String fault = Checks.faultOf(text, maxBytes);
      if (fault != null) {
        throw Checks.bad("field \"" + field.name() + "\" " + fault);
      }
      return text;
    }
    throw wrong(field, "a string", value);
  }

  private static long whole(Field field, Object value) {
    return switch (value) {
      case Long n -> n;
      case Integer n -> n;
      case BigInteger n when n.bitLength() < Long.SIZE -> n.longValue();
      // Some writers print 3 as 3.0. From 2^53 on, a double may not be the number that was written.
      case Double n when n == Math.rint(n) && Math.abs(n) < 0x1p53 -> n.longValue();
      default -> throw wrong(field, "a whole number of 64 bits", value);
    };
  }

  private static double finite(Field field, Object value) {
    if (value instanceof Number n && Double.isFinite(n.doubleValue())) {
      // Adding zero turns -0.0 into 0.0, so that the two match and sort as one.
      return n.doubleValue() + 0.0;
    }
    throw wrong(field, "a finite number", value);
  }

  private static DateValue date(Field field, Object value) {
    Optional<DateValue> date =
        switch (value) {
          case DateValue parsed -> Optional.of(parsed);
          case String _, Temporal _ -> DateValue.parse(value.toString());
          default -> Optional.empty();
        };
    return date.orElseThrow(
        () -> wrong(field, "a date such as \"2025-05-31\" or \"2025-05-31T14:30:00Z\"", value));
  }

  private static float[] vector(Field field, Object value) {
    float[] vector;
    if (value instanceof float[] floats) {
      vector = floats;
    } else if (value instanceof List<?> list) {
      vector = new float[list.size()];
      for (int i = 0; i < vector.length; i++) {
        vector[i] = list.get(i) instanceof Number n ? n.floatValue() : Float.NaN;
      }
    } else {
      throw wrong(field, vectorOf(field), value);
    }
    float squares = 0;
    for (float x : vector) {
      squares += x * x;
    }
    if (vector.length != field.dimensions() || !Float.isFinite(squares)) {
      throw Checks.bad("field \"%s\" must be %s".formatted(field.name(), vectorOf(field)));
    }
    if (squares < Float.MIN_NORMAL) {
      throw Checks.bad(
          "field \"%s\" cannot be all zeros: it needs a direction".formatted(field.name()));
    }
    return vector;
  }

  /** It is checked again, or one that rounding took past a bound could be saved but not read. */
  private static float[] rounded(Field field, float[] vector) {
    return field.quantize() == null
        ? vector
        : vector(field, Int8Vector.of(vector).floats(new float[vector.length]));
  }

  private static String vectorOf(Field field) {
    return "an array of " + field.dimensions() + " finite numbers";
  }

  private static TidemarkException wrong(Field field, String expected, Object value) {
    String got =
        switch (value) {
          case String text -> Checks.quote(text);
          case List<?> _, float[] _ -> "an array";
          case Map<?, ?> _ -> "an object";
          default -> String.valueOf(value);
        };
    return Checks.bad("field \"%s\" must be %s, not %s".formatted(field.name(), expected, got));
  }
}
