package dev.tidemark.engine.flat;

import dev.tidemark.engine.RowMark;
import dev.tidemark.engine.SealedRow;
import dev.tidemark.engine.SpillOutput;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The marks of just those rows that are not plain. With a place for every row's mark, the first
 * delete with a revision made a segment of small rows a quarter larger, and a full node could not
 * be emptied ({@code RewriteSizeTest}).
 *
 * <p>After their count come their rows, kinds, revisions and epochs: of each the least, and then
 * how far each is above that.
 */
final class ListedMarks {
  private record Offsets(long least, Numbers above) {
    static Offsets read(ByteBuffer bytes, int at) {
      return new Offsets(bytes.getLong(at), Numbers.readWithWidth(bytes, at + Long.BYTES));
    }

    long get(int index) {
      return least + above.getLong(index);
    }
  }

  private final int count;
  private final Offsets rows;
  private final Offsets kinds;
  private final Offsets revisions;
  private final Offsets epochs;

  ListedMarks(ByteBuffer bytes, int at) {
    count = bytes.getInt(at);
    rows = Offsets.read(bytes, at + Integer.BYTES);
    kinds = Offsets.read(bytes, rows.above().end(count));
    revisions = Offsets.read(bytes, kinds.above().end(count));
    epochs = Offsets.read(bytes, revisions.above().end(count));
  }

  /** Whether some rows have marks, no row has steps, and most rows that have values are plain. */
  static boolean suit(List<SealedRow> rows) {
    return rows.stream().anyMatch(ListedMarks::isMarked)
        && rows.stream().allMatch(row -> row.steps().length == 0)
        && rows.stream()
                .filter(row -> !row.isDelete())
                .mapToInt(row -> isMarked(row) ? -1 : 1)
                .sum()
            > 0;
  }

  private static boolean isMarked(SealedRow row) {
    return row.mark().kind() != RowMark.Kind.PLAIN;
  }

  static void write(SpillOutput out, List<SealedRow> rows) {
    int[] marked = IntStream.range(0, rows.size()).filter(at -> isMarked(rows.get(at))).toArray();
    out.writeInt(marked.length);
    Stream.<IntToLongFunction>of(
            at -> at,
            at -> rows.get(at).mark().kind().code(),
            at -> rows.get(at).mark().revision(),
            at -> rows.get(at).mark().epoch())
        .forEach(number -> writeOffsets(out, Arrays.stream(marked).mapToLong(number).toArray()));
  }

  private static void writeOffsets(SpillOutput out, long[] numbers) {
    long least = Arrays.stream(numbers).min().orElse(0);
    out.writeLong(least);
    Numbers.writeWithWidth(out, Arrays.stream(numbers).map(each -> each - least).toArray());
  }

  int end() {
    return epochs.above().end(count);
  }

  RowMark mark(int row) {
    int low = 0;
    for (int high = count; low < high; ) {
      int middle = (low + high) >>> 1;
      if (rows.get(middle) < row) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low == count || rows.get(low) != row
        ? RowMark.PLAIN
        : new RowMark(
            RowMark.Kind.ofCode((int) kinds.get(low)), revisions.get(low), epochs.get(low));
  }
}
