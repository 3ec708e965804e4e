package dev.tidemark.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.coordinator.archive.Snapshots;
import dev.tidemark.coordinator.backup.Backup;
import dev.tidemark.coordinator.backup.BackupLocation;
import dev.tidemark.coordinator.backup.Evictor;
import dev.tidemark.coordinator.backup.Recovery;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.ServiceIdentity;
import dev.tidemark.core.catalog.history.Breaks;
import dev.tidemark.core.catalog.history.Restore;
import dev.tidemark.core.protocol.CellId;
import dev.tidemark.core.protocol.Cells;
import dev.tidemark.known.KnownBug;
import dev.tidemark.store.ObjectStore;
import dev.tidemark.store.StoreId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a backup's restore takes from the backup's cluster: nothing, or its place. */
class ReplacementTest {
  private static final long NOON = 1_800_000_000_000L;
  private static final Duration SHORT = Duration.ofMillis(1);
  private static final Evictor CAREFUL = new Evictor(false, _ -> {});
  private static final Evictor ASSUMING = new Evictor(true, _ -> {});

  @TempDir Path dir;
  private final AtomicInteger copied = new AtomicInteger();
  private Shop shop;

  @BeforeEach
  void backUp() throws IOException {
    shop = cluster("old");
    shop.create("busy");
    shop.seal("busy");
    shop.seal("busy");
    shop.promote("busy");
    Backup.take(shop, shop.store, backup(), NOON, _ -> {});
  }

  private BackupLocation backup() {
    return BackupLocation.of(dir.resolve("backup"));
  }

  private ObjectStore open(String store) throws IOException {
    return ObjectStore.open(dir.resolve(store).toString());
  }

  private Shop cluster(String store) throws IOException {
    return new Shop(open(store)).markStore().recordLease(SHORT);
  }

  private Recovery into(Shop fresh, long nowMs) {
    return new Recovery(fresh, fresh.store, backup(), () -> nowMs, _ -> copied.incrementAndGet());
  }

  private Shop replace(Shop fresh, @Nullable String oldStore, Evictor evictor, long nowMs)
      throws IOException {
    into(fresh, nowMs).replace(oldStore == null ? null : open(oldStore), evictor);
    return fresh;
  }

  private static long serviceOf(Shop cluster) {
    return ServiceIdentity.of(cluster.image(), cluster.group());
  }

  private static boolean isEvicted(Shop cluster) throws IOException {
    return cluster.store.tenancy().isEvicted(cluster.group());
  }

  private static void assertKeepsItsStore(Shop old) throws IOException {
    assertThat(old.store.hasMark(new StoreId(old.group(), 1))).isTrue();
    assertThat(isEvicted(old)).as("whether it is evicted").isFalse();
  }

  @Test
  void aCopyHasItsOwnIdentityAndStoreAndLeavesNoTraceElsewhere() throws IOException {
    assertThatThrownBy(() -> into(cluster("old"), NOON).copy())
        .hasMessageContainingAll("one of its own", "--replace");
    List<Path> before = files("old", "backup");
    Shop copy = cluster("copy");
    into(copy, NOON).copy();

    assertThat(serviceOf(copy)).isEqualTo(copy.group());
    assertThat(files("old", "backup")).isEqualTo(before);
    assertKeepsItsStore(shop);
  }

  private List<Path> files(String... folders) throws IOException {
    var all = new ArrayList<Path>();
    for (String folder : folders) {
      try (Stream<Path> paths = Files.walk(dir.resolve(folder))) {
        paths.filter(Files::isRegularFile).sorted().forEach(all::add);
      }
    }
    return all;
  }

  @ParameterizedTest
  @ValueSource(strings = {"old", "new"})
  void aReplacementEvictsThenWaitsTheLeaseOutAndOnlyThenTakesTheIdentity(String store)
      throws IOException {
    var lease = Duration.ofMillis(400);
    shop.recordLease(lease);
    Shop heir = cluster(store);
    long[] evictedAt = {0};
    Evictor watched =
        new Evictor(
            false,
            _ -> {
              assertThatNoException().isThrownBy(() -> assertThat(isEvicted(shop)).isTrue());
              assertThat(heir.catalog.collections()).isEmpty();
              evictedAt[0] = System.nanoTime();
            });
    replace(heir, "old", watched, NOON);

    assertThat(evictedAt[0]).isNotZero();
    assertThat(Duration.ofNanos(System.nanoTime() - evictedAt[0])).isGreaterThanOrEqualTo(lease);
    assertThat(serviceOf(heir)).isEqualTo(shop.group());
  }

