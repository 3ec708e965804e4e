package dev.tidemark.cli.imports;

import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Tells a spreadsheet's lines of totals from its rows. A product can be called Total or Soma, and a
 * stock can be the sum of those above it by chance. So a line is left out only if its label, its
 * sums and its form all agree. If just some do, the import stops, and {@code --format csv} says
 * that the line is a row. See {@code TotalLinesTest}.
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

  /** Sums with fewer digits than this, such as 5 + 5 = 10, come about by chance. */
  private static final int TELLING_DIGITS = 3;

  private enum Verdict {
    ROW,
    UNCLEAR_IF_LAST,
    UNCLEAR,
    TOTAL
  }

  /**
   * What a line's cells show, but for its label and its id.
   *
   * @param terms the most numbers that any of them is the sum of
   * @param sumDigits their digits other than 0, if each is the sum of several. Otherwise 0.
   * @param lacksWords whether one is empty where some row had words
   * @param lacksUsualWords the same, where every row had some
   */
  private record Signs(
      long terms,
      long sumDigits,
      boolean hasWords,
      boolean hasGaps,
      boolean lacksWords,
      boolean lacksUsualWords) {}

  private final ReadOptions options;
  private final List<String> columns;
  private final int idAt;
  private final ColumnSums sums;
  private final long[] rowsWithWords;
  private long rows;
  private boolean idsHadDigits = true;

  /** The latest line, if it may be a total should none follow. Otherwise 0. */
  private long unclearIfLast;

  TotalLines(List<String> columns, int idAt, ReadOptions options) {
    this.options = options;
    this.columns = columns;
    this.idAt = idAt;
    this.sums = new ColumnSums(columns.size());
    this.rowsWithWords = new long[columns.size()];
  }

  /** Whether a text is what a spreadsheet calls a line of sums. */
  static boolean isLabel(String text) {
    return LABELS.contains(text.replace(':', ' ').strip().toLowerCase(Locale.ROOT));
  }

  /** To be asked of every line that is not blank, in order. */
  boolean isTotal(long line, List<String> cells) {
    Verdict verdict = judge(cells);
    unclearIfLast = verdict == Verdict.UNCLEAR_IF_LAST ? line : 0;
    if (verdict == Verdict.TOTAL) {
      sums.markSubtotal();
      return true;
    } else if (verdict == Verdict.UNCLEAR) {
      requireFormat(line);
    }
    sums.add(cells);
    rows++;
    idsHadDigits &= idAt < cells.size() && hasDigit(cells.get(idAt));
    for (int at = 0; at < Math.min(cells.size(), rowsWithWords.length); at++) {
      rowsWithWords[at] += hasLetter(cells.get(at)) ? 1 : 0;
    }
    return false;
  }

  /** To be called after the last line. */
  void finish() {
    if (unclearIfLast > 0) {
      requireFormat(unclearIfLast);
    }
  }

  private Verdict judge(List<String> cells) {
    int labelAt = labelAt(cells);
    boolean hasId = !isEmpty(cells, idAt);
    if ((labelAt < 0 && !(hasId && mayBeLabel(cells.get(idAt).strip())))
        || saysHowItApplies(cells)) {
      return Verdict.ROW;
    }
    Signs signs = signsOf(cells, labelAt);
    if (labelAt < 0) {
      return withUnknownLabel(signs);
    } else if (labelAt != idAt && hasId) {
      // The id may be a count of the rows.
      return !signs.hasWords() && signs.sumDigits() > 0 ? Verdict.UNCLEAR : Verdict.ROW;
    } else if (signs.hasWords() || !isLabel(cells.get(labelAt))) {
      return signs.lacksWords() && signs.terms() > 0 ? Verdict.UNCLEAR : withUnknownLabel(signs);
    } else if (signs.sumDigits() >= TELLING_DIGITS
        || (signs.sumDigits() > 0 && signs.lacksUsualWords())
        || (signs.terms() > 1 && !hasId)) {
      return Verdict.TOTAL;
    }
    return hasId && (signs.terms() > 0 || signs.hasGaps()) ? Verdict.UNCLEAR : Verdict.ROW;
  }

  /** In a short file 1, 2 and 3 are usual, so the line must also be unlike the rows. */
  private Verdict withUnknownLabel(Signs signs) {
    if (signs.terms() < 2) {
      return Verdict.ROW;
    } else if (signs.lacksWords() && !signs.hasWords() && idsHadDigits) {
      return Verdict.UNCLEAR;
    }
    boolean sumsMany = signs.terms() > 2;
    boolean isUnlikeRows =
        signs.lacksWords()
            || (signs.hasWords() ? idsHadDigits && sumsMany : idsHadDigits || sumsMany);
    return isUnlikeRows ? Verdict.UNCLEAR_IF_LAST : Verdict.ROW;
  }

  private Signs signsOf(List<String> cells, int labelAt) {
    long terms = 0;
    long digits = 0;
    boolean allAreSums = true;
    boolean hasWords = false;
    boolean hasGaps = false;
    long mostWithWords = 0;
    for (int at = 0; at < columns.size(); at++) {
      if (at == labelAt || at == idAt || options.obeys(columns.get(at))) {
        continue;
      }
      if (isEmpty(cells, at)) {
        hasGaps = true;
        mostWithWords = Math.max(mostWithWords, rowsWithWords[at]);
      } else if (hasWords(cells.get(at))) {
        hasWords = true;
      } else {
        long summed = sums.termsOf(cells, at);
        long own = cells.get(at).chars().filter(c -> c >= '1' && c <= '9').count();
        terms = Math.max(terms, summed);
        digits += own;
        allAreSums &= summed > 1 || own == 0;
      }
    }
    boolean lacksWords = mostWithWords > 0;
    return new Signs(
        terms,
        allAreSums ? digits : 0,
        hasWords,
        hasGaps,
        lacksWords,
        lacksWords && mostWithWords == rows);
  }

  /** A spreadsheet may add up revisions, but it marks no total as a patch or a delete. */
  private boolean saysHowItApplies(List<String> cells) {
    return Stream.of(Columns.DELETE, Columns.PATCH, Columns.UPSERT)
        .filter(key -> columns.contains(key) && options.obeys(key))
        .anyMatch(key -> !isEmpty(cells, columns.indexOf(key)));
  }

  /** Such as Jumlah, Σ or Total 2025, and not c or A-17. */
  private static boolean mayBeLabel(String id) {
    if (hasDigit(id)) {
      return id.indexOf(' ') >= 0 && hasLetter(id);
    }
    return id.length() > 1 || (id.length() == 1 && id.charAt(0) > 'z');
  }

  private void requireFormat(long line) {
    if (options.format == null) {
      throw new ImportException(
          line,
          "this could be a line of totals or a row. Delete it, or pass --format csv if it is a row");
    }
  }

  private boolean isEmpty(List<String> cells, int at) {
    return at >= cells.size() || options.cell(cells.get(at).strip(), false) == null;
  }

  private static boolean hasDigit(String cell) {
    return cell.chars().anyMatch(Character::isDigit);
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
