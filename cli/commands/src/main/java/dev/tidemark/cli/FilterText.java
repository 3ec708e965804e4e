package dev.tidemark.cli;

import dev.tidemark.api.Checks;
import dev.tidemark.api.Filter;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Reads a filter as typed on a command line, such as {@code price>=10} or {@code brand=Elm|Oak}.
 */
final class FilterText {
  /** An operator that we lack, such as {@code <>}, must not lend its end to the value. */
  private static final Pattern FORM =
      Pattern.compile("\\s*([^<>=!\\s]+)\\s*([<>]=?+|=)(?![<>=])\\s*(.*)");

  private FilterText() {}

  static Filter parse(String text, List<Field> fields) {
    Matcher filter = FORM.matcher(text);
    if (!filter.matches()) {
      throw Checks.bad(
          Checks.quote(text)
              + " is not a filter such as brand=Elm or 'price<=90'. Put a space before a value that starts with <, > or =");
    }
    String name = filter.group(1);
    Function<String, Object> typed = value -> value(name, value, fields);
    String value = filter.group(3);
    return switch (filter.group(2)) {
      case ">=" -> Filter.between(name, typed.apply(value), null);
      case "<=" -> Filter.between(name, null, typed.apply(value));
      case ">" -> Filter.gt(name, typed.apply(value));
      case "<" -> Filter.lt(name, typed.apply(value));
      default -> Filter.in(name, Stream.of(value.split("\\|", -1)).map(typed).toList());
    };
  }

  /** What does not suit its field is sent as text, for the cluster to refuse in its own words. */
  static Object value(String name, String text, List<Field> fields) {
    FieldType type =
        fields.stream()
            .filter(field -> field.name().equals(name))
            .map(Field::type)
            .findFirst()
            .orElse(FieldType.KEYWORD);
    try {
      return switch (type) {
        case LONG -> Long.valueOf(text);
        case DOUBLE -> Double.valueOf(text);
        case BOOLEAN -> text.matches("true|false") ? Boolean.valueOf(text) : text;
        default -> text;
      };
    } catch (NumberFormatException e) {
      return text;
    }
  }
}
