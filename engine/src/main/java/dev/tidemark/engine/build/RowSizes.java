package dev.tidemark.engine.build;

import dev.tidemark.api.RowFields;
import dev.tidemark.engine.SealedRow;
import dev.tidemark.engine.values.RawBytes;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.LargeRows;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;

/**
 * Finds a segment's {@link LargeRows}, such that no rows of it take more, when they are built
 * again, than as many of the largest.
 *
 * <p>A keyword that rows share is stored once, but any one of them brings it along. So the shared
 * ones are charged to the first few rows, until each has been paid for. Charged to every row, they
 * got a batch of patches refused on a nearly empty node ({@code PatchRoomTest}).
 *
 * <p>A row is charged its own part of each index. With those spread over all rows, a patch of rows
 * full of part numbers was saved and could never load ({@code RowSizesTest}).
 */
public final class RowSizes {
  /** What a row takes for a keyword that is stored already. */
  private static final int REFERENCE_BYTES = 2;

  /** Patched rows are built in parts of at least about this size, each with its own keywords. */
  private static final long PART_BYTES = 1 << 20;

  /** Bounds the heap. Later keywords count as if no two rows shared them. */
  private static final int MAX_KEYWORDS = 1 << 16;

  /** Whether a keyword has come more than once, by its {@link #keyOf key}. */
  private final Map<Long, Boolean> repeats = new HashMap<>();

  private RowSizes() {}

  /** About the bytes of each row's id and values. */
  public static long[] rawOf(List<SealedRow> rows) {
    return rows.stream().mapToLong(RawBytes::of).toArray();
  }

  /** How much of a segment of that length one part of patched rows has. */
  public static double shareOfPart(long length) {
    return Math.min(1, (double) PART_BYTES / length);
  }

  /**
   * Describes the rows that are much larger than is usual in their segment.
   *
   * @param raw as {@link #rawOf} gives it
   * @param indexed what each row takes of the indexes of such a part
   * @param rowsLength that of the rows object
   * @param length that of it and its indexes
   */
  public static List<LargeRows> largeAmong(
      List<SealedRow> rows, long[] raw, long[] indexed, long rowsLength, long length) {
    long sum = Arrays.stream(raw).sum();
    long usual = Math.min(sum, rowsLength) + length - rowsLength;
    long least = LargeRows.leastAmong(usual / Math.max(1, raw.length));
    int[] large =
        IntStream.range(0, raw.length).filter(row -> raw[row] + indexed[row] >= least).toArray();
    long[] sizes = Arrays.stream(large).mapToLong(row -> raw[row]).toArray();
    new RowSizes()
        .share(
            Arrays.stream(large).mapToObj(rows::get).toList(),
            sizes,
            Arrays.stream(large).mapToLong(row -> indexed[row]).toArray(),
            sum,
            rowsLength);
    return LargeRows.sum(
        Arrays.stream(sizes).filter(bytes -> bytes >= least).mapToObj(LargeRows::one));
  }

  /** Turns the raw {@code sizes} of some rows into what they are charged, in no order. */
  private void share(
      List<SealedRow> rows, long[] sizes, long[] indexed, long rawSum, long rowsLength) {
    rows.forEach(row -> forEachKeyword(row, this::count));
    long[] shared = new long[sizes.length];
    long once = 0;
    for (Map.Entry<Long, Boolean> each : repeats.entrySet()) {
      once += each.getValue() ? savedBy(each.getKey()) : 0;
    }
    for (int at = 0; once > 0 && at < sizes.length; at++) {
      int row = at;
      forEachKeyword(
          rows.get(row), key -> shared[row] += repeats.getOrDefault(key, false) ? savedBy(key) : 0);
      sizes[row] = Math.max(1, sizes[row] - shared[row]);
    }
    // The rest of a rows object is its columns.
    long stored = Math.max(1, rawSum - Arrays.stream(shared).sum() + once);
    double scale = Math.max(1, (double) rowsLength / stored);
    Arrays.setAll(sizes, row -> (long) (scale * sizes[row]) + indexed[row]);
    Arrays.sort(sizes);
    Arrays.sort(shared);
    long unpaid = once;
    for (int row = sizes.length - 1; row >= 0; row--) {
      long paid = Math.min(shared[row], Math.max(unpaid, sizes[row] * once / PART_BYTES));
      unpaid -= paid;
      sizes[row] += (long) (scale * paid);
    }
  }

  private void count(long key) {
    if (repeats.size() < MAX_KEYWORDS || repeats.containsKey(key)) {
      repeats.merge(key, false, (_, _) -> true);
    }
  }

  private static void forEachKeyword(SealedRow row, LongConsumer action) {
    RowFields fields = row.fields();
    if (fields == null) {
      return;
    }
    for (byte field : fields.shape()) {
      int place = RowFields.placeOf(field);
      if (fields.fields().get(place).type() == FieldType.KEYWORD) {
        switch (fields.at(place)) {
          case List<?> items -> items.forEach(item -> action.accept(keyOf(place, (String) item)));
          case String keyword -> action.accept(keyOf(place, keyword));
          case null, default -> {}
        }
      }
    }
  }

  /** Its length, and a hash of it and its field. */
  private static long keyOf(int place, String keyword) {
    int hash = StringHelper.murmurhash3_x86_32(new BytesRef(keyword), place);
    return (long) keyword.length() << Integer.SIZE | Integer.toUnsignedLong(hash);
  }

  private static long savedBy(long key) {
    return Math.max(0, (key >>> Integer.SIZE) - REFERENCE_BYTES);
  }
}
