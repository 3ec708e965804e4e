package dev.tidemark.coordinator.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tidemark.coordinator.disk.Format;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.history.Breaks;
import dev.tidemark.core.catalog.history.Restore;
import dev.tidemark.known.KnownBug;
import dev.tidemark.model.ArchiveRequest;
import dev.tidemark.model.FeatureLevels;
import dev.tidemark.store.ObjectStore;
import dev.tidemark.wire.ArchiveEnd;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the archive costs, and what a reader makes of a damaged one. */
class ArchiveTest {
  private static final ArchiveReader.Wanted UP_TO_DAMAGE =
      new ArchiveReader.Wanted(Long.MAX_VALUE, 0, true);

  private final ArchivingGroup group = new ArchivingGroup(Duration.ZERO, 1 << 20);
  private final MemoryArchive store = group.store;
  private final ArchiveReader reader = new ArchiveReader(store);

  private void writeFor(int seconds) throws IOException {
    if (!group.catalog.hasHadCollections()) {
      group.create("shop");
      group.second();
    }
    for (int second = 0; second < seconds; second++) {
      group.append("shop");
      group.second();
    }
  }

  private long latestPosition() throws IOException {
    return reader.read(ArchiveReader.Wanted.LATEST).image().position();
  }

  private void flipABitOf(String key) {
    Objects.requireNonNull(store.files.get(key))[3] ^= 1;
  }

  @Test
  void aFirstSnapshotThatArrivesLateHidesNoEntry() throws IOException {
    var kept = new ArchivingGroup(Duration.ofHours(1), 1 << 20);
    kept.create("shop");
    kept.second();
    UnarchivedLog log = kept.leader().unarchived;
    log.abandon(log.progress().orElseThrow().generation());
    var late = new ArrayList<ArchiveRequest>();
    kept.network =
        request -> {
          if (request instanceof ArchiveRequest.Put put && put.key().matches("hist.*snapshot.*")) {
            late.add(request);
            throw new IOException("timed out");
          }
          return kept.store.serve(request);
        };
    for (int attempt = 0; attempt < 2; attempt++) {
      kept.append("shop");
      assertThatThrownBy(kept::second).hasMessage("timed out");
    }
    var keptReader = new ArchiveReader(kept.store);
    long before = keptReader.read(ArchiveReader.Wanted.LATEST).image().position();

    var _ = kept.store.serve(late.getFirst());
    assertThat(keptReader.read(ArchiveReader.Wanted.LATEST).image().position())
        .isGreaterThanOrEqualTo(before);
  }

  @Test
  void anEmptyOrIdleClusterWritesNothing() throws IOException {
    group.second();
    assertThat(store.files).isEmpty();
    writeFor(3);
    int before = store.writes;
    for (int minute = 0; minute < 100; minute++) {
      group.nowMs += 60_000;
      group.commit(new CatalogRecord.EpochStarted());
      group.second();
    }
    assertThat(store.writes).isEqualTo(before);
    assertThat(group.leader().unarchived.lagMs()).isZero();
    assertThat(group.leader().archiver.releasedThrough()).isEqualTo(group.catalog.position());
  }

