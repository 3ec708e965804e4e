package dev.tidemark.core.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.ShardLines;
import java.util.List;
import org.junit.jupiter.api.Test;

class NewLeaderTest {
  @Test
  void itSavesABusyCollectionsWritesBeforeAnyNodeHasReported() {
    var old = new Rig();
    old.addNodes(1, 500 << 20);
    old.create("shop", 1, 1);
    var rig = new Rig(old.log);
    var lines = List.of(new ShardLines(0, new byte[100], 1, 0, 0, 0));

    for (int i = 1; i <= 1_000; i++) {
      var write = new Call.Write("write" + i, i, rig.log.token());
      rig.call(Call.Append.of(rig.state("shop").spec(), write, lines));
      if (i % 100 == 0) {
        rig.pass(100);
      }
    }

    assertThat(rig.state("shop").tail().unserved()).hasSize(1_000);
  }
}
