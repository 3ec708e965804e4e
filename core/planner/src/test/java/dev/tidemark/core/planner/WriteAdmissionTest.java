package dev.tidemark.core.planner;

import static dev.tidemark.core.planner.Rig.MB;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.protocol.Call;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A write is acknowledged only with its room in hand. */
class WriteAdmissionTest {
  private final Rig rig = new Rig();

  WriteAdmissionTest() {
    rig.addNodes(1, 1_000 * MB);
    rig.create("shop", 50, 1);
  }

  private void offer(String key) {
    List<Call.Write> writes = List.of(new Call.Write(key, 0, null));
    rig.call(Call.Submit.of(rig.state("shop").spec(), writes, rig.seal("shop", 2 * MB), false));
  }

  private void ask(String key) {
    rig.call(new Call.Admit("shop", new Call.Write(key, 0, null), MB));
  }

  @Test
  void aRefusedWriteIsNotBuiltAgainUntilItFits() {
    rig.write("shop", 18 * MB);
    for (int write = 0; write < 17; write++) {
      String key = "key" + write;
      assertThatThrownBy(() -> offer(key)).hasMessageContaining("lacks");
    }

    assertThatThrownBy(() -> ask("key16")).hasMessageContaining("lacks");
    ask("key0"); // Only so many are remembered.
    rig.restart("n1", 2_000 * MB);
    ask("key16");
    offer("key16");
  }

  @Test
  void savedSealsCountBeforeTheyAreLoaded() {
    rig.nodes.get("n1").loadsBefore = rig.state("shop").current().number() + 1;
    rig.write("shop", 9 * MB);
    rig.write("shop", 9 * MB);
    assertThatThrownBy(() -> offer("key")).hasMessageContaining("lacks");
  }

  @Test
  void aNodeIsToldOfOnlySoManySealsAhead() {
    FakeNode node = rig.nodes.get("n1");
    node.loadsBefore = rig.state("shop").current().number() + 1;
    rig.checks = false;
    for (int seals = 0; seals < 300; seals++) {
      rig.call(
          rig.submit(
              "shop", new Change.Seal(List.of(rig.content("shop", ShardSet.of(0), 1, 100)))));
    }
    assertThat(node.assigned.get("shop").staged()).hasSize(256);
  }

  @Test
  void aPatchNeedsRoomForItsRowsTwice() {
    rig.write("shop", 9 * MB);
    assertThatThrownBy(() -> patch(3_000)).hasMessageContaining("lacks");
    patch(2_500);
  }

  @Test
  void theRoomForPatchesIsNotKeptFromDeletes() {
    rig.write("shop", 9 * MB);
    rig.nodes.get("n1").patchedBytes = 400 * MB;
    rig.report(rig.nodes.get("n1"));
    rig.pass(500);
    assertThatThrownBy(() -> offer("key")).hasMessageContaining("lacks");

    StoredObject ids = rig.content("shop", ShardSet.of(0), 10, 100).rows();
    var deletes = new Content(ShardSet.of(0), 10, 10, ids, List.of());
    rig.call(rig.submit("shop", new Change.Seal(List.of(deletes))));

    assertThat(rig.state("shop").waiting()).isEmpty();
  }

  @Test
  void aPatchNeedsRoomForRowsThatStillWaitToBeServed() {
    rig.nodes.get("n1").loadsBefore = rig.state("shop").current().number() + 1;
    rig.write("shop", 1_000);
    rig.write("shop", 9 * MB);
    assertThatThrownBy(() -> patch(4_000)).hasMessageContaining("lacks");
  }

  /** Each segment has 100,000 rows in 12 MB, and 1,500 of them could be 8 KiB each. */
  @Test
  void segmentsThatDoNotSayWhichRowsAreLargeCountAtTheirWorstUntilTheyAreRewritten() {
    var by040 = new ArrayList<Content>();
    for (int shard = 0; shard < 50; shard++) {
      Content it = rig.content("shop", ShardSet.of(shard), 100_000, 12 * MB);
      by040.add(
          new Content(it.shards(), 100_000, 0, it.rows(), List.of(), 0, true, List.of(), null));
    }
    rig.call(rig.submit("shop", new Change.Seal(by040)));
    var worker = new FakeWorker(rig);
    assertThat(worker.compactions(3_000)).isEmpty();

    assertThatThrownBy(() -> patch(50_000)).hasMessageContaining("lacks");
    assertThat(worker.compactions(1_000)).hasSize(50);
    worker.finish();
    rig.pass(1_000);
    patch(50_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void besideARebuildAPatchNeedsRoomForLargerIndexes(boolean rowsWaitBehindNext) {
    var text = new IndexSettings.Text("whitespace");
    List<Field> fields = List.of(Field.of("title", FieldType.TEXT));
    rig.call(
        new Call.Create(new CollectionSpec("parts", 0, 50, 1, fields, Map.of("title", text)), 0));
    if (rowsWaitBehindNext) {
      rig.nodes.get("n1").loadsBefore = rig.state("parts").current().number() + 1;
      rig.write("parts", 1_000);
    }
    var segments = new ArrayList<Content>();
    for (int shard = 0; shard < 50; shard++) {
      Content it = rig.content("parts", ShardSet.of(shard), 100, 4 * MB);
      var index = new StoredObject(it.rows().file(), 4 * MB, 4 * MB, 0);
      segments.add(it.with(new Index("title", text, index)));
    }
    rig.call(rig.submit("parts", new Change.Seal(segments)));
    Runnable patch =
        () -> {
          Content lines = rig.content("parts", ShardSet.all(50), 1_000, 10_000);
          var edits = new Content(lines.shards(), 1_000, 0, lines.rows(), lines.indexes(), 1_000);
          rig.call(rig.submit("parts", new Change.Seal(List.of(edits))));
        };

    rig.call(new Call.SetIndex("parts", "title", new IndexSettings.Text("folded")));
    assertThatThrownBy(patch::run).hasMessageContaining("lacks");
    rig.call(new Call.SetIndex("parts", "title", text));
    patch.run();
  }

  /** A hundred of the rows take 9 MB. */
  private void patch(int rows) {
    rig.call(rig.submit("shop", rig.patches("shop", rows)));
  }
}
