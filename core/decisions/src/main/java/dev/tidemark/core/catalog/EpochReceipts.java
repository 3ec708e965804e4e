package dev.tidemark.core.catalog;

import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One epoch's receipts, in many small tables by the top bits of their keys. No step then rehashes
 * or sorts more than one of them. Sorting a whole minute's at once was the planner's longest turn.
 */
final class EpochReceipts {
  private static final int TABLE_BITS = 8;

  private final ReceiptTable[] tables =
      Stream.generate(ReceiptTable::new).limit(1 << TABLE_BITS).toArray(ReceiptTable[]::new);
  private int count;

  Receipts.@Nullable Receipt get(long key) {
    return tableOf(key).get(key);
  }

  void put(long key, Receipts.Receipt receipt) {
    ReceiptTable table = tableOf(key);
    count -= table.size();
    table.put(key, receipt);
    count += table.size();
  }

  int size() {
    return count;
  }

  private ReceiptTable tableOf(long key) {
    return tables[(int) (key >> (Long.SIZE - TABLE_BITS)) + tables.length / 2];
  }

  /** Packs the receipts a table at a time. None may be added meanwhile. */
  final class Packing {
    private final long[] triples = new long[3 * count];
    private int packedTables;
    private int filled;

    EpochReceipts source() {
      return EpochReceipts.this;
    }

    /** Says whether there is more to do. */
    boolean step() {
      if (packedTables < tables.length) {
        long[] sorted = tables[packedTables++].sorted();
        System.arraycopy(sorted, 0, triples, filled, sorted.length);
        filled += sorted.length;
      }
      return packedTables < tables.length;
    }

    Receipts.Packed finish() {
      while (packedTables < tables.length) {
        step();
      }
      return new Receipts.Packed(triples);
    }
  }
}
