package dev.tidemark.core.planner;

import static dev.tidemark.core.planner.Rig.MB;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.planner.state.PlannerSettings;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.CallBytes;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.ShardLines;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The writes that wait for a drop or a publish take a bounded part of a coordinator's heap. */
class HeldWritesTest {
  private static final PlannerSettings SETTINGS =
      new PlannerSettings(30_000, 60_000, 512 * MB, PlannerSettings.checkpointsIn(64 * MB));
  private static final long SHARE = SETTINGS.waitingBytes() / 2;

  private final Rig rig = new Rig(new Catalog(), SETTINGS);
  private final List<ErrorCode> refusals = new ArrayList<>();
  private int keys;
  private int unanswered;

  HeldWritesTest() {
    rig.addNodes(1, 4_000 * MB);
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 100_000})
  void pastTheirShareTheyAreRefusedAtOnceAndTheShareComesBack(int length) {
    rig.create("shop", 1, 1);
    for (int round = 0; round < 2; round++) {
      holdWritesOf("shop");
      refusals.clear();
      for (int i = 0; i < 3_000; i++) {
        append("shop", length);
      }
      rig.turn();
      long each = CallBytes.LEAST + length;
      assertThat(unanswered * each).isBetween(SHARE / 2, SHARE);
      assertThat(refusals).hasSize(3_000 - unanswered).containsOnly(ErrorCode.OVERLOADED);

      rig.pass(10_000);
      rig.settle();
      assertThat(unanswered).isZero();
    }
  }

  @Test
  void oneCollectionsFloodLeavesRoomForAnothers() {
    rig.create("shop", 1, 1);
    rig.create("shed", 1, 1);
    holdWritesOf("shop");
    holdWritesOf("shed");
    for (int i = 0; i < 100; i++) {
      append("shop", 100_000);
    }
    rig.turn();
    int held = unanswered;

    append("shed", 100_000);
    rig.turn();
    assertThat(unanswered).isEqualTo(held + 1).isLessThan(100);
  }

  /** A drop whose token is older than a write has the next writes wait for its repeat. */
  private void holdWritesOf(String name) {
    Call<?> late = new Call.Guarded<>(new Call.Drop(name), "drop" + keys++, rig.log.token());
    rig.call(
        Call.Submit.of(rig.state(name).spec(), List.of(write()), rig.seal(name, 1_000), false));
    rig.settle();
    assertThatThrownBy(() -> rig.call(late))
        .hasFieldOrPropertyWithValue("code", ErrorCode.STALE_TOKEN);
  }

  private void append(String name, int length) {
    var lines = List.of(new ShardLines(0, new byte[length], 1, 0, 0, 0));
    unanswered++;
    rig.offer(
        Call.Append.of(rig.state(name).newestSpec(), write(), lines),
        _ -> unanswered--,
        refusal -> {
          unanswered--;
          refusals.add(refusal.code());
        });
  }

  private Call.Write write() {
    return new Call.Write("write" + keys++, 0, rig.log.token());
  }
}
