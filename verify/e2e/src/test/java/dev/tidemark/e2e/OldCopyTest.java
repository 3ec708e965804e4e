package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.api.CreateRequest;
import dev.tidemark.api.Hit;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.client.Batch;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.coordinator.disk.TallyFile;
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
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A lone coordinator is started on a copy of its directory that lacks the last writes. */
@Tag("slow")
@EnabledOnOs(OS.LINUX)
@Execution(ExecutionMode.CONCURRENT)
class OldCopyTest {
  private final String address = "127.0.0.1:" + Ports.next(Set.of());
  private final int nodePort = Ports.next(Set.of());
  private final Map<String, Process> running = new HashMap<>();
  private final String url = "http://127.0.0.1:" + nodePort;
  private final TidemarkClient client = TidemarkClient.builder(List.of(url)).build();
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private long lost;
  private long lostVersion;

  @TempDir Path dir;

  @BeforeEach
  void start() throws IOException {
    Files.createDirectory(dir.resolve("store"));
    startCoordinator("c1");
    start(
        "worker",
        "w1",
        "--id=w1",
        "--port=" + Ports.next(Set.of()),
        "--http-port=" + Ports.next(Set.of()));
    startNode();
    var shop = CreateRequest.of(1, 1, List.of(Field.of("n", FieldType.LONG)));
    Eventually.holds(
        () -> assertThatCode(() -> client.admin().create("shop", shop)).doesNotThrowAnyException());
    write(0);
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
    Trees.copy(dir.resolve("c1"), dir.resolve("copy"));
    startCoordinator("c1");
    writeThreeMore();
    kill("coordinator");

    assertRefusesUntilTheLossIsAccepted();
  }

  @Test
  void norDoesOneOfItsLastRunThoughEveryNodeHasRestarted() throws IOException {
    copyWhileItRuns();
    writeThreeMore();
    long copied = new TallyFile(dir.resolve("copy/tally")).read();
    Eventually.holds(() -> assertThat(Tenancy.tally(notes())).isGreaterThan(copied));
    kill("coordinator");
    kill("node");
    startNode();

    assertRefusesUntilTheLossIsAccepted();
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
  @KnownBug(id = "LOG-32", fails = "a copy of the cluster's store|OBJECT_LOST", race = true)
  void numbersAreNotUsedTwiceThoughNeitherANodeNorTheStoreKnowsMore() throws IOException {
    loseWritesThatTheStoreNeverHeardOf();

    assertThat(writeWithANewNode()).as("a number that was never given out").isGreaterThan(lost);
    assertThat(search(0).version()).isGreaterThan(lostVersion);
    assertIsLost(lost);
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
    var replies = new ArrayList<CompletableFuture<Integer>>();
    assertRefusesTwice(
        () -> {
          replies.add(sendRowFour());
          assertThat(replies).map(reply -> reply.getNow(0)).doesNotContain(200);
        },
        "it is an old copy");
    assertGoesOnOnceTheLossIsAccepted();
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
    Trees.copy(dir.resolve("c1"), dir.resolve("copy"));
    LocalProcess.signal(coordinator, "CONT");
  }

  private void writeThreeMore() {
    for (int n = 1; n <= 3; n++) {
      lost = write(n);
    }
    lostVersion = client.search("shop", SearchRequest.builder().minChange(lost).build()).version();
  }

  /** With the last tally, the copy is as one that was made after the store's last note. */
  private void loseWritesThatTheStoreNeverHeardOf() throws IOException {
    copyWhileItRuns();
    writeThreeMore();
    kill("coordinator");
    new TallyFile(dir.resolve("copy/tally")).write(new TallyFile(dir.resolve("c1/tally")).read());
  }

  private List<String> notes() throws IOException {
    try (Stream<Path> files = Files.list(dir.resolve("store/groups"))) {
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
    Eventually.holds(
        () -> assertThatCode(() -> client.admin().status("shop")).doesNotThrowAnyException());
    Eventually.settled(client, "shop");
    var row = new Batch();
    row.put("p" + n, Map.of("n", n));
    long change = client.write("shop", row);
    Eventually.settled(client, "shop");
    return change;
  }

  private Process startCoordinator(String folder) throws IOException {
    return start("coordinator", folder, "--id=c1", "--http-port=" + Ports.next(Set.of()));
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
