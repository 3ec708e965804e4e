package dev.tidemark.cli.imports;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * How well a name, of a field or in a flag, fits a column. A name stands only for the columns that
 * it fits best, or {@code --id 'Item #'} would take the column {@code Item} too ({@code
 * MisreadsTest}).
 */
enum NameFit {
  EXACT,
  BUT_FOR_CASE,
  BUT_FOR_PUNCTUATION,
  /** The column has a symbol, as in {@code Price ($)}, and the name has none. */
  BUT_FOR_SYMBOLS,
  NONE;

  private static final Pattern SYMBOL = Pattern.compile("[\\p{S}%#]");

  static NameFit of(String name, String column) {
    if (name.equals(column)) {
      return EXACT;
    } else if (name.equalsIgnoreCase(column)) {
      return BUT_FOR_CASE;
    } else if (Columns.key(spelledOut(name)).equals(Columns.key(spelledOut(column)))) {
      return BUT_FOR_PUNCTUATION;
    }
    return !hasSymbols(name) && Columns.key(name).equals(Columns.key(column))
        ? BUT_FOR_SYMBOLS
        : NONE;
  }

  /** Those of the columns that a name fits best, in their order. It is empty if it fits none. */
  static List<String> best(String name, Collection<String> columns) {
    NameFit best =
        columns.stream().map(each -> of(name, each)).min(Comparator.naturalOrder()).orElse(NONE);
    return columns.stream().filter(each -> best != NONE && of(name, each) == best).toList();
  }

  static boolean hasSymbols(String name) {
    return SYMBOL.matcher(name).find();
  }

  /** With a word for each symbol: {@code Price ( dollar )}. */
  static String spelledOut(String name) {
    return SYMBOL
        .matcher(name)
        .replaceAll(
            symbol ->
                " %s "
                    .formatted(Character.getName(symbol.group().codePointAt(0)))
                    .replace(" SIGN ", " ")
                    .toLowerCase(Locale.ROOT));
  }
}
