package dev.tidemark.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tidemark.coordinator.backup.Backup;
import dev.tidemark.coordinator.backup.BackupLocation;
import dev.tidemark.coordinator.backup.LiveCatalog;
import dev.tidemark.coordinator.backup.Manifest;
import dev.tidemark.coordinator.backup.Recovery;
import dev.tidemark.coordinator.disk.Format;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.calls.CallRules;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.Counters;
import dev.tidemark.core.catalog.collection.Waiting;
import dev.tidemark.core.catalog.history.Breaks;
import dev.tidemark.core.catalog.history.Restore;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Coordinators;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.StoredObject;
import dev.tidemark.store.ObjectStore;
import dev.tidemark.store.StoreId;
import dev.tidemark.wire.ArchiveEnd;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackupTest {
  private static final long NOON = 1_800_000_000_000L;

  /** A write, and a setting that came right after it. */
  private record Sealed(String collection, Call.Write write, Call.Guarded<?> setting, long change) {
    boolean isIn(Catalog catalog) {
      return catalog.collection(collection).orElseThrow().counters().seal() >= change;
    }

    boolean writeIsKnownTo(Catalog catalog) {
      CollectionSpec spec = catalog.collection(collection).orElseThrow().spec();
      return CallRules.earlier(catalog, spec, write).isPresent();
    }

    boolean settingIsKnownTo(Catalog catalog) {
      var repeat = new Call.Guarded<>(setting.call(), setting.key(), catalog.token());
      return CallRules.isRepeat(catalog, repeat);
    }
  }

  @TempDir Path dir;
  private final List<Sealed> seals = new ArrayList<>();
  private final AtomicInteger images = new AtomicInteger();
  private final AtomicInteger copied = new AtomicInteger();
  private Shop shop;
  private Path backup;

  @BeforeEach
  void fill() throws IOException {
    backup = dir.resolve("backup");
    shop = cluster("store");
    for (String name : List.of("busy", "quiet")) {
      shop.create(name);
      shop.seal(name);
      shop.seal(name);
      shop.promote(name);
    }
  }

  private Shop cluster(String store) throws IOException {
    return new Shop(ObjectStore.open(dir.resolve(store).toString())).markStore();
  }

  private Manifest take(LiveCatalog catalog) throws IOException {
    return take(catalog, shop.store);
  }

  private Manifest take(LiveCatalog catalog, ObjectStore store) throws IOException {
    copied.set(0);
    return Backup.take(
        catalog, store, BackupLocation.of(backup), NOON, _ -> copied.incrementAndGet());
  }

  private Shop restore(Shop into, long nowMs) throws IOException {
    copied.set(0);
    Manifest manifest =
        new Recovery(
                into,
                into.store,
                BackupLocation.of(backup),
                () -> nowMs,
                _ -> copied.incrementAndGet())
            .copy();
    for (StoredObject object : manifest.objects()) {
      assertThat(into.store.read(object)).hasSize((int) object.length());
    }
    return into;
  }

  @Test
  void keepsCurrentAndEverySavedSeal() throws IOException {
    shop.seal("busy");
    shop.chooseNext("busy");
    shop.saveCompaction("busy");
    shop.seal("busy");
    take(shop);

    CollectionState restored = restore(cluster("new"), NOON).state("busy");
    assertThat(restored.current().pieces()).isEqualTo(shop.state("busy").current().pieces());
    assertThat(restored.waiting()).extracting(Waiting::number).containsExactly(3L, 5L);
  }

  private void writeAndSet(String name) throws IOException {
    CollectionSpec spec = shop.state(name).spec();
    var write = new Call.Write("write-" + seals.size(), 1, null);
    var seal = new Change.Seal(List.of(shop.upload(name)));
    shop.apply(CallRules.saved(spec, Call.Submit.of(spec, List.of(write), seal, false)));
    var setting =
        new Call.Guarded<>(
            new Call.SetCopies(name, 2), "set-" + seals.size(), shop.catalog.token());
    shop.apply(CallRules.receipt(shop.catalog, setting));
    seals.add(new Sealed(name, write, setting, shop.state(name).counters().seal()));
  }

  /** After each of its first images, both collections get a seal, and one is compacted. */
  private LiveCatalog busyFor(int rounds) {
    return busyFor(rounds, () -> {}, _ -> {});
  }

  private LiveCatalog busyFor(
      int rounds, Runnable beforeCompaction, Consumer<List<String>> onHold) {
    return new LiveCatalog() {
      @Override
      public CatalogImage image() {
        CatalogImage image = shop.image();
        try {
          if (images.incrementAndGet() <= rounds) {
            writeAndSet("busy");
            writeAndSet("quiet");
            beforeCompaction.run();
            shop.compact("busy");
          }
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
        return image;
      }

      @Override
      public Coordinators coordinators() {
        return shop.coordinators();
      }

      @Override
      public void hold(Call.HoldFiles files) {
        onHold.accept(files.files());
      }

      @Override
      public List<ArchiveEnd> archiveEnds() {
        return List.of();
      }

      @Override
      public boolean findsNotesOf(long group) {
        throw new AssertionError();
      }

      @Override
      public void restore(CatalogImage image, long base, Source source) {
        throw new AssertionError();
      }
    };
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 20})
  void aKeyCountsAfterARestoreExactlyIfTheBackupHasWhatItsCallDid(int rounds) throws IOException {
    writeAndSet("quiet");
    take(busyFor(rounds));
    Catalog restored = restore(cluster("new"), NOON).catalog;

    assertThat(seals).filteredOn(seal -> seal.isIn(restored)).hasSize(1 + rounds);
    assertThat(seals)
        .hasSize(1 + 2 * rounds)
        .allMatch(seal -> seal.writeIsKnownTo(restored) == seal.isIn(restored))
        .allMatch(seal -> seal.settingIsKnownTo(restored) == seal.isIn(restored));
  }

  @Test
  void aCollectionThatIsCompactedUnderItAgainAndAgainIsTakenAlone() throws IOException {
    Manifest manifest = take(busyFor(20));

    assertThat(images).hasValue(21);
    assertThat(copied).hasValue(manifest.objects().size());
    assertThat(restore(cluster("new"), NOON).state("busy").current().pieces())
        .isEqualTo(shop.state("busy").current().pieces());
  }

  /** A file that is held is given back, as if the hold had come before its deletion. */
  @Test
  void oneThatIsAlwaysCompactedFasterThanItIsCopiedHasItsFilesHeld() throws IOException {
    var holds = new ArrayList<List<String>>();
    Runnable remember =
        () -> shop.state("busy").files().forEach(file -> link(file, "store", "deleted"));
    Consumer<List<String>> giveBack =
        files -> {
          holds.add(files);
          files.forEach(file -> link(file, "deleted", "store"));
        };
    take(busyFor(Integer.MAX_VALUE, remember, giveBack));

    assertThat(holds)
        .extracting(List::size)
        .as("the files of busy, and then none")
        .containsExactly(2, 0);
    assertThat(restore(cluster("new"), NOON).state("busy").current().pieces()).hasSize(2);
  }

  private void link(String file, String from, String to) {
    Path link = dir.resolve(to).resolve(file);
    try {
      if (!Files.exists(link)) {
        Files.createDirectories(link.getParent());
        Files.createLink(link, dir.resolve(from).resolve(file));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  void aSecondBackupCopiesWhatIsNewAndDeletesWhatIsNot() throws IOException {
    take(shop);
    shop.compact("busy");
    Manifest second = take(shop);
    assertThat(copied).hasValue(2);
    assertThat(objectFiles()).hasSameSizeAs(second.objects());
  }

  @Test
  void aBackupOfOneCollectionNeverPassesForOneOfAllAndOutlivesItsDrop() throws IOException {
    var one = BackupLocation.of(dir.resolve("one"));
    assertThat(Backup.take(shop, shop.store, one, "quiet", NOON, _ -> {}).objects()).hasSize(4);
    take(shop);
    Shop fresh = cluster("new");

    assertThatThrownBy(
            () -> Backup.take(shop, shop.store, BackupLocation.of(backup), "quiet", NOON, _ -> {}))
        .hasMessageContaining("would erase");
    assertThatThrownBy(() -> new Recovery(fresh, fresh.store, one, () -> NOON, _ -> {}).copy())
        .hasMessageContaining("--collection quiet");
    shop.apply(new CatalogRecord.Dropped("quiet"));
    assertThatThrownBy(() -> Backup.take(shop, shop.store, one, "quiet", NOON, _ -> {}))
        .hasMessageContaining("no collection quiet");
    assertThat(one.manifest().objects()).hasSize(4);
  }

  @Test
  void aLostObjectFailsTheBackupAndLeavesTheLastOneWhole() throws IOException {
    take(shop);
    shop.compact("busy");
    shop.store.delete(shop.state("busy").files());
    assertThatIOException()
        .isThrownBy(() -> take(shop))
        .withMessageContaining("of collection busy is missing");
    assertThat(restore(cluster("new"), NOON).state("busy").current().pieces()).hasSize(2);
  }

  @Test
  void numbersRiseAboveAllThatWereIssuedAfterTheBackup() throws IOException {
    take(shop);
    Shop before = shop;
    for (int restore = 1; restore <= 2; restore++) {
      before.apply(new CatalogRecord.TermStarted(), new CatalogRecord.EpochStarted());
      before.create("later");
      before.seal("busy");
      before.promote("busy");

      Shop after = restore(cluster("new" + restore), NOON + restore);
      after.create("later");
      after.seal("busy");
      assertThat(after.catalog.term()).isGreaterThan(before.catalog.term());
      assertThat(after.catalog.uploadFloor()).isGreaterThan(before.catalog.uploadEpoch());
      assertThat(after.state("later").spec().id()).isGreaterThan(before.state("later").spec().id());
      for (String name : List.of("busy", "later")) {
        Counters issued = before.state(name).counters();
        assertThat(after.state(name).current().number()).isGreaterThan(issued.version());
        assertThat(after.state(name).counters().change()).isGreaterThan(issued.change());
      }
      after.apply(new CatalogRecord.Dropped("later"));
      before = after;
    }
  }

  @Test
  void onlyItsOwnClusterOrOneRestoredFromItMayReplaceIt() throws IOException {
    Manifest taken = take(shop);
    Shop empty = cluster("empty");
    Shop lookAlike = cluster("alike");
    lookAlike.create("busy");
    for (Shop other : List.of(empty, lookAlike)) {
      assertThatThrownBy(() -> take(other)).hasMessageContaining("backup of another cluster");
    }

    Shop restored = restore(cluster("new"), NOON);
    assertThat(restored.state("busy").current().pieces()).hasSize(2);
    assertThat(take(restored, restored.store).objects()).isEqualTo(taken.objects());
    assertThatThrownBy(() -> take(shop)).hasMessageContaining("backup of another cluster");
  }

  @Test
  void aBackupThatNamesNoClusterIsReplacedOnlyByAClusterRestoredFromIt() throws IOException {
    var ofFormatOne = new Manifest(take(shop).catalog(), NOON, null, List.of());
    Files.write(backup.resolve("manifest"), Format.pack(ofFormatOne));
    Shop lookAlike = cluster("alike");
    lookAlike.create("busy");
    for (Shop other : List.of(lookAlike, shop)) {
      assertThatThrownBy(() -> take(other)).hasMessageContaining("backup of another cluster");
    }

    Shop restored = restore(cluster("new"), NOON);
    assertThat(take(restored, restored.store).cluster()).isEqualTo(restored.group());
  }

  @Test
  void aClusterRestoredFromAnyOtherBackupMayNotReplaceIt() throws IOException {
    Shop staging = cluster("staging");
    staging.create("busy");
    Backup.take(staging, staging.store, BackupLocation.of(dir.resolve("stranger")), NOON, _ -> {});
    Backup.take(shop, shop.store, BackupLocation.of(dir.resolve("older")), NOON, _ -> {});
    shop.seal("busy");
    take(shop);

    for (String from : List.of("stranger", "older")) {
      Shop other = cluster("from-" + from);
      new Recovery(
              other, other.store, BackupLocation.of(dir.resolve(from)), () -> NOON + 1, _ -> {})
          .copy();
      assertThatThrownBy(() -> take(other)).as(from).hasMessageContaining("would erase");
    }
  }

  @Test
  void aClusterThatHasLostWhatItsBackupHoldsMayNotReplaceIt() throws IOException {
    CatalogImage oldDisk = shop.image();
    shop.seal("busy");
    take(shop);
    CatalogImage wholeDisk = shop.image();

    shop.catalog = Breaks.forced(oldDisk, Restore.base(NOON + 1));
    shop.seal("quiet");
    shop.seal("quiet");
    assertThatThrownBy(() -> take(shop)).hasMessageContaining("would erase");

    shop.catalog = Breaks.forced(wholeDisk, Restore.base(NOON + 1));
    take(shop);
    assertThat(take(shop).catalog().position()).isEqualTo(shop.catalog.position());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 15, 16, 40})
  void aGroupThatRestartedOnOlderDisksMayNotReplaceItsBackup(int laterRestarts) throws IOException {
    CatalogImage oldDisk = shop.image();
    shop.seal("busy");
    take(shop);
    CatalogImage wholeDisk = shop.image();

    restartOn(oldDisk);
    shop.seal("quiet");
    shop.seal("quiet");
    for (int restart = 0; restart < laterRestarts; restart++) {
      restartOn(shop.image());
    }
    assertThatThrownBy(() -> take(shop)).hasMessageContaining("would erase");

    restartOn(wholeDisk);
    take(shop);
    for (int restart = 0; restart < laterRestarts; restart++) {
      restartOn(shop.image());
      if (restart % 15 == 14) {
        take(shop);
      }
    }
    assertThat(take(shop).catalog().position()).isEqualTo(shop.catalog.position());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReturnToLongerDisksMayNotReplaceTheBackupOfOthers(boolean forced) throws IOException {
    CatalogImage oldDisk = shop.image();
    for (int write = 0; write < 5; write++) {
      shop.seal("quiet");
    }
    CatalogImage rightDisk = shop.image();
    if (forced) {
      shop.catalog = Breaks.forced(oldDisk, Restore.base(NOON));
    } else {
      restartOn(oldDisk);
    }
    shop.seal("busy");
    assertThat(take(shop).catalog().position()).isLessThan(rightDisk.position());

    restartOn(rightDisk);
    assertThatThrownBy(() -> take(shop)).hasMessageContaining("would erase");
  }

  @Test
  void aStrangerAtTheCoordinatorsAddressIsNotBackedUpThoughItNeedsNoFile() throws IOException {
    for (Shop stranger : List.of(new Shop(shop.store), cluster("strangers-store"))) {
      stranger.create("other");
      assertThatThrownBy(() -> take(stranger)).hasMessageContaining("different clusters");
    }
  }

  private void restartOn(CatalogImage disk) {
    shop.catalog = new Catalog(disk);
    assertThat(shop.catalog.apply(Breaks.skip(disk, NOON + 1))).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void objectsThatStartAtOneByteAreBothRestored(boolean headerFirst) throws IOException {
    Content upload = shop.upload("quiet");
    StoredObject rows = upload.rows();
    var start = ByteBuffer.wrap(shop.store.read(rows), 0, 4);
    var header = new StoredObject(rows.file(), 0, 4, StoredObject.checksum(start));
    for (StoredObject object : headerFirst ? List.of(header, rows) : List.of(rows, header)) {
      shop.save(
          "quiet",
          new Change.Seal(List.of(new Content(upload.shards(), 3, 1, object, upload.indexes()))));
      take(shop);
    }
    Shop restored = restore(cluster("new"), NOON);
    assertThat(restored.store.read(header)).isEqualTo(shop.store.read(header));
    assertThat(restored.store.read(rows)).isEqualTo(shop.store.read(rows));
  }

  @Test
  void aRestoreIntoAnyStoreButTheClustersWritesNothingAndCanBeRunAgain() throws IOException {
    take(shop);
    Shop fresh = cluster("new");
    try (ObjectStore mistyped = ObjectStore.open(dir.resolve("mistyped").toString())) {
      assertThatThrownBy(
              () ->
                  new Recovery(fresh, mistyped, BackupLocation.of(backup), () -> NOON, _ -> {})
                      .copy())
          .hasMessageContaining("not the new cluster's store");
      assertThat(mistyped.list(null, 10).files()).isEmpty();
      assertThatThrownBy(() -> restore(new Shop(mistyped), NOON))
          .hasMessageContaining("Start a worker");
    }
    assertThat(restore(fresh, NOON).catalog.collections()).hasSize(2);
  }

  @Test
  void refusesAStoreThatAnotherClusterHasClaimed() throws IOException {
    take(shop);
    Shop fresh = cluster("store");
    shop.store.claim(fresh.group() + 1);
    assertThatThrownBy(() -> restore(fresh, NOON)).hasMessageContaining("another cluster has used");
    assertThat(fresh.catalog.collections()).isEmpty();
  }

  @Test
  void refusesWhatWouldLoseOrMixUpData() throws IOException {
    assertThatIOException()
        .isThrownBy(() -> Backup.take(shop, shop.store, BackupLocation.of(dir), NOON, _ -> {}))
        .withMessageContaining("neither empty nor");
    assertThatIOException()
        .isThrownBy(() -> restore(cluster("new"), NOON))
        .withMessageContaining("no finished backup");
    take(shop);
    assertThatThrownBy(() -> restore(shop, NOON)).hasMessageContaining("needs a new one");
    assertThatThrownBy(() -> restore(cluster("new"), NOON - 1)).hasMessageContaining("clock");

    Files.writeString(objectFiles().getFirst(), "rows 9999");
    Shop fresh = cluster("newer");
    assertThatIOException().isThrownBy(() -> restore(fresh, NOON)).withMessageContaining("damaged");
    assertThat(fresh.catalog.collections()).isEmpty();
  }

  private List<Path> objectFiles() throws IOException {
    try (Stream<Path> paths = Files.walk(backup.resolve("objects"))) {
      return paths.filter(Files::isRegularFile).toList();
    }
  }

  @Test
  void thePlaceThatANewClustersStoreWasMovedFromIsRefused() throws IOException {
    take(shop);
    Shop fresh = cluster("moved");
    try (ObjectStore left = ObjectStore.open(dir.resolve("left").toString())) {
      left.mark(new StoreId(fresh.group(), 1));

      assertThat(
              catchThrowable(
                  () ->
                      new Recovery(fresh, left, BackupLocation.of(backup), () -> NOON, _ -> {})
                          .copy()))
          .as("a restore into the place that was left")
          .hasMessageContaining("a copy of the new cluster's store");
    }
    assertThat(restore(fresh, NOON).state("busy").current().pieces()).isNotEmpty();
  }
}
