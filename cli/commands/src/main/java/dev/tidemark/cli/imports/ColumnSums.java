package dev.tidemark.cli.imports;

import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The running sum of each column of a table. The decimal mark may not be known yet, so each column
 * is added up with both.
 */
final class ColumnSums {
  private static final String MARKS = ".,";
  private static final Pattern EXPONENT = Pattern.compile("-?\\d+([.,]\\d+)?[eE][-+]?\\d{1,2}");

  /** A spreadsheet adds exact values, and saves them rounded. */
  private static final double TOLERANCE = 0.001;

  private final double[] sums;
  private final double[] atLastSubtotal;
  private final long[] terms;
  private final long[] termsAtLastSubtotal;
  private final double[] highest;
  private long rows;

  ColumnSums(int columns) {
    sums = new double[columns * MARKS.length()];
    atLastSubtotal = new double[sums.length];
    terms = new long[sums.length];
    termsAtLastSubtotal = new long[sums.length];
    highest = new double[sums.length];
  }

  void add(List<String> cells) {
    for (int at = 0; at < sums.length; at++) {
      double value = value(cells, at);
      sums[at] += value;
      terms[at] += value == 0 ? 0 : 1;
      highest[at] = Math.max(highest[at], value);
    }
    rows++;
  }

  long rows() {
    return rows;
  }

  /** Whether a cell is the mean of several numbers that differ, with or without empty cells. */
  boolean isMean(List<String> cells, int column) {
    for (int at = column * MARKS.length(); at < (column + 1) * MARKS.length(); at++) {
      double value = value(cells, at);
      if (terms[at] > 1
          && !isNear(value, highest[at])
          && (isNear(value, sums[at] / terms[at]) || isNear(value, sums[at] / rows))) {
        return true;
      }
    }
    return false;
  }

  /**
   * How many numbers other than zero a cell is the sum of, in all or since the last subtotal. It is
   * 0 if it is no such sum.
   */
  long termsOf(List<String> cells, int column) {
    for (int at = column * MARKS.length(); at < (column + 1) * MARKS.length(); at++) {
      if (isNear(value(cells, at), sums[at])) {
        return terms[at];
      } else if (isNear(value(cells, at), sums[at] - atLastSubtotal[at])) {
        return terms[at] - termsAtLastSubtotal[at];
      }
    }
    return 0;
  }

  void markSubtotal() {
    Arrays.setAll(atLastSubtotal, at -> sums[at]);
    Arrays.setAll(termsAtLastSubtotal, at -> terms[at]);
  }

  static boolean hasExponent(String cell) {
    return EXPONENT.matcher(cell).matches();
  }

  /** Zero is near nothing, since an empty cell reads as zero. */
  private static boolean isNear(double value, double sum) {
    return Math.abs(value - sum) < TOLERANCE * Math.abs(value);
  }

  /** Passes over currencies, units and marks of thousands. Every cell comes through here. */
  private static double value(List<String> cells, int at) {
    int column = at / MARKS.length();
    if (column >= cells.size() || cells.get(column).length() > DecimalMark.MAX_CHARS) {
      return 0;
    }
    String cell = cells.get(column);
    char mark = MARKS.charAt(at % MARKS.length());
    double digits = 0;
    double scale = 1;
    boolean inFraction = false;
    for (int i = 0; i < cell.length(); i++) {
      char next = cell.charAt(i);
      if (next >= '0' && next <= '9') {
        digits = digits * 10 + (next - '0');
        scale *= inFraction ? 10 : 1;
      } else if ((next == 'e' || next == 'E') && digits > 0 && hasExponent(cell)) {
        return Double.parseDouble(cell.replace(',', '.'));
      } else if (next == '-' && digits == 0) {
        scale = -scale;
      } else {
        inFraction = next == mark;
      }
    }
    return digits / scale;
  }
}
