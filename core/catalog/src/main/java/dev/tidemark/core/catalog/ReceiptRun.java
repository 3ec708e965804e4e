package dev.tidemark.core.catalog;

import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One epoch's receipts in one {@link ReceiptBucket}, in order of key, at about 16 bytes each. It is
 * never modified, so snapshots share it.
 *
 * @param bits for each receipt, its key without the bucket's number, its digest, and its change
 *     less {@code lowestChange} in {@code changeBits}
 */
@SuppressWarnings("ArrayRecordComponent") // Millions of receipts cannot each be an object.
public record ReceiptRun(int count, long lowestChange, int changeBits, long[] bits) {
  static final ReceiptRun EMPTY = new ReceiptRun(0, 0, 0, new long[0]);

  private static final int KEY_BITS = Long.SIZE - ReceiptBucket.NUMBER_BITS;
  private static final int DIGEST_BITS = Long.bitCount(Receipt.DIGEST_MASK);

  /**
   * A leader has two catalogs, the planner's and the committed one, which make the same runs a
   * moment apart. The second takes the first's, or a leader would need twice a follower's heap.
   */
  private static final Map<ReceiptRun, WeakReference<ReceiptRun>> INTERNED = new WeakHashMap<>();

  /** The receipts must have distinct keys, in unsigned order. */
  static ReceiptRun of(List<Receipt> sorted) {
    if (sorted.isEmpty()) {
      return EMPTY;
    }
    LongSummaryStatistics changes = sorted.stream().mapToLong(Receipt::change).summaryStatistics();
    int changeBits =
        Long.SIZE - Long.numberOfLeadingZeros((changes.getMax() - changes.getMin()) | 1);
    int count = sorted.size();
    int allBits = Math.multiplyExact(count, KEY_BITS + DIGEST_BITS + changeBits);
    var run =
        new ReceiptRun(
            count, changes.getMin(), changeBits, new long[Math.ceilDiv(allBits, Long.SIZE)]);
    for (int index = 0; index < count; index++) {
      run.fill(index, sorted.get(index));
    }
    return intern(run);
  }

  private static synchronized ReceiptRun intern(ReceiptRun run) {
    ReceiptRun twin = INTERNED.computeIfAbsent(run, WeakReference::new).get();
    return twin == null ? run : twin;
  }

  @Nullable Receipt find(long key) {
    if (count == 0) {
      return null;
    }
    // Keys are hashes, so a key's value says within a few dozen places where it lies.
    long sought = key >>> ReceiptBucket.NUMBER_BITS;
    int index = (int) Math.unsignedMultiplyHigh(key, count);
    while (index > 0 && keyAt(index) > sought) {
      index--;
    }
    while (index < count - 1 && keyAt(index) < sought) {
      index++;
    }
    return keyAt(index) == sought ? receiptAt(index, ReceiptBucket.numberOf(key)) : null;
  }

  /** A list of the caller's own. */
  List<Receipt> unpack(int bucket) {
    var receipts = new ArrayList<Receipt>(count);
    for (int index = 0; index < count; index++) {
      receipts.add(receiptAt(index, bucket));
    }
    return receipts;
  }

  /** Those with such a digest. It unpacks no others. */
  Stream<Receipt> withDigest(LongPredicate wanted, int bucket) {
    return IntStream.range(0, count)
        .filter(index -> wanted.test(digestAt(index)))
        .mapToObj(index -> receiptAt(index, bucket));
  }

  void addKeysTo(KeyFilter filter, int bucket) {
    for (int index = 0; index < count; index++) {
      filter.add(wholeKeyAt(index, bucket));
    }
  }

  private void fill(int index, Receipt receipt) {
    int at = startOf(index);
    write(at, KEY_BITS, receipt.key() >>> ReceiptBucket.NUMBER_BITS);
    write(at + KEY_BITS, DIGEST_BITS, Long.compress(receipt.digest(), Receipt.DIGEST_MASK));
    write(at + KEY_BITS + DIGEST_BITS, changeBits, receipt.change() - lowestChange);
  }

  private Receipt receiptAt(int index, int bucket) {
    int at = startOf(index);
    return new Receipt(
        wholeKeyAt(index, bucket),
        digestAt(index),
        lowestChange + read(at + KEY_BITS + DIGEST_BITS, changeBits));
  }

  private long digestAt(int index) {
    return Long.expand(read(startOf(index) + KEY_BITS, DIGEST_BITS), Receipt.DIGEST_MASK);
  }

  private long wholeKeyAt(int index, int bucket) {
    return (keyAt(index) << ReceiptBucket.NUMBER_BITS) | bucket;
  }

  private long keyAt(int index) {
    return read(startOf(index), KEY_BITS);
  }

  private int startOf(int index) {
    return index * (KEY_BITS + DIGEST_BITS + changeBits);
  }

  private long read(int at, int width) {
    int word = at / Long.SIZE;
    int shift = at % Long.SIZE;
    long value = bits[word] >>> shift;
    if (shift + width > Long.SIZE) {
      value |= bits[word + 1] << (Long.SIZE - shift);
    }
    return value & (-1L >>> (Long.SIZE - width));
  }

  private void write(int at, int width, long value) {
    int word = at / Long.SIZE;
    int shift = at % Long.SIZE;
    bits[word] |= value << shift;
    if (shift + width > Long.SIZE) {
      bits[word + 1] |= value >>> (Long.SIZE - shift);
    }
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof ReceiptRun run
        && count == run.count
        && lowestChange == run.lowestChange
        && changeBits == run.changeBits
        && Arrays.equals(bits, run.bits);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bits);
  }

  @Override
  public String toString() {
    return count + " receipts";
  }
}
