package dev.tidemark.e2e;

import static java.util.concurrent.CompletableFuture.supplyAsync;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bench.run.Clock;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.local.LocalCluster;
import dev.tidemark.local.LocalProcess;
import dev.tidemark.local.Role;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/**
 * A write that waits in a frozen node until the catalog has forgotten its key is not saved again
 * over later rows. Epochs are short, so the freeze is too brief for a node's clock to give it away.
 *
 * <p>The collections are in the first cell, and {@code n1} is never frozen.
 */
class FrozenNodeTest {
  private static final int EPOCH_MS = 500;

  /** A name picks the worker of a collection's small writes, and these pick one each. */
  private static final List<String> COLLECTIONS = List.of("frozen0", "frozen1");

  /** A forwarding node draws a node for each write, so it takes several to reach a given one. */
  private static final int ROWS_EACH = 6;

  /** Time for a node to pass a write on, and too little for it to hedge. */
  private static final Duration PASSING_ON = Duration.ofMillis(400);

  /** Time for a woken process to do what nobody is waiting for. */
  private static final int LINGER_EPOCHS = 4;

  private static LocalCluster cluster;
  private static Http healthy;

  private record Row(String collection, String id) {
    Http.Reply write(Http through, int rev) {
      String body = "{\"id\": \"%s\", \"rev\": %d}".formatted(id, rev);
      return through.post(path(collection) + "/rows", body, "Idempotency-Key", id + "-" + rev);
    }

    Row save(Http through, int rev) {
      Eventually.holds(() -> write(through, rev).ok());
      return this;
    }
  }

  @BeforeAll
  static void start() {
    cluster =
        Clusters.named("frozen-node")
            .cells(2)
            .nodes(2)
            .workers(2)
            .arguments(Role.COORDINATOR, "--epoch-ms=" + EPOCH_MS)
            .start();
    healthy = http("n1");
    for (String name : COLLECTIONS) {
      String definition = "{\"shards\": 1, \"cell\": \"first\", \"fields\": {\"rev\": \"long\"}}";
      Eventually.holds(() -> healthy.put(path(name), definition).ok());
    }
  }

  @AfterEach
  void wakeAll() {
    cluster.processes().forEach(LocalProcess::resume);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void aWriteInTheSocketOfAFrozenNode() {
    List<Row> rows = rows("socket", "n2");
    cluster.process("n2").pause();
    outlive(rows, send(rows, "n2"), "n2");
  }

  @Test
  void aWriteThatANodeHedgesOnWaking() {
    List<Row> rows = rows("hedge", "n2");
    cluster.process("w1").pause();
    var replies = send(rows, "n2");
    cluster.process("n2").pause();
    outlive(rows, replies, "n2");
  }

  @Test
  void aWriteInTheSocketOfAFrozenNodeOfAnotherCell() {
    List<Row> rows = rows("far-socket", "cell2-n1");
    cluster.process("cell2-n1").pause();
    outlive(rows, send(rows, "cell2-n1"), "cell2-n1");
  }

  @Test
  void aWriteThatANodeOfAnotherCellHedgesOnWaking() {
    List<Row> rows = rows("far-hedge", "cell2-n1");
    cluster.process("n2").pause();
    var replies = send(rows, "cell2-n1");
    cluster.process("cell2-n1").pause();
    outlive(rows, replies, "cell2-n1");
  }

  @Test
  void aWriteThatAnotherCellForwardedToAFrozenNode() {
    List<Row> rows = rows("forwarded", "cell2-n1");
    cluster.process("n2").pause();
    outlive(rows, send(rows, "cell2-n1"), "n2");
  }

  /** New rows at revision 0. Saving them opens the node's connections. */
  private static List<Row> rows(String prefix, String node) {
    Eventually.holds(
        () -> {
          JsonNode status = healthy.get("/v1/cluster").ok();
          assertThat(status.path("nodes_up").asInt()).isEqualTo(cluster.nodes().size());
          assertThat(status.path("workers").asInt())
              .isEqualTo(cluster.processes(Role.WORKER).size());
        });
    try (var client = Clusters.client(cluster)) {
      COLLECTIONS.forEach(name -> Eventually.settled(client, name));
    }
    List<Row> rows =
        COLLECTIONS.stream()
            .flatMap(name -> IntStream.range(0, ROWS_EACH).mapToObj(i -> new Row(name, prefix + i)))
            .toList();
    save(rows, http(node), 0);
    return rows;
  }

  /** Sends revision 1 of each row, once. */
  private static List<CompletableFuture<Http.Reply>> send(List<Row> rows, String node) {
    var replies = startEach(rows, row -> row.write(http(node), 1));
    Clock.sleep(PASSING_ON);
    return replies;
  }

  /** Saves the waiting writes and then later ones, and wakes the node once their keys are gone. */
  private static void outlive(
      List<Row> rows, List<CompletableFuture<Http.Reply>> waiting, String frozen) {
    save(rows, healthy, 1);
    save(rows, healthy, 2);
    writeForEpochs(healthy, Catalog.OPEN_EPOCHS + 2);

    cluster.process(frozen).resume();
    assertThat(waiting.stream().map(reply -> reply.join().status())).isSubsetOf(200, 503);
    cluster.processes().forEach(LocalProcess::resume);
    writeForEpochs(http(frozen), LINGER_EPOCHS);

    assertThat(rows).filteredOn(row -> revision(row) != 2).as("rows that went back").isEmpty();
  }

  /** An idle worker's epoch would be closed, which by luck refuses the first write that it gets. */
  private static void writeForEpochs(Http through, int epochs) {
    List<Row> others = COLLECTIONS.stream().map(name -> new Row(name, "other")).toList();
    long last = epoch() + epochs;
    for (long now = epoch(); now <= last; now = epoch()) {
      save(others, through, Math.toIntExact(now));
      Clock.sleep(Duration.ofMillis(EPOCH_MS / 2));
    }
  }

  private static long epoch() {
    return read(() -> healthy.get(path(COLLECTIONS.getFirst()) + "/build-rules"))
        .required("upload_epoch")
        .asLong();
  }

  private static int revision(Row row) {
    String path = path(row.collection());
    JsonNode saved = read(() -> healthy.get(path)).required("saved");
    String search = "{\"ids\": [\"%s\"], \"min_change\": %s}".formatted(row.id(), saved);
    return read(() -> healthy.post(path + "/search", search)).requiredAt("/hits/0/row/rev").asInt();
  }

  private static JsonNode read(Supplier<Http.Reply> call) {
    var body = new AtomicReference<JsonNode>();
    Eventually.holds(() -> body.set(call.get().ok()));
    return body.get();
  }

  private static void save(List<Row> rows, Http through, int rev) {
    startEach(rows, row -> row.save(through, rev)).forEach(CompletableFuture::join);
  }

  private static <T> List<CompletableFuture<T>> startEach(List<Row> rows, Function<Row, T> call) {
    return rows.stream()
        .map(row -> supplyAsync(() -> call.apply(row), Thread::startVirtualThread))
        .toList();
  }

  private static Http http(String node) {
    return new Http(cluster.process(node).url());
  }

  private static String path(String collection) {
    return "/v1/collections/" + collection;
  }
}
