package dev.tidemark.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Job;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.model.Change;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.WriteToken;
import dev.tidemark.store.ObjectStore;
import dev.tidemark.wire.Connection;
import dev.tidemark.wire.Failures;
import dev.tidemark.wire.Lines;
import dev.tidemark.wire.Wire;
import dev.tidemark.wire.WireOptions;
import dev.tidemark.wire.WorkerProtocol;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A real worker and store, with a fake coordinator. */
abstract class WorkerFixture {
  static final long PATIENCE_MS = 30_000;

  @TempDir Path dir;
  final FakeCoordinator coordinator = new FakeCoordinator();
  private final Wire node = new Wire("n1", 1, WireOptions.DEFAULT);
  private WorkerProcess worker;
  ObjectStore store;
  long lastId;

  String storeLocation() {
    return dir.resolve("store").toString();
  }

  @BeforeEach
  void start() throws Exception {
    node.joinCluster(FakeCoordinator.GROUP);
    store = ObjectStore.open(storeLocation());
    restart("");
  }

  void restart(String storeConditions) throws Exception {
    if (worker != null) {
      worker.close();
    }
    worker =
        WorkerProcess.start(
            new WorkerConfig(
                "w1",
                "127.0.0.1:0",
                null,
                null,
                List.of(coordinator.address),
                storeLocation(),
                storeConditions,
                dir,
                1,
                WireOptions.DEFAULT),
            new Mounts(dir.resolve("fstab"), dir.resolve("mounts")));
    while (!next(coordinator.beats).address().equals(worker.address())) {
      // A heartbeat of the worker before.
    }
  }

  @AfterEach
  void stop() throws IOException {
    worker.close();
    node.close();
    coordinator.close();
    store.close();
  }

  static byte[] rows(int from, int to) {
    return IntStream.range(from, to)
        .mapToObj(
            i ->
                "{\"id\": \"r%d\", \"title\": \"oak table %d\", \"price\": %d}\n"
                    .formatted(i, i, i))
        .collect(Collectors.joining())
        .getBytes(UTF_8);
  }

  Call.Saved seal(byte[] body) {
    return seal(UUID.randomUUID().toString(), body);
  }

  Call.Saved seal(String key, byte[] body) {
    return Failures.await(
            node.call(
                worker.address(),
                WorkerProtocol.SEAL,
                new WorkerProtocol.Seal(
                    FakeCoordinator.NAME, key, WriteToken.FIRST, Lines.of(body)),
                PATIENCE_MS))
        .saved();
  }

  /** Runs a job, and says why it failed, or null. */
  @Nullable String failureOf(Job job) throws InterruptedException {
    coordinator.server.send("w1", new ToPeer.Work(1, ++lastId, job));
    return next(coordinator.ended).failure();
  }

  /** Waits until the worker has a warning with these words. */
  void awaitWarning(String words) {
    await()
        .atMost(Duration.ofMillis(PATIENCE_MS))
        .untilAsserted(() -> assertThat(coordinator.server.reports().toString()).contains(words));
  }

  Connection dialWorker() {
    return node.connection(worker.address());
  }

  Call.Saved submit(Change change) {
    return Failures.await(
            node.call(
                worker.address(),
                WorkerProtocol.SUBMIT,
                new WorkerProtocol.External(
                    FakeCoordinator.NAME,
                    coordinator.rules.spec().id(),
                    "change-" + change.hashCode(),
                    WriteToken.FIRST,
                    change,
                    null,
                    false),
                PATIENCE_MS))
        .saved();
  }

  /** Waits for the store to hold exactly the saved changes' files, and reads every object. */
  void assertStoreHoldsWhatIsSaved() throws Exception {
    for (int i = 0; i < PATIENCE_MS / 10 && !storedFiles().equals(coordinator.files()); i++) {
      Thread.sleep(10);
    }
    assertThat(storedFiles()).isEqualTo(coordinator.files());
    assertSavedObjectsAreReadable();
  }

  void assertSavedObjectsAreReadable() throws IOException {
    for (Call.Submit submit : coordinator.saved) {
      for (StoredObject object : submit.change().objects()) {
        assertThat((long) store.read(object).length).isEqualTo(object.length());
      }
    }
  }

  Set<String> storedFiles() throws IOException {
    return Set.copyOf(store.list(null, 1000).files());
  }

  static <T> T next(BlockingQueue<T> queue) throws InterruptedException {
    return Objects.requireNonNull(
        queue.poll(PATIENCE_MS, TimeUnit.MILLISECONDS), "nothing arrived");
  }

  static void assertRefused(Runnable call, ErrorCode code, String message) {
    assertThatThrownBy(call::run)
        .hasMessageContaining(message)
        .isInstanceOfSatisfying(TidemarkException.class, e -> assertThat(e.code()).isEqualTo(code));
  }
}
