package dev.tidemark.core.keeper;

import static dev.tidemark.core.keeper.Script.UNIT;
import static dev.tidemark.core.keeper.Script.object;
import static dev.tidemark.core.keeper.Script.spec;
import static dev.tidemark.core.keeper.Script.version;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.protocol.ReplicaReport;
import dev.tidemark.core.protocol.Timing;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A collection and its draft wait for the same object. */
class SharedObjectTest {
  private final Script node = new Script(Long.MAX_VALUE);

  @BeforeEach
  void bothWantIt() {
    node.assign(version(1, "a"), null);
    node.spec = spec("shop/x", 2);
    node.assign(version(7, "a"), null);
    assertThat(node.decided()).isEqualTo("load a");
  }

  @Test
  void itsLoadOpensBoth() {
    node.loadFailed("a", false);
    node.loaded("a");
    assertThat(node.decided()).contains("open 1", "open 7");
    assertThat(node.keeper.memory().residentBytes()).isEqualTo(UNIT);
  }

  @Test
  void bothLackItAndReportItsLoss() {
    for (int attempt = 0; attempt < 2; attempt++) {
      node.loadFailed("a", true);
    }
    node.pass(Timing.HEARTBEAT_MS);
    for (String name : List.of("shop", "shop/x")) {
      ReplicaReport report = node.holding(name);
      assertThat(report.missingBytes()).isEqualTo(UNIT);
      assertThat(report.troubles())
          .extracting(ReplicaReport.Trouble::object)
          .containsExactly(object("a"));
    }

    node.command(List.of(), "shop/x");
    node.pass(Timing.HEARTBEAT_MS);
    assertThat(node.holding("shop").troubles()).hasSize(1);
    node.loaded("a");
    node.opened();
    assertThat(node.holding("shop").troubles()).isEmpty();
    assertThat(node.holding("shop").missingBytes()).isZero();
  }
}
