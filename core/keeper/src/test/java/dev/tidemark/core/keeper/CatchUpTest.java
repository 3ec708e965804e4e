package dev.tidemark.core.keeper;

import static dev.tidemark.core.keeper.Script.BOTH;
import static dev.tidemark.core.keeper.Script.UNIT;
import static dev.tidemark.core.keeper.Script.slice;
import static dev.tidemark.core.keeper.Script.version;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.protocol.SliceId;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.model.Version;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A replica that is behind, while versions keep coming. */
class CatchUpTest {
  private final Script node = new Script(4 * UNIT);

  @Test
  void anOpenIsFinishedAndBuiltOnWhateverCameMeanwhile() {
    node.assign(version(1, "a"), null);
    node.loaded("a");
    node.assign(version(2, "a", "b"), null);
    node.loaded("b");
    node.assign(version(3, "a", "b", "c"), null);
    node.loaded("c");
    assertThat(node.decided()).isEqualTo("load a, open 1, load b, load c");

    node.opened();
    assertThat(node.decided()).isEqualTo("close 1, open 3");
    assertThat(node.predecessor()).isEqualTo("1");
    node.opened();
    assertThat(node.holding().ready()).containsExactly(slice(3));
  }

  @Test
  void aReplicaWhoseNewestLoadIsAlwaysMissingOpensTheVersionThatItBegan() {
    node.assign(version(1, "a"), null);
    node.assign(version(2, "a", "b"), null);
    node.assign(version(3, "a", "b", "c"), null);
    node.loaded("a");
    assertThat(node.decided()).isEqualTo("load a, load b, load c, open 1");
  }

  @Test
  void itAsksToBeWaitedForOnlyWhileItsStepsAreQuick() {
    node.assign(version(1, "a"), null);
    node.pass(Timing.LAG_MS);
    node.assign(version(2, "a", "b"), null);
    node.loaded("a");
    node.opened();
    assertThat(node.holding().closeBehind()).isEmpty();

    node.assign(version(3, "a", "b", "c"), null);
    node.loaded("b");
    node.opened();
    assertThat(node.holding().closeBehind()).containsExactly(BOTH);

    node.pass(Timing.LAG_MS);
    node.assign(version(4, "a", "b", "c"), null);
    node.pass(Timing.HEARTBEAT_MS);
    assertThat(node.holding().closeBehind()).isEmpty();
  }

  @Test
  void whatWasBegunCostsNoLoadOfItsOwn() {
    node.assign(version(1, "a", "b"), null);
    node.loaded("a");
    node.decided();
    node.assign(version(2, "c"), null);
    assertThat(node.decided()).isEqualTo("load c, free a, cancel b");
  }

  @Test
  void whatWasBegunGivesWayToALoadThatLacksRoom() {
    node.assign(version(1, "a", "b"), null);
    node.loaded("a");
    node.decided();
    node.assign(version(2, "b", "c", "d", "e"), null);
    node.freed("a");
    assertThat(node.decided()).isEqualTo("load c, load d, free a, load e");
  }

  @Test
  void anAbandonedNextIsNoBase() {
    node.serve(version(1, "a"));
    node.assign(version(1, "a"), version(5, "a", "b"));
    node.loaded("b");
    node.opened();
    node.assign(version(1, "a"), new Version(6, 2, List.of(6L, 6L), version(1, "a").pieces()));
    assertThat(node.predecessor()).isEqualTo("1");
  }

  @Test
  void aSearchCanWaitForAnOpenButNotForALoad() {
    var woken = new ArrayList<String>();
    var follower = new Script(100 * Script.UNIT);
    follower.serve(version(1, "a"));
    follower.assign(version(2, "a", "b"), null);
    List<SliceId> views = List.of(Script.slice(2));
    assertThat(follower.keeper.awaitOpen("shop", views, 0, () -> woken.add("loading"))).isFalse();

    follower.loaded("b");
    follower.pass(Timing.HEARTBEAT_MS);
    assertThat(follower.holding().unready()).isEqualTo(views);
    Runnable search = () -> woken.add(follower.search(2).opened());
    assertThat(follower.keeper.awaitOpen("shop", views, 0, search)).isTrue();
    follower.settle();
    assertThat(woken).isEmpty();
    follower.opened();
    assertThat(woken).containsExactly("2");
  }
}
