package dev.tidemark.core.catalog;

import dev.tidemark.core.protocol.AgedReceipt;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Receipts that stay for {@link Receipts#KEPT_EPOCHS} more epochs, in {@link ReceiptBucket}s. */
final class ReceiptTable {
  private final @Nullable ReceiptBucket[] buckets = new ReceiptBucket[ReceiptBucket.COUNT];
  private long size;

  ReceiptTable(List<ReceiptBucket.Image> image) {
    for (ReceiptBucket.Image each : image) {
      var bucket = new ReceiptBucket(each);
      buckets[each.number()] = bucket;
      size += bucket.size();
    }
  }

  List<ReceiptBucket.Image> image() {
    return Arrays.stream(buckets).filter(Objects::nonNull).map(ReceiptBucket::image).toList();
  }

  @Nullable Receipt find(long key) {
    ReceiptBucket bucket = buckets[ReceiptBucket.numberOf(key)];
    return bucket == null ? null : bucket.find(key);
  }

  /** For a key that it has. */
  int ageOf(long key) {
    return Objects.requireNonNull(buckets[ReceiptBucket.numberOf(key)]).ageOf(key);
  }

  void put(Receipt receipt) {
    put(receipt, 0);
  }

  void put(AgedReceipt other) {
    put(new Receipt(other.key(), other.digest(), other.change()), other.age());
  }

  private void put(Receipt receipt, int age) {
    int number = ReceiptBucket.numberOf(receipt.key());
    ReceiptBucket bucket = buckets[number];
    if (bucket == null) {
      bucket = new ReceiptBucket(number);
      buckets[number] = bucket;
    }
    bucket.put(receipt, age);
    size++;
  }

  Stream<AgedReceipt> recent(LongPredicate digests) {
    return Arrays.stream(buckets).filter(Objects::nonNull).flatMap(it -> it.recent(digests));
  }

  void startEpoch() {
    size = 0;
    for (int number = 0; number < buckets.length; number++) {
      ReceiptBucket bucket = buckets[number];
      if (bucket != null) {
        bucket.startEpoch();
        long left = bucket.size();
        buckets[number] = left == 0 ? null : bucket;
        size += left;
      }
    }
  }

  /** A key that was put twice may count twice. */
  long size() {
    return size;
  }
}
