package dev.tidemark.cli.imports;

import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;

/**
 * Knows a second table's header by its place, whatever its names: it has words above a column of
 * numbers, and below it the numbers are in another column ({@code MisreadsTest}).
 */
final class ColumnKinds {
  private final Predicate<String> hasValue;
  private final BitSet hadNumbers = new BitSet();
  private final BitSet hadWords = new BitSet();

  /** The columns in which the last line was the first to have words, if it had no number. */
  private final BitSet turnedToWords = new BitSet();

  private long lastLine;

  ColumnKinds(Predicate<String> hasValue) {
    this.hasValue = hasValue;
  }

  /** Takes the next line, and gives the one before if that is now seen to be a header, or 0. */
  long headerAbove(long line, List<String> cells) {
    var numbers = new BitSet();
    var words = new BitSet();
    for (int at = 0; at < cells.size(); at++) {
      if (hasValue.test(cells.get(at).strip())) {
        words.set(at, TotalLines.hasWords(cells.get(at)));
        numbers.set(at, !words.get(at) && TotalLines.hasDigit(cells.get(at)));
      }
    }
    boolean haveMoved =
        turnedToWords.intersects(words)
            && numbers.stream().anyMatch(at -> hadWords.get(at) && !hadNumbers.get(at));
    long header = haveMoved ? lastLine : 0;

    turnedToWords.clear();
    if (numbers.isEmpty()) {
      turnedToWords.or(words);
      turnedToWords.and(hadNumbers);
      turnedToWords.andNot(hadWords);
    }
    hadNumbers.or(numbers);
    hadWords.or(words);
    lastLine = line;
    return header;
  }
}
