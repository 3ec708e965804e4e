package dev.tidemark.core.keeper;

import static dev.tidemark.core.keeper.Script.UNIT;
import static dev.tidemark.core.keeper.Script.slice;
import static dev.tidemark.core.keeper.Script.version;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.protocol.Session;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node has opened a next, and the planner that told it of that one has failed. */
class LostNextTest {
  private final Script node = new Script(8 * UNIT);

  @BeforeEach
  void openCurrentAndNext() {
    node.assign(version(1, "a"), null);
    node.loaded("a");
    node.opened();
    node.assign(version(1, "a"), version(2, "a", "b"));
    node.loaded("b");
    node.opened();
    node.openSession(new Session(9, 1));
  }

  @Test
  void nothingIsBuiltOnANextThatTheLogNeverGot() {
    node.assign(version(1, "a"), version(3, "a", "c"));
    node.loaded("c");
    assertThat(node.predecessor()).isEqualTo("1");
  }

  @Test
  void oneThatTheLogDidGetStaysOpenAndIsBuiltOn() {
    node.assign(version(2, "a", "b"), version(4, "a", "b", "c"));
    node.loaded("c");
    assertThat(node.holding().ready()).contains(slice(2));
    assertThat(node.predecessor()).isEqualTo("2");
  }
}
