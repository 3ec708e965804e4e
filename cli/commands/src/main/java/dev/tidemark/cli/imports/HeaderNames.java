package dev.tidemark.cli.imports;

import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The names of a table's columns, by which the header of a second table is told from a row. Taken
 * for a row, it would let that table's values fill the wrong fields ({@code MisreadsTest}).
 */
final class HeaderNames {
  private static final Pattern NO = Pattern.compile("(?i)\\s*no?\\s*");

  /** What another table may call its ids, as {@link #bare} gives it. */
  private static final Set<String> USUAL_IDS =
      Set.of("id", "sku", "ean", "gtin", "upc", "isbn", "mpn", "asin", "productid", "itemid");

  private static final List<Meaning> USUAL_COLUMNS =
      List.of(
          Meaning.CODE, Meaning.LABEL, Meaning.LIST, Meaning.PAGE, Meaning.PROSE, Meaning.AMOUNT);

  private final int idColumn;
  private final String idAsWritten;
  private final String id;
  private final Set<String> names;
  private final int longest;

  HeaderNames(List<String> header, int idColumn) {
    this.idColumn = idColumn;
    this.idAsWritten = header.get(idColumn);
    this.id = bare(idAsWritten, Integer.MAX_VALUE);
    this.names =
        header.stream()
            .map(name -> bare(name, Integer.MAX_VALUE))
            .filter(name -> !name.isEmpty())
            .collect(Collectors.toSet());
    this.longest =
        Stream.concat(names.stream(), USUAL_IDS.stream()).mapToInt(String::length).max().orElse(0);
  }

  /**
   * Whether a line is a header: its id is the id column's own name, or it names several columns.
   * Rows have values such as {@code Type} too, so those must be most of its cells, or include the
   * id's. Numbers alone name nothing, or counts under the sizes 6, 8 and 10 would be a header.
   */
  boolean areRepeatedIn(List<String> cells) {
    String itsId = idColumn < cells.size() ? cells.get(idColumn) : "";
    String idsName = null;
    boolean worded = false;
    boolean namesIds = false;
    int others = 0;
    for (String cell : cells) {
      String name = bare(cell, longest);
      namesIds |= USUAL_IDS.contains(name);
      if (name.equals(id)) {
        idsName = cell;
      } else if (names.contains(name)) {
        others++;
        worded |= !isNumber(name);
      }
    }
    int named = idsName != null ? others + 1 : worded ? others : 0;
    return itsId.equals(idAsWritten)
        || (namesIds && hasUsualNames(cells, itsId))
        || (named > 1
            && (2 * named > cells.size() || (idsName != null && !mayBeAValue(idsName, itsId))));
  }

  /**
   * A table from another source shares few names with this one, but has the usual ones, as in
   * {@code sku,name,vendor}. Its line has a name where a row has its id. One more is enough if that
   * is a name for ids. Otherwise it takes three in all, and most of the cells.
   */
  private boolean hasUsualNames(List<String> cells, String itsId) {
    if (!isName(itsId)) {
      return false;
    }
    long named =
        cells.stream().filter(this::isName).map(cell -> bare(cell, longest)).distinct().count();
    return USUAL_IDS.contains(bare(itsId, longest))
        ? named > 1
        : named > 2 && 2 * named > cells.size();
  }

  boolean isOwn(String cell) {
    return names.contains(bare(cell, longest));
  }

  private boolean isName(String cell) {
    String name = bare(cell, longest);
    return names.contains(name)
        ? !isNumber(name)
        : USUAL_IDS.contains(name) || USUAL_COLUMNS.stream().anyMatch(usual -> usual.fits(cell));
  }

  /** An id's name can be a value too: No is an answer, and ID a state in a numbered row. */
  private static boolean mayBeAValue(String idsName, String itsId) {
    return NO.matcher(idsName).matches()
        || (!itsId.isEmpty() && Character.isDigit(itsId.charAt(0)));
  }

  private static boolean isNumber(String name) {
    return name.chars().anyMatch(Character::isDigit) && name.chars().noneMatch(Character::isLetter);
  }

  /**
   * A name without its case and punctuation, unless it has no letter: 2.50 is not 250. Every cell
   * of a table passes through here, so it stops once it has more than {@code most} characters.
   */
  private static String bare(String name, int most) {
    String composed = Columns.composed(name);
    var kept = new StringBuilder();
    boolean hasLetter = false;
    for (int at = 0; at < composed.length() && kept.length() <= most; ) {
      int one = composed.codePointAt(at);
      if (Character.isLetterOrDigit(one)) {
        kept.appendCodePoint(Character.toLowerCase(Character.toUpperCase(one)));
        hasLetter |= Character.isLetter(one);
      }
      at += Character.charCount(one);
    }
    return hasLetter ? kept.toString() : name.strip();
  }
}
