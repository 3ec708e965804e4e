package dev.tidemark.core.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.collection.Checkpoint;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Job;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.Piece;
import dev.tidemark.model.ShardSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** 0.3.0 saved writes behind a publish or rollback that was blocked. */
class StrandedWritesTest {
  private static CollectionSpec spec(String name, int shards) {
    return new CollectionSpec(name, 0, shards, 1, List.of(), Map.of());
  }

  @ParameterizedTest
  @CsvSource({"false, 1, true", "false, 2, true", "true, 1, true", "false, 2, false"})
  void aDraftKeepsThem(boolean behindRollback, int blockedShards, boolean hasCheckpoint) {
    var old = new OlderCatalog(2);
    old.log(new CatalogRecord.Created(spec("shop", 1)));
    Content kept = old.save("shop", 0);
    if (hasCheckpoint) {
      // Each switch leaves one, which lasts a day.
      old.log(new CatalogRecord.Checkpointed("shop", "before-3", Checkpoint.NEVER));
    } else {
      old.log(
          new CatalogRecord.NextChosen("shop", List.of(1L)),
          new CatalogRecord.Promoted("shop", null));
    }
    if (behindRollback) {
      old.save("shop", 0);
      old.log(new CatalogRecord.Checkpointed("shop", "lost", Checkpoint.NEVER));
      old.log(new CatalogRecord.RolledBack("shop", "lost"));
    } else {
      old.log(new CatalogRecord.Drafted(spec("shop/x", blockedShards), false, false));
      old.save("shop/x", 0);
      old.log(
          new CatalogRecord.Published("shop", "shop/x", false),
          new CatalogRecord.Dropped("shop/x"));
    }
    Content stranded = old.save("shop", 0);
    // So the collection's next version cannot be loaded, while a new draft's can.
    IntStream.range(0, 50).forEach(_ -> old.log(new CatalogRecord.VersionsSkipped()));
    Rig rig = old.upgrade(50);
    assertThat(rig.state("shop").opening()).isNotNull();

    var replies = new ArrayList<Object>();
    var publish = new Call.Publish("shop", "shop/stranded", null, 0.0, true, true);
    var call = new Call.Guarded<>(publish, "key", rig.log.token());
    rig.offer(call, replies::add, replies::add);
    for (Job.Convert job : new FakeWorker(rig).work(1_000, Job.Convert.class)) {
      assertThat(job.inputs()).extracting(Piece::content).containsExactly(stranded);
      String draft = job.rules().spec().name();
      stranded = rig.content(draft, ShardSet.of(0), 1, 100);
      List<Long> inputs = List.of(job.inputs().getFirst().id());
      rig.call(rig.submit(draft, new Change.Fold(inputs, List.of(stranded))));
    }
    rig.pass(1_000);
    rig.nodes.get("n1").loadsBefore = Long.MAX_VALUE;
    rig.report(rig.nodes.get("n1"));

    assertThat(replies).singleElement().isInstanceOf(Call.Published.class);
    assertThat(rig.state("shop").current().pieces())
        .extracting(Piece::content)
        .containsExactly(kept, stranded);
    assertThat(rig.state("shop").spec().shards()).isEqualTo(1);
    assertThat(rig.log.draftsOf("shop")).isEmpty();
  }
}
