package dev.tidemark.wire;

import static dev.tidemark.wire.Processes.ANY_PORT;
import static dev.tidemark.wire.Processes.PATIENCE_MS;
import static dev.tidemark.wire.Processes.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.model.ErrorCode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class TlsTest {
  private static final Method<String, String> ECHO = Method.of(40, String.class, String.class);

  @RegisterExtension final Processes processes = new Processes();
  @TempDir Path dir;
  private final AtomicInteger served = new AtomicInteger();

  private final Authority ours = new Authority();

  private CompletableFuture<String> call(Tls client, Tls server) {
    var handlers =
        new Handlers()
            .serve(
                ECHO,
                (_, text) -> {
                  served.incrementAndGet();
                  return CompletableFuture.completedFuture(text);
                });
    String address = processes.start("server", options(server)).listen(ANY_PORT, handlers);
    return processes.start("client", options(client)).call(address, ECHO, "hi", PATIENCE_MS);
  }

  private static WireOptions options(Tls tls) {
    return tls == null ? WireOptions.DEFAULT : new WireOptions(tls.dir(), false, null);
  }

  private void assertShutOut(Tls client, Tls server) {
    assertRefused(call(client, server), ErrorCode.UNAVAILABLE, "cannot reach");
    assertThat(served).hasValue(0);
  }

  @Test
  void processesOfOneAuthorityTalk() throws Exception {
    assertThat(
            call(
                    ours.issue(dir.resolve("a"), "elsewhere"),
                    ours.issue(dir.resolve("b"), "127.0.0.1"))
                .join())
        .isEqualTo("hi");
  }

  @Test
  void aClientOfAnotherAuthorityIsShutOut() throws Exception {
    Tls server = ours.issue(dir.resolve("b"), "127.0.0.1");
    Tls stranger = new Authority().issue(dir.resolve("a"), "127.0.0.1");
    Files.copy(server.authority(), stranger.authority(), StandardCopyOption.REPLACE_EXISTING);
    assertShutOut(stranger, server);
  }

  @Test
  void aClientWithoutTlsIsShutOut() throws Exception {
    assertShutOut(null, ours.issue(dir.resolve("b"), "127.0.0.1"));
  }

  @Test
  void aServerCertifiedForAnotherHostIsNotTrusted() throws Exception {
    assertShutOut(
        ours.issue(dir.resolve("a"), "127.0.0.1"), ours.issue(dir.resolve("b"), "elsewhere"));
  }

  @Test
  void aProcessFindsOutByItselfThatItWouldNotBeTrusted() throws Exception {
    Tls tls = ours.issue(dir.resolve("a"), "a.example");
    Wire wire = processes.start("a", options(tls));
    wire.advertise("a.example:1");
    assertThatThrownBy(() -> wire.advertise("b.example:1"))
        .hasMessageContaining("would refuse")
        .hasMessageContaining("b.example");

    Tls other = new Authority().issue(dir.resolve("b"), "a.example");
    for (Path wrong : List.of(other.key(), other.authority())) {
      Tls mixed = ours.issue(dir.resolve("mixed"), "a.example");
      Files.copy(
          wrong, mixed.dir().resolve(wrong.getFileName()), StandardCopyOption.REPLACE_EXISTING);
      assertThatThrownBy(() -> processes.start("m", options(mixed)).advertise("a.example:1"))
          .hasMessageContaining("would refuse");
    }
  }

  @Test
  void anExpiryIsWarnedOfAndThenEndsReadiness() throws Exception {
    // The test authority's certificates last from yesterday until tomorrow.
    var certificate = new OwnCertificate(ours.issue(dir.resolve("a"), "a.example"));
    Instant now = Instant.now();
    assertThat(certificate.warning(now)).isEmpty();
    assertThat(certificate.warning(now.plus(Duration.ofHours(20))))
        .get()
        .asString()
        .contains("expires at");
    assertThat(certificate.whyExpired(now.plus(Duration.ofHours(20)))).isEmpty();
    assertThat(certificate.whyExpired(now.plus(Duration.ofDays(2)))).isPresent();
  }

  @Test
  void aMissingFileIsNamed() {
    assertThatThrownBy(() -> processes.start("a", options(new Tls(dir))))
        .hasMessageContaining("cert.pem");
  }
}
