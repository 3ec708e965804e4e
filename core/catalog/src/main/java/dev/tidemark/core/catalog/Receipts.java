package dev.tidemark.core.catalog;

import com.fasterxml.jackson.annotation.JsonCreator;
import dev.tidemark.core.protocol.AgedReceipt;
import dev.tidemark.core.protocol.Shares;
import dev.tidemark.model.DraftName;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.NumberedKey;
import dev.tidemark.model.Sha256;
import dev.tidemark.model.TidemarkException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Remembers which change each recent key saved, so that a retry is the same change. Most receipts
 * stay in the {@link ReceiptTable} until they expire. Those of numbered writes pass through {@link
 * WriterWindows}, and few get any further.
 */
public final class Receipts {
  /**
   * A retry may arrive when its twin's epoch is about to close, and then wait in a paused process
   * until its own is.
   */
  public static final int KEPT_EPOCHS = 2 * Catalog.OPEN_EPOCHS;

  /** A retry may yet arrive for a receipt of this age, also by another cell's count of epochs. */
  static final int RECENT_EPOCHS = Catalog.OPEN_EPOCHS + 2;

  /** Past the limit, an epoch has room for one part in so many of it. All add about a third. */
  static final int CROWDED_EPOCHS_SHARE = 3 * (KEPT_EPOCHS + 1);

  /** What all collections are assured of comes to one part in so many of that room. */
  private static final int ASSURED_SHARE = 8;

  /** A numbered write has its receipt before the last one's is dropped. */
  private static final int LEAST_ASSURED = 2;

  /** All receipts as an immutable value. */
  public record Image(
      List<ReceiptBucket.Image> table,
      List<WriterWindows.Image> windows,
      StagedReceipts staged,
      List<InheritedKeys.Image> inherited,
      List<Long> dates,
      Map<Long, Long> adoptedDates) {
    public static final Image EMPTY =
        new Image(List.of(), List.of(), StagedReceipts.NONE, List.of(), List.of(), Map.of());

    /** Formats 1 to 4 have each epoch's receipts as (key, digest, change), oldest epoch first. */
    @SuppressWarnings("ArrayRecordComponent") // It is only read.
    record OlderEpoch(long[] triples) {}

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static Image upgraded(List<OlderEpoch> epochs) {
      var receipts = new Receipts(EMPTY);
      for (OlderEpoch epoch : epochs) {
        receipts.startEpoch();
        long[] triples = epoch.triples();
        for (int at = 0; at < triples.length; at += 3) {
          receipts.put(new Receipt(triples[at], triples[at + 1], triples[at + 2]));
        }
      }
      return receipts.image();
    }

    /** Those in the table, which has the receipts of all calls other than writes. */
    public Stream<Receipt> inTable() {
      return table.stream().flatMap(bucket -> new ReceiptBucket(bucket).all());
    }

    /** Leaves some out of the table. */
    public Image without(Predicate<Receipt> unwanted) {
      return new Image(
          table.stream().map(it -> new ReceiptBucket(it).without(unwanted).image()).toList(),
          windows,
          staged,
          inherited,
          dates,
          adoptedDates);
    }
  }

  private final ReceiptTable table;
  private final WriterWindows windows;
  private final InheritedKeys inherited;
  private final EpochDates dates;

  /** By key, for the receipts in the table that were made in another cell's epochs. */
  private final Map<Long, Long> adoptedDates;

  private StagedReceipts staged;

  // Only a planner sets a limit and refuses calls. No image has these three.
  private long limit = Long.MAX_VALUE;

  /** What each collection has added in this epoch past the limit. */
  private final Map<String, Long> charged = new HashMap<>();

  private long chargedInAll;

  Receipts(Image image) {
    table = new ReceiptTable(image.table());
    windows = new WriterWindows(table, image.windows());
    staged = image.staged();
    inherited = new InheritedKeys(image.inherited());
    dates = new EpochDates(image.dates());
    adoptedDates = new LinkedHashMap<>(image.adoptedDates());
  }

  Image image() {
    return new Image(
        table.image(),
        windows.image(),
        staged,
        inherited.image(),
        dates.image(),
        new LinkedHashMap<>(adoptedDates));
  }

  public void stage(StagedReceipts more) {
    staged = staged.plus(more);
  }

  void discardStaged() {
    staged = StagedReceipts.NONE;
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
    return key(0, "family " + DraftName.owner(name)) & Receipt.DIGEST_MASK;
  }

