package dev.tidemark.core.keeper;

import static dev.tidemark.core.keeper.Script.UNIT;
import static dev.tidemark.core.keeper.Script.object;
import static dev.tidemark.core.keeper.Script.spec;
import static dev.tidemark.core.keeper.Script.staged;
import static dev.tidemark.core.keeper.Script.version;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.protocol.Assignment;
import dev.tidemark.core.protocol.ReplicaReport;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.model.Version;
import dev.tidemark.model.status.Memory;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The budget, the lanes, and loads and frees that go wrong. */
class ResidentLedgerTest {
  private final Script node = new Script(Long.MAX_VALUE);

  private static String[] names(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(i -> prefix + i).toArray(String[]::new);
  }

  @Test
  void aLoadWaitsUntilAFreeHasReallyMadeRoom() {
    var tight = new Script(UNIT);
    tight.serve(version(1, "a"));
    tight.assign(version(2, "b"), null);
    assertThat(tight.decided()).isEqualTo("close 1, free a");

    tight.freeFailed("a");
    tight.pass(Timing.HEARTBEAT_MS);
    assertThat(tight.report().memory()).isEqualTo(new Memory(UNIT, 0, 0, 0, UNIT, 1, UNIT));
    tight.pass(2 * Timing.STALL_MS);
    assertThat(tight.decided()).isEqualTo("free a");
    assertThat(tight.holding().troubles()).isEmpty();
    assertThat(tight.holding().failedFrees()).isOne();

    tight.freed("a");
    assertThat(tight.decided()).isEqualTo("load b");
    tight.pass(Timing.HEARTBEAT_MS);
    assertThat(tight.report().memory()).isEqualTo(new Memory(UNIT, UNIT, 0, 0, 0, 0, 0));
  }

  @Test
  void aLoadIsReportedWhenItsSliceIsOpenAndNotAtEachStep() {
    node.serve(version(1));
    node.assign(version(1), version(2, "a", "b"));
    long before = node.report().sequence();
    node.loaded("a");
    node.loaded("b");
    assertThat(node.report().sequence()).isEqualTo(before);
    node.opened();
    assertThat(node.report().sequence()).isEqualTo(before + 1);
    assertThat(node.holding().ready()).hasSize(2);
  }

  @Test
  void anObjectThatDoesNotFitHoldsUpNoOther() {
    var tight = new Script(UNIT);
    tight.assign(version(1, "A", "b"), null);
    assertThat(tight.decided()).isEqualTo("load b");
  }

  @Test
  void anObjectWantedAgainWhileItIsFreedIsLoadedAfterwards() {
    node.serve(version(1, "a"));
    node.serve(version(2));
    node.assign(version(2), version(3, "a"));
    node.freeFailed("a");
    node.pass(Timing.TICK_MS);
    node.freed("a");
    node.loaded("a");
    assertThat(node.decided()).isEqualTo("free a, load a, open 3");
    node.pass(Timing.HEARTBEAT_MS);
    assertThat(node.report().memory()).isEqualTo(new Memory(UNIT, 0, UNIT, 0, 0, 0, 0));
  }

  @Test
  void anObjectWantedAgainWhileItIsCancelledIsLoadedAgain() {
    node.serve(version(1));
    node.assign(version(1), version(2, "a"));
    node.assign(version(1), null);
    node.assign(version(1), version(3, "a"));
    node.loadFailed("a", false);
    assertThat(node.decided()).isEqualTo("load a, cancel a, load a");
  }

  @Test
  void aSealAndStagedLoadsStartWhileLargeLoadsFillTheirLane() {
    Version large = version(1, names("A", 50));
    node.assign(large, null);
    assertThat(node.loads).hasSizeLessThan(50);
    node.decided();
    node.assign(large, version(2, "seal"), staged(9, "B", "small"));
    assertThat(node.decided()).isEqualTo("load seal, load small, load B");
  }

  @Test
  void aLaneWidensWhileItsRequestsAreSlowButNotWhileTheyHang() {
    node.serve(version(1));
    node.assign(version(1), null, staged(9, names("L", 300)));
    node.pass(Width.SLOW_MS);
    assertThat(node.loads).hasSize(2);

    transfer(5 * Width.SLOW_MS, () -> 1_000);
    assertThat(node.loads).hasSize(Width.MOST);
  }

  @Test
  void onAFullLinkItStepsBackAndTriesNoMore() {
    node.serve(version(1));
    node.assign(version(1), null, staged(9, names("L", 20)));
    transfer(10 * Width.SLOW_MS, () -> 1_000 / node.loads.size());
    assertThat(node.loads).hasSize(4);

    node.loaded("L0", "L1", "L2", "L3");
    transfer(10 * Width.SLOW_MS, () -> 1_000 / node.loads.size());
    assertThat(node.loads).containsOnlyKeys("L4", "L5");
  }

