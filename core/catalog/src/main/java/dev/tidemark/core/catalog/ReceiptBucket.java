package dev.tidemark.core.catalog;

import dev.tidemark.core.protocol.AgedReceipt;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The receipts whose keys end in the same ten bits: a short buffer of the newest, and a {@link
 * ReceiptRun} for each epoch, into which a full buffer is merged. No step touches more than one
 * bucket's receipts, so none holds the planner up.
 *
 * <p>A receipt's <i>age</i> is how many epochs have begun since it was put. Of two with one key,
 * the newer counts.
 */
public final class ReceiptBucket {
  static final int NUMBER_BITS = 10;
  static final int COUNT = 1 << NUMBER_BITS;

  /** A look-up may scan the buffer, and each merge rewrites a run. This balances the two. */
  private static final int BUFFERED = 256;

  /** A buffered receipt's values are its digest, its change and its age. */
  private static final int VALUES = 3;

  /**
   * A bucket as an immutable value.
   *
   * @param runs by age
   * @param keys those in the buffer, oldest first
   */
  @SuppressWarnings("ArrayRecordComponent") // As objects, they would outlive young collections.
  public record Image(
      int number, List<ReceiptRun> runs, KeyFilter.Image filter, long[] keys, long[] values) {
    @Override
    public boolean equals(Object other) {
      return other instanceof Image image
          && runs.equals(image.runs)
          && filter.equals(image.filter)
          && number == image.number
          && Arrays.equals(keys, image.keys)
          && Arrays.equals(values, image.values);
    }

    @Override
    public int hashCode() {
      return Arrays.hashCode(keys);
    }
  }

  private static final Comparator<Receipt> BY_KEY =
      (a, b) -> Long.compareUnsigned(a.key(), b.key());

  private final int number;
  private final List<ReceiptRun> runs;
  private KeyFilter filter;
  private long[] keys;
  private long[] values;
  private int buffered;

  /** A bit for each key in the buffer, so that most look-ups need not scan it. */
  private final BitSet inBuffer = new BitSet();

  ReceiptBucket(int number) {
    this(new Image(number, List.of(), new KeyFilter(0).image(), new long[0], new long[0]));
  }

  ReceiptBucket(Image image) {
    number = image.number();
    runs = new ArrayList<>(image.runs());
    filter = new KeyFilter(image.filter());
    keys = image.keys().clone();
    values = image.values().clone();
    buffered = keys.length;
    Arrays.stream(keys).forEach(key -> inBuffer.set(bitOf(key)));
  }

  private static int bitOf(long key) {
    return (int) (key >>> NUMBER_BITS) & (8 * BUFFERED - 1);
  }

  static int numberOf(long key) {
    return (int) key & (COUNT - 1);
  }

  Image image() {
    return new Image(
        number,
        List.copyOf(runs),
        filter.image(),
        Arrays.copyOf(keys, buffered),
        Arrays.copyOf(values, VALUES * buffered));
  }

  @Nullable Receipt find(long key) {
    for (int index = inBuffer.get(bitOf(key)) ? buffered - 1 : -1; index >= 0; index--) {
      if (keys[index] == key) {
        return receiptAt(index);
      }
    }
    if (!filter.mayHave(key)) {
      return null;
    }
    for (ReceiptRun run : runs) {
      Receipt receipt = run.find(key);
      if (receipt != null) {
        return receipt;
      }
    }
    return null;
  }

  /** For a key that it has. */
  int ageOf(long key) {
    return IntStream.concat(
            IntStream.range(0, buffered).filter(index -> keys[index] == key).map(this::ageAt),
            IntStream.range(0, runs.size()).filter(age -> runs.get(age).find(key) != null))
        .min()
        .orElseThrow();
  }

  /** The buffer stays in order of age, so one from another catalog may go before others. */
  void put(Receipt receipt, int age) {
    if (buffered == keys.length) {
      keys = Arrays.copyOf(keys, Math.min(2 * buffered + 1, BUFFERED));
      values = Arrays.copyOf(values, VALUES * keys.length);
    }
    int at = buffered;
    while (at > 0 && ageAt(at - 1) < age) {
      at--;
    }
    System.arraycopy(keys, at, keys, at + 1, buffered - at);
    System.arraycopy(values, VALUES * at, values, VALUES * (at + 1), VALUES * (buffered - at));

    keys[at] = receipt.key();
    inBuffer.set(bitOf(receipt.key()));
    values[VALUES * at] = receipt.digest();
    values[VALUES * at + 1] = receipt.change();
    values[VALUES * at + 2] = age;
    if (++buffered == BUFFERED) {
      mergeBuffer();
    }
  }