  @Test
  void itTellsAGroupThatHasStartedOnOlderDisksAndNoOther() throws IOException {
    writeFor(2);
    var oldDisks = new Catalog(group.catalog.image());
    writeFor(2);
    for (int restart = 0; restart < 2; restart++) {
      group.startOn(group.catalog);
      group.second();
    }
    assertThat(group.timesFoundOld).isZero();

    group.startOn(oldDisks);
    writeFor(2);
    group.startOn(group.catalog);
    writeFor(2);
    assertThat(group.timesFoundOld).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itTellsAGroupWhoseDisksLackAFork(boolean longer) throws IOException {
    writeFor(2);
    CatalogImage oldDisks = group.catalog.image();
    writeFor(20);
    CatalogImage longerDisks = group.catalog.image();
    group.startOn(Breaks.forced(oldDisks, Restore.base(group.nowMs)));
    writeFor(2);
    assertThat(group.timesFoundOld).isZero();

    group.startOn(new Catalog(longer ? longerDisks : oldDisks));
    writeFor(2);
    assertThat(group.timesFoundOld).isOne();
  }

  @Test
  void itTellsAGroupThatReturnsToLongerDisksThatItNeverSaw() throws IOException {
    writeFor(2);
    CatalogImage archived = group.catalog.image();
    for (int write = 0; write < 20; write++) {
      group.append("shop");
    }
    CatalogImage longerDisks = group.catalog.image();
    group.startOn(new Catalog(archived));
    writeFor(2);
    assertThat(group.timesFoundOld).isZero();

    group.startOn(new Catalog(longerDisks));
    writeFor(2);
    assertThat(group.timesFoundOld).as("starts that were found to lack changes").isOne();
  }

  @Test
  void steadyWritesCostAboutOneStoreWriteASecondAndTheArchiveLevelsOff() throws IOException {
    writeFor(1_000);
    assertThat(store.writes).isBetween(1_000, 1_050);
    assertThat(store.files).hasSizeLessThan(270);
    assertThat(latestPosition()).isEqualTo(group.catalog.position());
  }

  @Test
  void anEntryOrSnapshotLargerThanAFileComesBackWhole() throws IOException {
    var large = new ArchivingGroup(Duration.ZERO, 64 << 20);
    large.create("shop");
    large.second();
    byte[] lines = new byte[ArchiveFiles.MAX_BYTES + 1_000];
    new Random(1).nextBytes(lines);
    large.append("shop", lines);
    for (int snapshotParts : List.of(1, 3)) {
      large.second();
      assertThat(large.store.keys("archive/.*snapshot")).hasSize(snapshotParts);
      CatalogImage read = new ArchiveReader(large.store).read(ArchiveReader.Wanted.LATEST).image();
      assertThat(Arrays.mismatch(Format.encode(read), Format.encode(large.catalog.image())))
          .isNegative();
      large.nowMs += 10_000;
    }
  }

  @Test
  void aNewLeaderGoesOnWithoutASnapshot() throws IOException {
    writeFor(3);
    group.append("shop");
    group.elect(1);
    group.second();
    assertThat(store.keys("histories/.*snapshot")).hasSize(1);
    assertThat(latestPosition()).isEqualTo(group.catalog.position());
  }

  @Test
  void anOutageLongerThanTheBacklogHoldsDeletesAndEndsWithASnapshot() throws IOException {
    group.create("shop");
    group.seal("shop");
    group.second();
    Set<String> archived = Set.copyOf(group.files);
    long beganMs = group.nowMs + 1;
    for (int change = 0; change < 3_000; change++) {
      group.compact("shop");
      group.leader().deleteFiles();
    }
    assertThat(group.leader().unarchived.progress()).isEmpty();
    assertThat(group.leader().unarchived.lagMs()).isEqualTo(group.nowMs - beganMs);
    assertThat(group.files).containsAll(archived);
    group.second();
    assertThat(latestPosition()).isEqualTo(group.catalog.position());
    assertThat(group.files).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20, 110}) // The last overflows the backlog, and needs a snapshot.
  void aDropMakesRoomInAFullStore(int writesBefore) throws IOException {
    group.create("other");
    for (int round = 0; round < 2; round++) {
      fillTheStore();
      for (int write = 0; write < writesBefore; write++) {
        group.append("other", new byte[10_000]);
      }

      dropAndWait();

      assertThat(group.files).as("the dropped collection's files").isEmpty();
      assertThat(latestPosition()).isEqualTo(group.catalog.position());
    }
  }

  @ParameterizedTest
  @CsvSource({"0, false", "40, false", "0, true"})
  void alsoIfItNeedsASnapshotWithFullTailsOrAWorkerTakesTheRoom(int writesBefore, boolean isTaken)
      throws IOException {
    group.create("other");
    writeNoise(writesBefore);
    group.second();
    group.create("shop");
    group.seal("shop", 16 << 20);
    group.second();
    group.nowMs += ReservedRoom.PERIOD_MS;
    group.second();
    var capacity = new AtomicLong(storedBytes());
    var workerWaits = new AtomicBoolean(isTaken);
    group.network =
        request -> {
          if (request instanceof ArchiveRequest.Put put
              && storedBytes() + put.bytes().length > capacity.get()) {
            throw new IOException("the store is full");
          }
          ArchiveRequest.Reply reply = store.serve(request);
          if (request instanceof ArchiveRequest.Delete && workerWaits.getAndSet(false)) {
            capacity.set(storedBytes());
          }
          return reply;
        };
    writeNoise(isTaken ? 5 : 11); // Eleven overflow the backlog.

    dropAndWait();

    assertThat(group.files).as("the dropped collection's files").isEmpty();
    assertThat(latestPosition()).isEqualTo(group.catalog.position());
  }

  private void writeNoise(int writes) {
    for (int write = 0; write < writes; write++) {
      byte[] lines = new byte[100_000];
      new Random(group.nowMs).nextBytes(lines);
      group.append("other", lines);
    }
  }

