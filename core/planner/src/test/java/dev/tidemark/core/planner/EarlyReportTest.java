package dev.tidemark.core.planner;

import static dev.tidemark.core.planner.Rig.MB;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.Copy;
import org.junit.jupiter.api.Test;

/** A node lists a slice as open before it has applied the command that asks for it. */
class EarlyReportTest {
  private final Rig rig = new Rig();

  @Test
  void theCopyIsRoutedAsSoonAsThatCommandIsConfirmed() {
    rig.addNodes(1, 1_000 * MB);
    rig.create("shop", 1, 1);
    rig.write("shop", MB);
    rig.addNodes(1, 1_000 * MB);
    FakeNode entry = rig.nodes.get("n1");
    FakeNode early = rig.nodes.get("n2");
    early.admitsThrough = early.applied;
    rig.call(new Call.SetCopies("shop", 2));
    rig.pass(500);
    assertThat(early.versions("shop")).isNotEmpty();
    assertThat(entry.routes.get("shop").copies()).extracting(Copy::node).containsOnly("n1");

    early.admitsThrough = Long.MAX_VALUE;
    rig.report(early);

    assertThat(entry.routes.get("shop").copies()).extracting(Copy::node).containsOnly("n1", "n2");
  }
}
