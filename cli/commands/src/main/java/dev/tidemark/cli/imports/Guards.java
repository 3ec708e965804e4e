package dev.tidemark.cli.imports;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The marks with which an export keeps a spreadsheet from taking a cell for a number or a formula.
 */
final class Guards {
  /** Before what starts a formula, or before a code. The one of '90s is no guard. */
  private static final Pattern APOSTROPHE =
      Pattern.compile("(?s)'([-+=@\\t\\r].*|(?!\\d\\ds$)\\d[^\\s']*)");

  private static final Pattern FORMULA = Pattern.compile("=\"([^\"]*)\"");

  private Guards() {}

  static String removed(String cell) {
    Pattern guard = cell.startsWith("'") ? APOSTROPHE : cell.startsWith("=") ? FORMULA : null;
    Matcher guarded = guard == null ? null : guard.matcher(cell);
    return guarded != null && guarded.matches() ? guarded.group(1).strip() : cell;
  }
}
