package dev.tidemark.cli.imports;

import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Stops the import at a line that may be a spreadsheet's totals. A product can be called Total or
 * Soma, and a stock can be the sum of those above it by chance, so no line is ever left out. See
 * {@code TotalLinesTest}.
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

  private static final Pattern NOT_LETTERS = Pattern.compile("\\P{L}+");

  /** Sums with fewer digits than this, such as 5 + 5 = 10, come about by chance. */
  private static final int TELLING_DIGITS = 3;

  private enum Verdict {
    ROW,
    UNCLEAR_IF_LAST,
    UNCLEAR
  }

  /**
   * What a line's cells show, but for its label and its id.
   *
   * @param terms the most numbers that any of them is the sum of
   * @param sumDigits their digits other than 0, if each is the sum of several. Otherwise 0.
   * @param lacksWords whether one is empty where some row had words
   * @param areMeans whether there are only numbers, each the mean of several that differ
   */
  private record Signs(
      long terms, long sumDigits, boolean hasWords, boolean lacksWords, boolean areMeans) {}

  private final ReadOptions options;
  private final List<String> columns;
  private final int idAt;
  private final ColumnSums sums;
  private final boolean[] hadWords;
  private boolean idsHadDigits = true;
  private boolean idsHadOneCase = true;

  /** The refusal of a line that may be a total, should no row with numbers follow it. */
  private @Nullable ImportException unlessRowsFollow;

  TotalLines(List<String> columns, int idAt, ReadOptions options) {
    this.options = options;
    this.columns = columns;
    this.idAt = idAt;
    this.sums = new ColumnSums(columns.size());
    this.hadWords = new boolean[columns.size()];
  }

  /** Whether a text is what a spreadsheet calls a line of sums. */
  static boolean isLabel(String text) {
    return LABELS.contains(asLabel(text));
  }

  /**
   * The form in which labels are compared: in lower case, with plain spaces, and without the spaces
   * and marks around it. A text that has only marks keeps them.
   */
  private static String asLabel(String text) {
    String plain = text.replace('\u00a0', ' ').replace('\u202f', ' ');
    int from = 0;
    int to = plain.length();
    while (from < to && !Character.isLetterOrDigit(plain.charAt(from))) {
      from++;
    }
    while (from < to && !Character.isLetterOrDigit(plain.charAt(to - 1))) {
      to--;
    }
    return (from < to ? plain.substring(from, to) : plain.strip()).toLowerCase(Locale.ROOT);
  }

  /** To be called for every line that is not blank, in order. */
  void check(long line, List<String> cells) {
    if (options.noTotals) {
      return;
    }
    String id = idAt < cells.size() ? cells.get(idAt).strip() : "";
    Verdict verdict = judge(cells, labelAt(cells));
    if (verdict != Verdict.ROW) {
      unlessRowsFollow =
          new ImportException(
              line,
              "this looks like a line of totals. Take any totals and notes out of the input"
                  + (isEmpty(cells, idAt) ? "" : ", or pass --no-totals if it is a row"));
      if (verdict == Verdict.UNCLEAR) {
        throw unlessRowsFollow;
      }
    } else if (awaitsMoreRows() && !isFootnote(cells)) {
      unlessRowsFollow = null;
    }
    sums.add(cells);
    if (verdict == Verdict.UNCLEAR_IF_LAST) {
      sums.markSubtotal();
    }
    idsHadDigits &= hasDigit(id);
    idsHadOneCase &= !hasBothCases(id);
    for (int at = 0; at < Math.min(cells.size(), hadWords.length); at++) {
      hadWords[at] |= hasLetter(cells.get(at));
    }
  }

  /** Whether {@link #finish} would throw now. */
  boolean awaitsMoreRows() {
    return unlessRowsFollow != null;
  }

  /** To be called after the last line. */
  void finish() {
    if (unlessRowsFollow != null) {
      throw unlessRowsFollow;
    }
  }

  private boolean countsRows(List<String> cells) {
    return idAt < cells.size() && cells.get(idAt).strip().equals(Long.toString(sums.rows()));
  }

  private static boolean isFootnote(List<String> cells) {
    return cells.stream().filter(cell -> !cell.isBlank()).count() == 1;
  }

  private Verdict judge(List<String> cells, int labelAt) {
    boolean hasId = !isEmpty(cells, idAt);
    if (hasId
        && hasLabelAsAWord(cells.get(idAt))
        && !saysHowItApplies(cells)
        && signsOf(cells, idAt).terms() > 1) {
      return Verdict.UNCLEAR;
    }
    if ((labelAt < 0 && !(hasId && mayBeLabel(cells.get(idAt).strip())))
        || saysHowItApplies(cells)) {
      return Verdict.ROW;
    }
    Signs signs = signsOf(cells, labelAt);
    if (labelAt < 0) {
      return withUnknownLabel(cells.get(idAt), signs);
    } else if (labelAt != idAt && hasId) {
      // The id may be a count of the rows.
      return signs.sumDigits() > 0 || signs.areMeans() ? Verdict.UNCLEAR : Verdict.ROW;
    } else if (!isLabel(cells.get(labelAt))) {
      return signs.lacksWords() && signs.terms() > 0
          ? Verdict.UNCLEAR
          : withUnknownLabel(cells.get(labelAt), signs);
    } else if (signs.hasWords()) {
      return signs.terms() > 0 ? Verdict.UNCLEAR : Verdict.ROW;
    } else if (hasId) {
      return columns.size() > 1 ? Verdict.UNCLEAR : Verdict.ROW;
    }
    return signs.terms() > 1 ? Verdict.UNCLEAR : Verdict.ROW;
  }

  /** In a short file 1, 2 and 3 are usual, so such a line is a row if it has words of its own. */
  private Verdict withUnknownLabel(String label, Signs signs) {
    boolean isUnlikeTheIds = idsHadDigits || (idsHadOneCase && hasBothCases(label));
    if (signs.terms() < 2) {
      return signs.areMeans() && (isUnlikeTheIds || signs.lacksWords())
          ? Verdict.UNCLEAR_IF_LAST
          : Verdict.ROW;
    }
    boolean isTelling = signs.sumDigits() >= TELLING_DIGITS;
    if (!signs.hasWords()) {
      return signs.lacksWords() && (idsHadDigits || isTelling)
          ? Verdict.UNCLEAR
          : Verdict.UNCLEAR_IF_LAST;
    }
    return signs.lacksWords() || isUnlikeTheIds || isTelling
        ? Verdict.UNCLEAR_IF_LAST
        : Verdict.ROW;
  }

  private Signs signsOf(List<String> cells, int labelAt) {
    long terms = 0;
    long digits = 0;
    boolean allAreSums = true;
    boolean allAreMeans = true;
    boolean hasWords = false;
    boolean lacksWords = false;
    for (int at = 0; at < columns.size(); at++) {
      if (at == labelAt || at == idAt || options.obeys(columns.get(at))) {
        continue;
      }
      if (isEmpty(cells, at)) {
        lacksWords |= hadWords[at];
      } else if (hasWords(cells.get(at))) {
        hasWords = true;
      } else {
        long summed = sums.termsOf(cells, at);
        long own = cells.get(at).chars().filter(c -> c >= '1' && c <= '9').count();
        terms = Math.max(terms, summed);
        digits += own;
        allAreSums &= summed > 1 || own == 0;
        allAreMeans &= sums.isMean(cells, at) || own == 0;
      }
    }
    boolean areMeans = allAreMeans && digits > 0 && !hasWords;
    return new Signs(terms, allAreSums ? digits : 0, hasWords, lacksWords, areMeans);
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

  private static boolean hasBothCases(String id) {
    return id.chars().anyMatch(Character::isUpperCase)
        && id.chars().anyMatch(Character::isLowerCase);
  }

  private boolean isEmpty(List<String> cells, int at) {
    return at >= cells.size() || options.cell(cells.get(at).strip(), false) == null;
  }

  static boolean hasDigit(String cell) {
    return cell.chars().anyMatch(Character::isDigit);
  }

  /**
   * The id's column or else the first that is filled, if it ends in a label or stands before the
   * count and the sums of the rows. Otherwise -1.
   */
  private int labelAt(List<String> cells) {
    if (idAt < cells.size() && endsInLabel(cells.get(idAt))) {
      return idAt;
    }
    int first = 0;
    while (cells.get(first).isBlank()) {
      first++;
    }
    return first != idAt && (endsInLabel(cells.get(first)) || countsAndSums(cells, first))
        ? first
        : -1;
  }

  private boolean countsAndSums(List<String> cells, int labelAt) {
    return countsRows(cells)
        && hasWords(cells.get(labelAt))
        && signsOf(cells, labelAt).sumDigits() >= TELLING_DIGITS;
  }

  private static boolean hasLabelAsAWord(String id) {
    return NOT_LETTERS.splitAsStream(id).anyMatch(TotalLines::isLabel);
  }

  private static boolean endsInLabel(String cell) {
    String label = asLabel(cell);
    int space = label.lastIndexOf(' ');
    return LABELS.contains(label) || (space >= 0 && isLabel(label.substring(space)));
  }

  static boolean hasWords(String cell) {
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
