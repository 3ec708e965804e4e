package dev.tidemark.core.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.Change;
import dev.tidemark.model.Piece;
import dev.tidemark.model.SourcePosition;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever has happened beside a file that an engine refuses, the pipeline can get rid of it. */
class RefusedFilesTest {
  private static final String SHOP = OpaquePipeline.SHOP;
  private static final String DRAFT = OpaquePipeline.DRAFT;

  private OpaquePipeline pipeline = new OpaquePipeline(new Catalog());

  @Test
  void aSealThatWasCompactedToNothingIsWithdrawnWithItsPosition() {
    pipeline.feed(SHOP, 1, List.of());
    pipeline.makeDraft(true, true);
    pipeline.stopLoading();
    long bad = pipeline.feed(SHOP, 2, List.of(pipeline.reindex(SHOP, oldest(SHOP))));
    long emptied = pipeline.feed(SHOP, 3, List.of());
    Piece last = pipeline.saved(SHOP).getLast();
    var input = new Change.Input(last.id(), last.shards());
    pipeline.submit(SHOP, new Change.Compact(List.of(input), List.of(), false), null);

    pipeline.withdraw(SHOP, emptied);
    pipeline.withdraw(SHOP, bad);
    pipeline.finishLoading();
    pipeline.publish(false);

    assertThat(pipeline.batches(SHOP)).containsExactly(1L);
    assertThat(pipeline.state(SHOP).sources()).isEqualTo(Map.of("feed", 1L));
  }

  @ParameterizedTest
  @ValueSource(strings = {"copied", "followed", "followed with a removal"})
  void aCollectionsSealStaysSoWhenACopyCompactsIt(String how) {
    pipeline.feed(SHOP, 1, List.of());
    if (!how.equals("copied")) {
      pipeline.makeDraft(true, true);
    }
    pipeline.stopLoading();
    List<Long> removed = how.endsWith("removal") ? List.of(oldest(SHOP).id()) : List.of();
    var seal = new Change.Seal(List.of(pipeline.file(SHOP, List.of(2L))), removed, List.of());
    pipeline.submit(SHOP, seal, new SourcePosition("feed", 2, null));
    if (how.equals("copied")) {
      pipeline.makeDraft(true, true);
    }
    pipeline.compact(DRAFT, List.of(pipeline.saved(DRAFT).getLast()));

    long second = pipeline.saved(DRAFT).getLast().segment().change();
    assertThatThrownBy(() -> pipeline.withdraw(DRAFT, second))
        .hasMessageContaining("withdraw it there");
  }

  @ParameterizedTest
  @ValueSource(strings = {"swap", "compaction"})
  void aBadFileBeneathCarriedSealsIsReplacedAndNoLongerBlamed(String kind) {
    pipeline.makeDraft(false, true);
    pipeline.seal(DRAFT, 1);
    pipeline.seal(SHOP, 2);
    pipeline.rig.pass(2_000);
    pipeline.stopLoading();
    change(DRAFT, kind, 1);
    pipeline.refuse(DRAFT, oldest(DRAFT).content().objects().getLast());

    change(DRAFT, kind, 1);
    pipeline.node.troubles = List.of();
    assertThatThrownBy(() -> pipeline.publish(false)).hasMessageContaining("not ready");
    pipeline.finishLoading();
    pipeline.publish(false);

    assertThat(pipeline.batches(SHOP)).containsExactly(1L, 2L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"swap", "compaction", "reindex"})
  void aCopyThatWasMadeBesideABadSealFollowsItsWithdrawal(String kind) {
    pipeline.seal(SHOP, 1);
    pipeline.stopLoading();
    long bad = pipeline.seal(SHOP, 2);
    pipeline.makeDraft(true, true);
    change(SHOP, kind, 1);

    assertIsPublishedWithout(bad, 1L);
  }

  @Test
  void aCopyTakesTheCompactionOfASealThatItsCollectionHasServedSince() {
    pipeline.seal(SHOP, 1);
    pipeline.stopLoading();
    long good = pipeline.seal(SHOP, 2);
    pipeline.node.loadsBefore = pipeline.state(SHOP).newest().number() + 1;
    long bad = pipeline.seal(SHOP, 3);
    pipeline.makeDraft(true, true);
    pipeline.node.neverOpensNextOf.remove(SHOP);
    pipeline.rig.report(pipeline.node);
    pipeline.rig.pass(200);
    change(SHOP, "compaction", 2);

    assertThatThrownBy(() -> pipeline.withdraw(DRAFT, good))
        .hasMessageContaining("removed or replaced");
    assertIsPublishedWithout(bad, 1L, 2L);
  }

