package dev.tidemark.engine.flat;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/** Some {@link BufferedTerms} as the index of a run or a segment. A term's place is its number. */
final class BufferedIndex extends TermIndex {
  /** A term's rows in order, and how often each repeats it. */
  private record Listed(int count, Numbers rows, Numbers repeats) {}

  final BufferedTerms terms;

  /** It is negative for a text that no row has here. */
  private final IntUnaryOperator rowOfText;

  private final int rows;
  private final RowLengths lengths;

  BufferedIndex(BufferedTerms terms, IntUnaryOperator rowOfText, int rows, RowLengths lengths) {
    this.terms = terms;
    this.rowOfText = rowOfText;
    this.rows = rows;
    this.lengths = lengths;
  }

  private Listed listedAt(int place) {
    var found = new long[terms.mostTexts(place)];
    int[] count = {0};
    terms.forEachText(
        place,
        (text, repeats) -> {
          long row = rowOfText.applyAsInt(text);
          found[count[0]] = row << Integer.SIZE | repeats;
          count[0] += row < 0 ? 0 : 1;
        });
    Arrays.sort(found, 0, count[0]);
    int repeatsAt = Integer.BYTES * count[0];
    ByteBuffer bytes = ByteBuffer.allocate(2 * repeatsAt).order(ByteOrder.LITTLE_ENDIAN);
    for (int at = 0; at < count[0]; at++) {
      bytes.putInt(Integer.BYTES * at, (int) (found[at] >>> Integer.SIZE));
      bytes.putInt(repeatsAt + Integer.BYTES * at, (int) found[at]);
    }
    return new Listed(
        count[0],
        new Numbers(bytes, 0, Integer.BYTES),
        new Numbers(bytes, repeatsAt, Integer.BYTES));
  }

  @Override
  TextMatcher rowsAt(int place) {
    Listed listed = listedAt(place);
    return TextMatcher.of(listed.count, listed.rows, listed.repeats, lengths);
  }

  @Override
  PostingList postingsAt(int place, LengthNorms norms) {
    Listed listed = listedAt(place);
    return new ListedPostings(listed.count, listed.rows, listed.repeats, lengths, norms);
  }

  @Override
  void markRowsAt(int place, RowSet into) {
    terms.forEachText(
        place,
        (text, _) -> {
          int row = rowOfText.applyAsInt(text);
          if (row >= 0) {
            into.add(row);
          }
        });
  }

  @Override
  boolean isRepeated(int place) {
    return terms.isRepeated(place);
  }

  @Override
  int find(byte[] term) {
    int number = terms.ceiling(term);
    return number < size() && terms.compare(number, term) == 0 ? number : ABSENT;
  }

  @Override
  int rows() {
    return rows;
  }

  @Override
  RowLengths lengths() {
    return lengths;
  }

  @Override
  boolean hasLengths() {
    return true;
  }

  @Override
  int placeOf(int number) {
    return number;
  }

  @Override
  byte[] textAt(int place) {
    return terms.term(place);
  }

  @Override
  public int size() {
    return terms.size();
  }

  @Override
  public byte[] term(int number) {
    return terms.term(number);
  }

  @Override
  public int compare(int number, byte[] other) {
    return terms.compare(number, other);
  }

  @Override
  public int byteAt(int number, int offset) {
    return terms.byteAt(number, offset);
  }
}
