package dev.tidemark.core.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.catalog.LogRoom;
import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import java.util.List;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

class LogRoomTest {
  private final Rig rig = new Rig();

  LogRoomTest() {
    rig.checks = false;
    rig.addNodes(8, 10_000 * Rig.MB);
  }

  @Test
  void manyCollectionsEachKeepSeveralSealsForOneUpload() {
    int collections = 3_000;
    rig.addNodes(72, 10_000 * Rig.MB);
    for (int i = 0; i < collections; i++) {
      rig.create("shop" + i, 1, 1);
    }
    for (int seal = 0; seal < 8 * collections; seal++) {
      log("shop" + seal % collections, 2_500);
    }
    rig.planner.receive("w", new FromPeer.WorkerBeat("w", 8, rig.log.term(), List.of(), null));
    rig.pass(500);

    assertThat(rig.log.loggedBytes()).isEqualTo(8 * 2_500L * collections);
    assertThat(rig.jobs).isEmpty();
  }

  @Test
  void fewNodesAreNotGivenTheRoomOfManyCollections() {
    for (int i = 0; i < 2_000; i++) {
      rig.create("shop" + i, 1, 1);
    }

    assertLogFills(() -> IntStream.range(0, 2_000).forEach(i -> log("shop" + i, 60_000)));
    assertThat(rig.log.loggedBytes()).isBetween(71 * Rig.MB, 72 * Rig.MB);
  }

  @Test
  void busyCollectionsFillThePoolAndLeaveAQuietOneItsOwnRoom() {
    rig.create("quiet", 1, 1);
    IntStream.range(0, 40).forEach(i -> rig.create("busy" + i, 1, 1));
    assertLogFills(() -> IntStream.range(0, 1_200).forEach(i -> log("busy" + i % 40, 60_000)));
    assertThat(rig.log.loggedBytes()).isBetween(64 * Rig.MB, 67 * Rig.MB);

    for (int seal = 0; seal < 6; seal++) {
      log("quiet", 4_000);
    }
    assertThat(rig.state("quiet").loggedBytes()).isEqualTo(24_000);
  }

  private static void assertLogFills(ThrowingCallable writes) {
    assertThatThrownBy(writes)
        .isInstanceOfSatisfying(
            TidemarkException.class, why -> assertThat(why.code()).isEqualTo(ErrorCode.LOG_FULL));
  }

  private void log(String name, int bytes) {
    if (!LogRoom.has(rig.log, rig.state(name), bytes)) {
      throw new TidemarkException(ErrorCode.LOG_FULL, "no room");
    }
    rig.call(rig.submit(name, rig.loggedSeal(name, 0, bytes)));
  }
}
