package dev.tidemark.engine.build;

import dev.tidemark.engine.BuiltSegment;
import dev.tidemark.engine.SealedRow;
import dev.tidemark.engine.SegmentBuilder;
import dev.tidemark.engine.merge.RowBuffer;
import dev.tidemark.engine.merge.RowMerge;
import dev.tidemark.engine.values.DerivedRow;
import dev.tidemark.model.BuildRules;
import java.io.IOException;
import java.util.List;
import java.util.function.Function;
import org.apache.lucene.util.ArrayUtil;

/**
 * Cuts a stream of rows, in order, into segments: one for all if they are small enough to span
 * shards, and otherwise as few for each shard as fit. It holds one segment's rows at a time.
 *
 * <p>Stored rows are copied, in a heap that goes with their number. A {@link DerivedRow} is built
 * from its values, so a segment also ends where those would take too much.
 */
public final class SegmentCutter implements RowMerge.Sink {
  private final Function<List<SealedRow>, BuiltSegment> builder;
  private final SegmentBuilder.Outputs outputs;
  private final long limit;
  private final long spanningLimit;
  private final RowBuffer rows;

  /** The estimated bytes of each of {@link #rows}, and their sum. */
  private int[] sizes = {};

  private long held;

  /** The estimated bytes that make a full segment. */
  private long allowance;

  /** Counts the derived ones of {@link #rows}. */
  private final BuildHeap heap = new BuildHeap(BuildHeap.SHARE);

  private boolean maySpan = true;

  /** Whether a segment ends with its shard. */
  private boolean byShard = true;

  public SegmentCutter(
      Function<List<SealedRow>, BuiltSegment> builder,
      BuildRules rules,
      long spanningLimit,
      SegmentBuilder.Outputs outputs) {
    this.builder = some -> heap.inTurn(() -> builder.apply(some));
    this.outputs = outputs;
    this.limit = rules.maxSegmentBytes();
    this.spanningLimit = spanningLimit;
    allowance = limit;
    rows = new RowBuffer(rules.spec());
  }

  /** Has each segment filled before the next begins, whatever the shards of its rows. */
  public SegmentCutter packing() {
    maySpan = false;
    byShard = false;
    return this;
  }

  /** Has no segment built from more than so many estimated bytes. */
  public void allowAtMost(long bytes) {
    allowance = Math.min(allowance, bytes);
  }

  @Override
  public void accept(SealedRow row, long bytes) throws IOException {
    if (sizes.length == 0) {
      outputs.begin();
    }
    while (!fitsHeap(row)) {
      maySpan = false;
      finish();
    }
    sizes = ArrayUtil.grow(sizes, rows.size() + 1);
    sizes[rows.size()] = Math.toIntExact(bytes);
    rows.add(row);
    held += bytes;
    maySpan &= held <= spanningLimit;
    int before = rows.size();
    while (!maySpan && rows.size() > 1 && ((byShard && spansShards()) || held > allowance)) {
      cutOne();
    }
    if (rows.size() < before) {
      heap.clear();
      rows.forEach(this::fitsHeap);
    }
  }

  private boolean fitsHeap(SealedRow row) {
    return !(row.fields() instanceof DerivedRow) || heap.tryAdd(row);
  }

  /** Builds all the rows that it holds. Any that follow begin a new order. */
  public void finish() throws IOException {
    if (maySpan && !rows.isEmpty() && spansShards()) {
      BuiltSegment spanning = builder.apply(rows);
      if (spanning.charge() <= spanningLimit) {
        outputs.add(spanning);
        rows.dropFirst(rows.size());
        held = 0;
      }
    }
    while (!rows.isEmpty()) {
      cutOne();
    }
    heap.clear();
  }

  private boolean spansShards() {
    return rows.getFirst().shard() != rows.getLast().shard();
  }

  /**
   * Builds the first row with those that share its shard and stay within the allowance. A charge is
   * known only once it is built, so a segment that comes out too large lowers the allowance
   * instead.
   */
  private void cutOne() throws IOException {
    int count = 1;
    long bytes = sizes[0];
    while (count < rows.size()
        && (!byShard || rows.get(count).shard() == rows.getFirst().shard())
        && bytes + sizes[count] <= allowance) {
      bytes += sizes[count++];
    }
    BuiltSegment segment = builder.apply(rows.subList(0, count));
    if (segment.charge() > limit && count > 1) {
      allowance = (long) (0.95 * bytes * limit / segment.charge());
      return;
    }
    outputs.add(segment);
    System.arraycopy(sizes, count, sizes, 0, rows.size() - count);
    rows.dropFirst(count);
    held -= bytes;
  }
}
