package dev.tidemark.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.api.CreateRequest;
import dev.tidemark.api.Hit;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.coordinator.disk.GenerationFile;
import dev.tidemark.known.KnownBug;
import dev.tidemark.local.LocalProcess;
import dev.tidemark.local.Ports;
import dev.tidemark.local.Trees;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.store.Tenancy;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A lone coordinator is started on a copy of its directory that lacks the last writes. */
@Tag("slow")
@EnabledOnOs(OS.LINUX)
@Execution(ExecutionMode.CONCURRENT)
class OldCopyTest {
  private static final CreateRequest SHOP =
      CreateRequest.of(1, 1, List.of(Field.of("n", FieldType.LONG)));

  private final String address = "127.0.0.1:" + Ports.next(Set.of());
  private final int nodePort = Ports.next(Set.of());
  private final Map<String, Process> running = new HashMap<>();
  private final String url = "http://127.0.0.1:" + nodePort;
  private final TidemarkClient client = TidemarkClient.builder(List.of(url)).build();
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private long lost;
  private long lostVersion;

  /** After a failure it stays, for the logs. */
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path dir;

  @BeforeEach
  void start() throws IOException {
    Files.createDirectory(dir.resolve("store"));
    startCoordinator("c1");
    startWorker();
    startNode();
    Eventually.holds(
        () -> assertThatCode(() -> client.admin().create("shop", SHOP)).doesNotThrowAnyException());
    seal("p0");
  }

  @AfterEach
  void stop() {
    client.close();
    http.shutdownNow();
    List.copyOf(running.keySet()).forEach(this::kill);
  }

  @Test
  void aCopyFromBeforeItsLastStartAcknowledgesNothingUntilTheLossIsAccepted() throws IOException {
    kill("coordinator");
    copy();
    startCoordinator("c1");
    writeThreeMore();
    kill("coordinator");

    assertRefusesUntilTheLossIsAccepted();
  }

  @Test
  void norDoesOneOfItsLastRunThoughEveryNodeHasRestarted() throws IOException {
    copyWhileItRuns();
    writeThreeMore();
    long copied = new GenerationFile(dir.resolve("copy/tally")).read();
    Eventually.holds(() -> assertThat(Tenancy.generation(names("groups"))).isGreaterThan(copied));
    kill("coordinator");
    kill("node");
    startNode();

    assertRefusesUntilTheLossIsAccepted();
  }

  /** No worker runs until the copy is made, so its row is in the log, and it needs no file. */
  @Test
  void acceptingTheLossIsEnoughForACopyWhoseRowsAreInItsLog() throws IOException {
    client.admin().drop("shop");
    client.admin().create("shop", SHOP);
    kill("worker");
    client.write("shop", "{\"id\": \"p0\"}".getBytes(UTF_8), "logged");
    kill("coordinator");
    Trees.copy(dir.resolve("c1"), dir.resolve("copy"));
    startCoordinator("c1");
    startWorker();
    writeThreeMore();
    kill("coordinator");
    assertRefusesTwice(() -> {}, "it is an old copy");
    assertGoesOnOnceTheLossIsAccepted();
  }

  @Test
  void theArchiveStopsACopyThatTheNotesMissAndTheRightDirectoryStillStarts() throws IOException {
    Path obstacle = blockNotes();
    copyWhileItRuns();
    writeThreeMore();
    var node = new Http(URI.create(url));
    Eventually.holds(
        () -> assertThat(node.get("/v1/cluster").ok().get("archive_lag_ms").asLong()).isZero());
    kill("coordinator");
    kill("node");
    unblockNotes(obstacle);
    startNode();

    assertAcknowledgesNothing("it is an old copy, since the archive");

    startCoordinator("c1");
    assertThat(search(write(4)).hits()).hasSize(5);
  }

  /** The last write comes just after a part of the archive, so the next is not due for a second. */
  @Test
  void soItDoesOneFromTheLastSecondBeforeACleanStop() throws IOException {
    Path obstacle = blockNotes();
    write(1);
    var node = new Http(URI.create(url));
    client.write("shop", "{\"id\": \"p2\"}".getBytes(UTF_8), "copied");
    Eventually.holds(
        () -> assertThat(node.get("/v1/cluster").ok().get("archive_lag_ms").asLong()).isZero());
    copyWhileItRuns();
    client.write("shop", "{\"id\": \"p3\"}".getBytes(UTF_8), "last");
    Process coordinator = running.remove("coordinator");
    coordinator.destroy();
    coordinator.onExit().join();
    kill("node");
    unblockNotes(obstacle);
    startNode();

    assertAcknowledgesNothing("it is an old copy, since the archive");
  }

  @Test
  void aRunningNodeStopsItThoughTheStoreShowsNothing() throws IOException {
    loseWritesThatTheStoreNeverHeardOf();

    assertRefusesTwice(() -> {}, "it is an old copy, since node n1");
    assertGoesOnOnceTheLossIsAccepted();
  }

