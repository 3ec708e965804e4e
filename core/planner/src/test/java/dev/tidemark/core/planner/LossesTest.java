package dev.tidemark.core.planner;

import static dev.tidemark.core.planner.Rig.MB;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.core.protocol.Job;
import dev.tidemark.core.protocol.ReplicaReport;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.ShardSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What the store has lost of a saved write is made again, whoever else wants its room. */
class LossesTest {
  private final Rig rig = new Rig();
  private final FakeWorker worker = new FakeWorker(rig);

  @Test
  void aSealsLostIndexIsRebuiltWhileAnotherCollectionWaitsForRoom() {
    loseAnIndexBesideAWaiter();
    assertThat(worker.work(12_000, Job.Rebuild.class)).isNotEmpty();
  }

  @Test
  void howeverManyPassesComeBetweenTwoTicks() {
    FakeNode node = loseAnIndexBesideAWaiter();
    for (int ms = 0; ms < 12_000; ms += 10) {
      rig.planner.receive("w", new FromPeer.WorkerBeat("w", 4, rig.log.term(), List.of(), null));
      node.touchAll();
      rig.now += 10;
      rig.report(node);
    }
    assertThat(rig.jobs).anyMatch(work -> work.job() instanceof Job.Rebuild);
  }

  private FakeNode loseAnIndexBesideAWaiter() {
    rig.addNodes(1, 1_000 * MB);
    FakeNode node = rig.nodes.get("n1");
    rig.create("other", 60, 1);
    rig.write("other", 10 * MB);
    List<Change.Input> all =
        rig.state("other").current().pieces().stream()
            .map(piece -> new Change.Input(piece.id(), piece.shards()))
            .toList();
    List<Content> neverFits =
        Stream.iterate(0, shard -> shard + 1)
            .limit(60)
            .map(shard -> rig.content("other", ShardSet.of(shard), 100, 10 * MB))
            .toList();
    rig.call(rig.submit("other", new Change.Compact(all, neverFits, false)));
    List<Field> fields = List.of(Field.of("title", FieldType.TEXT));
    Map<String, IndexSettings> indexes = Map.of("title", new IndexSettings.Text("standard", null));
    rig.call(new Call.Create(new CollectionSpec("shop", 0, 1, 1, fields, indexes), 0));
    Content rows = rig.content("shop", ShardSet.of(0), 100, 2 * MB);
    node.lost.add(rows.indexes().getFirst().object());
    node.troubles = List.of(new ReplicaReport.Trouble(node.lost.iterator().next(), true, "gone"));
    node.loadsBefore = rig.state("shop").current().number() + 1;
    rig.call(rig.submit("shop", new Change.Seal(List.of(rows))));
    rig.pass(700);
    node.troubles = List.of();
    rig.report(node);
    return node;
  }
}
