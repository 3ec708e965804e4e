package dev.tidemark.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatNoException;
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
import dev.tidemark.core.catalog.Provenance;
import dev.tidemark.core.catalog.calls.CallRules;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.Counters;
import dev.tidemark.core.catalog.collection.Waiting;
import dev.tidemark.core.catalog.history.Breaks;
import dev.tidemark.core.catalog.history.Restore;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.CellId;
import dev.tidemark.core.protocol.Cells;
import dev.tidemark.core.protocol.Coordinators;
import dev.tidemark.core.protocol.Lineage;
import dev.tidemark.known.KnownBug;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.FeatureLevels;
import dev.tidemark.model.StoredObject;
import dev.tidemark.store.ObjectStore;
import dev.tidemark.store.StoreId;
import dev.tidemark.store.Tenancy;
import dev.tidemark.store.Volume;
import dev.tidemark.wire.ArchiveEnd;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackupTest {
  private static final long NOON = 1_800_000_000_000L;
  private static final Cells ALONE = new Cells(CellId.FIRST, 0, List.of());
  private static final Cells.Member EAST = cell("east", 7, 0);
  private static final Cells.Member WEST = cell("west", 8, 0);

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
        Recovery.restore(
            into,
            into.store,
            BackupLocation.of(backup),
            false,
            () -> nowMs,
            _ -> copied.incrementAndGet());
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
      public boolean isStopped(Coordinators other) {
        throw new AssertionError();
      }

      @Override
      public boolean answers(Coordinators other) {
        throw new AssertionError();
      }

      @Override
      public Optional<Cells> tell(Coordinators cell, List<Long> oldFirstCells) {
        throw new AssertionError();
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
    assertThatThrownBy(() -> Recovery.restore(fresh, fresh.store, one, false, () -> NOON, _ -> {}))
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
  void intoTheOldStoreItCopiesOnlyWhatIsMissing() throws IOException {
    take(shop);
    shop.compact("busy");
    restore(cluster("store"), NOON);
    assertThat(copied).hasValue(4);

    shop.store.confineTo(() -> new StoreId(shop.group(), 1));
    assertThatIOException()
        .as("the old cluster, should it wake")
        .isThrownBy(() -> shop.store.delete(shop.state("busy").files()));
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
      Recovery.restore(
          other, other.store, BackupLocation.of(dir.resolve(from)), false, () -> NOON + 1, _ -> {});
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
    assertThat(shop.catalog.apply(Breaks.skip(disk, NOON + 1), Catalog.FORMAT)).isTrue();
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
                  Recovery.restore(
                      fresh, mistyped, BackupLocation.of(backup), false, () -> NOON, _ -> {}))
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
    Shop fresh = cluster("new");
    assertThatIOException().isThrownBy(() -> restore(fresh, NOON)).withMessageContaining("damaged");
    assertThat(fresh.catalog.collections()).isEmpty();
  }

  private List<Path> objectFiles() throws IOException {
    try (Stream<Path> paths = Files.walk(backup.resolve("objects"))) {
      return paths.filter(Files::isRegularFile).toList();
    }
  }

  @Test
  void aStoreIsNotTakenFromAClusterThatMayRunThoughItsClaimIsGone() throws IOException {
    take(shop);
    Shop fresh = cluster("store");
    fresh.running.add(shop.coordinators());
    fresh.reachable.put(shop.coordinators(), ALONE);

    assertThatThrownBy(() -> restore(fresh, NOON)).hasMessageContaining("--assume-stopped");
    ThrowingCallable assuming =
        () ->
            Recovery.restore(
                fresh, fresh.store, BackupLocation.of(backup), true, () -> NOON, _ -> {});
    assertThatThrownBy(assuming).hasMessageContaining("still answers");
    assertKeepsItsStore(shop);

    fresh.reachable.clear();
    assertThatCode(assuming).doesNotThrowAnyException();
    assertThat(shop.store.tenancy().exchangeNotes(shop.group(), List.of()))
        .containsExactly(Tenancy.EVICTED);
  }

  private static void assertKeepsItsStore(Shop old) throws IOException {
    assertThat(old.store.hasMark(new StoreId(old.group(), 1))).isTrue();
    assertThat(old.store.tenancy().exchangeNotes(old.group(), List.of()))
        .containsExactly(Tenancy.MARKED);
  }

  /** A lone coordinator of 0.4.0 reads no note, and its workers no mark. */
  @Test
  void norFromOneOfAnEarlierReleaseWhichLeftOnlyItsFiles() throws IOException {
    take(shop);
    Files.move(dir.resolve("store/stores"), dir.resolve("marks"));
    Files.move(dir.resolve("store/addresses"), dir.resolve("addresses"));

    assertThatThrownBy(() -> restore(cluster("store"), NOON)).hasMessageContaining("not on record");
  }

  @Test
  void aDamagedBackupTakesNothingFromTheOldCluster() throws IOException {
    take(shop);
    shop.compact("busy");
    for (Path file : objectFiles()) {
      Files.delete(file);
    }

    assertThatIOException()
        .isThrownBy(() -> restore(cluster("store"), NOON))
        .withMessageContaining("damaged");
    assertKeepsItsStore(shop);
  }

  @Test
  void aBackupOnAFullDiskIsRestoredWithoutANote() throws IOException {
    take(shop);
    Volume disk = BackupLocation.of(backup).volume();
    InvocationHandler full =
        (_, method, arguments) ->
            switch (method.getName()) {
              case "put" -> throw new IOException("No space left on device");
              case "isFull" -> true;
              default -> method.invoke(disk, arguments);
            };
    var volume =
        (Volume)
            Proxy.newProxyInstance(
                Volume.class.getClassLoader(), new Class<?>[] {Volume.class}, full);
    Shop fresh = cluster("new");

    Recovery.restore(fresh, fresh.store, new BackupLocation(volume), false, () -> NOON, _ -> {});

    assertThat(fresh.catalog.collection("busy")).isPresent();
  }

  /** A file in the place of the notes' folder fails them as a full volume does. */
  @Test
  void aBackupThatFailsToTakeANoteTakesNothingAndFailsNoRestoreThatIsDone() throws IOException {
    take(shop);
    shop.compact("busy");
    Path notes = Files.createFile(backup.resolve("restores"));
    Shop fresh = cluster("store");
    assertThatIOException().isThrownBy(() -> restore(fresh, NOON));
    assertKeepsItsStore(shop);

    Files.delete(notes);
    LongConsumer fillTheVolume =
        _ -> {
          synchronized (notes) {
            if (notes.toFile().isDirectory()) {
              assertThatNoException().isThrownBy(() -> Files.move(notes, dir.resolve("moved")));
              assertThatNoException().isThrownBy(() -> Files.createFile(notes));
            }
          }
        };
    Recovery.restore(
        fresh, fresh.store, BackupLocation.of(backup), false, () -> NOON, fillTheVolume);
    assertThat(notes).isRegularFile();
    assertThat(fresh.catalog.collections()).hasSize(2);
  }

  @Test
  void aCopyOfARunningClusterTakesNothingFromItButAFirstCellsPlaceIsKept() throws IOException {
    take(shop);
    Shop copy = cluster("copy");
    copy.running.add(shop.coordinators());
    copy.reachable.put(shop.coordinators(), ALONE);
    assertThat(restore(copy, NOON).store.tenancy().exchangeNotes(shop.group(), List.of()))
        .isEmpty();

    addACell();
    take(shop);
    Shop heir = cluster("heir");
    heir.running.add(shop.coordinators());
    assertThatThrownBy(() -> restore(heir, NOON + 1)).hasMessageContaining("the old first cell");
    heir.running.clear();
    heir.reachable.put(EAST.coordinators(), listOf(EAST));
    restore(heir, NOON + 1);

    Shop third = cluster("third");
    third.running.add(heir.coordinators());
    assertThatThrownBy(() -> restore(third, NOON + 2)).hasMessageContaining("the old first cell");
  }

  @Test
  void norIsItTakenByABackupFromBeforeItHadOtherCells() throws IOException {
    take(shop);
    Shop heir = cluster("heir");
    heir.running.add(shop.coordinators());
    assertThatThrownBy(() -> restore(heir, NOON))
        .as("cut off")
        .hasMessageContaining("the backup's cluster is not known to be stopped");

    heir.reachable.put(shop.coordinators(), listOf(EAST));
    assertThatThrownBy(() -> restore(heir, NOON)).hasMessageContaining("the old first cell");
  }

  @Test
  @KnownBug(
      id = "CELL-8",
      fails = "a cell that the backup knows nothing of",
      limit = "backup.md#what-a-restore-replaces")
  void aStoppedClusterThatHasGainedACellSinceItsBackupCannotBeOpenedAgain() throws IOException {
    take(shop);
    Shop heir = cluster("heir");
    heir.reachable.put(EAST.coordinators(), listOf(EAST));

    assertThat(catchThrowable(() -> restore(heir, NOON)) != null || hasBeenTold(heir, EAST))
        .as("a cell that the backup knows nothing of")
        .isTrue();
  }

  @Test
  void aFirstCellIsRestoredOnlyOnceEveryOtherCellCanBeTold() throws IOException {
    addACell();
    take(shop);
    Shop heir = cluster("heir");
    assertThatThrownBy(() -> restore(heir, NOON)).hasMessageContaining("cell east cannot be told");

    heir.reachable.put(EAST.coordinators(), listOf(EAST, WEST));
    assertThatThrownBy(() -> restore(heir, NOON))
        .as("a cell that is newer than the backup")
        .hasMessageContaining("cell west cannot be told");
    assertThat(hasBeenTold(heir, EAST)).as("by a restore that was refused").isFalse();

    heir.reachable.put(WEST.coordinators(), listOf(EAST, WEST));
    restore(heir, NOON);
    assertThat(List.of(EAST, WEST)).allMatch(cell -> hasBeenTold(heir, cell));
  }

  @Test
  void aCellThatHasBeenRestoredSinceIsToldInThePlaceOfTheOldOne() throws IOException {
    shop.apply(new CatalogRecord.CellsSet(listOf(EAST, WEST)));
    take(shop);
    Shop heir = cluster("heir");
    Cells.Member restored = cell("west", 8, 100);
    heir.running.add(WEST.coordinators());
    heir.reachable.put(EAST.coordinators(), listOf(EAST, restored));
    heir.reachable.put(restored.coordinators(), listOf(EAST, restored));

    assertThat(hasBeenTold(restore(heir, NOON), restored)).isTrue();
  }

  @Test
  void soAreTheNewCoordinatorsOfALostCellOnceTheyHaveJoined() throws IOException {
    addACell();
    take(shop);
    Shop heir = cluster("heir");
    var fresh =
        new Cells.Member(
            cell("east", 9, 0).id(), List.of(), false, cell("new", 9, 0).coordinators());
    var joined = new Cells(CellId.FIRST, 1, List.of(fresh));
    heir.apply(new CatalogRecord.CellsSet(joined));
    heir.reachable.put(fresh.coordinators(), joined);
    heir.running.add(EAST.coordinators());
    assertThatThrownBy(() -> restore(heir, NOON)).hasMessageContaining("cell east cannot be told");

    heir.running.clear();
    assertThat(hasBeenTold(restore(heir, NOON), fresh)).isTrue();
  }

  @Test
  void theFirstCellThatTheOthersFollowMustBeStoppedThoughNoNoteNamesIt() throws IOException {
    addACell();
    take(shop);
    Shop heir = cluster("heir");
    var successor =
        new Cells.Member(CellId.FIRST, List.of(), false, new Coordinators(9, List.of("s1:7100")));
    heir.running.add(successor.coordinators());
    heir.reachable.put(EAST.coordinators(), new Cells(EAST.id(), 2, List.of(successor, EAST)));

    assertThatThrownBy(() -> restore(heir, NOON)).hasMessageContaining("s1:7100");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onTheOperatorsWordThoseInReachAreStillToldUnlessTheOldOneMayBeLive(boolean trial)
      throws IOException {
    addACell();
    take(shop);
    Shop heir = cluster("heir");
    heir.reachable.put(EAST.coordinators(), listOf(EAST, WEST));
    if (trial) {
      heir.running.add(shop.coordinators());
    }
    Recovery.restore(heir, heir.store, BackupLocation.of(backup), true, () -> NOON, _ -> {});

    assertThat(hasBeenTold(heir, EAST)).isEqualTo(!trial);
    assertThat(heir.catalog.directory().cells().orElseThrow().hasReplaced(shop.group()))
        .as("for the cells that join it")
        .isTrue();
  }

  @Test
  @KnownBug(
      id = "CELL-17",
      fails = "a cell that was out of reach",
      limit = "cells.md#backup-and-restore")
  void andSoAreThoseOutOfReach() throws IOException {
    addACell();
    take(shop);
    Shop heir = cluster("heir");
    Recovery.restore(heir, heir.store, BackupLocation.of(backup), true, () -> NOON, _ -> {});
    heir.reachable.put(EAST.coordinators(), listOf(EAST));

    assertThat(hasBeenTold(heir, EAST)).as("a cell that was out of reach").isTrue();
  }

  @Test
  void aTrialCopyTellsNobodyOfALiveFirstCellThatHasMovedSinceTheBackup() throws IOException {
    addACell();
    take(shop);
    Shop trial = cluster("trial");
    var moved = new Coordinators(shop.group(), List.of("moved:7100"));
    var first = new Cells.Member(CellId.FIRST, List.of(), false, moved);
    trial.running.add(moved);
    trial.reachable.put(EAST.coordinators(), new Cells(EAST.id(), 2, List.of(first, EAST)));
    Recovery.restore(trial, trial.store, BackupLocation.of(backup), true, () -> NOON, _ -> {});

    assertThat(hasBeenTold(trial, EAST)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCopyOfAFirstCellThatAnswersHasNotReplacedIt(boolean hasCells) throws IOException {
    if (hasCells) {
      addACell();
    }
    take(shop);
    Shop trial = trialCopy("trial", NOON);

    assertThat(trial.catalog.directory().cells().filter(it -> it.hasReplaced(shop.group())))
        .isEmpty();
    assertThat(trial.catalog.provenance().beside()).containsExactly(shop.group());
  }

  @Test
  void clientsMayFollowARestoreButNotACopyOfAClusterThatRuns() throws IOException {
    take(shop);
    Shop trial = trialCopy("trial", NOON);
    assertThat(trial.catalog.provenance().ancestor()).as("whose clients may follow").isZero();
    assertThat(restore(cluster("heir"), NOON + 1).catalog.provenance().ancestor())
        .isEqualTo(shop.group());

    backup = dir.resolve("backup of the copy");
    take(trial, trial.store);
    assertThat(restore(cluster("its heir"), NOON + 2).catalog.provenance().ancestor())
        .isEqualTo(trial.group());
  }

  @Test
  void theyMayFollowOnlyFromAClusterThatTheRestoreKnowsToBeGone() throws IOException {
    shop.apply(new CatalogRecord.LevelRaised(FeatureLevels.SECOND));
    take(shop);
    Shop heir = restore(cluster("heir"), NOON);
    Shop beside = cluster("beside the heir");
    beside.running.add(heir.coordinators());
    beside.reachable.put(heir.coordinators(), listOf());

    assertThat(restore(beside, NOON + 1).catalog.provenance().replaces())
        .containsExactly(shop.group());
    assertThat(restore(cluster("after both"), NOON + 2).catalog.provenance().replaces())
        .containsExactlyInAnyOrder(shop.group(), heir.group(), beside.group());

    backup = dir.resolve("backup of the heir");
    heir.apply(new CatalogRecord.LevelRaised(FeatureLevels.SECOND));
    take(heir, heir.store);
    assertThat(restore(cluster("its heir"), NOON + 3).catalog.provenance().replaces())
        .containsExactly(heir.group(), shop.group());
  }

  @Test
  void aRehearsalBesideTheFirstCellThatTheOthersFollowIsACopy() throws IOException {
    addACell();
    take(shop);
    Shop heir = cluster("heir");
    Shop rehearsal = cluster("rehearsal");
    rehearsal.apply(new CatalogRecord.LevelRaised(FeatureLevels.SECOND));
    rehearsal.running.add(heir.coordinators());
    rehearsal.reachable.put(heir.coordinators(), listOf(EAST));
    var first = new Cells.Member(CellId.FIRST, List.of(), false, heir.coordinators());
    rehearsal.reachable.put(EAST.coordinators(), new Cells(EAST.id(), 1, List.of(first, EAST)));
    Recovery.restore(
        rehearsal, rehearsal.store, BackupLocation.of(backup), true, () -> NOON, _ -> {});

    assertThat(rehearsal.catalog.provenance().ancestor()).isZero();
    assertThat(rehearsal.catalog.directory().cells().orElseThrow().lineage().copy()).isNotZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soIsOneBesideAnEarlierRestoreUnlessThatWasATrial(boolean wasATrial) throws IOException {
    addACell();
    take(shop);
    Shop earlier = cluster("earlier");
    Recovery.restore(earlier, earlier.store, BackupLocation.of(backup), true, () -> NOON, _ -> {});
    var lineage = new Lineage(List.of(), List.of(), List.of(), wasATrial ? 7 : 0);
    Shop later = cluster("later");
    later.running.add(earlier.coordinators());
    later.reachable.put(
        earlier.coordinators(),
        new Cells(CellId.FIRST, 1, listOf(EAST).all(), List.of(), List.of(), 0, lineage));
    Recovery.restore(later, later.store, BackupLocation.of(backup), true, () -> NOON + 1, _ -> {});

    assertThat(later.catalog.provenance().ancestor()).isEqualTo(wasATrial ? shop.group() : 0);
  }

  @Test
  void trialCopiesLeaveNothingInTheLiveCells() throws IOException {
    addACell();
    take(shop);
    trialCopy("monday", NOON);
    Shop trial = trialCopy("tuesday", NOON + 1);

    assertThat(trial.reachable.get(EAST.coordinators())).isEqualTo(listOf(EAST));
  }

  @Test
  void aTrialCopyThatRunsOnDoesNotKeepTheCellsFromHearingOfARealRestore() throws IOException {
    addACell();
    take(shop);
    Shop trial = trialCopy("trial", NOON);
    Shop heir = cluster("heir");
    heir.running.add(trial.coordinators());
    heir.reachable.put(EAST.coordinators(), listOf(EAST));
    Recovery.restore(heir, heir.store, BackupLocation.of(backup), true, () -> NOON + 1, _ -> {});

    assertThat(hasBeenTold(heir, EAST)).isTrue();
  }

  @Test
  void aClusterThatAnsweredAfterItsOwnRestoreHadFailedIsNoCopyOfItself() throws IOException {
    Shop standby = cluster("standby");
    var beside = Provenance.ofRestore(new Provenance.BackupId(1, 1, 1), List.of(standby.group()));
    shop.catalog = new Catalog(shop.image().with(beside));
    take(shop);

    assertThat(restore(standby, NOON).catalog.provenance().beside()).isEmpty();
  }

  private Shop trialCopy(String name, long nowMs) throws IOException {
    Shop trial = cluster(name);
    trial.running.add(shop.coordinators());
    trial.reachable.put(shop.coordinators(), listOf(EAST));
    trial.reachable.put(EAST.coordinators(), listOf(EAST));
    Recovery.restore(trial, trial.store, BackupLocation.of(backup), true, () -> nowMs, _ -> {});
    return trial;
  }

  private boolean hasBeenTold(Shop by, Cells.Member cell) {
    return by.tell(cell.coordinators(), List.of()).orElseThrow().hasReplaced(shop.group());
  }

  private static Cells.Member cell(String name, long origin, long generation) {
    var at = new Coordinators(origin + generation, List.of(name + generation + ":7100"));
    return new Cells.Member(new CellId(name, origin, generation), List.of(), false, at);
  }

  private Cells listOf(Cells.Member... later) {
    var first = new Cells.Member(CellId.FIRST, List.of(), false, shop.coordinators());
    return new Cells(CellId.FIRST, 1, Stream.concat(Stream.of(first), Stream.of(later)).toList());
  }

  private void addACell() {
    shop.apply(new CatalogRecord.CellsSet(listOf(EAST)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"backup", "store"})
  void aClockThatIsBehindAnEarlierRestoreIsFoundOutByWhatTheyShare(String shared)
      throws IOException {
    take(shop);
    long seen = restore(cluster("new"), NOON + 60_000).state("busy").current().number();
    if (shared.equals("store")) {
      useAnotherCopyOfTheBackup();
    }
    Shop second = cluster(shared.equals("store") ? "new" : "newer");

    assertThatThrownBy(() -> restore(second, NOON + 1))
        .hasMessageContaining("behind an earlier restore that the " + shared + " notes");
    assertThat(restore(second, NOON + 60_001).state("busy").current().number()).isGreaterThan(seen);
  }

  @Test
  void orByTheListOfACellThatHasSeenIt() throws IOException {
    addACell();
    take(shop);
    Shop heir = cluster("heir");
    heir.reachable.put(
        EAST.coordinators(), new Cells(EAST.id(), Restore.base(NOON + 60_000), listOf(EAST).all()));

    assertThatThrownBy(() -> restore(heir, NOON + 1))
        .hasMessageContaining("that the other cells have seen");
  }

  private void useAnotherCopyOfTheBackup() throws IOException {
    backup = dir.resolve("copy");
    take(shop);
  }

  @Test
  @KnownBug(
      id = "STORE-7",
      fails = "the second restore's version",
      limit = "backup.md#after-a-restore")
  void numbersRiseEvenIfEveryClockIsBehindAnEarlierRestoreThatLeftNoTrace() throws IOException {
    take(shop);
    long seen = restore(cluster("new"), NOON + 60_000).state("busy").current().number();
    useAnotherCopyOfTheBackup();

    assertThat(restore(cluster("newer"), NOON + 1).state("busy").current().number())
        .as("the second restore's version")
        .isGreaterThan(seen);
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
                      Recovery.restore(
                          fresh, left, BackupLocation.of(backup), false, () -> NOON, _ -> {})))
          .as("a restore into the place that was left")
          .hasMessageContaining("a copy of the new cluster's store");
    }
    assertThat(restore(fresh, NOON).state("busy").current().pieces()).isNotEmpty();
  }
}
