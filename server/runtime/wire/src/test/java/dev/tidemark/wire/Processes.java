package dev.tidemark.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.FeatureLevels;
import dev.tidemark.model.TidemarkException;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** Starts wires for a test and closes them after it. */
final class Processes implements AfterEachCallback {
  static final String ANY_PORT = "127.0.0.1:0";
  static final long PATIENCE_MS = 30_000;

  private final List<Wire> wires = new ArrayList<>();

  Wire start(String id) {
    return start(id, WireOptions.DEFAULT);
  }

  Wire start(String id, WireOptions options) {
    wires.add(new Wire(id, 1, options));
    return wires.getLast();
  }

  Wire start(String id, FeatureLevels supported) {
    wires.add(new Wire(id, 1, WireOptions.DEFAULT, InetAddress::getAllByName, supported));
    return wires.getLast();
  }

  static <T> T next(BlockingQueue<T> queue) throws InterruptedException {
    return Objects.requireNonNull(
        queue.poll(PATIENCE_MS, TimeUnit.MILLISECONDS), "nothing arrived");
  }

  static void assertRefused(CompletableFuture<?> future, ErrorCode code, String message) {
    assertThatThrownBy(() -> Failures.await(future))
        .hasMessageContaining(message)
        .isInstanceOfSatisfying(TidemarkException.class, e -> assertThat(e.code()).isEqualTo(code));
  }

  @Override
  public void afterEach(ExtensionContext context) {
    wires.forEach(Wire::close);
  }
}