  public Optional<Receipt> find(long key) {
    Receipt waiting = windows.find(key);
    return Optional.ofNullable(waiting != null ? waiting : table.find(key));
  }

  /** The receipt of a text in a collection, or in those that it was restored from. */
  public Optional<Receipt> find(long id, String text) {
    return find(key(id, text)).or(() -> inherited.find(id, text));
  }

  /**
   * How many epochs have begun since a receipt that was found here was made. There is no answer for
   * one that has come from another catalog, whose epochs and outages were not this one's.
   */
  public OptionalInt ageOf(Receipt found) {
    if (found.equals(windows.find(found.key()))) {
      return OptionalInt.of(0);
    }
    return found.equals(table.find(found.key())) && !adoptedDates.containsKey(found.key())
        ? OptionalInt.of(table.ageOf(found.key()))
        : OptionalInt.empty();
  }

  /** Whether the dates show that a receipt that was found here should have expired by now. */
  public boolean hasOutlasted(Receipt found) {
    OptionalInt age = ageOf(found);
    long dateMs =
        age.isPresent()
            ? dates.dateOf(age.getAsInt())
            : adoptedDates.getOrDefault(found.key(), inherited.dateOf(found));
    return dates.epochsSince(dateMs) > KEPT_EPOCHS;
  }

  public EpochDates dates() {
    return dates;
  }

  InheritedKeys inherited() {
    return inherited;
  }

  public long size() {
    return table.size() + windows.size() + inherited.size();
  }

  /** Whether the write may have been saved although it has no receipt. */
  public boolean mayHaveDropped(long id, NumberedKey write) {
    return write.number()
        < Math.max(windows.floorOf(write.writer()), inherited.floorOf(id, write.writer()));
  }

  void put(Receipt receipt) {
    table.put(receipt);
  }

  /** Those in the table that have such a digest, and are worth taking to another catalog. */
  public Stream<AgedReceipt> recent(LongPredicate digests) {
    return table
        .recent(digests)
        .map(it -> it.dated(adoptedDates.getOrDefault(it.key(), dates.dateOf(it.age()))));
  }

  /** Moves the windows' receipts and floors to the table, and gives that. */
  ReceiptTable allInTable() {
    windows.moveAll();
    return table;
  }

  void adopt(AgedReceipt other) {
    table.put(other);
    if (other.dateMs() != EpochDates.UNDATED) {
      adoptedDates.merge(other.key(), other.dateMs(), Math::max);
    }
  }

  public long limit() {
    return limit;
  }

  /** Also charges the collection for it, less the receipts that it lets go. */
  void put(String collection, CatalogRecord.Write write, long change) {
    long before = size();
    var receipt = new Receipt(write.key(), write.digest(), change);
    if (write.numbered() == null) {
      table.put(receipt);
    } else {
      windows.put(write.numbered(), receipt);
    }
    charge(collection, size() - before);
  }

  void startEpoch() {
    windows.moveAll();
    table.startEpoch();
    inherited.startEpoch();
    dates.startEpoch();
    adoptedDates.keySet().removeIf(key -> table.find(key) == null);
    charged.clear();
    chargedInAll = 0;
  }

  /** Past this many receipts, each collection has only a share of further ones. */
  public void limitTo(long receipts) {
    limit = receipts;
  }

  /** Counts receipts that a collection or one of its drafts adds. */
  public void charge(String collection, long count) {
    if (size() >= limit) {
      chargeShare(DraftName.owner(collection), count);
    }
  }

  public void chargeShare(String share, long count) {
    charged.merge(share, count, Long::sum);
    chargedInAll += count;
  }

  /**
   * Refuses {@code count} more receipts to whoever floods a crowded epoch, while as much is left
   * for the others. A flood through many collections leaves little, so each of the cell's {@code
   * collections} also has a part that no other can take ({@code ReceiptSharesTest}).
   */
  public void requireRoom(String collection, int count, int collections) {
    if (size() + count > limit && !hasShare(DraftName.owner(collection), count, collections)) {
      throw new TidemarkException(
          ErrorCode.BACKLOG,
          "the catalog remembers too many of this collection's recent idempotency keys and fences; send fewer, larger writes, or give the coordinators a larger heap");
    }
  }

  public boolean hasShare(String share, long count, int collections) {
    long room = limit / CROWDED_EPOCHS_SHARE;
    long own = charged.getOrDefault(share, 0L) + count;
    long assured = Math.max(LEAST_ASSURED, room / ASSURED_SHARE / Math.max(1, collections));
    return own <= assured || Shares.allows(own, chargedInAll + count, room);
  }
}
