package dev.tidemark.cli.imports;

import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;

/**
 * Knows a second table's header by its place, whatever its names. It has words where the rows have
 * digits, or below it the numbers are in another column ({@code MisreadsTest}).
 */
final class ColumnKinds {
  private static final int TELLING_ROWS = 3;

  private final int idAt;
  private final Predicate<String> hasValue;
  private final Predicate<String> namesAColumn;
  private final BitSet hadNumbers = new BitSet();
  private final BitSet hadWords = new BitSet();
  private final BitSet hadDigits = new BitSet();
  private final BitSet lackedDigits = new BitSet();

  /** For each column, how many more words than numbers it has had. A title can be 1984. */
  private final long[] wordsAhead;

  private Suspect suspect = new Suspect(0, new BitSet());

  /** A line without numbers, and what the first value of each column below it has shown. */
  private final class Suspect {
    private final long line;
    private final BitSet turnedToWords;
    private final BitSet seen = new BitSet();
    private boolean wordsStay;
    private boolean numbersMoved;

    /**
     * @param turnedToWords the columns in which it was the first to have words
     */
    Suspect(long line, BitSet turnedToWords) {
      this.line = line;
      this.turnedToWords = turnedToWords;
    }

    boolean isShownUpBy(BitSet words, BitSet numbers) {
      for (int at = seen.nextClearBit(0); at < wordsAhead.length; at = seen.nextClearBit(at + 1)) {
        wordsStay |= words.get(at) && turnedToWords.get(at);
        numbersMoved |= numbers.get(at) && wordsAhead[at] > 0 && !turnedToWords.get(at);
      }
      seen.or(words);
      seen.or(numbers);
      return wordsStay && numbersMoved;
    }
  }

  ColumnKinds(int columns, int idAt, Predicate<String> hasValue, Predicate<String> namesAColumn) {
    this.idAt = idAt;
    this.hasValue = hasValue;
    this.namesAColumn = namesAColumn;
    this.wordsAhead = new long[columns];
  }

  /** Takes the next line, and gives it or an earlier one that is now seen to be a header, or 0. */
  long headerUpTo(long line, List<String> cells) {
    var numbers = new BitSet();
    var words = new BitSet();
    var digits = new BitSet();
    for (int at = 0; at < Math.min(cells.size(), wordsAhead.length); at++) {
      if (hasValue.test(cells.get(at).strip())) {
        words.set(at, TotalLines.hasWords(cells.get(at)));
        digits.set(at, TotalLines.hasDigit(cells.get(at)));
        numbers.set(at, digits.get(at) && !words.get(at));
      }
    }
    if (suspect.isShownUpBy(words, numbers)) {
      return suspect.line;
    } else if (digits.isEmpty() && hasWordsForDigits(cells, words)) {
      return line;
    }
    if (numbers.isEmpty()) {
      var turned = (BitSet) words.clone();
      turned.and(hadNumbers);
      turned.andNot(hadWords);
      suspect = turned.isEmpty() ? suspect : new Suspect(line, turned);
    }
    note(words, numbers, digits);
    return 0;
  }

  /**
   * A row may have a word for its size, or an id and a title without a digit. So it takes a
   * column's name, or two such columns of which one is a field of numbers in several rows. A header
   * has no name twice, as a row has "none".
   */
  private boolean hasWordsForDigits(List<String> cells, BitSet words) {
    var always = (BitSet) hadDigits.clone();
    always.andNot(lackedDigits);
    boolean overNumbers =
        always.stream()
            .anyMatch(at -> at != idAt && !hadWords.get(at) && -wordsAhead[at] >= TELLING_ROWS);
    return !always.isEmpty()
        && always.stream().allMatch(words::get)
        && words.stream().mapToObj(cells::get).distinct().count() == words.cardinality()
        && ((always.cardinality() > 1 && overNumbers) || cells.stream().anyMatch(namesAColumn));
  }

  private void note(BitSet words, BitSet numbers, BitSet digits) {
    hadNumbers.or(numbers);
    hadWords.or(words);
    hadDigits.or(digits);
    for (int at = 0; at < wordsAhead.length; at++) {
      wordsAhead[at] += words.get(at) ? 1 : numbers.get(at) ? -1 : 0;
      if (words.get(at) && !digits.get(at)) {
        lackedDigits.set(at);
      }
    }
  }
}
