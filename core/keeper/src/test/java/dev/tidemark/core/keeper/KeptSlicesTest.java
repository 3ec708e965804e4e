package dev.tidemark.core.keeper;

import static dev.tidemark.core.keeper.Script.UNIT;
import static dev.tidemark.core.keeper.Script.slice;
import static dev.tidemark.core.keeper.Script.version;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.protocol.Lease;
import dev.tidemark.core.protocol.SliceId;
import dev.tidemark.core.protocol.TailNews;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.model.ShardLines;
import dev.tidemark.model.TailEntry;
import dev.tidemark.model.TailSpan;
import dev.tidemark.model.TidemarkException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A cursor has pinned version 1 at length 2, and a flush has replaced that. */
class KeptSlicesTest {
  private static final long BUDGET = 100 * UNIT;
  private static final Lease.Id PIN = new Lease.Id("n9", 1);

  private final Script node = new Script(BUDGET);

  @BeforeEach
  void pinAndReplace() {
    node.keeps = true;
    node.serve(version(1, "a", "b"));
    var entry = new TailEntry(2, 0, 0, 0, List.of(new ShardLines(0, new byte[10], 1, 0, 0, 0)));
    List<TailNews> news =
        List.of(
            new TailNews.Begin("shop", 1, Script.BOTH),
            new TailNews.Entries("shop", 0, 2, List.of(entry), false));
    node.receive(
        new ToPeer.Command(
            node.session, node.sequence++, List.of(), List.of(), List.of(), null, news));
    node.appended();
    lease(slice(1));
    node.decided();
    node.assign(version(3, "b").with(TailSpan.at(2)), null);
    node.opened();
    assertThat(node.decided()).isEqualTo("open 3");
  }

  @Test
  void itsPagesReadTheBufferAndThePlannerWaitsForNothing() {
    assertThat(page()).isEqualTo("+2");
    assertThat(node.holding().supersededBytes()).isZero();
    assertThat(node.keeper.memory().supersededBytes()).isGreaterThan(UNIT);
    assertThatThrownBy(() -> node.keeper.acquire("shop", List.of(slice(1)), 2))
        .as("a search without its lease")
        .isInstanceOf(TidemarkException.class);
  }

  @Test
  void aPinThatEndsInTimeBuildsAndWritesNothing() {
    lease();
    node.pass(Timing.TICK_MS);

    node.settle();
    assertThat(node.decided()).isEqualTo("close 1, free a");
    node.freed("a");
    assertThat(node.keeper.memory().residentBytes()).isEqualTo(UNIT);
  }

  @Test
  void itStaysWhileItIsReadEvenOnceTheNodeHasNoCopy() {
    node.command(List.of(), "shop");
    for (int round = 0; round < 9; round++) {
      node.pass(KeptSlices.UNREAD_MS / 2);
      lease(slice(1));
      assertThat(page()).isEqualTo("+2");
    }
    assertThat(node.decided()).isEqualTo("close 3");

    node.pass(KeptSlices.UNREAD_MS + Timing.LAG_MS);

    assertThat(node.decided()).isEqualTo("build [2]");
  }

  @Test
  void itGivesWayBeforeItTakesMoreThanItLeaves() {
    assertThat(node.keeper.tryCharge(BUDGET - 5 * UNIT)).isTrue();
    node.settle();
    assertThat(node.decided()).isEqualTo("build [2]");

    node.keeper.tailsParked(node.parking.remove(), List.of());
    node.settle();

    assertThat(node.decided()).isEqualTo("close 1, free a");
    assertThat(node.keeper.lineBytes()).isZero();
  }

  @Test
  void itGivesWayToALoadThatLacksRoom() {
    node.assign(version(3, "b").with(TailSpan.at(2)), version(4, "Large").with(TailSpan.at(2)));
    assertThat(node.decided()).isEqualTo("build [2]");
  }

  @Test
  void itGivesWayToAnOpenThatLacksRoom() {
    assertThat(node.keeper.tryCharge(BUDGET - UNIT)).isFalse();
    node.settle();
    assertThat(node.decided()).isEqualTo("build [2]");
  }

  private void lease(SliceId... views) {
    node.keeper.lease(new Lease(PIN, "shop", List.of(views), 2));
  }

  private String page() {
    SliceAt<String> at = node.keeper.acquire("shop", List.of(slice(1)), 2, PIN).getFirst();
    at.slice().release();
    return at.opened();
  }
}
