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
 *
 * <p>No list has every label. A line with another is never left out, but it stops the import if it
 * has a sum and is unlike the rows: see {@link #doubtUnknownLabel}.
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
  private boolean idsHadDigits = true;

  /** The latest line, if it must be a total should none follow. Otherwise 0. */
  private long totalIfLast;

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
    doubtUnknownLabel(line, cells);
    sums.add(cells);
    idsHadDigits &= idAt < cells.size() && hasDigit(cells.get(idAt));
    for (int at = 0; at < Math.min(cells.size(), hadWords.length); at++) {
      hadWords[at] = hadWords[at] || hasLetter(cells.get(at));
    }
    return false;
  }

  /** To be called after the last line. */
  void finish() {
    if (totalIfLast > 0) {
      throw unknownLabel(totalIfLast);
    }
  }

  /**
   * In a short file 1, 2 and 3 are usual, so a sum alone shows nothing. The id must read as a
   * label, and the line must lack the rows' words, or be the last and have none ({@code
   * TotalLinesTest}).
   */
  private void doubtUnknownLabel(long line, List<String> cells) {
    totalIfLast = 0;
    if (options.format != null || idAt >= cells.size() || !mayBeLabel(cells.get(idAt).strip())) {
      return;
    }
    long terms = 0;
    boolean lacksWords = false;
    boolean hasOtherWords = false;
    for (int at = 0; at < columns.size(); at++) {
      if (isEmpty(cells, at)) {
        lacksWords |= hadWords[at];
      } else if (options.obeys(columns.get(at))) {
        return;
      } else if (at != idAt && hasWords(cells.get(at))) {
        hasOtherWords = true;
      } else if (at != idAt) {
        terms = Math.max(terms, sums.termsOf(cells, at));
      }
    }
    if (terms < 2) {
      return;
    } else if (lacksWords && !hasOtherWords && idsHadDigits) {
      throw unknownLabel(line);
    }
    boolean isUnlikeRows =
        lacksWords || (hasOtherWords ? idsHadDigits && terms > 2 : idsHadDigits || terms > 2);
    totalIfLast = isUnlikeRows ? line : 0;
  }

  /** Such as Jumlah, Σ or Total 2025, and not c or A-17. */
  private static boolean mayBeLabel(String id) {
    if (hasDigit(id)) {
      return id.indexOf(' ') >= 0 && hasLetter(id);
    }
    return id.length() > 1 || (id.length() == 1 && id.charAt(0) > 'z');
  }

  private static ImportException unknownLabel(long line) {
    return new ImportException(
        line,
        "this looks like a line of totals, since one of its numbers is its column's sum. Delete it, or pass --format csv if it is a row");
  }

  private boolean isEmpty(List<String> cells, int at) {
    return at >= cells.size() || options.cell(cells.get(at).strip(), false) == null;
  }

  private static boolean hasDigit(String cell) {
    return cell.chars().anyMatch(Character::isDigit);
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
      if (isEmpty(cells, at)) {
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
