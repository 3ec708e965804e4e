package dev.tidemark.core.keeper;

import static dev.tidemark.core.keeper.Script.UNIT;
import static dev.tidemark.core.keeper.Script.slice;
import static dev.tidemark.core.keeper.Script.version;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.protocol.Lease;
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
  void aPinKeepsThemOnTheDisk() {
    node.keeper.lease(new Lease(new Lease.Id("n9", 1), "shop", List.of(slice(1))));
    node.assign(version(2, "a"), null);
    node.opened();
    assertThat(node.decided()).endsWith("file p");
  }
}