  @Test
  void anOperatorsWordMakesNumbersJumpThoughNothingShowsTheLoss() throws IOException {
    loseWritesThatTheStoreNeverHeardOf();
    Files.createFile(dir.resolve("copy/accept-loss"));

    assertThat(writeWithANewNode()).isGreaterThan(lost);
  }

  @Test
  void numbersAreNotUsedTwiceThoughNeitherANodeNorTheStoreKnowsMore() throws IOException {
    loseWritesThatTheStoreNeverHeardOf();

    assertThat(writeWithANewNode()).as("a number that was never given out").isGreaterThan(lost);
    assertThat(search(0).version()).isGreaterThan(lostVersion);
    assertIsLost(lost);
  }

  @Test
  @KnownBug(id = "LOG-21", fails = "the acknowledged rows")
  void aCopyThatNothingShowsDoesNotGoOnWithoutAcknowledgedWrites() throws IOException {
    loseWritesThatTheStoreNeverHeardOf();

    assertThat(search(writeWithANewNode()).hits()).as("the acknowledged rows").hasSize(5);
  }

  @Test
  void aCopyThatNothingShowsStillFindsItsSegmentsAndItsStamp() throws IOException {
    Path obstacle = blockNotes();
    copyWhileItRuns();
    client.admin().drop("shop");
    client.admin().create("shop", SHOP);
    // A turn of the stamp removes older ones, and two take longer than unused files usually stay.
    var stamps = new HashSet<>(names("stamps"));
    int before = stamps.size();
    Eventually.holds(
        () -> {
          seal("p1");
          stamps.addAll(names("stamps"));
          assertThat(stamps).hasSizeGreaterThan(before + 2);
        });
    kill("coordinator");
    kill("node");
    Trees.delete(dir.resolve("n1"));
    unblockNotes(obstacle);
    hideArchive();
    startCoordinator("copy");
    startNode();

    assertThat(search(seal("p4")).hits()).extracting(Hit::id).containsExactlyInAnyOrder("p0", "p4");
  }

  @Test
  void aRestartOnTheRightDirectoryKeepsEveryWriteAndTellsARunningNodeWhatItSkipped()
      throws IOException {
    long kept = write(1);
    kill("coordinator");
    startCoordinator("c1");

    assertThat(search(write(2)).hits()).hasSize(3);
    assertThat(search(kept).hits()).hasSize(3);
    assertIsLost(kept + 1_000);
  }

  private SearchResponse search(long minChange) {
    return client.search("shop", SearchRequest.builder().minChange(minChange).build());
  }

  private void assertIsLost(long change) {
    assertThatThrownBy(() -> search(change)).hasMessageContaining("change " + change + " is lost");
  }

  private void assertRefusesUntilTheLossIsAccepted() throws IOException {
    assertAcknowledgesNothing("it is an old copy");
    putDeletedFilesBack();
    assertGoesOnOnceTheLossIsAccepted();
  }

  private void assertAcknowledgesNothing(String why) throws IOException {
    var replies = new ArrayList<CompletableFuture<Integer>>();
    assertRefusesTwice(
        () -> {
          replies.add(sendRowFour());
          assertThat(replies).map(reply -> reply.getNow(0)).doesNotContain(200);
        },
        why);
  }

  private void assertRefusesTwice(Runnable meanwhile, String why) throws IOException {
    for (int start = 0; start < 2; start++) {
      Process coordinator = startCoordinator("copy");
      Eventually.holds(
          () -> {
            meanwhile.run();
            assertThat(coordinator.isAlive()).as("running").isFalse();
          });
      assertThat(dir.resolve("copy.log")).content().contains(why, "accept-loss");
    }
  }

  private void assertGoesOnOnceTheLossIsAccepted() throws IOException {
    Files.createFile(dir.resolve("copy/accept-loss"));
    startCoordinator("copy");
    long change = write(4);
    assertThat(change).isGreaterThan(lost);
    SearchResponse found = client.search("shop", SearchRequest.builder().minChange(change).build());
    assertThat(found.hits()).extracting(Hit::id).containsExactlyInAnyOrder("p0", "p4");
    assertThat(found.version()).isGreaterThan(lostVersion);
  }

  /** The status of one attempt, or 0 if it gets no reply. */
  private CompletableFuture<Integer> sendRowFour() {
    var request =
        HttpRequest.newBuilder(URI.create(url + "/v1/collections/shop/rows"))
            .header("Content-Type", "application/x-ndjson")
            .POST(HttpRequest.BodyPublishers.ofString("{\"id\": \"p4\", \"n\": 4}\n"));
    return http.sendAsync(request.build(), HttpResponse.BodyHandlers.discarding())
        .handle((reply, _) -> reply == null ? 0 : reply.statusCode());
  }