  private void mergeBuffer() {
    var ofOneAge = new ArrayList<Receipt>(buffered);
    for (int index = 0; index < buffered; index++) {
      ofOneAge.add(receiptAt(index));
      filter.add(keys[index]);
      if (index == buffered - 1 || ageAt(index + 1) != ageAt(index)) {
        merge(ofOneAge, ageAt(index));
        ofOneAge.clear();
      }
    }
    buffered = 0;
    inBuffer.clear();
    renewFilterIfDue();
  }

  private void merge(List<Receipt> newer, int age) {
    while (runs.size() <= age) {
      runs.add(ReceiptRun.EMPTY);
    }
    List<Receipt> all = runs.get(age).unpack(number);
    all.addAll(newer);
    all.sort(BY_KEY); // It is stable, so a key's newest receipt is its last.
    int distinct = 0;
    for (int index = 0; index < all.size(); index++) {
      if (index == all.size() - 1 || all.get(index + 1).key() != all.get(index).key()) {
        all.set(distinct++, all.get(index));
      }
    }
    runs.set(age, ReceiptRun.of(all.subList(0, distinct)));
  }

  /** Makes every receipt an epoch older, and drops those that are then too old. */
  void startEpoch() {
    runs.addFirst(ReceiptRun.EMPTY);
    while (runs.size() > Receipts.KEPT_EPOCHS + 1
        || (!runs.isEmpty() && runs.getLast().count() == 0)) {
      runs.removeLast();
    }
    int expired = 0;
    for (int index = 0; index < buffered; index++) {
      if (++values[VALUES * index + 2] > Receipts.KEPT_EPOCHS) {
        expired++;
      }
    }
    buffered -= expired;
    System.arraycopy(keys, expired, keys, 0, buffered);
    System.arraycopy(values, VALUES * expired, values, 0, VALUES * buffered);
    renewFilterIfDue();
  }

  private void renewFilterIfDue() {
    int merged = merged();
    if (!filter.suits(merged)) {
      filter = new KeyFilter(merged);
      runs.forEach(run -> run.addKeysTo(filter, number));
    }
  }

  private int merged() {
    return runs.stream().mapToInt(ReceiptRun::count).sum();
  }

  int size() {
    return buffered + merged();
  }

  /** In no order, and with those that newer ones hide. */
  Stream<Receipt> all() {
    return Stream.concat(
        runs.stream().flatMap(run -> run.unpack(number).stream()),
        IntStream.range(0, buffered).mapToObj(this::receiptAt));
  }

  /** As {@link Receipts#recent}. */
  Stream<AgedReceipt> recent(LongPredicate digests) {
    Stream<AgedReceipt> merged =
        IntStream.range(0, Math.min(runs.size(), Receipts.RECENT_EPOCHS + 1))
            .boxed()
            .flatMap(age -> runs.get(age).withDigest(digests, number).map(it -> it.aged(age)));
    Stream<AgedReceipt> newest =
        IntStream.range(0, buffered)
            .mapToObj(index -> receiptAt(index).aged(ageAt(index)))
            .filter(it -> it.age() <= Receipts.RECENT_EPOCHS && digests.test(it.digest()));
    return Stream.concat(merged, newest);
  }

  /** A copy that lacks some. */
  ReceiptBucket without(Predicate<Receipt> unwanted) {
    var rest = new ReceiptBucket(number);
    rest.filter = new KeyFilter(filter.image());
    for (ReceiptRun run : runs) {
      List<Receipt> receipts = run.unpack(number);
      rest.runs.add(receipts.removeIf(unwanted) ? ReceiptRun.of(receipts) : run);
    }
    for (int index = 0; index < buffered; index++) {
      if (!unwanted.test(receiptAt(index))) {
        rest.put(receiptAt(index), ageAt(index));
      }
    }
    return rest;
  }

  private Receipt receiptAt(int index) {
    return new Receipt(keys[index], values[VALUES * index], values[VALUES * index + 1]);
  }

  private int ageAt(int index) {
    return (int) values[VALUES * index + 2];
  }
}
