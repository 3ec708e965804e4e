package dev.tidemark.engine.flat;

import dev.tidemark.engine.analysis.Analysis;
import dev.tidemark.engine.buffer.BufferedRows;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** One text field of a run of a write buffer. A term's place is its number. */
final class RunTerms extends TermIndex {
  private static final int READER_BYTES = 160;

  /** Makes it for each run. */
  static final class Maker extends RunReader<RunTerms> {
    private final Analysis analysis;

    Maker(BufferedRows buffer, BufferReaders readers, BufferReaders.Key key, Analysis analysis) {
      super(buffer, readers, key);
      this.analysis = analysis;
    }

    @Override
    Piece<RunTerms> make(RunOrder order, List<Piece<RunTerms>> known) {
      var parts = new ArrayList<BufferedTerms>();
      int next = order.from;
      for (Piece<RunTerms> piece : known) {
        analyse(next, piece.order().from, parts);
        parts.add(piece.reader().terms);
        next = piece.order().to;
      }
      analyse(next, order.to, parts);
      var made = new RunTerms(BufferedTerms.join(parts), order);
      long bytes = READER_BYTES + made.terms.bytes() + (long) Integer.BYTES * order.size();
      return new Piece<>(order, made, bytes);
    }

    private void analyse(int from, int to, List<BufferedTerms> into) {
      if (from < to) {
        into.add(BufferedTerms.of(analysis, from, to, this::read));
      }
    }
  }

  /** A term's rows in order, and how often each repeats it. */
  private record Listed(int count, Numbers rows, Numbers repeats) {}

  /** Its texts are numbered as arrivals. It may have some beyond the run's. */
  private final BufferedTerms terms;

  private final RunOrder order;
  private final Numbers lengths;

  private RunTerms(BufferedTerms terms, RunOrder order) {
    this.terms = terms;
    this.order = order;
    ByteBuffer bytes = allocate(Integer.BYTES * order.size());
    for (int row = 0; row < order.size(); row++) {
      bytes.putInt(Integer.BYTES * row, terms.lengthOf(order.arrivalOf(row)));
    }
    lengths = new Numbers(bytes, 0, Integer.BYTES);
  }

  private static ByteBuffer allocate(int bytes) {
    return ByteBuffer.allocate(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }

  private Listed listedAt(int place) {
    var found = new int[terms.count(place)];
    int[] count = {0};
    terms.forEachText(
        place,
        (arrival, repeats) -> {
          int row = order.rowOf(arrival);
          found[count[0]] = row << Short.SIZE | repeats;
          count[0] += row == RunOrder.ELSEWHERE ? 0 : 1;
        });
    Arrays.sort(found, 0, count[0]);
    // A number is read as the four bytes that end with it.
    int repeatsAt = Short.BYTES * (1 + count[0]);
    ByteBuffer bytes = allocate(2 * repeatsAt);
    for (int at = 0; at < count[0]; at++) {
      bytes.putShort(Short.BYTES * (1 + at), (short) (found[at] >>> Short.SIZE));
      bytes.putShort(repeatsAt + Short.BYTES * at, (short) found[at]);
    }
    return new Listed(
        count[0],
        new Numbers(bytes, Short.BYTES, Short.BYTES),
        new Numbers(bytes, repeatsAt, Short.BYTES));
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
        (arrival, _) -> {
          int row = order.rowOf(arrival);
          if (row != RunOrder.ELSEWHERE) {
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
    return order.size();
  }

  @Override
  Numbers lengths() {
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
