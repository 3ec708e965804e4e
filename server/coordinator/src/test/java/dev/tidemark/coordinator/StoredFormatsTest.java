package dev.tidemark.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tidemark.coordinator.backup.Backup;
import dev.tidemark.coordinator.backup.BackupLocation;
import dev.tidemark.coordinator.backup.Manifest;
import dev.tidemark.coordinator.backup.Recovery;
import dev.tidemark.coordinator.disk.DataDirectory;
import dev.tidemark.coordinator.disk.Format;
import dev.tidemark.coordinator.group.Member;
import dev.tidemark.coordinator.group.Network;
import dev.tidemark.coordinator.group.Roster;
import dev.tidemark.coordinator.log.ReplicatedLog;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.Receipt;
import dev.tidemark.core.catalog.RecordBatch;
import dev.tidemark.core.catalog.Registration;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.Placement;
import dev.tidemark.core.catalog.collection.Waiting;
import dev.tidemark.core.catalog.history.Restore;
import dev.tidemark.model.Change;
import dev.tidemark.model.FeatureLevels;
import dev.tidemark.model.NodeInfo;
import dev.tidemark.model.ShardSet;
import dev.tidemark.store.ObjectStore;
import dev.tidemark.wire.Faults;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * Opens the data directories and backups of earlier formats. Never change those samples: a change
 * of format adds a folder of its own. Format 1's were written by running this with {@code
 * -Dsamples=FOLDER}, and the others by clusters of their releases, as {@code UpgradeTest}
 * describes.
 */
class StoredFormatsTest implements ReplicatedLog.Listener {
  private static final Path SAMPLES = Path.of("src/test/samples/format-1");
  private static final Member MEMBER = new Member("c1", "localhost:1");
  private static final long TAKEN_AT_MS = 1_800_000_000_000L;

  @TempDir Path dir;
  private final CatalogReplica replica = new CatalogReplica(_ -> {});
  private Shop shop;
  private int batchesInSnapshot;

  /** Both the snapshot and the log after it have every kind of record and of waiting change. */
  @BeforeEach
  void replayHistory() throws IOException {
    shop = new Shop(ObjectStore.open(dir.resolve("store").toString()));
    useEverything("first");
    batchesInSnapshot = shop.batches.size();
    useEverything("second");
  }

  private void useEverything(String name) throws IOException {
    var node = new NodeInfo(name, "localhost:2", "http://localhost:3", "m", "z", 1 << 30, 4);
    var registered = new CatalogRecord.NodeSet(new Registration(node, true, 0));
    shop.apply(new CatalogRecord.TermStarted(), new CatalogRecord.EpochStarted(), registered);
    shop.apply(new CatalogRecord.NodeForgotten(name), registered);
    shop.create(name);
    shop.apply(new CatalogRecord.Dropped(name));
    shop.create(name);
    shop.apply(
        new CatalogRecord.Redefined(name, shop.state(name).spec().withCopies(2)),
        new CatalogRecord.Placed(name, Placement.NONE.assign(name, ShardSet.all(2))));
    shop.seal(name);
    shop.promote(name);
    shop.compact(name);
    shop.seal(name);
    shop.promote(name);
    shop.saveCompaction(name);
    shop.chooseNext(name);
    shop.apply(
        new CatalogRecord.NextAbandoned(name),
        new CatalogRecord.Discarded(name, shop.state(name).counters().change()),
        new CatalogRecord.RewriteOrdered(name));
    long segment = shop.state(name).current().pieces().getFirst().id();
    shop.save(name, new Change.Swap(segment, shop.upload(name).indexes().getFirst()));
    shop.chooseNext(name);
    shop.saveCompaction(name);
    shop.seal(name);
    List<Long> sealed = List.of(shop.state(name).counters().segment());
    shop.save(name, new Change.Fold(sealed, List.of(shop.upload(name))));
  }

