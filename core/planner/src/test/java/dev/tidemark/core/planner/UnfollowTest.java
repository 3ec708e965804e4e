package dev.tidemark.core.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.catalog.collection.Waiting;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.core.protocol.Job;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.model.Change;
import dev.tidemark.model.Content;
import dev.tidemark.model.DraftLayout;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.SourcePosition;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A following copy whose second followed write fails for good, and whose third is converted. */
class UnfollowTest {
  private static final String DRAFT = "shop/new";

  private final Rig rig = new Rig();
  private final FakeWorker worker = new FakeWorker(rig);
  private Content first;
  private Content own;

  @BeforeEach
  void block() {
    rig.addNodes(1, 1_000 * Rig.MB);
    rig.create("shop", 1, 1);
    offer(new Call.CreateDraft("shop", DRAFT, DraftLayout.ofShards(2), true, true));
    write("shop", "feed=1");
    first = convert(nextJob());
    write("shop", "feed=2");
    ToPeer.Work bad = nextJob();
    own = write(DRAFT, "mine=7");
    write("shop", "feed=3");
    write("shop", "new=1");
    convert(nextJob());
    rig.planner.receive("w", new FromPeer.JobEnded(bad.term(), bad.id(), "misfit", null, true));
    rig.settle();
  }

  @Test
  void aPublishThatDiscardsHasNoWriteFromThatOneOnButTheCopysOwn() {
    assertThat(discard()).containsExactly(first, own);
  }

  @Test
  void itHasThePositionsOfItsRows() {
    discard();
    assertThat(rig.state("shop").sources()).isEqualTo(Map.of("feed", 1L, "mine", 7L));
  }

  @Test
  void aPositionThatTheCopyHasSavedSinceStays() {
    Content later = write(DRAFT, "feed=9");
    assertThat(discard()).containsExactly(first, own, later);
    assertThat(rig.state("shop").sources()).isEqualTo(Map.of("feed", 9L, "mine", 7L));
  }

  @Test
  void itsOwnWritesAreNotMergedWithThoseThatItMayGiveUp() {
    List<Long> mixed =
        rig.state(DRAFT).sealsBehindNext().stream()
            .filter(seal -> !seal.needsConverting())
            .map(Waiting.Seal::segments)
            .flatMap(List::stream)
            .map(Segment::id)
            .toList();
    var fold = new Change.Fold(mixed, List.of(content(DRAFT)));
    assertThatThrownBy(() -> rig.call(rig.submit(DRAFT, fold))).hasMessageContaining("give up");

    for (int n = 0; n < 64; n++) {
      write(DRAFT, "mine=" + (8 + n));
    }
    assertThat(worker.work(2_500, Job.Fold.class))
        .singleElement()
        .matches(job -> job.inputs().size() == 64);
  }

  private List<Content> discard() {
    offer(new Call.Publish("shop", DRAFT, null, 0.0, true, true));
    rig.pass(1_000);
    assertThat(rig.state("shop").spec().shards()).isEqualTo(2);
    return rig.state("shop").current().pieces().stream().map(Piece::content).toList();
  }

  private <R> void offer(Call<R> call) {
    rig.offer(new Call.Guarded<>(call, call.toString(), rig.log.token()), _ -> {}, _ -> {});
    rig.settle();
  }

  private Content content(String name) {
    return rig.content(name, ShardSet.of(0), 1, 1_000);
  }

  private Content write(String name, String position) {
    Content rows = content(name);
    var write = new Call.Write(position, 0, null, SourcePosition.parse(position));
    var seal = new Change.Seal(List.of(rows));
    rig.call(Call.Submit.of(rig.state(name).newestSpec(), List.of(write), seal, false));
    return rows;
  }

  private ToPeer.Work nextJob() {
    Job job = worker.work(500, Job.Convert.class).getFirst();
    return worker.running.stream().filter(it -> it.job().equals(job)).findAny().orElseThrow();
  }

  private Content convert(ToPeer.Work work) {
    Content rows = content(DRAFT);
    List<Long> inputs = ((Job.Convert) work.job()).inputs().stream().map(Piece::id).toList();
    rig.call(rig.submit(DRAFT, new Change.Fold(inputs, List.of(rows))));
    worker.end(work, null);
    return rows;
  }
}
