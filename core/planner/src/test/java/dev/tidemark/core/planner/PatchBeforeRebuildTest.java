package dev.tidemark.core.planner;

import static dev.tidemark.core.planner.Rig.MB;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.ReplicaReport;
import dev.tidemark.known.KnownBug;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.Index;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * A patch of 64 MB of rows is saved on a node with 200 MB free, and the analyzer is changed before
 * it loads. Under the new one its rows take 300 MB.
 */
class PatchBeforeRebuildTest {
  private static final IndexSettings SMALL = new IndexSettings.Text("whitespace");
  private static final IndexSettings LARGE = new IndexSettings.Text("folded");

  private final Rig rig = new Rig();
  private FakeNode node;
  private Content patches;

  /** So many of each segment's 16 MB are its index. */
  private void savePatch(long indexBytes) {
    rig.addNodes(1, 1_000 * MB);
    node = rig.nodes.get("n1");
    List<Field> fields = List.of(Field.of("title", FieldType.TEXT));
    rig.call(
        new Call.Create(new CollectionSpec("shop", 0, 50, 1, fields, Map.of("title", SMALL)), 0));
    var segments = new ArrayList<Content>();
    for (int shard = 0; shard < 50; shard++) {
      Content it = rig.content("shop", ShardSet.of(shard), 100, 16 * MB - indexBytes);
      var index = new StoredObject(it.rows().file(), it.rows().length(), indexBytes, 0);
      segments.add(it.with(new Index("title", SMALL, index)));
    }
    rig.call(rig.submit("shop", new Change.Seal(segments)));
    node.loadsBefore = rig.state("shop").current().number() + 1;
    Content lines = rig.content("shop", ShardSet.all(50), 400, 10_000);
    patches = new Content(lines.shards(), 400, 0, lines.rows(), lines.indexes(), 400);
    rig.call(rig.submit("shop", new Change.Seal(List.of(patches))));
  }

  /** Like a real node, this one builds patched rows with the settings that it was last sent. */
  private void analyze(IndexSettings settings) {
    rig.call(new Call.SetIndex("shop", "title", settings));
    for (int second = 0; second < 60; second++) {
      Version newest = rig.state("shop").newest();
      boolean fails =
          node.specs.get("shop").indexes().containsValue(LARGE)
              && newest.pieces().stream().anyMatch(piece -> piece.content().equals(patches));
      node.loadsBefore = fails ? newest.number() : newest.number() + 1;
      node.troubles =
          fails
              ? List.of(new ReplicaReport.Trouble(patches.rows(), false, "full", 300 * MB))
              : List.of();
      rig.report(node);
      rig.pass(1_000);
    }
  }

  @Test
  void theNewAnalyzerWaitsUntilItIsServed() {
    savePatch(8 * MB);

    assertThatThrownBy(() -> analyze(LARGE))
        .hasFieldOrPropertyWithValue("code", ErrorCode.NO_ROOM)
        .hasMessageContaining("once they are served");
    node.loadsBefore = Long.MAX_VALUE;
    rig.report(node);
    rig.call(new Call.SetIndex("shop", "title", LARGE));

    assertThat(rig.status("shop").blocked()).as("a saved patch").isNull();
    assertThat(rig.state("shop").waiting()).isEmpty();
  }

  /** Nothing foretells that an index of one byte will take megabytes. */
  @Test
  @KnownBug(id = "MEM-16", fails = "a saved patch.*MEMORY")
  void itIsServed() {
    savePatch(1);
    analyze(LARGE);

    assertThat(rig.status("shop").blocked()).as("a saved patch").isNull();
    assertThat(rig.state("shop").waiting()).isEmpty();
  }

  @Test
  void itIsServedOnceTheAnalyzerIsSetBack() {
    savePatch(1);
    analyze(LARGE);
    assertThat(rig.state("shop").waiting()).isNotEmpty();

    analyze(SMALL);

    assertThat(rig.state("shop").waiting()).isEmpty();
  }
}
