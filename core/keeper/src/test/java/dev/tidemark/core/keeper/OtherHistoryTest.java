package dev.tidemark.core.keeper;

import static dev.tidemark.core.keeper.Script.UNIT;
import static dev.tidemark.core.keeper.Script.slice;
import static dev.tidemark.core.keeper.Script.version;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.protocol.Session;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Version;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node has run through a break, with versions 2 and 3 open. */
class OtherHistoryTest {
  private static final long BASE = 1_000;
  private static final Version CURRENT = version(2, "a");
  private static final Version NEXT = version(3, "a", "b");

  private final Script node = new Script(8 * UNIT);

  @BeforeEach
  void openBoth() {
    node.serve(CURRENT);
    node.assign(CURRENT, NEXT);
    node.loaded("b");
    node.opened();
  }

  private void runThroughABreak() {
    node.decided();
    node.openSession(new Session(BASE, 1));
    node.spec = node.spec.withLost(new CollectionSpec.Gap(3, BASE));
  }

  @Test
  void itBuildsOnNothingThatItHadAndLoadsNothingAgain() {
    node.assign(NEXT, null);
    runThroughABreak();
    node.assign(version(BASE, "a", "b"), null);
    assertThat(node.predecessor()).isNull();
    assertThat(node.decided()).doesNotContain("load", "free");
  }

  @Test
  void aViewThatItOpenedForALostVersionIsOpenedAgain() {
    runThroughABreak();
    var sharesTheView = new Version(BASE + 1, BASE + 1, CURRENT.views(), CURRENT.pieces());
    node.assign(sharesTheView, null, List.of(slice(2)));
    assertThat(node.decided()).contains("close 2", "open 2");
    assertThat(node.predecessor()).isNull();
  }

  @Test
  void aSearchThatIsUnderWayKeepsItsSlice() {
    PinnedSnapshot<String> searched = node.search(2);
    runThroughABreak();
    node.assign(version(BASE, "b"), null);
    assertThat(node.predecessor()).isNull();
    assertThat(node.decided()).doesNotContain("close 2", "free a");
    searched.release();
    node.settle();
    assertThat(node.decided()).contains("close 2", "free a");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestartThatGoesOnFromItsOwnVersionCostsNothing(boolean promoted) {
    runThroughABreak();
    node.assign(promoted ? NEXT : CURRENT, promoted ? null : NEXT);
    assertThat(node.decided()).doesNotContain("open");
    assertThat(node.holding().ready()).contains(slice(3));
  }
}