  private void transfer(long ms, LongSupplier bytesEachTick) {
    for (long left = ms; left > 0; left -= Timing.TICK_MS) {
      node.loads.values().forEach(load -> load.progress(load.bytes() + bytesEachTick.getAsLong()));
      node.pass(Timing.TICK_MS);
    }
  }

  @Test
  void aStagedSealChangesLaneWhenNextNeedsIt() {
    node.serve(version(1));
    Assignment.Staged rebuild = staged(8, names("index", 100));
    node.assign(version(1), null, rebuild, staged(9, "seal"));
    assertThat(node.decided()).doesNotContain("seal");
    node.assign(version(1), version(2, "seal"), rebuild);
    assertThat(node.decided()).isEqualTo("load seal");
  }

  @Test
  void aCollectionGetsOneSlotAtOnceAndThenTakesTurns() {
    node.assign(version(1, names("a", 100)), null);
    node.spec = spec("other", 2);
    node.assign(version(2, "x", "y"), null);
    assertThat(node.loads).containsKey("x").doesNotContainKey("y");
    node.loaded("a0", "a1", "a2");
    assertThat(node.loads).containsKey("y");
  }

  @Test
  void aSlowLoadIsLeftAloneAndAHungOneIsRetriedAndReported() {
    node.assign(version(1, "A"), null);
    for (int second = 1; second <= 90; second++) {
      node.loads.get("A").progress(second);
      node.pass(1_000);
    }
    assertThat(node.decided()).isEqualTo("load A");
    assertThat(node.holding().troubles()).isEmpty();

    node.pass(Stalls.PATIENCE_MS);
    node.loadFailed("A", false);
    assertThat(node.decided()).isEqualTo("cancel A, load A");
    node.pass(Timing.STALL_MS - Stalls.PATIENCE_MS);
    assertThat(node.holding().troubles())
        .containsExactly(new ReplicaReport.Trouble(object("A"), false, "no bytes are arriving"));

    node.loads.get("A").progress(1);
    node.pass(Timing.TICK_MS);
    assertThat(node.holding().troubles()).isEmpty();
  }

  @Test
  void waitingForABusyLinkIsNoStallButAHungLoadBesideItIsStillRetried() {
    node.assign(version(1, "A", "b"), null);
    node.decided();
    for (int second = 1; second <= 20; second++) {
      node.loads.get("A").progress(second);
      node.pass(1_000);
      if (second == 6) {
        assertThat(node.decided()).isEmpty();
      }
    }
    assertThat(node.holding().troubles()).isEmpty();
    assertThat(node.decided()).isEqualTo("cancel b");
  }

  @Test
  void anEnginesRefusalIsReportedAtOnceAndAlsoWhileItIsTriedAgain() {
    node.assign(version(1, "A"), null);
    node.keeper.loadRefused(node.loads.remove("A"), "no");
    node.settle();
    node.loads.get("A").fetched();
    node.pass(Timing.HEARTBEAT_MS);
    assertThat(node.holding().troubles())
        .containsExactly(new ReplicaReport.Trouble(object("A"), false, "no", 0, true));

    node.loaded("A");
    node.pass(Timing.HEARTBEAT_MS);
    assertThat(node.holding().troubles()).isEmpty();
  }

  @Test
  void aLoadThatKeepsBreakingOffAtTheSamePlaceIsReported() {
    node.assign(version(1, "A"), null);
    for (int tick = 0; tick < 70; tick++) {
      if (node.loads.containsKey("A")) {
        node.loads.get("A").progress(1_000);
        node.loadFailed("A", false);
      }
      node.pass(Timing.TICK_MS);
    }
    assertThat(node.holding().troubles())
        .containsExactly(new ReplicaReport.Trouble(object("A"), false, "no luck"));
  }

  @Test
  void aLostObjectIsReportedAtOnceAndRetriedUntilItIsBack() {
    node.assign(version(1, "a"), null);
    node.loadFailed("a", true);
    assertThat(node.holding().troubles())
        .containsExactly(new ReplicaReport.Trouble(object("a"), true, "no luck"));
    node.loadFailed("a", true);
    assertThat(node.report().memory().residentBytes()).isZero();

    node.pass(Timing.TICK_MS);
    node.loaded("a");
    assertThat(node.holding().troubles()).isEmpty();
    assertThat(node.decided()).isEqualTo("load a, load a, load a, open 1");
  }
}
