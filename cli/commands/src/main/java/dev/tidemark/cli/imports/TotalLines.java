package dev.tidemark.cli.imports;

import java.util.List;
import java.util.Locale;
import java.util.Set;

/**
 * Tells a spreadsheet's lines of totals from its rows. Such a line has a label such as Total. So
 * may a patch of a product that is called Total, and the rows above decide:
 *
 * <ol>
 *   <li>With other words, as in Elm Total, it is a total only if it has a sum and also lacks words
 *       where rows have had some.
 *   <li>If one of its numbers is the sum of its column, it is a total.
 *   <li>If it leaves no cell empty, it is a row.
 *   <li>If it would be a whole row, and lacks words where rows have had some, it is a total.
 *   <li>Otherwise nothing shows which it is, and the import stops.
 * </ol>
 */
final class TotalLines {
  private static final Set<String> LABELS =
      Set.of(
          """
          total,totals,grand total,subtotal,subtotals,sub total,sub-total,sum,total result
          summe,gesamt,gesamtsumme,zwischensumme,ergebnis,gesamtergebnis,total général,sous-total
          somme,total general,total geral,suma,soma,totale,totale complessivo,totaal,eindtotaal
          totalt,summa,i alt,yhteensä,razem,celkem,összesen,toplam,итого,всего,合計,合计,総計,总计,합계
          """
              .split("[,\n]"));

  private final ReadOptions options;
  private final List<String> columns;
  private final int idAt;
  private final ColumnSums sums;
  private final boolean[] hadWords;

  TotalLines(List<String> columns, int idAt, ReadOptions options) {
    this.options = options;
    this.columns = columns;
    this.idAt = idAt;
    this.sums = new ColumnSums(columns.size());
    this.hadWords = new boolean[columns.size()];
  }

  /** Whether a text is what a spreadsheet calls a line of sums. */
  static boolean isLabel(String text) {
    return LABELS.contains(text.replace(':', ' ').strip().toLowerCase(Locale.ROOT));
  }

  /** To be asked of every line that is not blank, in order. */
  boolean isTotal(long line, List<String> cells) {
    if (judge(line, cells)) {
      sums.markSubtotal();
      return true;
    }
    sums.add(cells);
    for (int at = 0; at < Math.min(cells.size(), hadWords.length); at++) {
      hadWords[at] = hadWords[at] || hasLetter(cells.get(at));
    }
    return false;
  }

  private boolean judge(long line, List<String> cells) {
    int labelAt = labelAt(cells);
    if (labelAt < 0) {
      return false;
    }
    boolean hasGaps = false;
    boolean lacksWords = false;
    boolean hasOtherWords = !isLabel(cells.get(labelAt));
    for (int at = 0; at < columns.size(); at++) {
      if (at >= cells.size() || options.cell(cells.get(at).strip(), false) == null) {
        hasGaps = true;
        lacksWords |= hadWords[at];
      } else if (options.obeys(columns.get(at))) {
        return false;
      } else if (at != labelAt && hasWords(cells.get(at))) {
        hasOtherWords = true;
      }
    }
    if (hasOtherWords) {
      return labelAt == idAt && lacksWords && sums.areIn(cells);
    } else if (sums.areIn(cells)) {
      return true;
    } else if (labelAt != idAt || !hasGaps) {
      return false;
    } else if (lacksWords && !options.keepsOtherFields()) {
      return true;
    } else if (options.format != null) {
      return false;
    }
    throw new ImportException(
        line,
        "this looks like a line of totals, but none of its numbers is its column's sum. Delete it, or pass --format csv if it is a row");
  }

  /** The id's column or else the first that is filled, if it ends in a label. Otherwise -1. */
  private int labelAt(List<String> cells) {
    if (idAt < cells.size() && endsInLabel(cells.get(idAt))) {
      return idAt;
    }
    int first = 0;
    while (cells.get(first).isBlank()) {
      first++;
    }
    return first != idAt && endsInLabel(cells.get(first)) ? first : -1;
  }

  private static boolean endsInLabel(String cell) {
    int space = cell.stripTrailing().lastIndexOf(' ');
    return isLabel(cell) || (space >= 0 && isLabel(cell.substring(space)));
  }

  private static boolean hasWords(String cell) {
    return hasLetter(cell) && !ColumnSums.hasExponent(cell) && Money.read(cell, true) == null;
  }

  private static boolean hasLetter(String cell) {
    for (int at = 0; at < cell.length(); at++) {
      if (Character.isLetter(cell.codePointAt(at))) {
        return true;
      }
    }
    return false;
  }
}
