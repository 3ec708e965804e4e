package dev.tidemark.core.keeper;

import static dev.tidemark.core.keeper.Script.UNIT;
import static dev.tidemark.core.keeper.Script.slice;
import static dev.tidemark.core.keeper.Script.spec;
import static dev.tidemark.core.keeper.Script.staged;
import static dev.tidemark.core.keeper.Script.version;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.protocol.ReplicaReport;
import dev.tidemark.core.protocol.Route;
import dev.tidemark.core.protocol.Session;
import dev.tidemark.core.protocol.SliceId;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.model.Copy;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.Version;
import dev.tidemark.model.status.Memory;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What is held, and when it goes. */
class BarrierTest {
  private final Script node = new Script(100 * UNIT);

  @Test
  void aPromotionLoadsOnlyWhatIsNewAndFreesOnlyWhatIsOld() {
    node.serve(version(1, "a", "b"));
    node.assign(version(1, "a", "b"), version(2, "b", "c"));
    assertThat(node.decided()).isEqualTo("load c");
    assertThat(node.report().memory()).isEqualTo(new Memory(3 * UNIT, 2 * UNIT, UNIT, 0, 0, 0, 0));

    node.loaded("c");
    assertThatThrownBy(() -> node.search(2)).hasMessageContaining("does not hold");
    node.opened();
    assertThat(node.holding().ready()).containsExactly(slice(1), slice(2));

    node.assign(version(2, "b", "c"), null);
    assertThat(node.decided()).isEqualTo("open 2, close 1, free a");
    assertThat(node.holding().supersededBytes()).isEqualTo(UNIT);
    node.freed("a");
    assertThat(node.report().memory()).isEqualTo(new Memory(2 * UNIT, 2 * UNIT, 0, 0, 0, 0, 0));
  }

  @Test
  void aStepFromOneSealToTheNextIsReportedWithTheNextHeartbeat() {
    assertThat(reportsOfAnOffer(version(2, "a", "b"), new Copy("n1", Script.BOTH))).isZero();
    node.pass(Timing.HEARTBEAT_MS);
    assertThat(node.holding().admitting()).isEqualTo(new ReplicaReport.Pin(99, 2));
  }

  @Test
  void aStepThatLetsMemoryGoIsReportedAtOnce() {
    assertThat(reportsOfAnOffer(version(2, "b"), new Copy("n1", Script.BOTH))).isOne();
  }

  @Test
  void anEntryWithOnlySomeShardsReportsEachOfferAtOnce() {
    Copy[] split = {new Copy("n1", ShardSet.of(0)), new Copy("n2", ShardSet.of(1))};
    assertThat(reportsOfAnOffer(version(2, "a", "b"), split)).isOne();
  }

  @Test
  void anOfferThatComesAfterTheReportOfTheNextIsReportedAtOnce() {
    var whole = new Copy("n1", Script.BOTH);
    Version second = version(2, "a", "b");
    Version third = version(3, "a", "b", "c");
    reportsOfAnOffer(second, whole);
    node.assign(second, third);
    node.loaded("c");
    node.opened();
    node.sent.clear();
    node.offer(second, third, new Route(100, 2, List.of(whole)), slice(2), slice(3));
    assertThat(node.sent).hasSize(1);
  }

  @Test
  void anEntryThatHearsOfALaterCurrentAsksForItsOfferAtOnce() {
    reportsOfAnOffer(version(2, "a", "b"), new Copy("n1", Script.BOTH));
    node.assign(version(3, "a", "b", "c"), null);
    assertThat(node.sent).hasSize(1);
  }

  private int reportsOfAnOffer(Version next, Copy... copies) {
    node.serve(version(1, "a"));
    node.assign(version(1, "a"), next);
    node.loaded("b");
    node.opened();
    node.offer(version(1, "a"), next, new Route(98, 1, List.of(copies)), slice(1), slice(2));
    node.sent.clear();
    node.offer(next, null, new Route(99, 2, List.of(copies)), slice(1), slice(2));
    return node.sent.size();
  }

  @Test
  void aStalledSearchHoldsItsOwnVersionAndNothingSince() {
    node.serve(version(1, "a"));
    PinnedSnapshot<String> stalled = node.search(1);
    node.serve(version(2, "b"));
    node.assign(version(3), null);
    assertThat(node.decided()).isEqualTo("close 2, free b, open 3");
    assertThatThrownBy(() -> node.search(1)).isInstanceOf(TidemarkException.class);

    stalled.release();
    node.settle();
    assertThat(node.decided()).isEqualTo("close 1, free a");
  }