  @Test
  void opensADataDirectory() throws IOException {
    CatalogImage opened = imageIn(SAMPLES.resolve("coordinator"));

    // Only a drop of format 4 is remembered, or members that replay from other snapshots would
    // differ.
    assertThat(opened.revisions()).isNull();
    assertThat(opened)
        .usingRecursiveComparison()
        .ignoringFields("revisions")
        .isEqualTo(shop.image());
  }

  /** The backup was taken last, so it says what 0.3.0 made of the same snapshot and log. */
  @Test
  void replaysFormat2WithItsOldMeaning() throws IOException {
    Path samples = SAMPLES.resolveSibling("format-2");
    CatalogImage replayed = imageIn(samples.resolve("coordinator"));
    CatalogImage backedUp =
        Format.unpack(Files.newInputStream(samples.resolve("backup/manifest")), Manifest.class)
            .catalog();

    assertThat(replayed.collections()).hasSize(12);
    assertThat(replayed.collections().stream().map(StoredFormatsTest::rowsOf))
        .containsExactlyInAnyOrderElementsOf(
            backedUp.collections().stream().map(StoredFormatsTest::rowsOf).toList());
    for (String name : List.of("first-opaque", "second-opaque")) {
      assertThat(new Catalog(replayed).collection(name).orElseThrow().waiting())
          .hasExactlyElementsOfTypes(Waiting.Compaction.class, Waiting.Swap.class);
    }
  }

  @Test
  void replaysFormat4AsItsOwnReleaseDid() throws IOException {
    Path samples = SAMPLES.resolveSibling("format-4");
    CatalogImage replayed = imageIn(samples.resolve("coordinator"));
    CatalogImage backedUp =
        Format.unpack(Files.readAllBytes(samples.resolve("backup/manifest")), Manifest.class)
            .catalog();

    assertThat(replayed.collections().stream().map(StoredFormatsTest::rowsOf))
        .hasSize(6)
        .containsExactlyInAnyOrderElementsOf(
            backedUp.collections().stream().map(StoredFormatsTest::rowsOf).toList());
    assertThat(Format.unpack(Format.pack(replayed), CatalogImage.class))
        .usingRecursiveComparison()
        .isEqualTo(replayed);
  }

  @Test
  void keepsEveryReceiptOfFormat4() throws IOException {
    byte[] packed = Files.readAllBytes(SAMPLES.resolveSibling("format-4/backup/manifest"));
    var catalog = new Catalog(Format.unpack(packed, Manifest.class).catalog());

    var stored = new ArrayList<Receipt>();
    for (JsonNode all : Format.unpack(packed, JsonNode.class).findValues("triples")) {
      for (int at = 0; at < all.size(); at += 3) {
        stored.add(
            new Receipt(all.get(at).asLong(), all.get(at + 1).asLong(), all.get(at + 2).asLong()));
      }
    }
    assertThat(stored)
        .hasSizeGreaterThan(20)
        .allSatisfy(each -> assertThat(catalog.receipts().find(each.key())).contains(each));
  }

  private static List<Object> rowsOf(CollectionState state) {
    return List.of(
        state.spec().name(),
        state.spec().id(),
        state.spec().fields(),
        state.current().pieces(),
        state.counters().change(),
        state.counters().segment(),
        state.sources(),
        state.checkpoints().stream()
            .map(kept -> List.of(kept.name(), kept.rows().pieces(), kept.rows().sources()))
            .toList());
  }

  private Path copy(Path from, String name) throws IOException {
    Path copy = dir.resolve(name);
    try (Stream<Path> paths = Files.walk(from)) {
      for (Path path : paths.toList()) {
        Files.copy(path, copy.resolve(from.relativize(path)));
      }
    }
    return copy;
  }

  private CatalogImage imageIn(Path from) throws IOException {
    try (var directory = new DataDirectory(copy(from, "coordinator"), "c1", List.of("c1"));
        ReplicatedLog log = open(directory, 1_000)) {
      assertThat(log.snapshotIndex()).isPositive();
      return replica.image();
    }
  }

