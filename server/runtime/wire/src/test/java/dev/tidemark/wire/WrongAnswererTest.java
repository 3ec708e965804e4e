package dev.tidemark.wire;

import static dev.tidemark.wire.Processes.ANY_PORT;
import static dev.tidemark.wire.Processes.PATIENCE_MS;
import static dev.tidemark.wire.Processes.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.FeatureLevels;
import java.net.InetAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The name "right" first leads to the IP address that the process "wrong" has taken over. */
@Timeout(60)
@EnabledOnOs(value = OS.LINUX, disabledReason = "it needs a second loopback address")
class WrongAnswererTest implements PeerServer.Events {
  private static final Method<String, String> ASK = Method.of(70, String.class, String.class);
  private static final Duration PATIENCE = Duration.ofMillis(PATIENCE_MS);
  private static final String NEW_IP = "127.0.0.2";

  enum Answerer {
    A_NODE,
    ANOTHER_MEMBER,
    ANOTHER_CLUSTERS_COORDINATOR
  }

  @RegisterExtension final Processes processes = new Processes();
  private volatile String resolved = "127.0.0.1";

  @AutoClose
  private final Wire caller =
      new Wire(
          "n1",
          1,
          WireOptions.DEFAULT,
          _ -> InetAddress.getAllByName(resolved),
          FeatureLevels.SUPPORTED);

  private final Wire wrong = processes.start("wrong");
  private final Wire right = processes.start("right");
  private final List<String> asked = new CopyOnWriteArrayList<>();

  @Test
  void noPoolCarriesACallToItAndEachDialsAgain() {
    caller.listen(ANY_PORT, new Handlers());
    String name = "right:" + listen(answering("wrong"), answering("right"));
    List<Supplier<CompletableFuture<String>>> pools =
        List.of(
            () -> caller.call(name, ASK, "", PATIENCE_MS),
            () -> caller.callApart(name, ASK, "", PATIENCE_MS),
            () -> caller.bulkConnection(name).call(ASK, "", PATIENCE_MS));
    pools.forEach(pool -> assertRefused(pool.get(), ErrorCode.UNAVAILABLE, "wrong answered there"));

    resolved = NEW_IP;

    pools.forEach(
        pool ->
            await()
                .atMost(PATIENCE)
                .ignoreExceptions()
                .until(() -> pool.get().join().equals("right")));
    assertThat(asked).containsOnly("right");
  }

  @ParameterizedTest
  @EnumSource
  void aLinkToACoordinatorDialsAgain(Answerer answerer) {
    var wrongServer = new PeerServer(this);
    var rightServer = new PeerServer(this);
    right.joinCluster(1);
    caller.joinCluster(1);
    wrong.joinCluster(answerer == Answerer.ANOTHER_CLUSTERS_COORDINATOR ? 2 : 1);
    Handlers ofWrong = answerer == Answerer.A_NODE ? new Handlers() : wrongServer.handlers();
    ofWrong.onHello(ofWrong.greeted.andThen(_ -> resolved = NEW_IP));
    int port = listen(ofWrong, rightServer.handlers());
    wrongServer.announce(List.of("wrong:" + port, "right:" + port));

    try (var _ = new CoordinatorLink(caller, List.of("right:" + port), _ -> {})) {
      await().atMost(PATIENCE).until(() -> rightServer.peers().contains("n1"));
    }
  }

  @Test
  void aCommandMayUseAnyNameOfAProcess() {
    int port = listen(answering("wrong"), answering("right"));
    assertThat(caller.call("alias:" + port, ASK, "", PATIENCE_MS).join()).isEqualTo("wrong");
  }

  private int listen(Handlers ofWrong, Handlers ofRight) {
    int port = Addresses.parse(wrong.listen(ANY_PORT, ofWrong)).getPort();
    right.listen(NEW_IP + ":" + port, ofRight);
    wrong.advertise("wrong:" + port);
    right.advertise("right:" + port);
    return port;
  }

  private Handlers answering(String id) {
    return new Handlers()
        .serve(
            ASK,
            (_, _) -> {
              asked.add(id);
              return CompletableFuture.completedFuture(id);
            });
  }

  @Override
  public void connected(String peer) {}

  @Override
  public void disconnected(String peer) {}

  @Override
  public void received(String peer, FromPeer message) {}

  @Override
  public <R> CompletableFuture<R> call(Call<R> call) {
    return new CompletableFuture<>();
  }
}
