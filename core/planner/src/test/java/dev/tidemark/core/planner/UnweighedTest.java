package dev.tidemark.core.planner;

import static dev.tidemark.core.planner.Rig.MB;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.history.Restore;
import dev.tidemark.core.planner.memory.RestoreRoom;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Job;
import dev.tidemark.known.KnownBug;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.Index;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.ShardLines;
import dev.tidemark.model.ShardSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Ways into the catalog that ask for no room. Each is tried with enough memory, and without. */
class UnweighedTest {
  private static final int LINE_BYTES = 60_000;

  private final Rig rig = new Rig();

  @Test
  void aWholeRestoreThatFitsIsServed() {
    assertThat(restoreOntoANodeOf(100 * MB)).isEqualTo("served");
  }

  @Test
  void oneThatDoesNotFitIsRefused() {
    assertThat(restoreOntoANodeOf(30 * MB)).isEqualTo("refused");
  }

  @Test
  void nodesThatRunOnCountBesideOneThatHasRestarted() {
    rig.addNodes(1, 100 * MB);
    rig.create("shop", 50, 1);
    rig.write("shop", MB);
    rig.addNodes(1, 30 * MB);
    CatalogImage archived = rig.log.image();

    assertThat(RestoreRoom.obstacle(withFirstNodeOf(30 * MB), archived.nodes(), archived))
        .isEmpty();
    assertThat(RestoreRoom.obstacle(withFirstNodeOf(10 * MB), archived.nodes(), archived))
        .hasValueSatisfying(why -> assertThat(why).contains("have " + 40 * MB));
  }

  @Test
  void aChangeThatWaitedForRoomDoesNotCount() {
    rig.addNodes(1, 100 * MB);
    var opaque = new CollectionSpec("own", 0, 1, 1, List.of(), Map.of()).withSettings(Map.of());
    rig.call(new Call.Create(opaque, 0));
    rig.write("own", MB);
    var file = rig.content("own", ShardSet.of(0), 1, 200 * MB).rows();
    var swap = new Change.Swap(1, new Index("big", new IndexSettings.Opaque(Map.of()), file));
    rig.call(Call.Submit.of(rig.state("own").spec(), List.of(), swap, true));

    assertThat(rig.state("own").waiting()).hasSize(1);
    assertThat(RestoreRoom.obstacle(withFirstNodeOf(100 * MB), rig.log.image())).isEmpty();
  }

  private static CatalogImage withFirstNodeOf(long budget) {
    var fresh = new Rig();
    fresh.addNodes(1, budget);
    return fresh.log.image();
  }

  private String restoreOntoANodeOf(long budget) {
    rig.addNodes(1, 100 * MB);
    rig.create("shop", 50, 1);
    rig.write("shop", MB);
    var fresh = new Rig();
    fresh.addNodes(1, budget);
    long base = Restore.base(1_800_000_000_000L);
    if (RestoreRoom.obstacle(fresh.log.image(), rig.log.image()).isPresent()) {
      return "refused";
    }
    var restored = new Rig(new Catalog(Restore.into(fresh.log.image(), rig.log.image(), base)));
    restored.addNodes(1, budget);
    restored.pass(60_000);
    return restored.status("shop").blocked() == null ? "served" : "accepted and not served";
  }

  @Test
  void smallWritesThatOutgrowTheirChargeAsASealAreServedIfThereIsRoom() {
    sealEntriesAtThirtyTimesTheirLines(64 * MB);

    assertThat(rig.state("shop").current().pieces()).isNotEmpty();
    assertThat(rig.state("shop").waiting()).isEmpty();
  }

  @Test
  @KnownBug(
      id = "ROOM-1",
      limit = "upgrading.md#damage-that-earlier-releases-did",
      fails = "acknowledged writes that wait")
  void evenOnANodeThatHadRoomOnlyForTheirCharge() {
    sealEntriesAtThirtyTimesTheirLines(32 * MB);

    assertThat(rig.state("shop").waiting()).as("acknowledged writes that wait").isEmpty();
  }

  @Test
  void moreMemoryServesThem() {
    sealEntriesAtThirtyTimesTheirLines(32 * MB);

    rig.restart("n1", 64 * MB);
    rig.pass(5_000);

    assertThat(rig.state("shop").waiting()).isEmpty();
  }

  /** The lines state no excess, as before 0.6.0. Fake nodes serve no tail, so they become seals. */
  private void sealEntriesAtThirtyTimesTheirLines(long budget) {
    rig.addNodes(1, budget);
    rig.create("shop", 1, 1);
    var lines = List.of(new ShardLines(0, new byte[LINE_BYTES], 1, 0, 0, 0));
    for (int each = 1; each <= 20; each++) {
      var write = new Call.Write("write" + each, each, rig.log.token());
      rig.call(Call.Append.of(rig.state("shop").spec(), write, lines));
    }
    var worker = new FakeWorker(rig);
    for (int second = 0; second < 60; second++) {
      for (Job.Flush job : worker.work(1_000, Job.Flush.class)) {
        int rows = job.entries().size();
        Content built = rig.content("shop", ShardSet.of(0), rows, 30L * LINE_BYTES * rows);
        long first = job.entries().getFirst().change();
        long last = job.entries().getLast().change();
        rig.call(
            rig.submit("shop", new Change.Flush(first, last, null, List.of(built), List.of())));
      }
      worker.finish();
    }
    assertThat(rig.state("shop").tail().entries()).isEmpty();
  }
}