  private void copyWhileItRuns() {
    List<ProcessHandle> coordinator = List.of(running.get("coordinator").toHandle());
    LocalProcess.signal(coordinator, "STOP");
    copy();
    LocalProcess.signal(coordinator, "CONT");
  }

  /** It also backs up the collection's files, which a later compaction may delete. */
  private void copy() {
    Trees.copy(dir.resolve("c1"), dir.resolve("copy"));
    List<ProcessHandle> worker = List.of(running.get("worker").toHandle());
    LocalProcess.signal(worker, "STOP");
    Trees.copy(dir.resolve("store/1"), dir.resolve("files"));
    LocalProcess.signal(worker, "CONT");
  }

  private void putDeletedFilesBack() throws IOException {
    try (Stream<Path> files = Files.list(dir.resolve("files"))) {
      for (Path file : files.toList()) {
        Files.move(file, dir.resolve("store/1").resolve(file.getFileName()), ATOMIC_MOVE);
      }
    }
  }

  private void writeThreeMore() {
    for (int n = 1; n <= 3; n++) {
      lost = write(n);
    }
    lostVersion = client.search("shop", SearchRequest.builder().minChange(lost).build()).version();
  }

  private void loseWritesThatTheStoreNeverHeardOf() throws IOException {
    Path obstacle = blockNotes();
    copyWhileItRuns();
    writeThreeMore();
    kill("coordinator");
    unblockNotes(obstacle);
    hideArchive();
  }

  /**
   * A slow process could still write a note that the dead coordinator had asked for, and the store
   * would show the loss after all. The node has to stay, so it must first have given a call up.
   */
  private void unblockNotes(Path obstacle) throws IOException {
    kill("worker");
    if (running.containsKey("node")) {
      assertThat(new Http(URI.create(url)).get("/v1/collections/shop").status()).isEqualTo(503);
    }
    Files.delete(obstacle);
    startWorker();
  }

  /**
   * Draws out the second between two notes. Each exchange of them first reads one name, where this
   * leaves a link to itself. The rest of the store works.
   */
  private Path blockNotes() throws IOException {
    Path groups = dir.resolve("store/groups");
    Eventually.holds(() -> assertThat(groups).isDirectoryContaining("glob:**.tally-0"));
    Eventually.holds(() -> assertThat(dir.resolve("store/clusters")).isNotEmptyDirectory());
    Path link = groups.resolve(names("clusters").getFirst() + "." + Tenancy.EVICTED);
    return Files.createSymbolicLink(link, link);
  }

  private void hideArchive() throws IOException {
    Files.move(dir.resolve("store/histories"), dir.resolve("hidden"));
  }

  private List<String> names(String folder) throws IOException {
    try (Stream<Path> files = Files.list(dir.resolve("store").resolve(folder))) {
      return files.map(file -> file.getFileName().toString().replaceFirst(".*\\.", "")).toList();
    }
  }

  private long writeWithANewNode() throws IOException {
    kill("node");
    startCoordinator("copy");
    startNode();
    return write(4);
  }

  private long write(int n) {
    return write("{\"id\": \"p%d\", \"n\": %d}".formatted(n, n));
  }

  /** Too large for the tail, so a worker uploads it. */
  private long seal(String id) {
    return write("{\"id\": \"%s\"%s}".formatted(id, " ".repeat(200_000)));
  }

  private long write(String row) {
    Eventually.holds(
        () -> assertThatCode(() -> client.admin().status("shop")).doesNotThrowAnyException());
    Eventually.settled(client, "shop");
    long change =
        client.writeAsync("shop", row.getBytes(UTF_8), UUID.randomUUID().toString()).join();
    Eventually.settled(client, "shop");
    return change;
  }

  private Process startCoordinator(String folder) throws IOException {
    return start("coordinator", folder, "--id=c1", "--http-port=" + Ports.next(Set.of()));
  }

  private void startWorker() throws IOException {
    start(
        "worker",
        "w1",
        "--id=w1",
        "--port=" + Ports.next(Set.of()),
        "--http-port=" + Ports.next(Set.of()));
  }

  private void startNode() throws IOException {
    String port = "--port=" + Ports.next(Set.of());
    start("node", "n1", "--id=n1", port, "--http-port=" + nodePort, "--memory=64m");
  }

  private Process start(String role, String folder, String... flags) throws IOException {
    var words = new ArrayList<>(List.of(role, "--dir=" + dir.resolve(folder)));
    words.addAll(List.of(flags));
    words.addAll(
        role.equals("coordinator")
            ? List.of("--members=c1=" + address)
            : List.of("--coordinators=" + address, "--store=" + dir.resolve("store")));
    Process process = Cli.process(dir.resolve(folder + ".log"), words.toArray()).start();
    running.put(role, process);
    return process;
  }

  private void kill(String role) {
    running.remove(role).destroyForcibly().onExit().join();
  }
}
