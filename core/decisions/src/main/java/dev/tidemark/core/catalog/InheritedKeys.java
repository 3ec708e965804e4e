package dev.tidemark.core.catalog;

import dev.tidemark.core.protocol.AgedReceipt;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The keys that collections had under their former ids, before each was restored by itself. The
 * retry of a write would otherwise be saved again, over later ones ({@code MovedNameTest}).
 *
 * <p>A receipt's key is a hash of an id and a text, so it can be neither traced to its collection
 * nor computed for another id. A restore therefore takes all its source's recent receipts that can
 * be the collection's. They are kept apart, since other collections here may have the ids that
 * others had there, and they expire when they would have.
 */
public final class InheritedKeys {
  /** The receipts of the catalog in which collection {@code id} had {@code formerId}. */
  public record Image(long id, long formerId, List<ReceiptBucket.Image> table) {}

  /** Those of them that a restore takes along. */
  public record Legacy(long formerId, Supplier<Stream<AgedReceipt>> receipts) {}

  /** By a collection's id, and then by its former one. */
  private final Map<Long, Map<Long, ReceiptTable>> tables = new LinkedHashMap<>();

  private long size;

  InheritedKeys(List<Image> image) {
    for (Image each : image) {
      var table = new ReceiptTable(each.table());
      tables.computeIfAbsent(each.id(), _ -> new LinkedHashMap<>()).put(each.formerId(), table);
      size += table.size();
    }
  }

  List<Image> image() {
    var image = new ArrayList<Image>();
    tables.forEach(
        (id, own) ->
            own.forEach((former, table) -> image.add(new Image(id, former, table.image()))));
    return image;
  }

  void put(CatalogRecord.KeysInherited some) {
    ReceiptTable table =
        tables
            .computeIfAbsent(some.id(), _ -> new LinkedHashMap<>())
            .computeIfAbsent(some.formerId(), _ -> new ReceiptTable(List.of()));
    some.receipts().forEach(table::put);
    size += some.receipts().size();
  }

  Optional<Receipt> find(long id, String text) {
    for (Map.Entry<Long, ReceiptTable> former : tablesOf(id).entrySet()) {
      Receipt receipt = former.getValue().find(Receipts.key(former.getKey(), text));
      if (receipt != null) {
        return Optional.of(receipt);
      }
    }
    return Optional.empty();
  }

  /** A writer's highest {@link WriterWindows floor} in the collection's former catalogs. */
  long floorOf(long id, String writer) {
    long floor = 0;
    for (ReceiptTable table : tablesOf(id).values()) {
      Receipt receipt = table.find(WriterWindows.floorKey(writer));
      floor = Math.max(floor, receipt == null ? 0 : receipt.change());
    }
    return floor;
  }

  /** The latest comes first: a key that one restore lost may have been saved again after it. */
  private Map<Long, ReceiptTable> tablesOf(long id) {
    return tables.getOrDefault(id, Map.of());
  }

  Stream<ReceiptTable> tables() {
    return tables.values().stream().flatMap(own -> own.values().stream());
  }

  void startEpoch() {
    size = 0;
    for (Map<Long, ReceiptTable> own : tables.values()) {
      own.values().forEach(ReceiptTable::startEpoch);
      own.values().removeIf(table -> table.size() == 0);
      size += own.values().stream().mapToLong(ReceiptTable::size).sum();
    }
    tables.values().removeIf(Map::isEmpty);
  }

  long size() {
    return size;
  }

  /**
   * What a collection of {@code source} takes along when it is restored, the latest first.
   *
   * @param epochsSince how many upload epochs' time has passed since the image was taken
   */
  public static List<Legacy> of(
      CatalogImage source, CollectionState state, long epochsSince, long epochMs) {
    var receipts = new Receipts(source.receipts());
    long id = state.spec().id();

    int since = Math.clamp(epochsSince, 0, Receipts.KEPT_EPOCHS);
    // One that an outage has kept past a retry's time would pass for young in its new catalog.
    IntPredicate isRecent =
        age ->
            age + since <= Receipts.RECENT_EPOCHS
                && receipts.dates().withOutages(age, epochMs) <= Math.max(age, Catalog.OPEN_EPOCHS);
    return Stream.concat(
            Stream.of(Map.entry(id, receipts.allInTable())),
            receipts.inherited().tablesOf(id).entrySet().stream())
        .map(
            each ->
                new Legacy(
                    each.getKey(), () -> possiblyOf(state, each.getValue(), since, isRecent)))
        .toList();
  }

  /** A switch's receipts have its family as their digest, and a writer's floor has none. */
  private static Stream<AgedReceipt> possiblyOf(
      CollectionState state, ReceiptTable table, int since, IntPredicate isRecent) {
    long ofSwitches = Receipts.family(state.spec().name());
    long last = state.counters().change();
    return table
        .recent(digest -> digest != CallRules.OF_FILE)
        .filter(it -> isRecent.test(it.age()))
        .filter(it -> it.change() <= last || it.digest() == ofSwitches || it.digest() == 0)
        .map(it -> new AgedReceipt(it.key(), it.digest(), it.change(), it.age() + since));
  }
}
