package dev.tidemark.cli.imports;

import dev.tidemark.api.Checks;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Pattern;

/**
 * Cuts the cells of the usual lists, such as {@code tags}. A column has one separator: if it shows
 * two, one of them is part of a value, and only the user can say which ({@code GuessesTest}).
 */
final class ListSeparators {
  /** WooCommerce puts a backslash before a comma that is part of a value. */
  static final Pattern COMMA = Pattern.compile("(?<!\\\\),");

  private static final Pattern BAR = Pattern.compile("\\|");
  private static final Pattern COMMA_BEFORE_ADDRESS = Pattern.compile(",(?=\\s|https?:)");
  private static final Pattern SEMICOLON_BEFORE_ADDRESS = Pattern.compile(";(?=\\s*https?:)");
  private static final List<Character> SEPARATORS = List.of('|', ',', ';');

  private final Map<String, Character> byField = new HashMap<>();

  /** The values of a cell, which may have spaces around them or be empty. */
  static List<String> cut(String text) {
    for (char separator : SEPARATORS) {
      List<String> parts = cut(text, separator);
      if (parts.size() > 1) {
        return parts;
      }
    }
    return List.of(text);
  }

  /** Throws if this cell, or it and an earlier one, have different separators. */
  void requireOne(String field, String text) {
    for (char separator : SEPARATORS) {
      if (cut(text, separator).size() > 1) {
        char first = byField.computeIfAbsent(field, _ -> separator);
        if (first != separator) {
          throw Checks.bad(
              "%1$s has both \"%2$s\" and \"%3$s\", and either could separate its values: pass --split '%1$s=%2$s' or --split '%1$s=%3$s'"
                  .formatted(field, first, separator));
        }
      }
    }
  }

  private static List<String> cut(String text, char separator) {
    if (text.indexOf(separator) < 0) {
      return List.of(text);
    }
    Function<Pattern, List<String>> at = pattern -> List.of(pattern.split(text, -1));
    boolean addresses = text.contains("://");
    return switch (separator) {
      case '|' -> at.apply(BAR);
      case ',' -> at.apply(addresses ? COMMA_BEFORE_ADDRESS : COMMA);
      default -> addresses ? at.apply(SEMICOLON_BEFORE_ADDRESS) : Markup.betweenSemicolons(text);
    };
  }
}
