package dev.tidemark.core.catalog;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Some receipts, in a hash table without objects. A busy minute has a million, and as objects they
 * kept the collector busy on every coordinator.
 */
final class ReceiptTable {
  /** A (key, digest, change + 1) triple for each slot. A free one is all zeros. */
  private long[] slots = new long[3 * 4];

  private int count;

  Receipts.@Nullable Receipt get(long key) {
    int at = slotOf(key);
    return slots[at + 2] == 0 ? null : new Receipts.Receipt(slots[at + 1], slots[at + 2] - 1);
  }

  int size() {
    return count;
  }

  void put(long key, Receipts.Receipt receipt) {
    if (4L * (count + 1) > slots.length) {
      grow();
    }
    int at = slotOf(key);
    count += slots[at + 2] == 0 ? 1 : 0;
    slots[at] = key;
    slots[at + 1] = receipt.digest();
    slots[at + 2] = receipt.change() + 1;
  }

  /** Its (key, digest, change) triples, in order of key. */
  long[] sorted() {
    long[] keys = new long[count];
    for (int at = 0, taken = 0; at < slots.length; at += 3) {
      if (slots[at + 2] != 0) {
        keys[taken++] = slots[at];
      }
    }
    Arrays.sort(keys);
    long[] triples = new long[3 * count];
    for (int i = 0; i < count; i++) {
      System.arraycopy(slots, slotOf(keys[i]), triples, 3 * i, 3);
      triples[3 * i + 2]--;
    }
    return triples;
  }

  /** Where the key is, or would go. Keys are hashes already. */
  private int slotOf(long key) {
    int mask = slots.length / 3 - 1;
    int slot = (int) key & mask;
    while (slots[3 * slot + 2] != 0 && slots[3 * slot] != key) {
      slot = (slot + 1) & mask;
    }
    return 3 * slot;
  }

  private void grow() {
    long[] old = slots;
    slots = new long[2 * old.length];
    for (int at = 0; at < old.length; at += 3) {
      if (old[at + 2] != 0) {
        System.arraycopy(old, at, slots, slotOf(old[at]), 3);
      }
    }
  }
}
