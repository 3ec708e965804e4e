package dev.tidemark.core.planner;

import static dev.tidemark.core.planner.Rig.MB;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.NodeInfo;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class EnginePlacementTest {
  private final Rig rig = new Rig();

  /** There are more nodes without it than a search weighs, and they are emptier. */
  @Test
  void copiesGoOnlyToNodesThatRunTheirEngine() {
    for (int n = 1; n <= 14; n++) {
      String id = "n" + n;
      List<String> engines = List.of(n > 11 ? "sum" : "other");
      rig.addNode(new NodeInfo(id, id, id, id, "", 100 * MB, 8, engines));
    }
    var spec = new CollectionSpec("shop", 0, 8, 2, List.of(), Map.of());
    rig.call(new Call.Create(spec.withEngine("sum").withSettings(Map.of()), 0));
    rig.writePatiently("shop", 7 * MB);
    rig.call(new Call.Drain("n12", true));
    rig.pass(30_000);

    assertThat(rig.state("shop").placement().entries()).containsOnly("n13", "n14");
  }
}