  @Test
  void aReplacedNextKeepsWhatWasLoadedAndNeverOpens() {
    node.serve(version(1));
    node.assign(version(1), version(2, "a", "b", "c"));
    node.loaded("a", "b");
    node.decided();

    node.assign(version(1), version(3, "a", "d"));
    assertThat(node.decided()).isEqualTo("free b, cancel c, load d");
    node.loaded("c", "d");
    assertThat(node.decided()).isEqualTo("free c, open 3");
  }

  @Test
  void aSliceDroppedWhileItOpensKeepsItsObjectsUntilTheEngineIsDone() {
    node.serve(version(1));
    node.assign(version(1), version(2, "a"));
    node.loaded("a");
    node.assign(version(1), null);
    assertThat(node.decided()).isEqualTo("load a, open 2");

    node.opened();
    assertThat(node.decided()).isEqualTo("close 2, free a");
    assertThat(node.holding().ready()).containsExactly(slice(1));
  }

  @Test
  void anOlderSliceIsKeptIfOpenAndOtherwisePassedOver() {
    node.serve(version(2, "a"));
    node.assign(version(3), null, List.of(slice(1), slice(2), slice(3)));
    assertThat(node.holding().ready()).containsExactly(slice(2));
    assertThat(node.decided()).isEqualTo("open 3");
    assertThat(node.holding().supersededBytes()).isEqualTo(UNIT);
  }

  @Test
  void aSliceServesAnyOfItsShardsWhoseViewsAreTheOnesAskedFor() {
    node.serve(new Version(5, 5, List.of(3L, 5L), List.of()));
    assertThat(node.keeper.acquire("shop", List.of(new SliceId(ShardSet.of(0), 3)), 0)).hasSize(1);
    for (SliceId other : List.of(new SliceId(ShardSet.of(0), 5), new SliceId(ShardSet.of(9), 5))) {
      assertThatThrownBy(() -> node.keeper.acquire("shop", List.of(other), 0))
          .hasMessageContaining("does not hold");
    }
  }

  @Test
  void aRefusedSearchHoldsNothing() {
    node.serve(version(1, "a"));
    assertThatThrownBy(() -> node.keeper.acquire("shop", List.of(slice(1), slice(2)), 0))
        .isInstanceOf(TidemarkException.class);
    node.command(List.of(), "shop");
    assertThat(node.decided()).isEqualTo("close 1, free a");
  }

  @Test
  void stagedObjectsEnterAVersionWithoutLoadingAgain() {
    node.serve(version(1, "a"));
    node.assign(version(1, "a"), null, staged(9, "b"));
    node.loaded("b");
    assertThat(node.holding().stagedReady()).containsExactly(9L);
    assertThat(node.report().memory().stagedBytes()).isEqualTo(UNIT);

    node.assign(version(1, "a"), version(2, "b"));
    assertThat(node.decided()).isEqualTo("load b, open 2");
  }

  @Test
  void aCollectionIsEmptiedOnlyOnceItsLastObjectIsFreed() {
    node.serve(version(1, "a"));
    node.command(List.of(), "shop");
    assertThat(node.report().emptied()).isEmpty();
    assertThat(node.holding().admitting()).isNull();
    node.freed("a");
    assertThat(node.report().emptied()).containsExactly("shop");
  }

  @Test
  void aRecreatedNameSharesNothingWithTheOldCollection() {
    node.serve(version(1, "a"));
    node.spec = spec("shop", 2);
    node.assign(version(8), null, List.of(slice(1), slice(8)));
    assertThat(node.decided()).isEqualTo("close 1, free a, open 8");
  }

  @Test
  void aSliceThatFailsToOpenIsReportedAndTriedAgain() {
    node.assign(version(1, "a"), null);
    node.loaded("a");
    node.openFailed();
    assertThat(node.holding().troubles()).hasSize(1);
    node.pass(Snapshots.REOPEN_MS);
    node.opened();
    assertThat(node.holding().troubles()).isEmpty();
    assertThat(node.holding().ready()).containsExactly(slice(1));
  }

  @Test
  void wasteIsReportedInStepsAndAgainInANewSession() {
    long segment = "a".hashCode();
    var reported = new ArrayList<Integer>();
    node.serve(version(1, "a"));
    for (int hidden = 1; hidden <= 5; hidden++) {
      node.assign(version(1 + hidden, "a"), null);
      node.opened(new ReplicaReport.Waste(segment, hidden, 0));
      node.holding().waste().forEach(waste -> reported.add(waste.hiddenRows()));
    }
    assertThat(reported).containsExactly(1, 2, 4);
    node.openSession(new Session(2, 1));
    assertThat(node.holding().waste()).containsExactly(new ReplicaReport.Waste(segment, 5, 0));
  }
}
