package dev.tidemark.cli.imports;

import dev.tidemark.api.Json;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * A value of a table or a feed, whose type only its field can tell.
 *
 * @param commas whether its table has commas between cells, as is usual where the mark is a point
 */
record Cell(String text, boolean commas) {
  private static final Pattern ROUNDED = Pattern.compile("\\d([.,]\\d+)?E\\+\\d\\d");

  /** Another value of the same file. */
  Cell with(String other) {
    return new Cell(other, commas);
  }

  /** Its number, or null if it is none. If it {@link #isAmbiguous}, this is one of the two. */
  @Nullable BigDecimal number() {
    BigDecimal point = DecimalMark.POINT.read(text);
    return point != null ? point : DecimalMark.COMMA.read(text);
  }

  /** The decimal mark that it shows, if it is a number with a mark, and is not ambiguous. */
  @Nullable DecimalMark mark() {
    if (text.indexOf(',') < 0 && text.indexOf('.') < 0) {
      return null;
    } else if (DecimalMark.POINT.read(text) != null) {
      return DecimalMark.POINT;
    }
    return DecimalMark.COMMA.read(text) != null ? DecimalMark.COMMA : null;
  }

  /** Whether each decimal mark makes another number of it, as of 1,234. */
  boolean isAmbiguous() {
    int mark = text.length() - ".234".length();
    return mark > 0
        && (text.charAt(mark) == '.' || text.charAt(mark) == ',')
        && DecimalMark.COMMA.read(text) != null
        && DecimalMark.POINT.read(text) != null;
  }

  /**
   * Whether it is a long number as a spreadsheet saves one, which makes different codes the same.
   */
  boolean isRounded() {
    return text.startsWith("E+", text.length() - "E+12".length())
        && ROUNDED.matcher(text).matches();
  }

  @Nullable Boolean truth() {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "true", "yes", "1" -> true;
      case "false", "no", "0" -> false;
      default -> null;
    };
  }

  /** The JSON array that it holds, which is how a table stores a vector or a list of tags. */
  @Nullable List<?> array() {
    if (!text.startsWith("[") || !text.endsWith("]")) {
      return null;
    }
    try {
      return Json.MAPPER.readValue(text, List.class);
    } catch (JacksonException ordinaryText) {
      return null;
    }
  }
}