  @Test
  void aCopyThatCatchesUpLeavesTheSealsThatItsCollectionHasNotLoaded() {
    pipeline.seal(SHOP, 1);
    pipeline.makeDraft(true, true);
    pipeline.node.neverOpensNextOf.add(DRAFT);
    change(SHOP, "swap", 1);
    pipeline.stopLoading();
    long bad = pipeline.seal(SHOP, 2);
    change(SHOP, "swap", 1);

    assertIsPublishedWithout(bad, 1L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theRepeatOfAWithdrawnSealIsNotToldThatItIsSaved(boolean hasFiles) {
    pipeline.seal(SHOP, 1);
    pipeline.stopLoading();
    var seal =
        new Change.Seal(
            hasFiles ? List.of(pipeline.file(SHOP, List.of(2L))) : List.of(),
            List.of(oldest(SHOP).id()),
            List.of());
    var write = new Call.Write("once", 0, pipeline.rig.log.token());
    var submit = Call.Submit.of(pipeline.state(SHOP).spec(), List.of(write), seal, true);
    pipeline.withdraw(SHOP, pipeline.rig.call(submit).change());

    assertThatThrownBy(() -> pipeline.rig.call(submit)).hasMessageContaining("withdrawn");
    assertThatThrownBy(() -> pipeline.rig.call(new Call.Admit(SHOP, write, 0)))
        .hasMessageContaining("withdrawn");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPublishBesideABadSealCanBeRolledBack(boolean knownToBeBad) {
    pipeline.feed(SHOP, 1, List.of());
    pipeline.stopLoading();
    var seal =
        new Change.Seal(
            List.of(pipeline.file(SHOP, List.of(2L))), List.of(oldest(SHOP).id()), List.of());
    pipeline.submit(SHOP, seal, new SourcePosition("feed", 2, null));
    pipeline.feed(SHOP, 3, List.of());
    if (knownToBeBad) {
      pipeline.refuseOldestChangeOf(SHOP);
    }
    pipeline.node.neverOpensNextOf.remove(DRAFT);
    pipeline.makeDraft(false, false);
    pipeline.seal(DRAFT, 9);
    long change = pipeline.publish(false);
    assertThat(pipeline.state(SHOP).sources()).isEqualTo(Map.of("feed", 3L));
    pipeline.node.troubles = List.of();
    pipeline.finishLoading();

    pipeline.steer(new Call.Rollback(SHOP, "before-" + change + "-inputs"));

    assertThat(pipeline.batches(SHOP)).containsExactly(1L);
    assertThat(pipeline.state(SHOP).sources()).isEqualTo(Map.of("feed", 1L));
  }

  @Test
  void aWithdrawalNeverRewindsPastACompactionsPosition() {
    pipeline.feed(SHOP, 1, List.of());
    pipeline.stopLoading();
    long bad = pipeline.feed(SHOP, 2, List.of());
    var input = new Change.Input(oldest(SHOP).id(), oldest(SHOP).shards());
    var compact =
        new Change.Compact(List.of(input), List.of(pipeline.file(SHOP, List.of(1L))), false);
    pipeline.submit(SHOP, compact, new SourcePosition("feed", 3, null));

    assertThatThrownBy(() -> pipeline.withdraw(SHOP, bad)).hasMessageContaining("cannot go back");
    pipeline.submit(SHOP, new Change.Withdraw(bad), new SourcePosition("feed", 4, null));

    assertThat(pipeline.batches(SHOP)).containsExactly(1L);
    assertThat(pipeline.state(SHOP).sources()).isEqualTo(Map.of("feed", 4L));
  }

  private void assertIsPublishedWithout(long seal, Long... batches) {
    pipeline.withdraw(SHOP, seal);
    pipeline.node.loadsBefore = Long.MAX_VALUE;
    pipeline.finishLoading();
    assertThat(Piece.objectsOf(pipeline.served(DRAFT)))
        .isEqualTo(Piece.objectsOf(pipeline.served(SHOP)));
    pipeline.publish(false);
    assertThat(pipeline.batches(SHOP)).containsExactly(batches);
  }

  private void change(String name, String kind, int inputs) {
    switch (kind) {
      case "swap" -> pipeline.swap(name, oldest(name), "totals");
      case "compaction" -> pipeline.compact(name, pipeline.saved(name).subList(0, inputs));
      default ->
          pipeline.submit(
              name,
              new Change.Seal(List.of(), List.of(), List.of(pipeline.reindex(name, oldest(name)))),
              null);
    }
  }

  private Piece oldest(String name) {
    return pipeline.saved(name).getFirst();
  }
}
