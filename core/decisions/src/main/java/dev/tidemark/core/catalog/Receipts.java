package dev.tidemark.core.catalog;

import dev.tidemark.core.entry.Shares;
import dev.tidemark.model.DraftName;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.Sha256;
import dev.tidemark.model.TidemarkException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Remembers which change each recent key saved, so that a retry is the same change. Receipts are
 * kept by upload epoch, and a finished epoch's are packed into one sorted array that snapshots
 * share.
 */
public final class Receipts {
  /**
   * A retry may arrive when its twin's epoch is about to close, and then wait in a paused process
   * until its own is.
   */
  public static final int KEPT_EPOCHS = 2 * Catalog.OPEN_EPOCHS;

  /** Enough for 10,000 writes a second by default. Past this many, each collection has a share. */
  static final int AMPLE = 12_000_000;

  /** That of a call other than a write has its {@link #family} as {@code digest}. */
  public record Receipt(long digest, long change) {}

  /** One epoch's receipts as (key, digest, change) triples in order of key. Never modified. */
  @SuppressWarnings("ArrayRecordComponent") // Millions of receipts cannot each be an object.
  public record Packed(long[] triples) {
    /** Keys are hashes, so a key's value says about where it lies. A few looks then find it. */
    @Nullable Receipt find(long key) {
      int low = 0;
      int high = triples.length / 3 - 1;
      while (low <= high && triples[3 * low] <= key && key <= triples[3 * high]) {
        double span = (double) triples[3 * high] - (double) triples[3 * low];
        double share = span > 0 ? ((double) key - (double) triples[3 * low]) / span : 0;
        int guess = low + (int) (share * (high - low));
        long found = triples[3 * guess];
        if (found == key) {
          return new Receipt(triples[3 * guess + 1], triples[3 * guess + 2]);
        } else if (found < key) {
          low = guess + 1;
        } else {
          high = guess - 1;
        }
      }
      return null;
    }

    /** Those that pass a test of their key and digest. */
    public Packed where(BiPredicate<Long, Long> test) {
      return new Packed(
          IntStream.iterate(0, at -> at < triples.length, at -> at + 3)
              .filter(at -> test.test(triples[at], triples[at + 1]))
              .boxed()
              .flatMapToLong(at -> Arrays.stream(triples, at, at + 3))
              .toArray());
    }

    public LongStream keys() {
      return IntStream.range(0, triples.length / 3).mapToLong(at -> triples[3 * at]);
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Packed packed && Arrays.equals(triples, packed.triples);
    }

    @Override
    public int hashCode() {
      return Arrays.hashCode(triples);
    }

    @Override
    public String toString() {
      return triples.length / 3 + " receipts";
    }
  }

  private final Deque<Packed> finished;
  private EpochReceipts open = new EpochReceipts();

  /** The epoch that ended last, until later receipts have each paid for a step of its packing. */
  private EpochReceipts.@Nullable Packing closing;

  private long ofEarlierEpochs;

  /** What each collection has added in this epoch past {@link #AMPLE}. No image has it. */
  private final Map<String, Long> charged = new HashMap<>();

  private long chargedInAll;

  /** Restores an {@link #image}, whose last element is the epoch in progress. */
  Receipts(List<Packed> image) {
    finished = new ArrayDeque<>(image);
    long[] triples = finished.isEmpty() ? new long[0] : finished.removeLast().triples();
    ofEarlierEpochs = countFinished();
    for (int at = 0; at < triples.length; at += 3) {
      put(triples[at], new Receipt(triples[at + 1], triples[at + 2]));
    }
  }

  /**
   * Hashes a caller's key to 64 bits. Two keys that collide have different digests, so the later is
   * refused as a conflict and nothing is lost.
   */
  public static long key(long collectionId, String text) {
    return Sha256.first64Bits((collectionId + ":" + text).getBytes(StandardCharsets.UTF_8));
  }

  /** Stands for a collection and its drafts. */
  public static long family(String name) {
    return key(0, "family " + DraftName.owner(name));
  }

  public Optional<Receipt> find(long key) {
    Receipt receipt = open.get(key);
    if (receipt == null && closing != null) {
      receipt = closing.source().get(key);
    }
    for (Iterator<Packed> older = finished.descendingIterator();
        receipt == null && older.hasNext(); ) {
      receipt = older.next().find(key);
    }
    return Optional.ofNullable(receipt);
  }

  private boolean isCrowded() {
    return ofEarlierEpochs + open.size() >= AMPLE;
  }

  /** Counts receipts that a collection, with its drafts, is about to add. */
  void charge(String collection, int count) {
    if (isCrowded()) {
      charged.merge(collection, (long) count, Long::sum);
      chargedInAll += count;
    }
  }

  /**
   * Past {@link #AMPLE} the collections share a fixed room in each epoch, which bounds the heap at
   * twice that. Whoever floods it is refused while as much is left for the others.
   */
  void requireRoom(String collection) {
    if (!Shares.allows(charged.getOrDefault(collection, 0L), chargedInAll, AMPLE / KEPT_EPOCHS)) {
      throw new TidemarkException(
          ErrorCode.BACKLOG,
          "the catalog remembers too many of this collection's recent writes and fences; send fewer, larger ones");
    }
  }

  void put(long key, Receipt receipt) {
    open.put(key, receipt);
    if (closing != null && !closing.step()) {
      close();
    }
  }

  private void close() {
    if (closing != null) {
      finished.addLast(closing.finish());
      closing = null;
    }
  }

  void startEpoch() {
    close();
    closing = open.new Packing();
    open = new EpochReceipts();
    while (finished.size() >= KEPT_EPOCHS) {
      finished.removeFirst();
    }
    ofEarlierEpochs = countFinished() + closing.source().size();
    charged.clear();
    chargedInAll = 0;
  }

  private long countFinished() {
    return finished.stream().mapToLong(epoch -> epoch.triples().length / 3).sum();
  }

  List<Packed> image() {
    close();
    return Stream.concat(finished.stream(), Stream.of(open.new Packing().finish())).toList();
  }
}
