package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tidemark.api.CreateRequest;
import dev.tidemark.api.Hit;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.client.Batch;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.known.KnownBug;
import dev.tidemark.local.Ports;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A lone coordinator is started on a copy of its directory that lacks the last writes. */
@Tag("slow")
class OldCopyTest {
  private final String address = "127.0.0.1:" + Ports.next(Set.of());
  private final int nodePort = Ports.next(Set.of());
  private final Map<String, Process> running = new HashMap<>();
  private final TidemarkClient client =
      TidemarkClient.builder(List.of("http://127.0.0.1:" + nodePort)).build();
  private long lost;
  private long lostVersion;

  @TempDir Path dir;

  @BeforeEach
  void loseThreeWrites() throws IOException {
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
    kill("coordinator");
    try (Stream<Path> paths = Files.walk(dir.resolve("c1"))) {
      for (Path path : paths.toList()) {
        Files.copy(path, dir.resolve("copy").resolve(dir.resolve("c1").relativize(path)));
      }
    }
    startCoordinator("c1");
    for (int n = 1; n <= 3; n++) {
      lost = write(n);
    }
    lostVersion = client.search("shop", SearchRequest.builder().minChange(lost).build()).version();
    kill("coordinator");
  }

  @AfterEach
  void stop() {
    client.close();
    List.copyOf(running.keySet()).forEach(this::kill);
  }

  @Test
  void aRunningNodeStopsItUntilTheLossIsAccepted() throws IOException {
    for (int start = 0; start < 2; start++) {
      Process coordinator = startCoordinator("copy");
      Eventually.holds(() -> assertThat(coordinator.isAlive()).as("running").isFalse());
      assertThat(dir.resolve("copy.log")).content().contains("it is an old copy", "accept-loss");
    }

    Files.createFile(dir.resolve("copy/accept-loss"));
    startCoordinator("copy");
    long change = write(4);
    assertThat(change).isGreaterThan(lost);
    SearchResponse found = client.search("shop", SearchRequest.builder().minChange(change).build());
    assertThat(found.hits()).extracting(Hit::id).containsExactlyInAnyOrder("p0", "p4");
    assertThat(found.version()).isGreaterThan(lostVersion);
  }

  @Test
  void anOperatorsWordMakesNumbersJumpThoughNothingShowsTheLoss() throws IOException {
    Files.createFile(dir.resolve("copy/accept-loss"));

    assertThat(writeWithANewNode()).isGreaterThan(lost);
  }

  @Test
  @KnownBug(id = "LOG-21", fails = "a number that was never given out")
  void numbersAreNotUsedTwiceThoughEveryNodeHasRestarted() throws IOException {
    assertThat(writeWithANewNode()).as("a number that was never given out").isGreaterThan(lost);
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
