package dev.tidemark.cli.imports;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The names of a table's columns, by which the header of a second table is told from a row. Taken
 * for a row, it would let that table's values fill the wrong fields ({@code MisreadsTest}).
 */
final class HeaderNames {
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
    this.longest = names.stream().mapToInt(String::length).max().orElse(0);
  }

  /**
   * Whether a line is a header: its id is the id column's own name, or it names several columns.
   * Rows have values such as {@code Type} too, so those must be most of its cells, or include the
   * id's. Since {@code ID} is also a state, that last does not count against a row with a number
   * for its id.
   */
  boolean areRepeatedIn(List<String> cells) {
    boolean namesId = false;
    int others = 0;
    for (String cell : cells) {
      String name = bare(cell, longest);
      if (name.equals(id)) {
        namesId = true;
      } else if (names.contains(name)) {
        others++;
      }
    }
    int named = others + (namesId ? 1 : 0);
    String itsId = idColumn < cells.size() ? cells.get(idColumn) : "";
    boolean numbered = !itsId.isEmpty() && Character.isDigit(itsId.charAt(0));
    return itsId.equals(idAsWritten)
        || (named > 1 && (2 * named > cells.size() || (namesId && !numbered)));
  }

  /**
   * A name without its case and punctuation, unless it is all punctuation, as # is. Every cell of a
   * table passes through here, so it stops once it has more than {@code most} characters.
   */
  private static String bare(String name, int most) {
    String composed = Columns.composed(name);
    var letters = new StringBuilder();
    for (int at = 0; at < composed.length() && letters.length() <= most; ) {
      int one = composed.codePointAt(at);
      if (Character.isLetterOrDigit(one)) {
        letters.appendCodePoint(Character.toLowerCase(Character.toUpperCase(one)));
      }
      at += Character.charCount(one);
    }
    return letters.isEmpty() ? name.strip() : letters.toString();
  }
}