  @Test
  void intoTheOldStoreItCopiesOnlyWhatIsMissingAndShutsTheOldClusterOut() throws IOException {
    shop.store.claim(shop.group());
    shop.compact("busy");
    Shop heir = replace(cluster("old"), null, CAREFUL, NOON);

    assertThat(copied).hasValue(4);
    assertThat(heir.store.otherClaims(heir.group())).isEmpty();
    shop.store.confineTo(() -> new StoreId(shop.group(), 1));
    assertThatIOException()
        .as("the old cluster, should it wake")
        .isThrownBy(() -> shop.store.delete(shop.state("busy").files()));
  }

  @Test
  void withoutTheOldStoreItNeedsTheOperatorsWordAndInheritsNothing() throws IOException {
    Shop heir = cluster("new");
    assertThatThrownBy(() -> replace(heir, null, CAREFUL, NOON))
        .hasMessageContainingAll("--old-store", "--assume-stopped");

    assertThat(into(heir, NOON).replace(null, ASSUMING).hasNewIdentity()).isTrue();
    assertThat(serviceOf(heir)).isEqualTo(heir.group());
  }

  @Test
  @KnownBug(
      id = "CELL-8",
      fails = "a cluster that was cut off with its store",
      limit = "backup.md#when-the-old-store-is-gone")
  void aClusterThatOnlySeemsToBeGoneWithItsStoreIsStoppedToo() throws IOException {
    replace(cluster("new"), null, ASSUMING, NOON);

    assertThat(isEvicted(shop)).as("a cluster that was cut off with its store").isTrue();
  }

  /** Before its upgrade is finalized it has no lease, and one of 0.4.0 had no mark either. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoesOneThatHasRecordedNoLease(boolean hasMark) throws IOException {
    Files.move(dir.resolve("old/groups"), dir.resolve("notes"));
    if (!hasMark) {
      Files.move(dir.resolve("old/stores"), dir.resolve("marks"));
    }
    Shop heir = cluster(hasMark ? "new" : "old");

    assertThatThrownBy(() -> replace(heir, "old", CAREFUL, NOON))
        .hasMessageContainingAll("no lease", "--assume-stopped");
    assertThat(isEvicted(shop)).isFalse();
    if (hasMark) {
      assertThat(serviceOf(replace(heir, "old", ASSUMING, NOON))).isEqualTo(shop.group());
      assertThat(isEvicted(shop)).isTrue();
    }
  }

  @Test
  void aMistypedOldStoreEndsNoOtherClusterWhateverTheOperatorAssumes() throws IOException {
    Shop stranger = cluster("strangers");
    Shop staging = cluster("staging");
    into(staging, NOON).copy();

    for (String store : List.of("strangers", "staging", "empty", "new")) {
      assertThatThrownBy(() -> replace(cluster("new"), store, ASSUMING, NOON + 1))
          .as(store)
          .hasMessageMatching(".*(not that of the backup's cluster|the old store, or an empty).*");
    }
    assertKeepsItsStore(stranger);
    assertKeepsItsStore(staging);
  }

  @Test
  void norDoesOneThatAnotherClusterClaimsToo() throws IOException {
    Shop lodger = cluster("old");
    lodger.store.claim(lodger.group());

    assertThatThrownBy(() -> replace(cluster("new"), "old", CAREFUL, NOON))
        .hasMessageContaining(ObjectStore.claimKey(lodger.group()));
    assertKeepsItsStore(lodger);
    assertKeepsItsStore(shop);
  }

  @ParameterizedTest
  @ValueSource(strings = {"old", "new"})
  void aDamagedBackupTakesNothingFromTheOldCluster(String store) throws IOException {
    shop.compact("busy");
    for (Path file : files("backup/objects")) {
      Files.delete(file);
    }

    assertThatIOException()
        .isThrownBy(() -> replace(cluster(store), "old", CAREFUL, NOON))
        .withMessageContaining("damaged");
    assertKeepsItsStore(shop);
  }

  @Test
  void anIdentityIsInheritedThroughOneStoreOnlyOnce() throws IOException {
    Shop heir = replace(cluster("second"), "old", CAREFUL, NOON);
    Shop rival = cluster("third");

    assertThatThrownBy(() -> replace(rival, "old", CAREFUL, NOON + 1))
        .hasMessageContaining("cluster %x has replaced", heir.group());
    assertThat(serviceOf(replace(rival, "old", ASSUMING, NOON + 1))).isEqualTo(rival.group());
  }

  /** A first cell that was itself restored may know a cell by a cluster that has been replaced. */
  @Test
  void whoeverEvictsAReplacedClusterEvictsTheHeirInItsStore() throws IOException {
    Shop heir = replace(cluster("old"), null, CAREFUL, NOON);
    var waits = new AtomicInteger();
    new Evictor(false, _ -> waits.incrementAndGet()).evictWithHeirs(open("old"), shop.group());

    assertThat(isEvicted(heir)).isTrue();
    assertThat(waits).hasValue(1);
  }

