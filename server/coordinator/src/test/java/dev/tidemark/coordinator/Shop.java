package dev.tidemark.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.coordinator.backup.LiveCatalog;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.RecordBatch;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.Waiting;
import dev.tidemark.core.catalog.history.Restore;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Coordinators;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.FileName;
import dev.tidemark.model.Index;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.Version;
import dev.tidemark.store.LeaseNote;
import dev.tidemark.store.ObjectStore;
import dev.tidemark.store.Payload;
import dev.tidemark.store.StoreId;
import dev.tidemark.store.Tenancy;
import dev.tidemark.wire.ArchiveEnd;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** A catalog and its store, which a test changes as a planner and a worker would. */
final class Shop implements LiveCatalog {
  static final IndexSettings STANDARD = new IndexSettings.Text("standard");
  private static final ShardSet SHARDS = ShardSet.all(2);

  final List<RecordBatch> batches = new ArrayList<>();
  final ObjectStore store;

  private final long group = new Random().nextLong();
  Catalog catalog = new Catalog();
  private int files;

  Shop(ObjectStore store) {
    this.store = store;
  }

  void apply(CatalogRecord... records) {
    batches.add(new RecordBatch(catalog.position(), List.of(records)));
    catalog.apply(batches.getLast());
  }

  /** As its first worker would. */
  Shop markStore() throws IOException {
    store.mark(new StoreId(group, 1));
    store.tenancy().addAddresses(group, coordinators().addresses());
    apply(new CatalogRecord.StoreMarked(1));
    return this;
  }

  /** As a leader of a finalized cluster would. */
  Shop recordLease(Duration length) throws IOException {
    store
        .tenancy()
        .exchangeNotes(group, List.of(new LeaseNote("c1", length).text(), Tenancy.ADD_ONLY));
    return this;
  }

  CollectionState state(String name) {
    return catalog.collection(name).orElseThrow();
  }

  void create(String name) {
    List<Field> fields = List.of(Field.of("title", FieldType.TEXT));
    apply(
        new CatalogRecord.Created(
            new CollectionSpec(name, 0, 2, 1, fields, Map.of("title", STANDARD))));
  }

  /** Uploads one file that holds rows, some unused bytes, and an index. */
  Content upload(String name) throws IOException {
    String file = new FileName(state(name).spec().id(), catalog.uploadEpoch(), "f" + ++files) + "";
    byte[] bytes = "rows %04d ... index %04d".formatted(files, files).getBytes(UTF_8);
    store.put(file, Payload.of(bytes));
    var rows = new StoredObject(file, 0, 9, StoredObject.checksum(ByteBuffer.wrap(bytes, 0, 9)));
    var index =
        new StoredObject(file, 14, 10, StoredObject.checksum(ByteBuffer.wrap(bytes, 14, 10)));
    return new Content(SHARDS, 3, 1, rows, List.of(new Index("title", STANDARD, index)));
  }

  void save(String name, Change change) {
    apply(new CatalogRecord.Saved(name, change, List.of((long) files), 7, List.of()));
  }

  void seal(String name) throws IOException {
    save(name, new Change.Seal(List.of(upload(name))));
  }

  void chooseNext(String name) {
    apply(
        new CatalogRecord.NextChosen(
            name, state(name).waiting().stream().map(Waiting::number).toList()));
  }

  void promote(String name) {
    chooseNext(name);
    apply(new CatalogRecord.Promoted(name));
  }

  void saveCompaction(String name) throws IOException {
    List<Change.Input> inputs =
        state(name).current().pieces().stream()
            .map(piece -> new Change.Input(piece.id(), piece.shards()))
            .toList();
    save(name, new Change.Compact(inputs, List.of(upload(name)), false));
  }

  /** Compacts all of current, and deletes the inputs. */
  void compact(String name) throws IOException {
    var unused = new HashSet<>(state(name).files());
    saveCompaction(name);
    promote(name);
    apply(
        new CatalogRecord.Retired(
            name, state(name).superseded().stream().map(Version::number).toList()));
    unused.removeAll(state(name).files());
    store.delete(unused);
  }

  @Override
  public CatalogImage image() {
    return catalog.image();
  }

  long group() {
    return group;
  }

  @Override
  public Coordinators coordinators() {
    return new Coordinators(group, List.of("c1:7100"));
  }

  @Override
  public void hold(Call.HoldFiles files) {}

  @Override
  public List<ArchiveEnd> archiveEnds() {
    return List.of();
  }

  @Override
  public boolean findsNotesOf(long other) {
    try {
      return !store.tenancy().exchangeNotes(other, List.of()).isEmpty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void restore(CatalogImage backup, long base, Source source) {
    catalog = new Catalog(Restore.into(catalog.image(), backup, base));
  }
}
