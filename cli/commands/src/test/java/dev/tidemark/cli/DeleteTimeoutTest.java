package dev.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.DURATION;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.known.KnownBug;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The default timeouts must outlast the largest delete by filter. No call is made here. */
class DeleteTimeoutTest {
  private static final List<String> URLS = List.of("http://127.0.0.1:1");

  /** Of 199,500 matches in 1.4 GB, on two busy cores. */
  private static final Duration SLOWEST_MEASURED = Duration.ofSeconds(99);

  @Test
  void theCommandWaitsLongEnough() throws IOException {
    var command = new DeleteCommand();
    command.connection = new ConnectionOptions();
    command.connection.urls = URLS;
    try (TidemarkClient client = command.open()) {
      assertWaitsLongEnough(client);
    }
  }

  @Test
  @KnownBug(id = "DISK-8", fails = "the default timeout")
  void theLibraryWaitsLongEnough() {
    try (TidemarkClient client = TidemarkClient.builder(URLS).build()) {
      assertWaitsLongEnough(client);
    }
  }

  private static void assertWaitsLongEnough(TidemarkClient client) {
    assertThat(client)
        .extracting("calls.timeout", DURATION)
        .as("the default timeout")
        .isGreaterThan(SLOWEST_MEASURED);
  }
}
