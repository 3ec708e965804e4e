package dev.tidemark.engine.flat;

import dev.tidemark.engine.FacetCounts;
import dev.tidemark.engine.FacetPlan;
import dev.tidemark.engine.HeapAllowance;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IntsRef;
import org.jspecify.annotations.Nullable;

/**
 * Counts one field by ordinal. A segment's counts are added up by their {@link SharedOrdinals}
 * where it has those, and otherwise by the values that occurred.
 */
final class ValueFacetCounter implements FacetCounter {
  /** Sums by shared number pay from when a segment's matches have one in this many of them. */
  private static final int NUMBERS_PER_LOOKUP = 512;

  /** About what a value takes in {@link #counts}. */
  private static final int VALUE_BYTES = 48;

  private final FacetPlan plan;
  private final int field;
  private final FacetCounts counts;
  private final HeapAllowance heap;
  private final @Nullable SharedOrdinals shared;

  /** All zero between segments. */
  private int[] byOrdinal = {};

  private int[] seen = {};
  private int seenCount;
  private long[] byNumber = {};
  private long sharedValues;
  private long takenBytes;
  private final IntsRef ordinals = new IntsRef();
  private long[] words = new long[4];

  ValueFacetCounter(FacetPlan plan, int field, FacetCounts counts, SearchContext context) {
    this.plan = plan;
    this.counts = counts;
    this.field = field;
    heap = context.heap;
    shared = context.facets.of(field);
    takenBytes = counts.heapBytes();
  }

  @Override
  public void count(RowsObject rows, Block block) {
    ColumnReader column = rows.reader(field);
    byOrdinal = ArrayUtil.growNoCopy(byOrdinal, column.distinct() + 1);
    column.distinctOrdinals(block, ordinals);
    seen = ArrayUtil.grow(seen, seenCount + ordinals.length);
    int next = seenCount;
    for (int i = 0; i < ordinals.length; i++) {
      // Whether a value is new is hard to predict, so nothing branches on it.
      int ordinal = ordinals.ints[i];
      seen[next] = ordinal;
      next += (byOrdinal[ordinal]++ - 1) >>> 31;
    }
    seenCount = next;
  }

  /**
   * If they are most of the segment, it reads only the others, and takes those from the counts that
   * the column has of all.
   */
  @Override
  public void countAll(PassingRows matches, Block block) {
    ColumnReader column = matches.rows.reader(field);
    byOrdinal = ArrayUtil.growNoCopy(byOrdinal, column.distinct() + 1);
    seen = ArrayUtil.growNoCopy(seen, column.distinct() + 1);
    boolean most = matches.count() > column.rows() / 2;
    if (matches.count() < column.rows()) {
      FixedBitSet read = matches.mask();
      if (most) {
        read = read.clone();
        read.flip(0, column.rows());
      }
      tally(column, CandidateSource.of(read), block);
    }
    if (most) {
      tallyReplaced(column, block);
      for (int part = 0; part < column.parts(); part++) {
        takeFromAll(column.part(part));
      }
    }
    int next = 0;
    for (int ordinal = 0, last = column.distinct(); ordinal <= last; ordinal++) {
      seen[next] = ordinal;
      next += -byOrdinal[ordinal] >>> 31;
    }
    seenCount = next;
  }

  /** Turns the counts of a part's rows that do not count into those of its other rows. */
  private void takeFromAll(ColumnPart part) {
    Column column = part.column();
    byOrdinal[part.offset() + Column.MISSING] = 0;
    for (int ordinal = 1, start = column.start(1); ordinal <= column.distinct(); ordinal++) {
      int end = column.start(ordinal + 1);
      byOrdinal[part.offset() + ordinal] = end - start - byOrdinal[part.offset() + ordinal];
      start = end;
    }
  }

  /** Counts the values that layers have replaced. Only of arrays do the rows have to be read. */
  private void tallyReplaced(ColumnReader column, Block block) {
    for (int part = 1; part < column.parts(); part++) {
      Layer.Cells cells = column.cells(part);
      if (column.isMulti()) {
        tally(column.beneath(part), cells.rows().all(), block);
      } else {
        for (int at = 0; at < cells.rows().size(); at++) {
          byOrdinal[cells.replaced().get(at)]++;
        }
      }
    }
  }

  private void tally(ColumnReader column, CandidateSource source, Block block) {
    for (int row = 0; row < column.rows(); block.size = 0) {
      row = source.fill(block, row, column.rows());
      column.distinctOrdinals(block, ordinals);
      for (int i = 0; i < ordinals.length; i++) {
        byOrdinal[ordinals.ints[i]]++;
      }
    }
  }

  @Override
  public void leave(RowsObject rows) {
    if (seenCount == 0) {
      return;
    }
    ColumnReader column = rows.reader(field);
    char[] numbers = numbersOf(rows);
    long fresh = 0;
    for (int i = 0; i < seenCount; i++) {
      int ordinal = seen[i];
      int number =
          numbers == null || ordinal >= numbers.length ? SharedOrdinals.UNSHARED : numbers[ordinal];
      if (number != SharedOrdinals.UNSHARED) {
        fresh += (byNumber[number] - 1) >>> 63;
        byNumber[number] += byOrdinal[ordinal];
      } else if (ordinal != Column.MISSING) {
        ColumnPart part = column.part(column.partOf(ordinal));
        add(part.column().values(), ordinal - part.offset() - 1, byOrdinal[ordinal]);
      }
      byOrdinal[ordinal] = 0;
    }
    seenCount = 0;
    sharedValues += fresh;
    takeHeap();
  }

  @Override
  public void finish() {
    for (int number = 1; shared != null && number < byNumber.length; number++) {
      if (byNumber[number] > 0) {
        sharedValues--;
        add(shared.values(), number, byNumber[number]);
      }
    }
  }

  private char @Nullable [] numbersOf(RowsObject rows) {
    char[] numbers = shared == null ? null : shared.numbersOf(rows.withoutLayers());
    if (shared != null && numbers != null && byNumber.length == 0) {
      if (seenCount < shared.values().size() / NUMBERS_PER_LOOKUP) {
        return null;
      }
      byNumber = new long[shared.values().size()];
    }
    return numbers;
  }

  private void add(Strings values, int index, long count) {
    if (plan.hasPrefix() && plan.keyOf(values.get(index)) == null) {
      return;
    }
    int length = values.length(index);
    words = ArrayUtil.growNoCopy(words, length / Long.BYTES + 1);
    values.readWords(index, length, words);
    counts.add(words, length, count);
    takeHeap();
  }

  /** Shared values count ahead, or a search would pass its allowance only when it was done. */
  private void takeHeap() {
    long bytes = counts.heapBytes() + VALUE_BYTES * sharedValues;
    if (bytes > takenBytes) {
      heap.take(bytes - takenBytes);
      takenBytes = bytes;
    }
  }
}
