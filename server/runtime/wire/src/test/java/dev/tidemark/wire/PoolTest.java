package dev.tidemark.wire;

import static dev.tidemark.wire.Processes.ANY_PORT;
import static dev.tidemark.wire.Processes.PATIENCE_MS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

@Timeout(60)
class PoolTest {
  private static final Method<String, String> ASK = Method.of(40, String.class, String.class);

  @RegisterExtension final Processes processes = new Processes();
  private final Wire client = processes.start("client");
  private final Pool pool =
      new Pool(
          Pool.IDLE_SWEEPS,
          to -> client.dialer(to, () -> true, client.eventLoop(), new Handlers()));
  private final CompletableFuture<String> answer = new CompletableFuture<>();
  private final CompletableFuture<Void> closed = new CompletableFuture<>();
  private final String address =
      processes
          .start("server")
          .listen(
              ANY_PORT,
              new Handlers().serve(ASK, (_, _) -> answer).onClose(_ -> closed.complete(null)));

  @Test
  void aConnectionInUseIsKept() {
    Connection first = pool.connection(address);
    for (int round = 0; round < 5; round++) {
      sweep(Pool.IDLE_SWEEPS);
      assertThat(pool.connection(address)).isSameAs(first);
    }
  }

  @Test
  void anUnusedConnectionIsClosedOnceItsCallsAreAnswered() {
    Connection first = pool.connection(address);
    var reply = first.call(ASK, "slow", PATIENCE_MS);
    sweep(Pool.IDLE_SWEEPS + 3);
    answer.complete("done");
    assertThat(reply.join()).isEqualTo("done");

    sweep(1);
    closed.join();
    assertThat(pool.connection(address).call(ASK, "again", PATIENCE_MS).join()).isEqualTo("done");
  }

  private void sweep(int times) {
    for (int i = 0; i < times; i++) {
      pool.sweep();
    }
  }
}
