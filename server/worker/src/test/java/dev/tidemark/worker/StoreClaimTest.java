package dev.tidemark.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import dev.tidemark.core.protocol.Job;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.WriteToken;
import dev.tidemark.store.ObjectStore;
import dev.tidemark.store.Payload;
import dev.tidemark.store.StoreId;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which place a worker takes for its cluster's store. */
class StoreClaimTest extends WorkerFixture {
  private Path root;
  private Path volume;

  @BeforeEach
  void write() {
    root = Path.of(storeLocation());
    volume = dir.resolve("volume");
    seal(rows(0, 10));
  }

  private void restartUnmounted() throws Exception {
    Files.move(root, volume);
    Files.createDirectory(root);
    restart("");
  }

  private void mount() throws Exception {
    Files.move(root, dir.resolve("hidden"));
    Files.move(volume, root);
  }

  private void assertUploadsAreRefused() throws Exception {
    assertThatThrownBy(() -> seal(rows(10, 20))).isInstanceOf(TidemarkException.class);
    assertThat(coordinator.saved).hasSize(1);
  }

  private void assertUploadsGoOn() throws Exception {
    await().ignoreExceptions().untilAsserted(() -> seal(rows(20, 30)));
    assertSavedObjectsAreReadable();
  }

  @Test
  void aBareMountPointTakesNoUploadUntilTheVolumeIsMounted() throws Exception {
    restartUnmounted();
    assertUploadsAreRefused();
    awaitWarning("Mount its volume");
    assertThat(storedFiles()).isEmpty();
    mount();
    assertUploadsGoOn();
  }

  @Test
  void norDoesItOnceAnotherProcessHasOpenedIt() throws Exception {
    Files.move(root, volume);
    ObjectStore.open(storeLocation()).close();
    assertUploadsAreRefused();
    assertThat(failureOf(new Job.Sweep(2))).contains("not the cluster's store");
  }

  @Test
  void aClusterOfAnEarlierReleaseMarksOnlyTheStoreThatHasItsFiles() throws Exception {
    List<StoredObject> objects = coordinator.saved.getFirst().change().objects();
    store.removeMark(new StoreId(FakeCoordinator.GROUP, coordinator.mark.getAndSet(0)));
    coordinator.uses(objects);
    Files.move(root, volume);
    // That release left its claim on any mount point that it met.
    Files.createFile(Files.createDirectories(root.resolve("clusters")).resolve("7"));
    restart("");
    awaitWarning("none of the cluster's files");
    assertUploadsAreRefused();
    assertThat(coordinator.mark).hasValue(0);
    mount();
    assertUploadsGoOn();
  }

  @Test
  void aNewClusterMarksNoMountPointWhoseVolumeIsDeclaredAndMissing() throws Exception {
    store.removeMark(new StoreId(FakeCoordinator.GROUP, coordinator.mark.getAndSet(0)));
    String line = "/dev/store " + root.toRealPath() + " ext4 defaults 0 2";
    Files.writeString(dir.resolve("fstab"), line);
    Files.writeString(dir.resolve("mounts"), "");
    restartUnmounted();
    awaitWarning(root.toRealPath() + ", which is not mounted");
    assertUploadsAreRefused();
    assertThat(coordinator.mark).hasValue(0);

    mount();
    Files.writeString(dir.resolve("mounts"), line);
    assertUploadsGoOn();
  }

