package dev.tidemark.e2e;

import static dev.tidemark.e2e.Revised.COLLECTIONS;
import static dev.tidemark.e2e.Revised.assertAllAt;
import static dev.tidemark.e2e.Revised.path;
import static dev.tidemark.e2e.Revised.read;
import static dev.tidemark.e2e.Revised.rows;
import static dev.tidemark.e2e.Revised.save;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bench.run.Clock;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.Receipts;
import dev.tidemark.local.LocalCluster;
import dev.tidemark.local.LocalProcess;
import dev.tidemark.local.Role;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Scanner;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A write that waits in a frozen node is not saved again over later rows. Epochs are short, so the
 * freeze is too brief for a node's clock to give it away.
 *
 * <p>The collections are in the first cell, and {@code n1} is paused only while writes are led into
 * another node.
 */
class FrozenNodeTest {
  private static final int EPOCH_MS = 250;

  /** Late, but within the time for which a retry is the same change. */
  private static final int RETRY_AFTER_EPOCHS = Catalog.OPEN_EPOCHS / 2;

  /** Time for a woken process to hear the news, and to do what nobody is waiting for. */
  private static final int LINGER_EPOCHS = 6;

  private static LocalCluster cluster;
  private static Http healthy;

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
    Revised.createCollections(healthy);
  }

  @BeforeEach
  void recover() {
    Revised.awaitHealth(cluster);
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
  void writesThatOutliveTheirKeysInAFrozenNode() throws IOException {
    Backlog.untilCaught(cluster, Revised.byWorkers(healthy, this::freezeANode));
  }

  @Test
  void tailEntriesThatOutliveTheirKeysInAFrozenNode() throws IOException {
    Backlog.untilCaught(cluster, this::freezeANodeThatAppends);
  }

  @Test
  void writesThatOutliveTheirKeysInAFrozenNodeOfAnotherCell() throws IOException {
    Backlog.untilCaught(cluster, this::freezeANodeOfAnotherCell);
  }

  /** Cases share a freeze, and a row's id names its case. */
  private boolean freezeANode(String suffix) throws IOException {
    List<Revised> hedged = rows("hedged-on-waking" + suffix, http("n2"));
    List<Revised> unread = rows("in-socket" + suffix, http("n2"));
    List<Revised> forwarded = rows("forwarded-to-frozen-node" + suffix, http("cell2-n1"));
    var slow = new Revised(COLLECTIONS.getFirst(), "last-byte-late" + suffix);
    var slower = new Revised(COLLECTIONS.getFirst(), "headers-late" + suffix);
    var piped = new Revised(COLLECTIONS.getFirst(), "pipelined" + suffix);
    List<Revised> all = concat(hedged, unread, forwarded, List.of(slow, slower, piped));

    Relayed toWorker = relayAndFreeze(hedged, "n2", "w1", hedged.size() / 2, "w2");
    Relayed toNode = relayAndFreeze(forwarded, "cell2-n1", "n2", 1, "n1");
    var unreadReplies = send(unread, "n2");
    try (Unfinished inBody = begin(0, slow, "n2", 1);
        Unfinished inHeaders = begin(0, slower, "n2", slower.body(1).length() + 4);
        Unfinished behind = begin(1, piped, "n2", piped.body(1).length() + 4)) {
      outlive(all, "n2", concat(toWorker.replies(), unreadReplies));
      assertThat(List.of(inBody.finish(), inHeaders.finish(), behind.finish()))
          .allMatch(line -> line.matches("HTTP/1.1 (200|503) .*"));
    }
    wake("cell2-n1", toNode.replies());
    assertAllAt(2, all, healthy);
    assertRefused(unreadReplies);
    return toWorker.metTheGuard() && toNode.metTheGuard();
  }

  /** The node has sent its writes to a paused leader, and on waking sends them to the next. */
  private boolean freezeANodeThatAppends(String suffix) {
    List<Revised> sent = rows("sent-again-on-waking" + suffix, http("n2"));
    List<Revised> unread = rows("entry-in-socket" + suffix, http("n2"));
    List<Revised> all = concat(sent, unread);
    LocalProcess leader =
        cluster.process(read(() -> healthy.get("/v1/cluster")).required("leader").asString());
    leader.pause();
    var replies = Revised.startEach(sent, row -> row.write(http("n2"), 1));
    var toLeader = new Relayed(replies, Backlog.awaitRelayedWrites(leader, sent.size()));
    cluster.process("n2").pause();
    var unreadReplies = send(unread, "n2");

    outlive(all, "n2", concat(replies, unreadReplies));

    assertAllAt(2, all, healthy);
    assertRefused(unreadReplies);
    return toLeader.metTheGuard();
  }

  private boolean freezeANodeOfAnotherCell(String suffix) {
    List<Revised> hedged = rows("far-hedged-on-waking" + suffix, http("cell2-n1"));
    List<Revised> unread = rows("far-in-socket" + suffix, http("cell2-n1"));
    List<Revised> all = concat(hedged, unread);

    Relayed toNode = relayAndFreeze(hedged, "cell2-n1", "n2", 1, "n1");
    var unreadReplies = send(unread, "cell2-n1");
    outlive(all, "cell2-n1", concat(toNode.replies(), unreadReplies));
    assertAllAt(2, all, healthy);
    assertRefused(unreadReplies);
    return toNode.metTheGuard();
  }

  /** Writes that a node was sent before its freeze, and whether it had passed enough of them on. */
  private record Relayed(List<CompletableFuture<Http.Reply>> replies, boolean arrived) {
    boolean metTheGuard() {
      return arrived
          && replies.stream().anyMatch(it -> it.join().body().contains("waited too long"));
    }
  }

  /** A client's own connection outlasts any freeze, so these have reached the guard. */
  private static void assertRefused(List<CompletableFuture<Http.Reply>> replies) {
    assertThat(replies.stream().map(reply -> reply.join().status())).containsOnly(503);
  }

  /** The retry's stamp is still open when the epoch in which its twin was saved has closed. */
  @Test
  void aRetryThatIsSentLongAfterItsTwinWasSaved() {
    List<Revised> rows = rows("late-retry", http("n2"));
    long lastForRetries = epoch() + Catalog.OPEN_EPOCHS;
    save(rows, healthy, 1);
    long saved = epoch();
    writeUntilAfter(saved + RETRY_AFTER_EPOCHS, healthy);

    cluster.process("n2").pause();
    long paused = epoch();
    var replies = send(rows, "n2");
    save(rows, healthy, 2);
    // On a slow machine the retry is too late to be the same change, and must then have expired.
    writeUntilAfter((paused > lastForRetries ? paused : saved + 1) + Catalog.OPEN_EPOCHS, healthy);
    wake("n2", replies);

    assertAllAt(2, rows, healthy);
  }

  /**
   * Saves both revisions, and wakes the node once the keys of the first are gone. A held copy is
   * thus older than its twin. One that came ten epochs after it would rightly be a new change.
   */
  private void outlive(
      List<Revised> rows, String frozen, List<CompletableFuture<Http.Reply>> waiting) {
    save(rows, healthy, 1);
    long saved = epoch();
    save(rows, healthy, 2);
    writeUntilAfter(saved + Receipts.KEPT_EPOCHS, healthy);

    wake(frozen, waiting);
    wakeAll();
    writeUntilAfter(epoch() + LINGER_EPOCHS, http(frozen));
  }

  /** Leaves revision 1 of each row in a paused node. */
  private static List<CompletableFuture<Http.Reply>> send(List<Revised> rows, String node) {
    var replies = Revised.startEach(rows, row -> row.write(http(node), 1));
    Backlog.awaitClientsWrites(cluster.process(node), rows.size());
    return replies;
  }

  /**
   * Freezes a node that has passed writes on to a paused process. It can then neither call them off
   * nor give their connection up, however long the freeze lasts. A node that has noticed the pause
   * takes the {@code detour}, so that is paused until then.
   */
  private static Relayed relayAndFreeze(
      List<Revised> rows, String node, String paused, int count, String detour) {
    long wanted = Backlog.relayedWritesIn(cluster.process(paused)) + count;
    cluster.process(paused).pause();
    cluster.process(detour).pause();
    var replies = Revised.startEach(rows, row -> row.write(http(node), 1));
    boolean arrived = Backlog.awaitRelayedWrites(cluster.process(paused), wanted);
    cluster.process(node).pause();
    cluster.process(detour).resume();
    return new Relayed(replies, arrived);
  }

  /** Sends a request but for its last bytes, pipelined behind some {@code probes}. */
  private static Unfinished begin(int probes, Revised row, String node, int heldBack)
      throws IOException {
    URI url = cluster.process(node).url();
    String first = "GET /healthz HTTP/1.1\r\n\r\n".repeat(probes);
    String body = row.body(1);
    byte[] request =
        "%sPOST %s/rows HTTP/1.1\r\nHost: %s\r\nIdempotency-Key: %s\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(
                first, path(row.collection()), url.getAuthority(), row.key(1), body.length(), body)
            .getBytes(UTF_8);
    var socket = new Socket(url.getHost(), url.getPort());
    socket.setSoTimeout(Math.toIntExact(Eventually.LIMIT.toMillis()));
    int sent = request.length - heldBack;
    socket.getOutputStream().write(request, 0, sent);
    return new Unfinished(socket, probes, new String(request, sent, heldBack, UTF_8));
  }

  private record Unfinished(Socket socket, int probes, String rest) implements AutoCloseable {
    /** Sends the rest, and gives the reply's status line. */
    String finish() throws IOException {
      socket.getOutputStream().write(rest.getBytes(UTF_8));
      return new Scanner(socket.getInputStream(), UTF_8)
          .findAll("HTTP/1.1 \\d{3} [^\r]*\r")
          .skip(probes)
          .findFirst()
          .orElseThrow()
          .group()
          .strip();
    }

    @Override
    public void close() throws IOException {
      socket.close();
    }
  }

  private static void wake(String node, List<CompletableFuture<Http.Reply>> waiting) {
    cluster.process(node).resume();
    assertThat(waiting.stream().map(reply -> reply.join().status())).isSubsetOf(200, 503);
  }

  /** Keeps the way from the node to the catalog in use meanwhile. */
  private static void writeUntilAfter(long last, Http through) {
    List<Revised> others = COLLECTIONS.stream().map(name -> new Revised(name, "other")).toList();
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

  @SafeVarargs
  private static <T> List<T> concat(List<T>... lists) {
    Stream.Builder<T> all = Stream.builder();
    for (List<T> list : lists) {
      list.forEach(all);
    }
    return all.build().toList();
  }

  private static Http http(String node) {
    return new Http(cluster.process(node).url());
  }
}
