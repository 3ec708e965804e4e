package dev.tidemark.core.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.RecordBatch;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.FeatureLevels;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class UpgradeEntryTest {
  @Test
  void nothingFollowsARaisedLevelInItsLogEntry() {
    var log = new Catalog();
    log.apply(new RecordBatch(0, List.of(new CatalogRecord.TermStarted())));
    var rig = new Rig(log);
    rig.addNodes(1, 100 * Rig.MB);
    var entries = new ArrayList<RecordBatch>();
    rig.onBatch = entries::add;

    rig.offer(new Call.Upgrade(FeatureLevels.THIRD), _ -> {}, _ -> {});
    rig.create("in-the-same-turn", 1, 1);

    assertThat(entries.getFirst().records())
        .endsWith(new CatalogRecord.LevelRaised(FeatureLevels.THIRD));
  }
}
