package dev.tidemark.core.planner;

import static dev.tidemark.core.planner.Rig.MB;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Job;
import dev.tidemark.model.Change;
import dev.tidemark.model.Content;
import dev.tidemark.model.Piece;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import java.util.List;
import org.junit.jupiter.api.Test;

/** When patch segments are merged, pruned and folded, and what they are charged. */
class StoredPatchesTest {
  private static final ShardSet ONE = ShardSet.of(0);

  private final Rig rig = new Rig();
  private final FakeWorker worker = new FakeWorker(rig);

  @Test
  void aFewAreLeftAloneAndMoreAreMergedWithoutTheirRows() {
    start(10_000 * MB, 1);
    patch(7, MB / 2);
    assertThat(worker.compactions(5_000)).isEmpty();
    patch(1, MB / 2);
    assertThat(worker.compactions(500))
        .singleElement()
        .matches(job -> job.inputs().size() == 8 && isOfPatches(job) && job.context() == null);
  }

  @Test
  void tinyOnesAreJoinedSoonerInASmallCollection() {
    start(10_000 * MB, 0);
    submit(new Change.Seal(List.of(rig.content("shop", ONE, 500, MB / 4))));
    patch(3, 4 << 10);
    assertThat(worker.compactions(3_000))
        .singleElement()
        .matches(job -> job.inputs().size() == 3 && job.context() == null);
  }

  @Test
  void thoseOfHotRowsArePrunedAndNeverFolded() {
    start(10_000 * MB, 1);
    for (int round = 0; round < 5; round++) {
      patch(1, 9 * MB);
      prunes(MB + round);
      assertThat(worker.compactions(3_000)).isEmpty();
    }
  }

  @Test
  void theyAreFoldedOnceAFifthOfTheRowsIsLeftAfterPruning() {
    start(10_000 * MB, 1);
    patch(1, 21 * MB);
    prunes(20 * MB);
    foldsAndThenDrops();
  }

  @Test
  void aFullCompactionDropsThemAfterItHasRewrittenTheRows() {
    start(10_000 * MB, 1);
    patch(1, MB);
    rig.call(new Call.CompactAll("shop"));
    foldsAndThenDrops();
  }

  @Test
  void anyArePrunedOnceAWriteIsRefusedAndFoldedIfNoneGetsThrough() {
    start(5_100 * MB, 47);
    patch(1, MB);
    assertThat(rig.state("shop").waiting()).isEmpty();
    assertThat(worker.compactions(3_000)).isEmpty();

    assertThatThrownBy(() -> rig.write("shop", 300 * MB)).hasMessageContaining("lacks");
    prunes(MB / 2);
    assertThat(worker.compactions(500)).isEmpty();
    assertThat(worker.compactions(3_000)).hasSize(47).noneMatch(StoredPatchesTest::isOfPatches);
  }

  private void start(long budget, int segments) {
    rig.addNodes(1, budget);
    rig.create("shop", 1, 1);
    for (int i = 0; i < segments; i++) {
      submit(new Change.Seal(List.of(rig.content("shop", ONE, 100_000, 100 * MB))));
    }
    assertThat(worker.compactions(5_000)).isEmpty();
  }

  private void patch(int times, long bytes) {
    for (int i = 0; i < times; i++) {
      submit(new Change.Seal(List.of(patches(bytes, false))));
    }
  }

  private Content patches(long bytes, boolean pruned) {
    StoredObject steps = rig.content("shop", ONE, 10_000, bytes).rows();
    var patches = new Content.Patches(bytes, pruned, false);
    int ids = pruned ? 5_000 : 10_000;
    return new Content(ONE, ids, 0, steps, List.of(), ids, true, List.of(), bytes, null, patches);
  }

  private void prunes(long bytesLeft) {
    List<Job.Compact> jobs = worker.compactions(500);
    assertThat(jobs).singleElement().matches(job -> isOfPatches(job) && job.context() != null);
    submit(
        new Change.Compact(
            jobs.getFirst().inputs().stream().map(it -> new Change.Input(it.id(), ONE)).toList(),
            bytesLeft == 0 ? List.of() : List.of(patches(bytesLeft, true)),
            false));
    worker.end(worker.running.getFirst(), null);
  }

  private void foldsAndThenDrops() {
    assertThat(worker.compactions(500))
        .singleElement()
        .matches(job -> !isOfPatches(job) && job.context() != null);
    worker.finish();
    prunes(0);
    assertThat(worker.compactions(3_000)).isEmpty();
  }

  private void submit(Change change) {
    rig.call(rig.submit("shop", change));
  }

  private static boolean isOfPatches(Job.Compact job) {
    return job.inputs().stream().map(Piece::content).allMatch(Content::isOfPatches);
  }
}
