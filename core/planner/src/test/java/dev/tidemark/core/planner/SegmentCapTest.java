package dev.tidemark.core.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.output.OutputBuffer;
import dev.tidemark.core.planner.compaction.Compaction;
import dev.tidemark.core.planner.jobs.Jobs;
import dev.tidemark.core.planner.jobs.Workers;
import dev.tidemark.core.planner.memory.Ledgers;
import dev.tidemark.core.planner.runtime.Runtimes;
import dev.tidemark.core.planner.state.Adviser;
import dev.tidemark.core.planner.state.PlannerSettings;
import dev.tidemark.core.planner.state.PlannerState;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.model.CollectionSpec;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SegmentCapTest {
  @Test
  void segmentsStayWithinWhatTheSmallestLiveWorkerCanBuild() {
    var catalog = new Catalog();
    catalog.replay(
        new CatalogRecord.Created(new CollectionSpec("shop", 0, 1, 1, List.of(), Map.of())));
    var planner =
        new PlannerState(
            catalog, PlannerSettings.DEFAULTS, new OutputBuffer(null, catalog), _ -> {});
    var workers = new Workers(planner);
    Compaction shop = new Runtimes(planner, new Ledgers(planner), workers).get("shop").compaction();
    var jobs = new Jobs(planner, workers, new Adviser(_ -> {}));

    jobs.beat("large", new FromPeer.WorkerBeat("a:1", 1, 0, List.of(), 4L << 30));
    assertThat(shop.rules().maxSegmentBytes())
        .isEqualTo(PlannerSettings.DEFAULTS.maxSegmentBytes());
    jobs.beat("small", new FromPeer.WorkerBeat("b:1", 1, 0, List.of(), 32L << 20));
    assertThat(shop.rules().maxSegmentBytes()).isEqualTo(32L << 20);
    jobs.beat("small", new FromPeer.WorkerBeat("b:1", 1, 0, List.of(), 64L << 20));
    assertThat(shop.rules().maxSegmentBytes()).isEqualTo(64L << 20);
    jobs.remove("small");
    assertThat(shop.rules().maxSegmentBytes())
        .isEqualTo(PlannerSettings.DEFAULTS.maxSegmentBytes());
  }

  @Test
  void aNodeOf16GibTakesSegmentsOf512MibUnlessItIsNearlyFull() {
    long budget = 16L << 30;
    var rig = new Rig();
    rig.addNodes(1, budget);
    rig.create("shop", 60, 1);
    assertThat(rig.call(new Call.Describe("shop")).maxSegmentBytes()).isEqualTo(512L << 20);

    rig.writePatiently("shop", budget * 935 / 1_000 / 60);
    assertThat(rig.call(new Call.Describe("shop")).maxSegmentBytes()).isEqualTo(budget / 50);
  }
}