  @Test
  @KnownBug(id = "STORE-33", fails = "the dropped collection's files")
  void aDropMakesRoomInAFullStoreHoweverMuchWasWrittenSince() throws IOException {
    group.create("other");
    fillTheStore();
    byte[] lines = new byte[4 << 20];
    new Random(1).nextBytes(lines);
    group.append("other", lines);

    dropAndWait();

    assertThat(group.files).as("the dropped collection's files").isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTimeDuringAFullStopHasEveryWriteOrIsRefused(boolean logIsKept) throws IOException {
    var kept = new ArchivingGroup(Duration.ofHours(1), 1 << 20);
    kept.create("shop");
    kept.second();
    kept.append("shop");
    kept.second();
    long archived = kept.catalog.position();
    kept.append("shop");
    long stoppedAt = kept.catalog.position();
    long atMs = kept.nowMs + 1_000;
    kept.nowMs += 2_000;
    if (logIsKept) {
      kept.startAndReplay();
    } else {
      kept.startOn(kept.catalog);
    }
    kept.second();

    var history = new ArchiveReader(kept.store);
    if (logIsKept) {
      ArchivedState state = history.read(ArchiveReader.Wanted.at(atMs));
      assertThat(state.image().position()).isEqualTo(stoppedAt);
      assertThat(state.notes()).isEmpty();
    } else {
      assertThatThrownBy(() -> history.read(ArchiveReader.Wanted.at(atMs)))
          .hasMessageContainingAll("no record of changes", "--up-to-damage");
      assertThat(history.read(new ArchiveReader.Wanted(atMs, 0, true)).image().position())
          .isEqualTo(archived);
    }
  }

  @Test
  void emptyCoordinatorsLearnTheLostClustersLevelFromItsArchive() throws IOException {
    store.files.put(ObjectStore.claimKey(group.cluster), new byte[1]);
    writeFor(1);
    assertThat(levelOfFormerTenant()).hasValue(FeatureLevels.FIRST);

    group.commit(new CatalogRecord.LevelRaised(FeatureLevels.SECOND));
    writeFor(1);
    assertThat(levelOfFormerTenant()).hasValue(FeatureLevels.SECOND);

    store.files.remove(ObjectStore.claimKey(group.cluster));
    assertThat(levelOfFormerTenant()).isEmpty();
  }

  @Test
  void theyLearnItFromASlowStoreToo() throws IOException {
    store.files.put(ObjectStore.claimKey(group.cluster), new byte[1]);
    writeFor(1);
    var tenant = new FormerTenant(store);
    CompletableFuture<OptionalInt> level = tenant.level();

    // The store answers only once those who wait a little for it have given up.
    assertThat(tenant.sighting().join()).isEqualTo(FormerTenant.Sighting.UNKNOWN);
    tenant.look(group.cluster + 1);

    assertThat(level.join()).as("the lost cluster's level").hasValue(FeatureLevels.FIRST);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTimeJustBeforeAnUpgradeIsFinalizedCanBeRestored(boolean isBusy) throws IOException {
    var kept = new ArchivingGroup(Duration.ofHours(1), 1 << 20);
    kept.create("shop");
    kept.second();
    kept.append("shop");
    kept.second();
    long position = kept.catalog.position();
    long atMs = kept.nowMs;
    kept.second();
    kept.commit(new CatalogRecord.LevelRaised(FeatureLevels.SECOND));
    var requests = new AtomicLong();
    kept.network =
        request -> {
          assertThat(requests.incrementAndGet()).as("requests for a generation").isLessThan(100);
          if (isBusy) {
            kept.append("shop");
          }
          return kept.store.serve(request);
        };
    kept.second();
    kept.network = kept.store::serve;
    kept.second();

    var ofKept = new ArchiveReader(kept.store);
    assertThat(ofKept.read(ArchiveReader.Wanted.at(atMs)).image().position()).isEqualTo(position);
    assertThat(Format.encode(ofKept.read(ArchiveReader.Wanted.LATEST).image()))
        .isEqualTo(Format.encode(kept.catalog.image()));
  }

  private OptionalInt levelOfFormerTenant() throws IOException {
    var tenant = new FormerTenant(store);
    tenant.look(group.cluster + 1);
    return tenant.level().join();
  }

  private void fillTheStore() throws IOException {
    group.network = store::serve;
    group.create("shop");
    group.seal("shop");
    group.nowMs += ReservedRoom.PERIOD_MS;
    group.second();
    long capacity = storedBytes();
    group.network =
        request -> {
          if (request instanceof ArchiveRequest.Put put
              && storedBytes() + put.bytes().length > capacity) {
            throw new IOException("the store is full");
          }
          return store.serve(request);
        };
  }

  private void dropAndWait() throws IOException {
    group.commit(new CatalogRecord.Dropped("shop"));
    for (int second = 0; second < 5; second++) {
      try {
        group.second();
      } catch (IOException _) {
        group.leader().deleteFiles();
      }
      assertThat(ArchivingGroup.filesOf(reader.read(ArchiveReader.Wanted.LATEST).image()))
          .allMatch(group.files::contains);
    }
  }

  /** Each segment counts as a megabyte. */
  private long storedBytes() {
    return group.files.size() * 1_000_000L
        + store.files.values().stream().mapToLong(bytes -> bytes.length).sum();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBadPartOfTheLogIsNamedAndRestoredUpToOnRequest(boolean missing) throws IOException {
    writeFor(5);
    long before = group.catalog.position();
    writeFor(5);
    String key = store.keys("log").get(5);
    if (missing) {
      store.files.remove(key);
    } else {
      flipABitOf(key);
    }
    assertThatThrownBy(this::latestPosition)
        .hasMessageContainingAll(missing ? before + " is missing" : key, "--up-to-damage");
    assertThat(reader.read(UP_TO_DAMAGE).image().position()).isEqualTo(before);
  }

  @Test
  void aMissingEndIsNamedByThoseWhoHeardOfIt() throws IOException {
    writeFor(3);
    long earlyMs = group.nowMs;
    writeFor(2);
    long before = group.catalog.position();
    writeFor(1);
    String last = store.keys("log").getLast();
    var told =
        new ArchiveReader(store, List.of(new ArchiveEnd(group.cluster, last, 0, group.nowMs)));
    assertThat(told.read(ArchiveReader.Wanted.LATEST).isConfirmed()).isTrue();

    store.files.remove(last);
    assertThatThrownBy(() -> told.read(ArchiveReader.Wanted.LATEST)).hasMessageContaining(last);
    assertThatThrownBy(() -> told.read(ArchiveReader.Wanted.at(group.nowMs)))
        .hasMessageContaining(last);
    assertThat(told.read(UP_TO_DAMAGE).image().position()).isEqualTo(before);
    assertThat(told.read(ArchiveReader.Wanted.at(earlyMs)).notes()).isEmpty();
    assertThat(reader.read(ArchiveReader.Wanted.LATEST).isConfirmed()).isFalse();
    assertThat(reader.read(ArchiveReader.Wanted.at(earlyMs)).isConfirmed()).isTrue();
  }

  @Test
  void aNodeThatLostTouchEarlierConfirmsNoEnd() throws IOException {
    writeFor(3);
    var stale = new ArchiveEnd(group.cluster, store.keys("log").getLast(), 0, group.nowMs);
    writeFor(10);

    assertThat(
            new ArchiveReader(store, List.of(stale))
                .read(ArchiveReader.Wanted.LATEST)
                .isConfirmed())
        .isFalse();
  }

  @Test
  void aMissingLastGenerationIsNamedToo() throws IOException {
    writeFor(3);
    var early = new ArchiveEnd(group.cluster, store.keys("log").getLast(), 0, group.nowMs);
    group.startOn(group.catalog);
    writeFor(3);
    var late = new ArchiveEnd(group.cluster, store.keys("log").getLast(), 0, group.nowMs);
    assertThat(new ArchiveReader(store, List.of(early)).read(ArchiveReader.Wanted.LATEST).notes())
        .isEmpty();

    store.keys("/0*2-").forEach(store.files::remove);
    assertThatThrownBy(
            () -> new ArchiveReader(store, List.of(late, early)).read(ArchiveReader.Wanted.LATEST))
        .hasMessageContaining("archive/0000000002-");
  }

  @Test
  void anArchiveThatWasFarBehindIsRestoredOnlyOnRequest() throws IOException {
    writeFor(3);
    var end =
        new ArchiveEnd(group.cluster, store.keys("log").getLast(), 6_000, group.nowMs + 7_000);
    var told = new ArchiveReader(store, List.of(end));

    assertThatThrownBy(() -> told.read(ArchiveReader.Wanted.LATEST))
        .hasMessageContainingAll("unable to add the changes", "--up-to-damage");
    assertThat(told.read(UP_TO_DAMAGE).image().position()).isEqualTo(group.catalog.position());
    assertThat(told.read(ArchiveReader.Wanted.at(group.nowMs)).notes()).isEmpty();
  }

  @Test
  void theLogLeadsPastADamagedSnapshot() throws IOException {
    writeFor(300);
    List<String> snapshots = store.keys("archive/.*snapshot");
    flipABitOf(snapshots.getLast());
    assertThat(latestPosition()).isEqualTo(group.catalog.position());
    flipABitOf(snapshots.getFirst());
    assertThatThrownBy(() -> reader.read(UP_TO_DAMAGE))
        .hasMessageContainingAll(snapshots.getLast(), "No earlier state");
  }

  @Test
  void anOlderGenerationDoesNotPassForOneThatHasLostItsIndex() throws IOException {
    writeFor(3);
    long before = group.catalog.position();
    group.startOn(group.catalog);
    writeFor(3);
    store.keys("histories/0*2-").forEach(store.files::remove);
    assertThatThrownBy(this::latestPosition).hasMessageContaining("histories/0000000002-");
    assertThat(reader.read(UP_TO_DAMAGE).image().position()).isEqualTo(before);
  }

  @Test
  void anArchiveThatWasDeletedIsBegunAgain() throws IOException {
    writeFor(3);
    store.files.clear();
    assertThatThrownBy(() -> writeFor(1)).isInstanceOf(DamagedArchiveException.class);
    group.second();
    assertThat(latestPosition()).isEqualTo(group.catalog.position());
  }

  @ParameterizedTest
  @CsvSource({
    "histories/, true, 11",
    "histories/, false, 11",
    "archive/, false, 11",
    "histories/.*snapshot, false, 11",
    "archive/.*snapshot, true, 11",
    "archive/.*snapshot, false, 11",
    "log-5-, true, 11",
    "log-5-, false, 301",
  })
  void aLossOfAnyFileThatARestoreNeedsShowsAsLagUntilItIsMended(
      String lost, boolean isWritten, int withinSeconds) throws IOException {
    writeFor(5);
    for (int second = 0; second < 20; second++) {
      group.second();
    }
    assertThat(store.keys(lost)).isNotEmpty();
    store.keys(lost).forEach(store.files::remove);

    assertThatThrownBy(
            () -> {
              for (int second = 0; second < withinSeconds; second++) {
                if (isWritten) {
                  group.append("shop");
                }
                group.second();
              }
            })
        .isInstanceOf(DamagedArchiveException.class);
    assertThat(group.leader().unarchived.lagMs()).isPositive();
    assertThat(group.leader().archiver.releasedThrough()).isZero();

    group.second();
    assertThat(group.leader().unarchived.lagMs()).isZero();
    assertThat(latestPosition()).isEqualTo(group.catalog.position());
  }

  @Test
  void aListingThatLacksTheLeadersOwnSnapshotReleasesNoFileOfTheHistory() throws IOException {
    var kept = new ArchivingGroup(Duration.ofHours(1), 1 << 20);
    kept.create("shop");
    kept.seal("shop");
    kept.second();
    kept.compact("shop");
    kept.second();
    kept.network =
        request ->
            request instanceof ArchiveRequest.ListKeys
                ? ArchiveRequest.Reply.DONE
                : kept.store.serve(request);

    kept.nowMs += Duration.ofMinutes(6).toMillis();
    var _ = catchThrowable(kept::second);
    kept.leader().deleteFiles();

    assertThat(kept.files).hasSize(2);
  }

  @Test
  void aWriteKeepsItsTimeOnAMemberThatAppliesItLate() throws IOException {
    var kept = new ArchivingGroup(Duration.ofHours(1), 1 << 20);
    kept.create("shop");
    kept.second();
    kept.elect(1); // The first member now applies nothing, and the store hears of nothing.
    kept.append("shop");
    long savedMs = kept.nowMs;
    long saved = kept.catalog.position();
    kept.nowMs += 5_000;
    kept.elect(0);
    kept.second();

    ArchivedState state = new ArchiveReader(kept.store).read(ArchiveReader.Wanted.at(savedMs));
    assertThat(state.image().position()).isEqualTo(saved);
  }

  @Test
  void aClusterMadeOnEmptyCoordinatorsNeitherHidesNorPrunesTheOldOne() throws IOException {
    writeFor(3);
    long old = group.catalog.position();
    store.files.put("stores/1.a", new byte[1]);
    store.files.put("stores/2.b", new byte[1]);
    group.cluster = 2;
    group.startOn(new Catalog());
    writeFor(1);
    group.nowMs += 2 * Retention.EARLIER_HISTORY_MS;
    writeFor(300);
    assertThatThrownBy(this::latestPosition).hasMessageContaining("--of-cluster");
    assertThat(reader.read(new ArchiveReader.Wanted(Long.MAX_VALUE, 1, false)).image().position())
        .isEqualTo(old);
  }
}
