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
import dev.tidemark.core.planner.state.Share;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.NodeInfo;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** One node of 1,000 bytes, so its lines are at 960 and 980. */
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

  private void hold(long steady, long superseded, long optional) {
    ledger.book(
        replica,
        new Share(steady + superseded, 0, steady, optional, steady - optional, 0, 0, 0),
        0);
  }

  private static Claim replacement(long bytes) {
    return new Claim(Claim.Kind.PASSING, Ledger.Line.DELETES, bytes, 0, 0, true);
  }

  private static Claim rows(Claim.Kind kind, long bytes) {
    return new Claim(kind, Ledger.Line.DELETES, bytes, bytes, 0, false);
  }

  private void await(Claim claim, long since) {
    ledger.await(new Shortage(replica, 0, Shortage.Subject.REPLACEMENT, claim, 40, false, since));
  }

  @Test
  void rowsAndDeletesStopAtTheirLines() {
    hold(900, 0, 0);
    assertThat(Stream.of(Ledger.Line.values()).map(line -> ledger.room(line, 0)))
        .containsExactly(40L, 60L, 70L, 80L, 80L, 100L);
    assertThat(ledger.lack(rows(Claim.Kind.KEPT, 80))).isZero();
    assertThat(ledger.lack(rows(Claim.Kind.KEPT, 90))).isEqualTo(10);
  }

  @Test
  void aLargeSegmentEnlargesTheSlot() {
    hold(800, 0, 0);
    assertThat(ledger.room(Ledger.Line.ROWS, 100)).isEqualTo(80);
  }

  @Test
  void optionalClaimsTakeOnlySpareRoomAndCountAgainstNoOther() {
    hold(950, 0, 200);
    assertThat(ledger.lack(rows(Claim.Kind.KEPT, 30).asOptional())).isEqualTo(20);
    assertThat(ledger.room(Ledger.Line.ROWS, 0)).isEqualTo(210);
    assertThat(ledger.lack(rows(Claim.Kind.KEPT, 210))).isZero();
  }

  @Test
  void optionalClaimsGoForASavedWriteAndForAReplacementThatNeedsMoreThanTheSlot() {
    hold(950, 0, 200);
    await(replacement(40), 1);
    assertThat(ledger.spare()).isEqualTo(10);
    await(replacement(60), 2);
    assertThat(ledger.spare()).isEqualTo(-10);

    ledger.waitlist().remove(replica.collection());
    ledger.add(replica, Share.ofSaved(15, 0));
    assertThat(ledger.spare()).isEqualTo(-5);
  }

  @Test
  void aReplacementAlwaysFitsAtTheSecondLineButWaitsForFrees() {
    hold(980, 15, 0);
    assertThat(ledger.lack(replacement(20))).isZero();
    assertThat(ledger.delay(replacement(20), 1)).isPositive();
    hold(980, 0, 0);
    assertThat(ledger.delay(replacement(20), 1)).isZero();
  }

  @Test
  void replacementsLeaveSealsTwoStepsOrHalfOfLess() {
    ledger.book(replica, new Share(900, 100, 800, 0, 800, 0, 0, 0), 0);
    assertThat(ledger.delay(replacement(60), 1)).isZero();
    assertThat(ledger.delay(replacement(61), 1)).isOne();
    ledger.book(replica, new Share(970, 10, 960, 0, 960, 0, 0, 0), 0);
    assertThat(ledger.delay(replacement(10), 1)).isZero();
    assertThat(ledger.delay(replacement(11), 1)).isOne();
  }

  @Test
  void aWaitingClaimHoldsBackOnlyTheReplacementsBehindIt() {
    hold(800, 90, 0);
    await(replacement(150), 5);
    assertThat(ledger.delay(replacement(10), 4)).isZero();
    assertThat(ledger.delay(replacement(10), 6)).isPositive();
    assertThat(ledger.delay(rows(Claim.Kind.KEPT, 10), 6)).isZero();
  }

  @Test
  void aRewriteThatGrowsStopsAtTheFirstLine() {
    hold(945, 0, 0);
    assertThat(ledger.lack(new Claim(Claim.Kind.PASSING, Ledger.Line.ROWS, 40, 15, 0, true)))
        .isZero();
    assertThat(ledger.lack(new Claim(Claim.Kind.PASSING, Ledger.Line.ROWS, 40, 25, 0, true)))
        .isEqualTo(10);
  }

  @Test
  void aSealThatWaitsForAnotherNodeDoesNotHideTheOldestReplacement() {
    hold(900, 40, 0);
    await(replacement(70), 1);
    assertThat(ledger.delay(replacement(10), 2)).isPositive();
    ledger.await(
        new Shortage(replica, 0, Shortage.Subject.SEAL, rows(Claim.Kind.KEPT, 1), 0, false, 2));
    assertThat(ledger.delay(replacement(10), 2)).isPositive();
  }

  @Test
  void onlyALargeReplacementTakesTheSealsPartAndOnlyWhenLittleWaitsToBeFreed() {
    hold(800, 90, 0);
    assertThat(ledger.delay(replacement(100), 1)).isZero();
    assertThat(ledger.delay(replacement(75), 1)).isEqualTo(5);
    hold(800, 110, 0);
    assertThat(ledger.delay(replacement(85), 1)).isEqualTo(35);
  }

  @Test
  void workThatCanWaitTakesTheHeadroomOnlyWhileWritesAreRefused() {
    hold(930, 0, 0);
    var split = new Claim(Claim.Kind.PASSING, Ledger.Line.CAN_WAIT, 40, 15, 0, true);
    assertThat(ledger.lack(split)).isEqualTo(5);
    ledger.refused();
    assertThat(ledger.lack(split)).isZero();
  }

  @Test
  void anOptionalClaimLeavesSealsTheLastHalfStep() {
    hold(800, 185, 100);
    assertThat(ledger.delay(rows(Claim.Kind.KEPT, 10), 1)).isZero();
    assertThat(ledger.delay(rows(Claim.Kind.KEPT, 10).asOptional(), 1)).isEqualTo(5);
  }
}