  private void copyToVolume() throws Exception {
    await().until(() -> Files.exists(root.resolve("clusters/7"))); // The worker's last upload.
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path path : paths.toList()) {
        Files.copy(path, volume.resolve(root.relativize(path)));
      }
    }
  }

  @Test
  void theWorkerThatWasLeftBehindTakesNoUploadEvenIfItIsTheFirstToStart() throws Exception {
    copyToVolume();
    coordinator.nodesStore = volume;
    restart("");
    assertUploadsAreRefused();
    awaitWarning("the query nodes read another");

    mount();
    coordinator.nodesStore = root;
    assertUploadsGoOn();
  }

  @Test
  void aPlaceThatTheStoreWasCopiedFromTakesNoUploadOnceTheCopyIsInUse() throws Exception {
    copyToVolume();
    mount();
    restart("");
    assertUploadsGoOn();

    Files.move(root, volume);
    Files.move(dir.resolve("hidden"), root);
    restart("");
    assertThat(
            catchThrowable(
                () -> await().ignoreExceptions().until(() -> seal(rows(30, 40)) != null)))
        .as("an upload to the place that was left")
        .isNotNull();
  }

  @Test
  void aMarkThatWasLostIsMadeAgainAsTheWarningSays() throws Exception {
    String key = new StoreId(FakeCoordinator.GROUP, coordinator.mark.get()).key();
    Files.delete(root.resolve(key));
    assertUploadsAreRefused();
    awaitWarning(key);
    Files.createFile(root.resolve(key));
    assertUploadsGoOn();
  }

  @Test
  void aClaimThatIsDeletedInErrorComesBack() throws Exception {
    Path claim = root.resolve("clusters/7");
    await().until(() -> Files.deleteIfExists(claim));
    await().until(() -> Files.exists(claim));
    assertUploadsGoOn();
  }

  @Test
  void theFilesOfAClusterWhoseClaimWasDeletedAreNotSwept() throws Exception {
    store.mark(new StoreId(FakeCoordinator.GROUP + 1, 1));
    String theirs = new FileNames(() -> FakeCoordinator.GROUP + 1).fresh(coordinator.rules);
    for (String file : List.of(theirs, "1/1-pipeline")) {
      store.put(file, Payload.of(new byte[1]));
    }
    assertThat(failureOf(new Job.Sweep(2))).isNull();
    assertThat(storedFiles()).contains(theirs, "1/1-pipeline");
  }

  @Test
  void aMarkThatLimitsTheSweepIsNamedUntilItIsDeleted() throws Exception {
    var gone = new StoreId(FakeCoordinator.GROUP + 1, 1);
    store.mark(gone);
    store.put("1/1-pipeline", Payload.of(new byte[1]));
    awaitWarning(gone.key());

    store.removeMark(gone);
    assertThat(failureOf(new Job.Sweep(2))).isNull();
    assertThat(storedFiles()).doesNotContain("1/1-pipeline");
  }

  /** One that has dropped its collections uses no file, but has yet to delete them. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aClusterOfAnEarlierReleaseDoesNotMarkAStoreThatAnotherHasTakenOver(boolean dropped)
      throws Exception {
    coordinator.uses(dropped ? List.of() : coordinator.saved.getFirst().change().objects());
    store.mark(new StoreId(FakeCoordinator.GROUP + 1, 1));
    await().until(() -> Files.exists(root.resolve("clusters/7")));
    store.removeMark(new StoreId(FakeCoordinator.GROUP, coordinator.mark.getAndSet(0)));
    restart("error=1"); // So that no worker renews the claim meanwhile.
    Files.delete(root.resolve("clusters/7"));
    restart("");
    assertUploadsAreRefused();
    awaitWarning("clusters/7");
    assertThat(coordinator.mark).hasValue(0);

    Files.createFile(root.resolve("clusters/7"));
    assertUploadsGoOn();
  }

  @Test
  void aCatalogThatHasLostTheMarkIsToldItAgain() {
    long mark = coordinator.mark.getAndSet(0);
    for (String worker : coordinator.server.peers()) {
      coordinator.server.send(worker, new ToPeer.Leading(2, WriteToken.FIRST, 60_000));
    }

    await().untilAsserted(() -> assertThat(coordinator.mark).hasValue(mark));
  }

  @Test
  void aStampThatACrashLeftGoesAtTheTurnAfterASweep() throws Exception {
    store.tenancy().addStamp(FakeCoordinator.GROUP, 1);
    restart("");

    assertThat(failureOf(new Job.Sweep(0))).isNull();
    seal(rows(10, 20));

    assertThat(store.tenancy().stamps(FakeCoordinator.GROUP)).hasSize(2).doesNotContain(1L);
  }

  @Test
  void noStampGoesWhileACatalogThatRecordsItCanComeBack() throws Exception {
    store.tenancy().addStamp(FakeCoordinator.GROUP, 1);
    coordinator.witnessed = false;
    restart("");
    List<Long> before = store.tenancy().stamps(FakeCoordinator.GROUP);

    assertThat(failureOf(new Job.Sweep(0))).isNull();
    seal(rows(10, 20));

    assertThat(store.tenancy().stamps(FakeCoordinator.GROUP))
        .containsAll(before)
        .hasSizeGreaterThan(before.size());
  }

  @Test
  void nodesWithoutAStoreHoldUpNoUpload() throws Exception {
    restart("");
    coordinator.abstentions.set(2);

    seal(rows(10, 20));
    assertThat(coordinator.saved).hasSize(2);
  }
}
