package dev.tidemark.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.wire.WorkerProtocol;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ArrivingBodiesTest {
  private final ArrivingBodies bodies = new ArrivingBodies(5, _ -> new CompletableFuture<>());

  /** One byte of a body of three. */
  private void add(String sender, int offset, long nowMs) {
    bodies.add(
        sender, new WorkerProtocol.Part("shop", 1, 3, offset, new byte[] {(byte) offset}), nowMs);
  }

  private void assertMissing(String sender) {
    assertThatThrownBy(() -> bodies.take(sender, 1)).hasMessageContaining("not kept");
  }

  @Test
  void aBodyWithAGapIsNeverTaken() {
    add("a", 0, 0);
    add("a", 2, 0);
    add("a", 1, 0);
    assertMissing("a");
    add("b", 0, 0);
    add("b", 1, 0);
    assertMissing("b");
  }

  @Test
  void aBodyThatFlowsKeepsItsRoom() {
    for (int offset = 0; offset < 3; offset++) {
      add("a", offset, 0);
      add("b", offset, 0);
    }
    assertMissing("b");
    assertThat(bodies.take("a", 1).bytes()).containsExactly(0, 1, 2);
  }

  @Test
  void aStalledBodyGivesWay() {
    add("a", 0, 0);
    for (int offset = 0; offset < 3; offset++) {
      add("b", offset, ArrivingBodies.STALLED_MS + 1);
    }
    add("a", 1, 2_000);
    add("a", 2, 2_000);
    assertMissing("a");
    assertThat(bodies.take("b", 1).bytes()).containsExactly(0, 1, 2);
  }
}
