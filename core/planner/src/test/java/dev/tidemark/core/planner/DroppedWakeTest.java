package dev.tidemark.core.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Residency;
import dev.tidemark.model.ShardLines;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DroppedWakeTest {
  private final Rig rig = new Rig();

  @Test
  void aSleeperThatIsDroppedWhileItWaitsToWakeIsPlacedNowhere() {
    rig.addNodes(1, 100 * Rig.MB);
    for (String name : List.of("dropped", "other")) {
      var spec = new CollectionSpec(name, 0, 1, 1, List.of(), Map.of());
      rig.call(new Call.Create(spec.withResidency(Residency.ON_DEMAND), 0));
      rig.write(name, Rig.MB);
    }
    rig.pass(60_000);
    rig.planner.disconnected("n1");
    var answers = new ArrayList<Call.Woken>();
    rig.offer(new Call.Wake("dropped", 1), answers::add, _ -> {});
    rig.turn();
    assertThat(answers).isEmpty();

    var lines = List.of(new ShardLines(0, new byte[10], 1, 0, 0, 0));
    var write = new Call.Write("key", 1, rig.log.token());
    rig.offer(Call.Append.of(rig.state("dropped").spec(), write, lines), _ -> {}, _ -> {});
    rig.offer(new Call.Drop("dropped"), _ -> {}, _ -> {});
    rig.offer(new Call.Wake("other", 2), _ -> {}, _ -> {});
    rig.settle();

    assertThat(rig.log.collection("dropped")).isEmpty();
    assertThat(answers).hasSize(1);
  }
}
