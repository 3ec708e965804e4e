package dev.tidemark.wire;

import static dev.tidemark.wire.Processes.ANY_PORT;
import static dev.tidemark.wire.Processes.PATIENCE_MS;
import static dev.tidemark.wire.Processes.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.FeatureLevels;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

@Timeout(60)
class SlowNameTest {
  private static final Method<String, String> ECHO = Method.of(70, String.class, String.class);

  @RegisterExtension final Processes processes = new Processes();

  @Test
  void aLookUpThatHangsHoldsUpNoOtherCall() {
    var handlers = new Handlers().serve(ECHO, (_, text) -> CompletableFuture.completedFuture(text));
    int port = Addresses.parse(processes.start("c2").listen(ANY_PORT, handlers)).getPort();
    var answered = new CompletableFuture<Void>();
    NameResolvers.LookUp lookUp =
        host -> {
          if (host.equals("slow")) {
            answered.join();
            throw new UnknownHostException("no such name");
          }
          return new InetAddress[] {InetAddress.getLoopbackAddress()};
        };
    try (var wire = new Wire("c1", 1, WireOptions.DEFAULT, lookUp, FeatureLevels.SUPPORTED)) {
      var slow = wire.call("slow:" + port, ECHO, "", PATIENCE_MS);
      assertThat(wire.call("quick:" + port, ECHO, "a", PATIENCE_MS).join()).isEqualTo("a");
      assertThat(slow).isNotDone();

      answered.complete(null);
      assertRefused(slow, ErrorCode.UNAVAILABLE, "no such name");
    }
  }
}
