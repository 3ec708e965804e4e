package dev.tidemark.core.keeper;

import static dev.tidemark.core.keeper.Script.UNIT;
import static dev.tidemark.core.keeper.Script.object;
import static dev.tidemark.core.keeper.Script.slice;
import static dev.tidemark.core.keeper.Script.spec;
import static dev.tidemark.core.keeper.Script.staged;
import static dev.tidemark.core.keeper.Script.version;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

/** A loaded object's file goes bad. */
class ReloadsTest {
  private final Script node = new Script(3 * UNIT);

  private void damage(String name) {
    node.keeper.damaged(object(name));
    node.settle();
  }

  @Test
  void itIsFreedAfterItsLastSearchAndAllThatHadItOpenFromNothing() {
    node.serve(version(1, "a", "b", "c"));
    PinnedSnapshot<String> running = node.search(1);
    node.spec = spec("shop/x", 2);
    node.serve(version(7, "a"));

    damage("a");
    damage("a");
    assertThat(node.decided()).isEqualTo("close 7");
    assertThat(node.holding("shop").unready()).containsExactly(slice(1));
    assertThatThrownBy(() -> node.search(7)).hasMessageContaining("does not hold");

    running.release();
    node.settle();
    node.freed("a");
    assertThat(node.decided()).isEqualTo("close 1, free a, load a");
    node.loaded("a");
    for (int open = 0; open < 2; open++) {
      assertThat(node.predecessor()).isNull();
      node.opened();
    }
    assertThat(node.holding("shop").ready()).containsExactly(slice(1));
    assertThat(node.holding().ready()).containsExactly(slice(7));
    assertThat(node.keeper.memory().residentBytes()).isEqualTo(3 * UNIT);
  }

  @Test
  void anOpenThatIsUnderWayIsWaitedForAndNeverServed() {
    node.serve(version(1, "a"));
    node.assign(version(1, "a"), version(2, "a", "b"));
    node.loaded("b");
    node.decided();

    damage("a");
    assertThat(node.decided()).isEqualTo("close 1");
    node.opened();

    assertThat(node.decided()).isEqualTo("close 2, free a");
    assertThat(node.holding().ready()).isEmpty();
  }

  @Test
  void patchedRowsAreBuiltAgain() {
    node.assign(version(1, "a"), null);
    node.loaded("a");
    node.patch("p");
    node.openedWithPatched("p");
    node.decided();

    damage("p");
    node.freed("p");

    assertThat(node.decided()).isEqualTo("close 1, free p, open 1");
    assertThat(node.predecessor()).isNull();
  }

  @Test
  void oneThatIsOnlyStagedDisturbsNoSearch() {
    node.serve(version(1, "a"));
    node.assign(version(1, "a"), null, staged(5, "b"));
    node.loaded("b");
    node.decided();

    damage("b");
    node.freed("b");
    node.loaded("b");

    assertThat(node.decided()).isEqualTo("free b, load b");
    assertThat(node.holding().stagedReady()).containsExactly(5L);
  }
}
