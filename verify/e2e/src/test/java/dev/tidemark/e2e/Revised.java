package dev.tidemark.e2e;

import static java.util.concurrent.CompletableFuture.supplyAsync;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.local.LocalCluster;
import dev.tidemark.local.Role;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** A row in the first cell, each of whose revisions is written with a key of its own. */
record Revised(String collection, String id) {
  /** A name picks the worker of a collection's small writes, and these pick one each. */
  static final List<String> COLLECTIONS = List.of("frozen0", "frozen1");

  static final String DEFINITION =
      "{\"shards\": 1, \"cell\": \"first\", \"fields\": {\"rev\": \"long\", \"pad\": \"text\"}}";

  /** A forwarding node draws a node for each write, so it takes several to reach a given one. */
  private static final int ROWS_EACH = 6;

  /**
   * In the id of a row that has {@link #CODES} for its padding, in a line that the next replaces.
   */
  private static final String HEAVY = "-heavy";

  /** Each is charged over 60 bytes in a tail. */
  private static final String CODES = "1 ".repeat(Backlog.ROW_BYTES / 2);

  /** Less than the charge of those, so a worker builds each write to weigh what stays of it. */
  private static final long QUOTA_LEFT = 30L * Backlog.ROW_BYTES;

  private static final String DRAFT = "/drafts/idle";

  static void createCollections(Http through) {
    COLLECTIONS.forEach(name -> read(() -> through.put(path(name), DEFINITION)));
  }

  static void openDraft(Http through, String path) {
    read(() -> through.put(path + DRAFT, "{\"from\": \"empty\"}"));
  }

  /** Runs a trial that needs its writes to go to workers. */
  static Backlog.Trial byWorkers(Http through, Backlog.Trial trial) {
    return suffix -> {
      COLLECTIONS.forEach(
          name -> {
            long bytes = read(() -> through.get(path(name))).requiredAt("/bytes").asLong();
            setQuota(through, name, bytes + QUOTA_LEFT);
          });
      try {
        return trial.caught(HEAVY + suffix);
      } finally {
        COLLECTIONS.forEach(name -> setQuota(through, name, null));
      }
    };
  }

  private static void setQuota(Http through, String name, Long bytes) {
    read(() -> through.put(path(name) + "/quota", "{\"bytes\": " + bytes + "}"));
  }

  /** Waits until the cluster has recovered from an earlier test's pauses. */
  static void awaitHealth(LocalCluster cluster) {
    Eventually.holds(
        () -> {
          JsonNode status = new Http(cluster.url()).get("/v1/cluster").ok();
          assertThat(status.path("nodes_up").asInt()).isEqualTo(cluster.nodes().size());
          assertThat(status.path("workers").asInt())
              .isEqualTo(cluster.processes(Role.WORKER).size());
        });
    try (var client = Clusters.client(cluster)) {
      COLLECTIONS.forEach(name -> Eventually.settled(client, name));
    }
  }

  /** New rows at revision 0. Saving them opens the node's connections. */
  static List<Revised> rows(String prefix, Http through) {
    return rows(prefix, through, ROWS_EACH);
  }

  static List<Revised> rows(String prefix, Http through, int each) {
    List<Revised> rows =
        COLLECTIONS.stream()
            .flatMap(name -> IntStream.range(0, each).mapToObj(i -> new Revised(name, prefix + i)))
            .toList();
    save(rows, through, 0);
    return rows;
  }

  static void save(List<Revised> rows, Http through, int rev) {
    startEach(rows, row -> read(() -> row.write(through, rev))).forEach(CompletableFuture::join);
  }

  static <T> List<CompletableFuture<T>> startEach(List<Revised> rows, Function<Revised, T> call) {
    return rows.stream()
        .map(row -> supplyAsync(() -> call.apply(row), Thread::startVirtualThread))
        .toList();
  }

  static void assertAllAt(int rev, List<Revised> rows, Http through) {
    assertThat(rows.stream().filter(row -> row.revision(through) != rev))
        .as("rows that are not at revision %d", rev)
        .isEmpty();
  }

  /** The body of the first success. */
  static JsonNode read(Supplier<Http.Reply> call) {
    var body = new AtomicReference<JsonNode>();
    Eventually.holds(() -> body.set(call.get().ok()));
    return body.get();
  }

  static String path(String collection) {
    return "/v1/collections/" + collection;
  }

  String body(int rev) {
    if (id.contains(HEAVY)) {
      return "{\"id\": \"%s\", \"pad\": \"%s\"}\n{\"id\": \"%s\", \"rev\": %d}"
          .formatted(id, CODES, id, rev);
    }
    return "{\"id\": \"%s\",%s\"rev\": %d}".formatted(id, " ".repeat(Backlog.ROW_BYTES), rev);
  }

  String key(int rev) {
    return id + "-" + rev;
  }

  Http.Reply write(Http through, int rev) {
    return through.post(path(collection) + "/rows", body(rev), "Idempotency-Key", key(rev));
  }

  private int revision(Http through) {
    String path = path(collection);
    JsonNode saved = read(() -> through.get(path)).required("saved");
    String search = "{\"ids\": [\"%s\"], \"min_change\": %s}".formatted(id, saved);
    return read(() -> through.post(path + "/search", search)).requiredAt("/hits/0/row/rev").asInt();
  }
}
