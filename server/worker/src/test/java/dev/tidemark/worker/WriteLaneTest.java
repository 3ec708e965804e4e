package dev.tidemark.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.ErrorCode;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class WriteLaneTest {
  @Test
  void writesPastTheirCollectionsShareAreRefusedUntilThereIsRoom() {
    var lane = new WriteLane("test", 2, 3 << 20);
    var gate = new CompletableFuture<String>();
    var first = lane.run("a", 1 << 19, gate::join);
    WorkerFixture.assertRefused(
        () -> lane.run("a", 1, () -> "").join(), ErrorCode.OVERLOADED, "too many");
    WorkerFixture.assertRefused(
        () -> lane.run("b", 1 << 20, () -> "").join(), ErrorCode.OVERLOADED, "too many");
    var second = lane.run("b", 1, gate::join);
    WorkerFixture.assertRefused(
        () -> lane.run("c", 1, () -> "").join(), ErrorCode.OVERLOADED, "too many");

    gate.complete("done");
    CompletableFuture.allOf(first, second).join();
    assertThat(lane.run("a", 64 << 20, () -> "alone").join()).isEqualTo("alone");
    lane.stop(Duration.ZERO);
  }
}
