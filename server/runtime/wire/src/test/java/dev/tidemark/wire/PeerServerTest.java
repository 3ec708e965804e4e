package dev.tidemark.wire;

import static dev.tidemark.wire.Processes.ANY_PORT;
import static dev.tidemark.wire.Processes.PATIENCE_MS;
import static dev.tidemark.wire.Processes.assertRefused;
import static dev.tidemark.wire.Processes.next;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.status.UpgradeStatus;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Who is heard: processes of the right cluster, and one for each id. */
class PeerServerTest {
  private static final Call.Confirm CONFIRM = new Call.Confirm(List.of());
  private static final Method<String, String> ECHO = Method.of(70, String.class, String.class);
  private static final Method<String, String> OPEN = Method.of(71, String.class, String.class);
  private static final Topic<String> NOTE = Topic.of(72, String.class);

  @RegisterExtension final Processes processes = new Processes();

  @Test
  void nothingPassesBetweenClustersUnlessItsMethodAllows() throws Exception {
    var notes = new LinkedBlockingQueue<String>();
    Wire server = processes.start("n2");
    String address =
        server.listen(
            ANY_PORT,
            new Handlers()
                .serve(ECHO, (_, text) -> CompletableFuture.completedFuture(text))
                .serveAnyCluster(OPEN, (_, text) -> CompletableFuture.completedFuture(text))
                .receive(NOTE, (_, text) -> notes.add(text)));
    Wire stranger = inCluster("n1", 1);
    assertRefused(stranger.call(address, ECHO, "", PATIENCE_MS), ErrorCode.UNAVAILABLE, "cluster");

    server.joinCluster(2);
    stranger.connection(address).send(NOTE, "strange");
    assertRefused(stranger.call(address, ECHO, "", PATIENCE_MS), ErrorCode.UNAVAILABLE, "cluster");
    assertThat(stranger.call(address, OPEN, "a", PATIENCE_MS).join()).isEqualTo("a");

    Wire late = processes.start("n3");
    assertRefused(late.call(address, ECHO, "", PATIENCE_MS), ErrorCode.UNAVAILABLE, "cluster");
    late.joinCluster(2);
    late.connection(address).send(NOTE, "own");
    assertThat(next(notes)).isEqualTo("own");
  }

  @Test
  void aProcessJoinsTheClusterThatMostOfItsAddressesName() {
    var stranger = new Coordinator(9);
    var members = List.of(stranger.address, new Coordinator(1).address, new Coordinator(1).address);
    Wire wire = processes.start("n1");
    var link = new CoordinatorLink(wire, members, _ -> {});

    await().until(link::isConnected);
    assertThat(wire.cluster()).isEqualTo(1);
    assertThat(stranger.server.peers()).isEmpty();
  }

  @Test
  void aProcessThatDialsBeforeItListensIsListedWithItsAddress() {
    var coordinator = new Coordinator(1);
    Wire wire = processes.start("w1");
    var link = new CoordinatorLink(wire, List.of(coordinator.address), _ -> {});
    await().until(link::isConnected);

    wire.advertise("w1.example:7420");
    var _ = link.call(CONFIRM, PATIENCE_MS).join();

    assertThat(coordinator.server.releases())
        .extracting(UpgradeStatus.Member::address)
        .containsOnly("w1.example:7420");
  }

  @Test
  void aProcessWhoseCoordinatorsAreNowAnotherClustersIsShutOut() {
    var stranger = new Coordinator(9);
    var link = new CoordinatorLink(inCluster("n1", 1), List.of(stranger.address), _ -> {});

    await().until(link::isAmongStrangers);
    await().until(() -> link.whyShutOut().orElse("").contains("another cluster"));
    assertThat(stranger.server.peers()).isEmpty();
  }

  @Test
  void aSecondProcessWithAnIdIsRefusedUntilTheFirstHasGone() {
    var coordinator = new Coordinator(1);
    Wire firstWire = processes.start("n1");
    var first = new CoordinatorLink(firstWire, List.of(coordinator.address), _ -> {});
    await().until(first::isConnected);

    var second = new CoordinatorLink(processes.start("n1"), List.of(coordinator.address), _ -> {});
    await().until(() -> second.whyShutOut().orElse("").contains("has the id n1"));
    assertThat(second.isConnected()).isFalse();
    assertThat(first.call(CONFIRM, PATIENCE_MS).join().versions()).isEmpty();
    assertThat(first.whyShutOut()).isEmpty();

    firstWire.close();
    await().until(() -> second.isConnected() && second.whyShutOut().isEmpty());
  }

