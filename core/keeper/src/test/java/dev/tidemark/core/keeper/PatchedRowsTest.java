package dev.tidemark.core.keeper;

import static dev.tidemark.core.keeper.Script.UNIT;
import static dev.tidemark.core.keeper.Script.slice;
import static dev.tidemark.core.keeper.Script.version;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.protocol.Assignment;
import dev.tidemark.core.protocol.Lease;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.core.protocol.VersionDelta;
import dev.tidemark.model.Version;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The segments that opens build from patches are in the ledger like any others. */
class PatchedRowsTest {
  private final Script node = new Script(4 * UNIT);

  @BeforeEach
  void serveAPatchedRow() {
    node.assign(version(1, "a"), null);
    node.loaded("a");
    node.patch("p");
    node.openedWithPatched("p");
    node.decided();
  }

  @Test
  void theyAreChargedAndGoWithTheirLastReader() {
    assertThat(node.holding().patchedBytes()).isEqualTo(UNIT);
    PinnedSnapshot<String> reader = node.search(1);
    node.assign(version(2, "a"), null);
    node.patch("q");
    node.patch("r");
    node.openedWithPatched("r");
    assertThat(node.decided()).isEqualTo("open 2, free q");

    reader.release();
    node.settle();
    assertThat(node.decided()).isEqualTo("close 1, free p");
    node.freed("p", "q");
    assertThat(node.keeper.memory().currentBytes()).isEqualTo(2 * UNIT);
  }

  @Test
  void anOpenThatWouldPassTheBudgetKeepsNothing() {
    node.assign(version(1, "a"), version(2, "a"));
    assertThat(List.of(node.patch("q"), node.patch("r"), node.patch("s")))
        .containsExactly(true, true, false);
    node.openFailed();
    assertThat(node.decided()).isEqualTo("open 2, free q, free r");
    assertThat(node.holding().troubles()).hasSize(1);
  }

  @Test
  void aReplicaThatIsBehindBuildsOnThoseOfItsLastVersion() {
    node.assign(version(2, "a", "b"), null);
    assertThat(node.decided()).contains("close 1").doesNotContain("free p");
    node.loaded("b");
    node.openedWithPatched("p");
    node.command(List.of(), "shop");
    assertThat(node.decided()).contains("free p");
  }

  @Test
  void thoseOfACurrentThatOpenedAfterItsNextGoWithIt() {
    var late = new Script(Long.MAX_VALUE);
    late.assign(version(1, "a"), version(2, "b"));
    late.loaded("b");
    late.opened();
    late.loaded("a");
    late.patch("p");
    late.openedWithPatched("p");
    assertThat(late.decided()).endsWith("open 2, open 1");

    late.assign(version(2, "b"), null);
    assertThat(late.decided()).contains("close 1", "free a", "free p");
    late.freed("a", "p");
    late.pass(Timing.HEARTBEAT_MS);
    assertThat(late.holding().supersededBytes()).isZero();
  }

  @Test
  void thoseOfAnAbandonedNextGoWithIt() {
    openANextThatPatchesAgain();
    node.assign(version(1, "a"), null);
    assertThat(node.decided()).isEqualTo("close 2, free q");

    // What it still serves is the base now, even once that has been closed.
    node.freed("q");
    node.assign(version(3, "a", "b"), null);
    node.loaded("b");
    assertThat(node.decided()).contains("close 1", "open 3").doesNotContain("free p");
    assertThat(node.predecessor()).isNotNull();
  }

  @Test
  void thoseOfANextThatIsAbandonedWhileItOpensGoWithIt() {
    node.assign(version(1, "a"), version(2, "a"));
    node.assign(version(1, "a"), null);
    node.patch("q");
    node.openedWithPatched("q");
    assertThat(node.decided()).isEqualTo("open 2, close 2, free q");
  }

  @Test
  void thoseThatNoOpenCanBuildOnLeaveItTheirRoom() {
    openANextThatPatchesAgain();
    Version withoutItsSeal = new Version(3, 1, List.of(3L, 3L), version(3, "a", "b", "c").pieces());
    replaceNext(withoutItsSeal);
    assertThat(node.decided()).contains("free q");
    node.freed("q");
    assertThat(node.loads).containsOnlyKeys("b", "c");
  }

  @Test
  void aNextThatReplacesAnotherBuildsOnThoseOfThatOne() {
    openANextThatPatchesAgain();
    replaceNext(version(3, "a", "b"));
    node.loaded("b");
    assertThat(node.decided()).contains("close 2", "open 3").doesNotContain("free q");
  }

  /** Sends differences, as within a session. A whole current would disown the last next. */
  private void replaceNext(Version next) {
    Version current = version(1, "a");
    node.command(
        List.of(
            new Assignment(
                "shop",
                null,
                VersionDelta.between(current, current),
                VersionDelta.between(null, next),
                List.of(slice(1), slice(next.number())),
                List.of(),
                null,
                true)));
  }

  private void openANextThatPatchesAgain() {
    node.assign(version(1, "a"), version(2, "a"));
    node.patch("q");
    node.openedWithPatched("q");
    node.decided();
  }

  @Test
  void aPinKeepsThemOnTheDisk() {
    node.keeper.lease(new Lease(new Lease.Id("n9", 1), "shop", List.of(slice(1)), 0));
    node.assign(version(2, "a"), null);
    node.opened();
    assertThat(node.decided()).endsWith("file p");
  }
}
