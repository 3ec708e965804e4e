package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.Headers;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.local.LocalCluster;
import dev.tidemark.local.LocalProcess;
import dev.tidemark.local.Role;
import dev.tidemark.model.WriteToken;
import dev.tidemark.wire.FaultPlan;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Nothing takes effect that its caller was told, or had reason to think, would not. */
class FinalRepliesTest {
  private static final String FIELDS = "{\"fields\": {\"n\": \"long\"}}";

  private static LocalCluster cluster;
  private static Http healthy;

  @BeforeAll
  static void start() {
    cluster = Clusters.named("final-replies").nodes(2).workers(2).faultHooks(true).start();
    healthy = new Http(cluster.process("n1").url());
  }

  @AfterEach
  void wakeAll() {
    cluster.processes().forEach(LocalProcess::resume);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  private static String create(String name) {
    String path = "/v1/collections/" + name;
    Eventually.holds(() -> healthy.put(path, FIELDS).ok());
    write(healthy, path, "{\"id\": \"a\", \"n\": 0}");
    return path;
  }

  private static void write(Http node, String path, String line) {
    Eventually.holds(() -> node.post(path + "/rows", line).ok());
  }

  private static List<CompletableFuture<Void>> sendBadWrites(String path, String line) {
    Runnable refused =
        () ->
            Eventually.holds(
                () -> assertThat(healthy.post(path + "/rows", line).status()).isEqualTo(400));
    return Stream.generate(() -> CompletableFuture.runAsync(refused, Thread::startVirtualThread))
        .limit(8)
        .toList();
  }

  /** Row a, once all that has been saved is served. */
  private static long valueIn(String path) {
    long saved = healthy.get(path).ok().get("saved").asLong();
    String search = "{\"ids\": [\"a\"], \"min_change\": " + saved + "}";
    return healthy.post(path + "/search", search).ok().at("/hits/0/row/n").asLong();
  }

  /**
   * A node refuses a small bad write by itself, so these are just large enough for a worker. Each
   * draws its first worker, so it takes several to leave a twin in the paused one.
   */
  @Test
  void aRefusedWriteIsNotSavedByItsTwinOnceItHasBecomeValid() throws IOException {
    String path = create("refused");
    for (LocalProcess worker : cluster.processes(Role.WORKER)) {
      Backlog.untilCaught(
          cluster,
          FinalRepliesTest::awaitWorkers,
          suffix -> aTwinIn(worker, path, worker.id() + suffix.replace('-', 'x')));
    }
  }

  /** The other worker is paused too, until a twin has arrived that cannot be called off. */
  private static boolean aTwinIn(LocalProcess worker, String path, String field) {
    String line =
        "{\"id\": \"a\", \"n\": 1, \"%s\": 1%s}"
            .formatted(field, " ".repeat(Call.Append.MAX_BYTES));
    LocalProcess node = cluster.process("n1");
    List<LocalProcess> workers = cluster.processes(Role.WORKER);
    // A connection that is opened in the pause would carry nothing.
    sendBadWrites(path, line).forEach(CompletableFuture::join);
    double before = writesEndedBy(worker);
    workers.forEach(LocalProcess::pause);
    var refusals = sendBadWrites(path, line);
    boolean arrived = Backlog.awaitRelayedWrites(worker, 1);
    Backlog.loseCallOffs(node, worker);
    try {
      workers.stream().filter(other -> !other.equals(worker)).forEach(LocalProcess::resume);
      refusals.forEach(CompletableFuture::join);
      healthy.put(path + "/fields/" + field, "{\"type\": \"long\"}").ok();
      worker.resume();

      awaitWorkers();
      Eventually.holds(
          () -> {
            assertThat(Backlog.relayedWritesIn(worker)).isZero();
            assertThat(Backlog.sum(List.of(worker), "tidemark_worker_writes ")).isZero();
          });
    } finally {
      Eventually.suffer(List.of(node), FaultPlan.NONE);
    }
    write(healthy, path, "{\"id\": \"b\"}");
    assertThat(valueIn(path)).isZero();
    return arrived && writesEndedBy(worker) > before;
  }

  private static double writesEndedBy(LocalProcess worker) {
    return Backlog.sum(List.of(worker), "tidemark_worker_write_seconds_count");
  }

  private static void awaitWorkers() {
    Eventually.holds(
        () -> assertThat(healthy.get("/v1/cluster").ok().get("workers").asInt()).isEqualTo(2));
  }

  /** Each fence raises the cell's revision, which a fresh token shows. */
  @Test
  void badWritesWithoutKeysAreNotFencedThroughTheLog() {
    String path = create("bad-writes");
    int writes = 40;
    long before = revision(path);
    for (int write = 0; write < writes; write++) {
      assertThat(healthy.post(path + "/rows", "{\"id\": \"a\", \"n\": \"x\"}").status())
          .isEqualTo(400);
    }

    // One that is slow enough to be hedged does need its fence.
    assertThat(revision(path) - before).isLessThan(writes / 2);
  }

  private static long revision(String path) {
    Http.Reply stale =
        healthy.post(
            path + "/rows",
            "{\"id\": \"a\"}",
            Headers.IDEMPOTENCY_KEY,
            "k",
            Headers.WRITE_TOKEN,
            "none");
    return WriteToken.parse(stale.json().at("/error/write_token").asString()).revision();
  }

  @Test
  void callsWhoseCallersHungUpOnAPausedNodeUndoNothing() throws IOException {
    String path = create("abandoned");
    LocalProcess paused = cluster.process("n2");
    var woken = new Http(paused.url());
    paused.pause();
    woken.sendAndHangUp("POST", path + "/rows", "{\"id\": \"a\", \"n\": 1}");
    woken.sendAndHangUp("DELETE", path, "");
    write(healthy, path, "{\"id\": \"a\", \"n\": 2}");
    paused.resume();

    write(woken, path, "{\"id\": \"b\"}");
    assertThat(valueIn(path)).isEqualTo(2);
  }

  @Test
  void aFenceStopsAnAttemptWhoseConnectionStaysOpenButNotItsKey() {
    String path = create("fenced");
    String rows = path + "/rows";
    String line = "{\"id\": \"a\", \"n\": 1}";
    String token = freshToken(healthy.post(rows, line, bearing("none")));

    healthy.post(path + "/fence", "{\"keys\": [\"k\"]}").ok();

    String fresh = freshToken(healthy.post(rows, line, bearing(token)));
    assertThat(valueIn(path)).isZero();
    healthy.post(rows, line, bearing(fresh)).ok();
    assertThat(valueIn(path)).isEqualTo(1);
  }

  @Test
  void aKeyThatWasUsedForAnotherCallIsRefused() {
    String copies = create("reused") + "/copies";
    String token = freshToken(healthy.call("PUT", copies, "{\"copies\": 1}", bearing("none")));

    assertThat(List.of(1, 1, 2))
        .map(n -> healthy.call("PUT", copies, "{\"copies\": " + n + "}", bearing(token)).status())
        .containsExactly(202, 202, 409);
  }

  @Test
  void theRepeatOfADropSaysThatItWasDone() {
    String path = create("dropped");
    String[] attempt =
        bearing("drop", freshToken(healthy.call("DELETE", path, "", bearing("drop", "none"))));

    assertThat(healthy.call("DELETE", path, "", attempt).ok().get("saved").asLong()).isPositive();
    assertThat(healthy.call("DELETE", path, "", attempt).ok().get("name").asString())
        .isEqualTo("dropped");
    create("dropped");
    healthy.call("DELETE", path, "", attempt).ok();
    assertThat(valueIn(path)).isZero();
    assertThat(healthy.call("DELETE", path, "", bearing("drop", "none")).status()).isEqualTo(409);
  }

  private static String[] bearing(String key, String token) {
    return new String[] {Headers.IDEMPOTENCY_KEY, key, Headers.WRITE_TOKEN, token};
  }

  private static String[] bearing(String token) {
    return bearing("k", token);
  }

  private static String freshToken(Http.Reply refusal) {
    assertThat(refusal.status()).as(refusal.body()).isEqualTo(412);
    return refusal.json().at("/error/write_token").asString();
  }

  @Test
  void theKeyOfAPublishIsARepeatOnlyForACallFromBeforeTheNextDraft() {
    String draft = create("published") + "/drafts/nightly";
    String publish = draft + "/publish";
    SetUp.run(() -> healthy.put(draft, "{\"from\": \"current\"}").ok());
    String token = freshToken(healthy.post(publish, "{}", bearing("none")));
    Eventually.holds(() -> healthy.post(publish, "{}", bearing(token)).ok());
    Eventually.holds(() -> healthy.put(draft, "{\"from\": \"current\"}").ok());

    assertThat(healthy.post(publish, "{}", bearing(token)).status()).isEqualTo(200);
    assertThat(healthy.post(publish, "{}", bearing("none")).status()).isEqualTo(409);
    assertThat(healthy.post(publish, "{}", Headers.IDEMPOTENCY_KEY, "k").status()).isEqualTo(409);
  }
}
