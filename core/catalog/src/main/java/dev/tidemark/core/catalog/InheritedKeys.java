package dev.tidemark.core.catalog;

import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.protocol.AgedReceipt;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The keys that collections had under their former ids, before each was restored by itself. The
 * retry of a write would otherwise be saved again, over later ones ({@code MovedNameTest}).
 *
 * <p>A receipt's key is a hash of an id and a text, so it can be neither traced to its collection
 * nor computed for another id. A restore therefore takes all its source's recent receipts that can
 * be the collection's. They are kept apart, since other collections here may have the ids that
 * others had there, and they expire when they would have. They keep their own {@link EpochDates},
 * since an outage here or there says nothing of the other place ({@code MovedNameTest}).
 */
public final class InheritedKeys {
  /** The receipts of the catalog in which collection {@code id} had {@code formerId}. */
  public record Image(long id, long formerId, List<ReceiptBucket.Image> table, List<Long> dates) {}

  /** Those of them that a restore takes along. */
  public record Legacy(long formerId, Supplier<Stream<AgedReceipt>> receipts) {}

  private record Former(ReceiptTable table, EpochDates dates) {
    Former(List<ReceiptBucket.Image> table, List<Long> dates) {
      this(new ReceiptTable(table), new EpochDates(dates));
    }

    void put(AgedReceipt receipt) {
      table.put(receipt);
      dates.date(receipt.age(), receipt.dateMs());
    }

    void startEpoch() {
      table.startEpoch();
      dates.startEpoch();
    }
  }

  /** By a collection's id, and then by its former one. */
  private final Map<Long, Map<Long, Former>> tables = new LinkedHashMap<>();

  private long size;

  InheritedKeys(List<Image> image) {
    for (Image each : image) {
      var former = new Former(each.table(), each.dates());
      tables.computeIfAbsent(each.id(), _ -> new LinkedHashMap<>()).put(each.formerId(), former);
      size += former.table().size();
    }
  }

  List<Image> image() {
    var image = new ArrayList<Image>();
    tables.forEach(
        (id, own) ->
            own.forEach(
                (formerId, it) ->
                    image.add(new Image(id, formerId, it.table().image(), it.dates().image()))));
    return image;
  }

  void put(CatalogRecord.KeysInherited some) {
    Former former =
        tables
            .computeIfAbsent(some.id(), _ -> new LinkedHashMap<>())
            .computeIfAbsent(some.formerId(), _ -> new Former(List.of(), List.of()));
    some.receipts().forEach(former::put);
    size += some.receipts().size();
  }

  Optional<Receipt> find(long id, String text) {
    for (Map.Entry<Long, Former> former : tablesOf(id).entrySet()) {
      Receipt receipt = former.getValue().table().find(Receipts.key(former.getKey(), text));
      if (receipt != null) {
        return Optional.of(receipt);
      }
    }
    return Optional.empty();
  }

  /** A writer's highest {@link WriterWindows floor} in the collection's former catalogs. */
  long floorOf(long id, String writer) {
    long floor = 0;
    for (Former former : tablesOf(id).values()) {
      Receipt receipt = former.table().find(WriterWindows.floorKey(writer));
      floor = Math.max(floor, receipt == null ? 0 : receipt.change());
    }
    return floor;
  }

  /** The latest comes first: a key that one restore lost may have been saved again after it. */
  private Map<Long, Former> tablesOf(long id) {
    return tables.getOrDefault(id, Map.of());
  }

  /** When the epoch of one of these receipts began. */
  long dateOf(Receipt found) {
    return tables.values().stream()
        .flatMap(own -> own.values().stream())
        .filter(it -> found.equals(it.table().find(found.key())))
        .mapToLong(it -> it.dates().dateOf(it.table().ageOf(found.key())))
        .max()
        .orElse(EpochDates.UNDATED);
  }

  void startEpoch() {
    size = 0;
    for (Map<Long, Former> own : tables.values()) {
      own.values().forEach(Former::startEpoch);
      own.values().removeIf(it -> it.table().size() == 0);
      size += own.values().stream().mapToLong(it -> it.table().size()).sum();
    }
    tables.values().removeIf(Map::isEmpty);
  }

  long size() {
    return size;
  }

  /**
   * What a collection of {@code source} takes along when it is restored, the latest first.
   *
   * @param takenAtMs the time of day at which the image was taken
   */
  public static List<Legacy> of(
      CatalogImage source, CollectionState state, long takenAtMs, long nowMs, long epochMs) {
    var receipts = new Receipts(source.receipts());
    long id = state.spec().id();
    int since = Math.clamp((nowMs - takenAtMs) / epochMs, 0, Receipts.KEPT_EPOCHS);

    var own = new Former(receipts.allInTable(), receipts.dates());
    return Stream.concat(
            Stream.of(Map.entry(id, own)), receipts.inherited().tablesOf(id).entrySet().stream())
        .map(
            each -> {
              Former from = each.getValue();
              // Below feature level 2 no epoch had a date.
              IntToLongFunction dateOf =
                  age ->
                      from.dates().dateOf(age) == EpochDates.UNDATED
                          ? takenAtMs - (age + 1) * epochMs
                          : from.dates().dateOf(age);
              return new Legacy(
                  each.getKey(), () -> possiblyOf(state, from.table(), since, dateOf));
            })
        .toList();
  }

  /** A switch's receipts have its family as their digest, and a writer's floor has none. */
  private static Stream<AgedReceipt> possiblyOf(
      CollectionState state, ReceiptTable table, int since, IntToLongFunction dateOf) {
    long ofSwitches = Receipts.family(state.spec().name());
    long last = state.counters().change();
    return table
        .recent(digest -> digest != FileReceipts.DIGEST)
        .filter(it -> it.age() + since <= Receipts.RECENT_EPOCHS)
        .filter(it -> it.change() <= last || it.digest() == ofSwitches || it.digest() == 0)
        .map(
            it ->
                new AgedReceipt(
                    it.key(),
                    it.digest(),
                    it.change(),
                    it.age() + since,
                    dateOf.applyAsLong(it.age())));
  }
}
