package dev.tidemark.core.planner;

import static dev.tidemark.core.planner.Rig.MB;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.collection.Waiting;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.known.KnownBug;
import dev.tidemark.model.Change;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Reindex;
import dev.tidemark.model.TidemarkException;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Whatever moves or takes back an opaque collection's rows keeps their order and their positions,
 * and gives up no file for one that the engine has not loaded.
 */
class OpaqueHistoryTest {
  private static final String SHOP = OpaquePipeline.SHOP;
  private static final String DRAFT = OpaquePipeline.DRAFT;

  private OpaquePipeline pipeline = new OpaquePipeline(new Catalog());

  static IntStream seeds() {
    return IntStream.range(0, 25);
  }

  @ParameterizedTest
  @ValueSource(strings = {"compaction", "swap", "followed seal", "carried seal"})
  void noPublishTakesAFileThatIsNotLoaded(String kind) {
    pipeline.makeDraft(kind.equals("followed seal"), kind.equals("followed seal"));
    pipeline.seal(DRAFT, 1);
    pipeline.seal(DRAFT, 2);
    pipeline.stopLoading();
    switch (kind) {
      case "compaction" -> pipeline.compact(DRAFT, pipeline.served(DRAFT));
      case "swap" -> pipeline.swap(DRAFT, pipeline.served(DRAFT).getFirst(), "totals");
      default -> pipeline.seal(SHOP, 3);
    }

    assertThatThrownBy(() -> pipeline.publish(false)).hasMessageContaining("not ready");
    pipeline.refuseOldestChangeOf(DRAFT);
    assertThatThrownBy(() -> pipeline.publish(false)).hasMessageContaining("engine sum refuses");
    assertThat(pipeline.state(SHOP).newestSpec().edition()).isZero();
  }

