package dev.tidemark.bench.big;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import org.junit.jupiter.api.Test;

class CountingProxyTest {
  private static final InetAddress HERE = InetAddress.ofLiteral("127.0.0.1");

  @Test
  void itPassesAndCountsEachWayAndPassesTheEndOn() throws IOException {
    try (var server = new ServerSocket(0, 1, HERE);
        var proxy = new CountingProxy(URI.create("http://127.0.0.1:" + server.getLocalPort()));
        var client = new Socket(HERE, URI.create(proxy.url()).getPort())) {
      client.getOutputStream().write(new byte[] {1, 2, 3});
      try (Socket served = server.accept()) {
        assertThat(served.getInputStream().readNBytes(3)).containsExactly(1, 2, 3);
        served.getOutputStream().write(new byte[1_000]);
      }

      assertThat(client.getInputStream().readAllBytes()).hasSize(1_000);
      assertThat(proxy.bytesWritten()).isEqualTo(3);
      assertThat(proxy.bytesRead()).isEqualTo(1_000);
    }
  }
}