  @Test
  void restoresABackup() throws IOException {
    var fresh = new Shop(ObjectStore.open(dir.resolve("new").toString())).markStore();
    CatalogImage empty = fresh.image();
    Path backup = copy(SAMPLES.resolve("backup"), "backup");
    new Recovery(fresh, fresh.store, BackupLocation.of(backup), () -> TAKEN_AT_MS, _ -> {}).copy();
    assertThat(fresh.image().with(empty.provenance()))
        .isEqualTo(Restore.into(empty, shop.image(), Restore.base(TAKEN_AT_MS)));
  }

  @Test
  void theFormatRisesWithTheFeatureLevelAndNoSooner() throws IOException {
    assertThat(formatsWritten()).containsOnly(5);
    raiseTo(FeatureLevels.SECOND);
    assertThat(formatsWritten()).containsOnly(6);
    raiseTo(FeatureLevels.THIRD);
    assertThat(formatsWritten()).containsOnly(7);
  }

  private void raiseTo(int level) {
    var batch = new RecordBatch(replica.position(), List.of(new CatalogRecord.LevelRaised(level)));
    assertThat(replica.apply(replica.encode(new LogEntry.Planned(batch)))).isTrue();
  }

  /** Of a log entry, a snapshot and a backup. */
  private List<Integer> formatsWritten() throws IOException {
    var formats = new ArrayList<Integer>();
    formats.add(Format.of(replica.encode(new LogEntry.Planned(shop.batches.getFirst()))));
    CatalogImage image = replica.image();
    for (Object value : List.of(image, new Manifest(image, TAKEN_AT_MS, null, List.of()))) {
      try (var in = new GZIPInputStream(new ByteArrayInputStream(Format.pack(value)))) {
        formats.add(in.read());
      }
    }
    return formats;
  }

  @Test
  void refusesALaterFormat() {
    byte[] entry = Format.encode(new LogEntry.Planned(shop.batches.getFirst()));
    entry[0] = Catalog.FORMAT + 1;
    assertThatThrownBy(() -> replica.apply(entry))
        .hasMessageContaining("found format " + (Catalog.FORMAT + 1));
  }

  @Test
  @EnabledIfSystemProperty(named = "samples", matches = ".+")
  void writeSamples() throws IOException, InterruptedException {
    Path to = Files.createDirectory(Path.of(System.getProperty("samples")));
    Backup.take(shop, shop.store, BackupLocation.of(to.resolve("backup")), TAKEN_AT_MS, _ -> {});
    try (var directory = new DataDirectory(to.resolve("coordinator"), "c1", List.of("c1"));
        ReplicatedLog log = open(directory, batchesInSnapshot + 1)) {
      for (RecordBatch batch : shop.batches) {
        assertThat(log.append(Format.encode(new LogEntry.Planned(batch))).join()).isTrue();
        Thread.sleep(50); // Time to write the snapshot, which the next entry publishes.
      }
      assertThat(log.snapshotIndex()).isEqualTo(batchesInSnapshot);
    }
  }

  private ReplicatedLog open(DataDirectory directory, int snapshotEvery) throws IOException {
    var roster = new Roster(directory.roster(), "c1", List.of(MEMBER));
    Network nobody = (_, _, _) -> CompletableFuture.failedFuture(new IOException());
    var log =
        new ReplicatedLog(
            directory,
            roster,
            nobody,
            nobody,
            ForkJoinPool.commonPool(),
            (_, _) -> new CompletableFuture<>(),
            new Faults(),
            snapshotEvery,
            replica,
            this);
    await().until(() -> log.leadingTerm() > 0);
    return log;
  }

  @Override
  public void leadershipChanged() {}

  @Override
  public void failed(IOException cause) {
    throw new AssertionError(cause);
  }
}