  @Test
  void aSilentProcessLosesItsIdAndLearnsOfItOnWaking() {
    var coordinator = new Coordinator(1);
    Wire paused = processes.start("n1");
    var first = new CoordinatorLink(paused, List.of(coordinator.address), _ -> {});
    await().until(first::isConnected);
    var awake = new CompletableFuture<Void>();
    paused.linkLoop().execute(awake::join);

    var second = new CoordinatorLink(processes.start("n1"), List.of(coordinator.address), _ -> {});
    await().until(second::isConnected);
    awake.complete(null);

    await().until(() -> first.whyShutOut().isPresent());
    assertThat(second.call(CONFIRM, PATIENCE_MS).join().versions()).isEmpty();
  }

  @Test
  void anOlderConnectionThatIsReadLastDoesNotDisplaceTheLiveOne() throws Exception {
    var coordinator = new Coordinator(1);
    Wire wire = inCluster("n1", 1);
    var heard = new LinkedBlockingQueue<ToPeer>();
    Handlers handlers =
        new Handlers().receive(CoordinatorProtocol.TO_PEER, (_, message) -> heard.add(message));
    var release = new CompletableFuture<Void>();
    wire.eventLoop().execute(release::join);
    Connection older =
        wire.dialer(coordinator.address, () -> true, wire.eventLoop(), handlers).connection();
    Connection live =
        wire.dialer(coordinator.address, () -> true, wire.linkLoop(), handlers).connection();
    next(heard);

    release.complete(null);
    await().until(older::isClosed);
    coordinator.connected("n1");
    next(heard);
    assertThat(live.isClosed()).isFalse();
  }

  @Test
  void aCoordinatorShutsItsPeersOutAndLetsThemInAgain() {
    var coordinator = new Coordinator(1);
    coordinator.server.shutOut("replaced");
    var link = new CoordinatorLink(processes.start("n1"), List.of(coordinator.address), _ -> {});
    await().until(() -> link.whyShutOut().equals(Optional.of("replaced")));

    coordinator.server.shutOut(null);
    await().until(() -> link.whyShutOut().isEmpty());
  }

  @Test
  void onlyAPeerThatHasTheStoreIsAskedToKeepNotes() {
    var coordinator = new Coordinator(1);
    List<String> addresses = List.of(coordinator.address);
    var otherCell = new CoordinatorLink(processes.start("east/1/c1"), addresses, _ -> {});
    var node = new CoordinatorLink(processes.start("n1"), addresses, _ -> {});
    await().until(() -> otherCell.isConnected() && node.isConnected());
    assertThat(coordinator.server.hasKeeperOfNotes()).isFalse();

    node.keepNotes((_, notes) -> notes);

    await().until(coordinator.server::hasKeeperOfNotes);
    for (int turn = 0; turn < 10; turn++) {
      assertThat(coordinator.server.exchangeNotes(1, List.of("a")).join()).containsExactly("a");
    }
  }

  @Test
  void aSlowAnswerAboutTheNotesCountsThoughAnotherHasBeenAskedFor() {
    var coordinator = new Coordinator(1);
    var node = new CoordinatorLink(processes.start("n1"), List.of(coordinator.address), _ -> {});
    var asked = new AtomicInteger();
    var askedAgain = new CompletableFuture<List<String>>();
    node.keepNotes(
        (_, notes) -> {
          if (asked.incrementAndGet() == 1) {
            return askedAgain.join();
          }
          askedAgain.complete(notes);
          throw new IOException("the store failed");
        });
    await().until(coordinator.server::hasKeeperOfNotes);

    assertThat(coordinator.server.exchangeNotes(1, List.of("a")).join()).containsExactly("a");
  }

  private Wire inCluster(String id, long cluster) {
    Wire wire = processes.start(id);
    wire.joinCluster(cluster);
    return wire;
  }

  /** Leads, and confirms every read. */
  private final class Coordinator implements PeerServer.Events {
    final PeerServer server = new PeerServer(this);
    final String address;

    Coordinator(long cluster) {
      address = inCluster("c", cluster).listen(ANY_PORT, server.handlers());
    }

    @Override
    public void connected(String peer) {
      server.send(peer, (ToPeer) new Samples().of(ToPeer.Leading.class));
    }

    @Override
    public void disconnected(String peer) {}

    @Override
    public void received(String peer, FromPeer message) {}

    @Override
    public <R> CompletableFuture<R> call(Call<R> call) {
      return CompletableFuture.completedFuture(
          call.replyType().cast(new Call.Confirmed(List.of(), List.of(), List.of())));
    }
  }
}
