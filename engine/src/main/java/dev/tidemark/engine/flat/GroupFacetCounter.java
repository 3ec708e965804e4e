package dev.tidemark.engine.flat;

import com.carrotsearch.hppc.IntHashSet;
import dev.tidemark.engine.FacetCounts;
import dev.tidemark.engine.FacetPlan;
import dev.tidemark.engine.Groups;
import dev.tidemark.engine.HeapAllowance;
import dev.tidemark.engine.Query;
import java.util.Arrays;
import java.util.Objects;

/** Counts, under each key of a facet, the groups that have a match with it. */
final class GroupFacetCounter implements FacetCounter {
  /** The keys of this many ordinals are remembered. */
  private static final int SLOTS = 1 << 10;

  private static final int NOT_COUNTED = -1;

  /** Odd, so that a key and a group do not make the pair that they would the other way round. */
  private static final long MIX = 0x9E3779B97F4A7C15L;

  private final FacetPlan plan;
  private final int field;
  private final int groupField;
  private final FacetCounts counts;
  private final HeapAllowance heap;

  /** By slot: an ordinal of the present segment, and the entry and the hash of its key. */
  private final int[] ordinals = new int[SLOTS];

  private final int[] entries = new int[SLOTS];
  private final long[] hashes = new long[SLOTS];

  GroupFacetCounter(FacetPlan plan, int field, FacetCounts counts, SearchContext context) {
    this.plan = plan;
    this.field = field;
    this.counts = counts;
    Query query = context.query;
    groupField =
        RowsObject.placeOf(query.spec(), Objects.requireNonNull(query.request().groupBy()));
    heap = context.heap;
  }

  @Override
  public void count(RowsObject rows, Block block) {
    ColumnReader column = rows.reader(field);
    ColumnReader groups = rows.reader(groupField);
    long bytesBefore = counts.heapBytes();
    for (int i = 0; i < block.size && !counts.isPastLimit(); i++) {
      byte[] group = groups.value(groups.lowest(block.rows[i]));
      if (group == null) {
        countAlone(column, block.rows[i]);
      } else {
        countInGroup(column, block.rows[i], Groups.hashOf(group));
      }
    }
    heap.take(counts.heapBytes() - bytesBefore);
  }

  private void countInGroup(ColumnReader column, int row, long group) {
    column.forEachOrdinal(
        row,
        ordinal -> {
          int slot = slotOf(ordinal, column);
          if (entries[slot] != NOT_COUNTED) {
            counts.addPair(entries[slot], MIX * hashes[slot] + group);
          }
        });
  }

  /** A row without a group is one by itself. Several of its values may have one key. */
  private void countAlone(ColumnReader column, int row) {
    var counted = new IntHashSet();
    column.forEachOrdinal(
        row,
        ordinal -> {
          int entry = entries[slotOf(ordinal, column)];
          if (entry != NOT_COUNTED && counted.add(entry)) {
            counts.addOne(entry);
          }
        });
  }

  private int slotOf(int ordinal, ColumnReader column) {
    int slot = ordinal % SLOTS;
    if (ordinals[slot] != ordinal) {
      byte[] key = plan.keyOf(Objects.requireNonNull(column.value(ordinal)));
      ordinals[slot] = ordinal;
      entries[slot] = key == null ? NOT_COUNTED : counts.add(key, 0);
      hashes[slot] = key == null ? 0 : Groups.hashOf(key);
    }
    return slot;
  }

  @Override
  public void leave(RowsObject rows) {
    Arrays.fill(ordinals, Column.MISSING);
  }
}