  @Test
  void andIsSentOnToAnHeirInAnotherStore() throws IOException {
    Shop heir = replace(cluster("new"), "old", CAREFUL, NOON);

    assertThatThrownBy(() -> CAREFUL.evictWithHeirs(open("old"), shop.group()))
        .hasMessageContaining("cluster %x has replaced", heir.group());
    ASSUMING.evictWithHeirs(open("old"), shop.group());
  }

  @Test
  void butSparesALodgerOfAClusterThatStillHasItsStore() throws IOException {
    Shop lodger = cluster("old");
    CAREFUL.evictWithHeirs(open("old"), shop.group());

    assertThat(isEvicted(shop)).isTrue();
    assertKeepsItsStore(lodger);
  }

  @Test
  void ofTwoReplacementsAtOnceOnlyOneIsMade() throws IOException {
    Shop slow = cluster("slow");
    Shop quick = cluster("quick");
    Evictor overtaken =
        new Evictor(
            false,
            _ -> assertThatNoException().isThrownBy(() -> replace(quick, "old", CAREFUL, NOON)));

    assertThatThrownBy(() -> replace(slow, "old", overtaken, NOON + 1))
        .hasMessageContaining("has replaced");
    assertThat(slow.catalog.collections()).isEmpty();
    assertThat(serviceOf(quick)).isEqualTo(shop.group());
  }

  @ParameterizedTest
  @ValueSource(strings = {"old", "new"})
  void oneThatFailedAtItsLastStepIsRunAgain(String store) throws IOException {
    Shop heir = cluster(store);
    var empty = heir.image();
    replace(heir, "old", CAREFUL, NOON);
    heir.catalog = new Catalog(empty);

    assertThat(serviceOf(replace(heir, "old", CAREFUL, NOON + 1))).isEqualTo(shop.group());
  }

  @Test
  void aClockThatIsBehindAnEarlierRestoreOfTheServiceIsFoundOut() throws IOException {
    Shop earlier = replace(cluster("old"), null, CAREFUL, NOON + 60_000);
    earlier.store.claim(earlier.group());
    Shop later = cluster("new");

    assertThatThrownBy(() -> replace(later, "old", CAREFUL, NOON + 1))
        .hasMessageContaining("behind an earlier restore");
    assertThat(replace(later, "old", CAREFUL, NOON + 60_001).state("busy").current().number())
        .isGreaterThan(earlier.state("busy").current().number());
    assertThat(isEvicted(earlier)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"old", "new"})
  void soIsOneThatIsBehindARestartOfTheOldClusterSinceItsBackup(String store) throws IOException {
    shop.catalog.apply(Breaks.skip(shop.image(), NOON + 60_000));
    Snapshots.add(shop.store.archive(), shop.group(), shop.image(), NOON + 90_000);
    Shop heir = cluster(store);

    assertThatThrownBy(() -> replace(heir, "old", CAREFUL, NOON + 1))
        .hasMessageContaining("clock is behind");
    assertKeepsItsStore(shop);
    assertThat(replace(heir, "old", CAREFUL, NOON + 60_001).state("busy").current().number())
        .isGreaterThan(shop.state("busy").counters().version());
  }

  @Test
  void orByTheListOfACellThatHasSeenIt() throws IOException {
    Shop heir = cluster("new");
    heir.apply(
        new CatalogRecord.CellsSet(
            new Cells(CellId.FIRST, Restore.base(NOON + 60_000), List.of())));

    assertThatThrownBy(() -> replace(heir, null, ASSUMING, NOON + 1))
        .hasMessageContaining("that the other cells have seen");
  }

  /** No clock can order them, so no client may pass from one to the other. */
  @Test
  void restoresThatShareNothingAreDifferentServices() throws IOException {
    Shop earlier = replace(cluster("second"), null, ASSUMING, NOON + 60_000);
    Shop later = replace(cluster("third"), null, ASSUMING, NOON + 1);

    assertThat(List.of(serviceOf(shop), serviceOf(earlier), serviceOf(later)))
        .doesNotHaveDuplicates();
  }
}
