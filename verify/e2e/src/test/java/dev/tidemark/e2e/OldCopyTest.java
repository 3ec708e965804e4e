package dev.tidemark.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.api.CreateRequest;
import dev.tidemark.api.Hit;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.local.LocalProcess;
import dev.tidemark.local.Ports;
import dev.tidemark.local.Trees;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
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

/**
 * A lone coordinator is started on a copy of its directory that lacks the last writes. It has
 * acknowledged only what the archive has, so it catches up unless the store has gone back too.
 */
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
  private long lost;
  private long lostVersion;

  /** After a failure it stays, for the logs. */
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path dir;

  @BeforeEach
  void start() throws IOException {
    Files.createDirectory(dir.resolve("store"));
    startCoordinator("c1");
    Eventually.holds(() -> assertThat(dir.resolve("c1.log")).content().contains("is caught up"));
    copyWhileItRuns();
    Files.move(dir.resolve("copy"), dir.resolve("storeless"));
    startWorker();
    startNode();
    Eventually.holds(
        () -> assertThatCode(() -> client.admin().create("shop", SHOP)).doesNotThrowAnyException());
    seal("p0");
  }

  @AfterEach
  void stop() {
    client.close();
    List.copyOf(running.keySet()).forEach(this::kill);
  }

  @Test
  void aCopyFromBeforeItsLastStartCatchesUpBesideARunningNode() throws IOException {
    kill("coordinator");
    copy();
    startCoordinator("c1");
    writeThreeMore();
    kill("coordinator");
    startCoordinator("copy");

    assertHasEveryRow(write(4));
  }

  /** The coordinator dies just after its last reply, and no process that knows more is left. */
  @Test
  void soDoesOneFromTheLastMomentBeforeACrash() throws IOException {
    copyWhileItRuns();
    for (int n = 1; n <= 3; n++) {
      lost = client.write("shop", row(n).getBytes(UTF_8), "key" + n);
    }
    kill("coordinator");
    kill("worker");
    startWorker();

    assertHasEveryRow(writeWithANewNode());
    assertThat(client.write("shop", row(3).getBytes(UTF_8), "key3")).as("a repeat").isEqualTo(lost);
  }

  @Test
  void soDoesOneFromBeforeItsClusterHadAStore() throws IOException {
    writeThreeMore();
    kill("coordinator");
    Files.move(dir.resolve("storeless"), dir.resolve("copy"));

    assertHasEveryRow(writeWithANewNode());
  }

  @Test
  void acceptingTheLossOfADamagedLogKeepsWhatTheArchiveHas() throws IOException {
    writeThreeMore();
    kill("coordinator");
    copy();
    try (Stream<Path> files = Files.walk(dir.resolve("copy/raft"))) {
      for (Path file : files.filter(each -> each.toString().contains("/log_")).toList()) {
        Files.write(file, Arrays.copyOf(Files.readAllBytes(file), 100));
      }
    }
    assertRefusesTwice("is damaged");
    Files.createFile(dir.resolve("copy/accept-loss"));
    startCoordinator("copy");

    assertHasEveryRow(write(4));
  }

  @Test
  void nothingIsAcknowledgedThatTheArchiveLacksNorOnACopyThatCannotReadIt() throws IOException {
    var node = new Http(URI.create(url));
    copyWhileItRuns();
    writeThreeMore();
    Path archive = dir.resolve("store/archive");
    Path aside = Files.move(archive, dir.resolve("aside"));
    Files.createSymbolicLink(archive, archive);
    Http.Reply refusal = node.post("/v1/collections/shop/rows", row(4));
    assertThat(refusal.status()).isEqualTo(503);
    assertThat(refusal.body()).contains("only once the store has a change");
    node.get("/v1/cluster").ok();

    kill("coordinator");
    startCoordinator("copy");
    Eventually.holds(
        () -> assertThat(dir.resolve("copy.log")).content().contains("first read its archive"));
    assertThat(node.post("/v1/collections/shop/search", "{}").status()).isEqualTo(503);

    Files.delete(archive);
    Files.move(aside, archive);
    assertHasEveryRow(write(4));
  }

  @Test
  void aRunningNodeStopsItThoughTheStoreHasGoneBackToo() throws IOException {
    loseWritesFromTheStoreToo();

    assertRefusesTwice("it is an old copy, since node n1");
    assertGoesOnOnceTheLossIsAccepted();
  }

  @Test
  void anOperatorsWordMakesNumbersJumpThoughNothingShowsTheLoss() throws IOException {
    loseWritesFromTheStoreToo();
    Files.createFile(dir.resolve("copy/accept-loss"));

    assertThat(writeWithANewNode()).isGreaterThan(lost);
  }

  @Test
  void numbersAreNotUsedTwiceThoughNeitherANodeNorTheStoreKnowsMore() throws IOException {
    loseWritesFromTheStoreToo();

    assertThat(writeWithANewNode()).as("a number that was never given out").isGreaterThan(lost);
    assertThat(search(0).version()).isGreaterThan(lostVersion);
    assertIsLost(lost);
  }

  @Test
  void aCopyFindsItsWayThoughItsSegmentsAndItsStampAreDeleted() throws IOException {
    copyWhileItRuns();
    client.admin().drop("shop");
    client.admin().create("shop", SHOP);
    List<String> copied = names("stamps");
    Eventually.holds(
        () -> {
          seal("p1");
          assertThat(names("stamps")).doesNotContainAnyElementsOf(copied);
        });
    kill("coordinator");
    kill("node");
    Trees.delete(dir.resolve("n1"));
    startCoordinator("copy");
    startNode();

    assertThat(search(seal("p4")).hits()).extracting(Hit::id).containsExactlyInAnyOrder("p1", "p4");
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

  private void assertHasEveryRow(long change) {
    assertThat(change).isGreaterThan(lost);
    assertThat(search(change).hits())
        .extracting(Hit::id)
        .containsExactlyInAnyOrder("p0", "p1", "p2", "p3", "p4");
  }

  private void assertRefusesTwice(String why) throws IOException {
    for (int start = 0; start < 2; start++) {
      Process coordinator = startCoordinator("copy");
      Eventually.holds(() -> assertThat(coordinator.isAlive()).as("running").isFalse());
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

  private void copyWhileItRuns() {
    List<ProcessHandle> coordinator = List.of(running.get("coordinator").toHandle());
    LocalProcess.signal(coordinator, "STOP");
    copy();
    LocalProcess.signal(coordinator, "CONT");
  }

  private void copy() {
    Trees.copy(dir.resolve("c1"), dir.resolve("copy"));
  }

  private void writeThreeMore() {
    for (int n = 1; n <= 3; n++) {
      lost = write(n);
    }
    lostVersion = client.search("shop", SearchRequest.builder().minChange(lost).build()).version();
  }

  /** No worker runs meanwhile, so the store's stamp and segments stay as the copy knows them. */
  private void loseWritesFromTheStoreToo() throws IOException {
    kill("worker");
    copyWhileItRuns();
    for (int n = 1; n <= 3; n++) {
      lost = client.write("shop", row(n).getBytes(UTF_8), "key" + n);
    }
    lostVersion = search(lost).version();
    kill("coordinator");
    Files.move(dir.resolve("store/histories"), dir.resolve("hidden"));
    startWorker();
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
    return write(row(n));
  }

  private static String row(int n) {
    return "{\"id\": \"p%d\", \"n\": %d}".formatted(n, n);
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
