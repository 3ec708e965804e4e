package dev.tidemark.core.planner.memory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.Registration;
import dev.tidemark.core.output.OutputBuffer;
import dev.tidemark.core.planner.state.PlannerSettings;
import dev.tidemark.core.planner.state.PlannerState;
import dev.tidemark.core.planner.state.ReplicaSet;
import dev.tidemark.core.planner.state.ReplicaState;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.NodeInfo;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** One node of 1,000 bytes, so its lines are at 920, 940, 960 and 980. */
class LedgerTest {

  private final ReplicaState replica;
  private final Ledger ledger;

  LedgerTest() {
    var planner =
        new PlannerState(
            new Catalog(),
            PlannerSettings.DEFAULTS,
            new OutputBuffer(null, new Catalog()),
            _ -> {});
    planner.record(
        new CatalogRecord.NodeSet(
            new Registration(new NodeInfo("n1", "", "", "", "", 1_000, 1), false, 0)));
    planner.record(
        new CatalogRecord.Created(new CollectionSpec("shop", 0, 1, 1, List.of(), Map.of())));
    var shop = new ReplicaSet(planner, "shop");
    replica = shop.on(planner.node("n1"));
    ledger = new Ledgers(planner).of(planner.node("n1"));
  }

  private void hold(long steady, long superseded, long extra) {
    ledger.book(
        replica,
        new Share(steady + superseded, 0, superseded, steady, steady - extra, 0, extra, 0),
        0);
  }

  private static Need replacement(Right right, long bytes) {
    return new Need(right, bytes, 0, 0, 0, Need.Pace.QUEUED);
  }

  private void await(Right right, boolean holdsRows, long bytes, long since) {
    ledger.waitlist().add(new Shortage(replica, 0, right, holdsRows, 150, bytes, false, since));
  }

  @Test
  void eachRightStopsAtItsLine() {
    hold(900, 0, 0);
    assertThat(
            Stream.of(Right.SERVE, Right.TURN, Right.SAVED, Right.WRITE, Right.SPREAD, Right.DRAIN)
                .map(right -> ledger.room(right, 0)))
        .containsExactly(100L, 80L, 60L, 60L, 40L, 20L);
    assertThat(ledger.lack(Need.of(Right.SAVED, 70, 0))).isEqualTo(10);
    assertThat(ledger.lack(Need.of(Right.TURN, 70, 0))).isZero();
  }

  @Test
  void aLargeSegmentEnlargesTheReserve() {
    hold(800, 0, 0);
    assertThat(ledger.room(Right.SAVED, 100)).isEqualTo(80);
  }

  @Test
  void extraCopiesCountAgainstNoHigherRight() {
    hold(940, 0, 200);
    assertThat(ledger.room(Right.SPREAD, 0)).isZero();
    assertThat(ledger.room(Right.WRITE, 0)).isEqualTo(220);
  }

  @Test
  void aReplacementAlwaysFitsAtTheHardLimitButWaitsForFrees() {
    hold(980, 15, 0);
    assertThat(ledger.lack(replacement(Right.TURN, 20))).isZero();
    assertThat(ledger.delay(replacement(Right.TURN, 20), 1)).isPositive();
    hold(980, 0, 0);
    assertThat(ledger.delay(replacement(Right.TURN, 20), 1)).isZero();
  }

  @Test
  void aWaitingClaimHoldsBackOnlyThoseBehindIt() {
    hold(800, 90, 0);
    await(Right.TURN, false, 40, 5);
    assertThat(ledger.delay(replacement(Right.TURN, 10), 4)).isZero();
    assertThat(ledger.delay(replacement(Right.TURN, 10), 6)).isPositive();
    assertThat(ledger.delay(replacement(Right.TIDY, 10), 4)).isPositive();
    assertThat(ledger.delay(Need.of(Right.SAVED, 10, 0), 6)).isZero();
  }

  @Test
  void youngPinsGiveWayOnlyToRowsOrOnATightNode() {
    Waitlist waitlist = ledger.waitlist();
    await(Right.TURN, false, 70, 0);
    assertThat(waitlist.wantedFromPins(5_000, false)).isZero();
    assertThat(waitlist.wantedFromPins(5_000, true)).isEqualTo(70);
    assertThat(waitlist.wantedFromPins(20_000, false)).isEqualTo(70);
    await(Right.SAVED, true, 40, 0);
    assertThat(waitlist.wantedFromPins(5_000, false)).isEqualTo(40);
    assertThat(waitlist.wantedFromPins(500, true)).isZero();
  }

  @Test
  void extraCopiesGiveWayToPins() {
    hold(900, 0, 200);
    assertThat(ledger.toShed()).isZero();
    hold(900, 80, 200);
    assertThat(ledger.toShed()).isEqualTo(20);
    assertThat(ledger.excess()).isNegative();
  }

  @Test
  void aRewriteThatGrowsLeavesWritesWhatItsRestMayTakeUpToAStep() {
    hold(945, 0, 0);
    assertThat(ledger.lack(new Need(Right.REBUILD, 20, 1, 10, 0, Need.Pace.QUEUED))).isZero();
    assertThat(ledger.lack(new Need(Right.REBUILD, 20, 5, 100, 0, Need.Pace.QUEUED))).isEqualTo(10);
  }
}