  @Test
  void aSwitchThatIsNotServedHoldsBackOnlySeals() {
    pipeline.makeDraft(false, false);
    pipeline.seal(DRAFT, 1);
    pipeline.node.neverOpensNextOf.add(SHOP);
    pipeline.publish(false);
    pipeline.rig.pass(5_000);

    var write = new Call.Write("key", 0, null);
    assertThatThrownBy(() -> pipeline.rig.call(new Call.Admit(SHOP, write, 0)))
        .hasMessageContaining("takes no writes");
    assertThat(pipeline.rig.call(new Call.Admit(SHOP, write, 0, true)).saved()).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aPublishBesideABadCompactionCanBeRolledBack(boolean knownToBeBad) {
    pipeline.seal(SHOP, 1);
    pipeline.seal(SHOP, 2);
    List<Piece> inputs = pipeline.served(SHOP);
    pipeline.node.stages = false;
    pipeline.compact(SHOP, inputs);
    if (knownToBeBad) {
      pipeline.refuseOldestChangeOf(SHOP);
      assertThatThrownBy(() -> pipeline.steer(new Call.SetCheckpoint(SHOP, "good", true)))
          .hasMessageContaining("bad file");
    }
    pipeline.makeDraft(false, false);
    pipeline.seal(DRAFT, 3);
    long change = pipeline.publish(false);

    pipeline.steer(new Call.Rollback(SHOP, "before-" + change + (knownToBeBad ? "" : "-inputs")));

    assertThat(Piece.objectsOf(pipeline.served(SHOP))).isEqualTo(Piece.objectsOf(inputs));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aCopyThatFollowsTakesEveryChangeHoweverSlowItIs(int seed) {
    var dice = new Random(seed);
    int made = dice.nextInt(15);
    for (int step = 0; step < 50; step++) {
      if (step == made) {
        pipeline.makeDraft(true, true);
      }
      loadAtRandom(dice);
      changeAtRandom(SHOP, dice, false);
    }
    pipeline.finishLoading();
    List<Piece> served = pipeline.served(SHOP);

    pipeline.publish(dice.nextBoolean());

    assertThat(Piece.objectsOf(pipeline.served(SHOP)))
        .containsExactlyInAnyOrderElementsOf(Piece.objectsOf(served));
    assertHasJustItsBatches(SHOP);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void thePositionAlwaysSaysWhichBatchesAreSaved(int seed) {
    var dice = new Random(seed);
    int made = dice.nextInt(20);
    for (int step = 0; step < 40; step++) {
      if (step == made) {
        pipeline.makeDraft(true, seed % 4 > 0);
      }
      loadAtRandom(dice);
      changeAtRandom(SHOP, dice, true);
      assertHasJustItsBatches(SHOP);
      if (step >= made) {
        if (dice.nextInt(6) == 0) {
          unlessRefused(() -> replaceAtRandom(DRAFT, dice, true));
        }
        assertHasJustItsBatches(DRAFT);
      }
    }
    pipeline.finishLoading();

    pipeline.publish(true);

    assertHasJustItsBatches(SHOP);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theCollectionsLaterSealsEndUpOnTopOfAllOfADraftsOwn(int seed) {
    var dice = new Random(seed);
    pipeline.seal(SHOP, -100);
    pipeline.makeDraft(false, seed % 2 == 0);
    long exported = 0;
    long live = 100;
    for (int step = 0; step < 30; step++) {
      switch (dice.nextInt(6)) {
        case 0, 1 -> pipeline.seal(DRAFT, ++exported);
        case 2 -> pipeline.seal(SHOP, ++live);
        case 3 ->
            assertThatThrownBy(
                    () -> pipeline.steer(new Call.Publish(SHOP, DRAFT, null, 1e6, false, true)))
                .hasMessageContaining("min_rows_share");
        default -> unlessRefused(() -> replaceAtRandom(DRAFT, dice, false));
      }
      pipeline.rig.pass(dice.nextInt(2_000));
    }

    pipeline.publish(false);

    assertThat(pipeline.batches(SHOP))
        .isEqualTo(
            LongStream.concat(
                    LongStream.rangeClosed(1, exported), LongStream.rangeClosed(101, live))
                .boxed()
                .toList());
  }

  @Test
  void aDraftCompactsAndSwapsItsOwnSegmentsBeneathCarriedOnes() {
    pipeline.makeDraft(false, true);
    pipeline.seal(DRAFT, 1);
    pipeline.seal(DRAFT, 2);
    pipeline.seal(SHOP, 3);
    pipeline.rig.pass(2_000);

    assertThatThrownBy(() -> pipeline.compact(DRAFT, pipeline.served(DRAFT)))
        .hasMessageContaining("only its own");
    pipeline.compact(DRAFT, pipeline.served(DRAFT).subList(0, 2));
    pipeline.rig.pass(2_000);
    pipeline.swap(DRAFT, pipeline.served(DRAFT).getFirst(), "totals");
    pipeline.publish(false);

    assertThat(pipeline.batches(SHOP)).containsExactly(1L, 2L, 3L);
    assertThat(pipeline.served(SHOP))
        .map(it -> it.content().indexes().size())
        .containsExactly(1, 0);
  }

  @Test
  void aWithdrawalMovesThePositionBack() {
    pipeline.feed(SHOP, 1, List.of());
    pipeline.stopLoading();
    long second = pipeline.feed(SHOP, 2, List.of());
    long third = pipeline.feed(SHOP, 3, List.of());

    assertThatThrownBy(() -> pipeline.withdraw(SHOP, second))
        .hasMessageContaining("withdraw seal " + third);
    pipeline.withdraw(SHOP, third);
    pipeline.withdraw(SHOP, second);

    assertThat(pipeline.state(SHOP).sources()).isEqualTo(Map.of("feed", 1L));
  }

  @Test
  void aDraftThatWithdrawsItsOnlyPositionOfASourceGetsTheCollectionsAgain() {
    pipeline.feed(SHOP, 1, List.of());
    pipeline.makeDraft(true, true);
    pipeline.stopLoading();
    long own = pipeline.feed(DRAFT, 9, List.of());
    pipeline.feed(SHOP, 2, List.of());

    pipeline.withdraw(DRAFT, own);
    pipeline.finishLoading();
    assertHasJustItsBatches(DRAFT);
    pipeline.publish(false);

    assertHasJustItsBatches(SHOP);
  }

  @Test
  void aCopyDoesNotJoinServedRowsWithThoseOfASealThatItCanWithdraw() {
    pipeline.seal(SHOP, 1);
    pipeline.stopLoading();
    long waiting = pipeline.seal(SHOP, 2);
    pipeline.makeDraft(true, false);

    assertThatThrownBy(() -> pipeline.compact(DRAFT, pipeline.saved(DRAFT)))
        .hasMessageContaining("not been served");
    pipeline.withdraw(DRAFT, waiting);

    assertThat(pipeline.batches(DRAFT)).containsExactly(1L);
  }

  @Test
  void aDraftThatLacksMemoryCanStillWithdrawASeal() {
    pipeline.makeDraft(false, false);
    pipeline.seal(DRAFT, 1);
    long huge = pipeline.submit(DRAFT, pipeline.rig.seal(DRAFT, 2_000 * MB), null);
    pipeline.rig.pass(3_000);

    pipeline.withdraw(DRAFT, huge);
    pipeline.rig.pass(1_000);
    pipeline.publish(false);

    assertThat(pipeline.batches(SHOP)).containsExactly(1L);
  }

  @Test
  void aSealNamesNoSegmentThatWaitsForASwap() {
    pipeline.seal(SHOP, 1);
    pipeline.stopLoading();
    Piece piece = pipeline.served(SHOP).getFirst();
    pipeline.swap(SHOP, piece, "totals");

    for (Change.Seal seal :
        List.of(
            new Change.Seal(List.of(), List.of(piece.id()), List.of()),
            new Change.Seal(List.of(), List.of(), List.of(pipeline.reindex(SHOP, piece))))) {
      assertThatThrownBy(() -> pipeline.submit(SHOP, seal, null))
          .hasMessageContaining("waits for a swap");
    }
  }

  /** 0.5.0 logged a compaction without {@link CatalogRecord.Positioned}. */
  @Test
  @KnownBug(
      id = "ENGINE-24",
      limit = "upgrading.md#damage-that-earlier-releases-did",
      fails = "the newest segment")
  void anOutputThat050NumberedLiesBeneathTheSealsThatFollowedItsInputs() {
    pipeline.seal(SHOP, 1);
    pipeline.seal(SHOP, 2);
    List<Piece> sealed = pipeline.served(SHOP);
    var input = new Change.Input(sealed.getFirst().id(), sealed.getFirst().shards());
    var compact =
        new Change.Compact(List.of(input), pipeline.rig.seal(SHOP, 100).segments(), false);
    var older = new Catalog(pipeline.rig.log.image());
    older.replay(new CatalogRecord.Saved(SHOP, compact, List.of(), 0, List.of()));
    older.replay(
        new CatalogRecord.Skipped(SHOP, List.of(pipeline.state(SHOP).counters().change() + 1), 0));

    List<Piece> upgraded = new Rig(older).state(SHOP).current().pieces();

    assertThat(Collections.max(upgraded, Comparator.comparingLong(it -> it.segment().change())))
        .as("the newest segment")
        .isEqualTo(sealed.getLast());
  }

  private void assertHasJustItsBatches(String name) {
    assertThat(pipeline.batches(name))
        .as(name)
        .isEqualTo(LongStream.rangeClosed(1, position(name)).boxed().toList());
  }

  private long position(String name) {
    return pipeline.state(name).sources().getOrDefault("feed", 0L);
  }

  private void loadAtRandom(Random dice) {
    if (dice.nextInt(3) == 0) {
      pipeline.node.neverOpensNextOf.clear();
      List.of(SHOP, DRAFT).stream()
          .filter(_ -> dice.nextBoolean())
          .forEach(pipeline.node.neverOpensNextOf::add);
      pipeline.node.stages = dice.nextBoolean();
      pipeline.rig.report(pipeline.node);
    }
  }

  private void changeAtRandom(String name, Random dice, boolean mayWithdraw) {
    List<Piece> saved = pipeline.saved(name);
    if (saved.isEmpty() || dice.nextBoolean()) {
      List<Reindex> reindex =
          saved.isEmpty() || dice.nextBoolean()
              ? List.of()
              : List.of(pipeline.reindex(name, saved.get(dice.nextInt(saved.size()))));
      unlessRefused(() -> pipeline.feed(name, position(name) + 1, reindex));
    } else {
      unlessRefused(() -> replaceAtRandom(name, dice, mayWithdraw));
    }
  }

  private void replaceAtRandom(String name, Random dice, boolean mayWithdraw) {
    List<Piece> saved = pipeline.saved(name);
    List<Waiting> waiting = pipeline.state(name).waiting();
    int at = dice.nextInt(Math.max(1, saved.size()));
    if (mayWithdraw && !waiting.isEmpty() && dice.nextBoolean()) {
      pipeline.withdraw(name, waiting.get(dice.nextInt(waiting.size())).number());
    } else if (!saved.isEmpty() && dice.nextBoolean()) {
      pipeline.swap(name, saved.get(at), "index" + dice.nextInt(2));
    } else if (!saved.isEmpty()) {
      pipeline.compact(name, saved.subList(at, Math.min(saved.size(), at + 2)));
    }
  }

  private static void unlessRefused(Runnable change) {
    try {
      change.run();
    } catch (TidemarkException refusal) {
      assertThat(refusal.code()).as(refusal.getMessage()).isEqualTo(ErrorCode.CONFLICT);
    }
  }
}
