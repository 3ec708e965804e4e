package dev.tidemark.core.planner;

import static dev.tidemark.core.planner.Rig.MB;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Job;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.Index;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Outputs that lack room do not stand in the way of those that would have it. */
class StuckRewritesTest {
  private static final IndexSettings OLD = new IndexSettings.Text("whitespace");
  private static final IndexSettings NEW = new IndexSettings.Text("folded");

  private final Rig rig = new Rig();
  private final FakeWorker worker = new FakeWorker(rig);

  /** The first hundred indexes double, and the other hundred all but vanish. */
  @Test
  void indexesThatShrinkMakeRoomForThoseThatGrow() {
    rig.addNodes(1, 1_010 * MB);
    List<Field> fields = List.of(Field.of("title", FieldType.TEXT));
    rig.call(
        new Call.Create(new CollectionSpec("shop", 0, 200, 1, fields, Map.of("title", OLD)), 0));
    var segments = new ArrayList<Content>();
    for (int shard = 0; shard < 200; shard++) {
      Content it = rig.content("shop", ShardSet.of(shard), 100, 3 * MB);
      var index = new StoredObject(it.rows().file(), 3 * MB, 7 * MB / 4, 0);
      segments.add(it.with(new Index("title", OLD, index)));
    }
    rig.call(rig.submit("shop", new Change.Seal(segments)));

    rig.call(new Call.SetIndex("shop", "title", NEW));
    for (int round = 0; round < 20; round++) {
      worker.work(500, Job.Rebuild.class);
      List.copyOf(worker.running).forEach(this::rebuild);
    }

    assertThat(rig.status("shop").outdatedIndexes()).isZero();
  }

  private void rebuild(ToPeer.Work work) {
    if (work.job() instanceof Job.Rebuild job) {
      ShardSet shards = job.segment().content().shards();
      long bytes = shards.first() < 100 ? 13 * MB / 4 : 1_000;
      var index = new Index("title", NEW, rig.content("shop", shards, 100, bytes).rows());
      rig.call(rig.submit("shop", new Change.Swap(job.segment().id(), index)));
    }
    worker.end(work, null);
  }

  @Test
  void aMergeThatWasPlannedForALargerBudgetIsPlannedAgain() {
    rig.addNodes(1, 20_000 * MB);
    rig.create("shop", 1, 1);
    for (int segment = 0; segment < 40; segment++) {
      rig.write("shop", 5 * MB);
    }
    assertThat(worker.compactions(3_000)).isNotEmpty();
    rig.restart("n1", 300 * MB);

    for (int round = 0; round < 10; round++) {
      worker.finish();
      worker.compactions(1_000);
    }

    assertThat(rig.status("shop").blocked()).isNull();
    assertThat(rig.state("shop").waiting()).isEmpty();
  }
}
