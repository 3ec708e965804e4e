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
 * <p>After their count come their rows, kinds, revisions and epochs, each as {@link Offsets}.
 */
final class ListedMarks {
  private final int count;
  private final Offsets rows;
  private final Offsets kinds;
  private final Offsets revisions;
  private final Offsets epochs;

  ListedMarks(ByteBuffer bytes, int at) {
    count = bytes.getInt(at);
    rows = Offsets.read(bytes, at + Integer.BYTES);
    kinds = Offsets.read(bytes, rows.end(count));
    revisions = Offsets.read(bytes, kinds.end(count));
    epochs = Offsets.read(bytes, revisions.end(count));
  }

  /**
   * Whether some rows have marks and none has steps, and either most rows that have values are
   * plain, or all rows have marks and some are deleted.
   */
  static boolean suit(List<SealedRow> rows) {
    if (rows.stream().noneMatch(ListedMarks::isMarked)
        || rows.stream().anyMatch(row -> row.steps().length > 0)) {
      return false;
    }
    int morePlain =
        rows.stream().filter(row -> !row.isDelete()).mapToInt(row -> isMarked(row) ? -1 : 1).sum();
    return morePlain > 0
        || (rows.stream().allMatch(ListedMarks::isMarked)
            && rows.stream().anyMatch(SealedRow::isDelete));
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
        .forEach(number -> Offsets.write(out, Arrays.stream(marked).mapToLong(number).toArray()));
  }

  int end() {
    return epochs.end(count);
  }

  RowMark mark(int row) {
    int at = rows.indexOf(row, count);
    return at < 0
        ? RowMark.PLAIN
        : new RowMark(RowMark.Kind.ofCode((int) kinds.get(at)), revisions.get(at), epochs.get(at));
  }
}
