package dev.tidemark.coordinator.cells;

import static java.nio.file.StandardOpenOption.READ;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.coordinator.cells.CellFence.Testimony;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.CellId;
import dev.tidemark.core.protocol.Cells;
import dev.tidemark.core.protocol.Session;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.WriteToken;
import dev.tidemark.store.Tenancy;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CellFenceTest {
  private static final Call.Confirm READ = new Call.Confirm(List.of());
  private static final Call.Confirmed ANSWER = new Call.Confirmed(List.of(), List.of(), List.of());

  private long term = 1;
  private long steadyMs;
  private long wallMs;
  private final CellFence fence =
      new CellFence(
          () -> term,
          List.of(() -> steadyMs, () -> wallMs),
          EvictionTest.evictionOf((_, _) -> new CompletableFuture<>(), () -> false, List.of()));

  @BeforeEach
  void join() {
    fence.learn(new Cells(new CellId("east", 7, 0), 1, List.of()));
    assertThat(answers()).isFalse();
    fence.recognised(fence.period());
    assertThat(answers()).isTrue();
  }

  private boolean answers() {
    return !fence
        .guard(READ, () -> CompletableFuture.completedFuture(ANSWER))
        .isCompletedExceptionally();
  }

  @Test
  void aCellThatStaysAwakeGoesOnWithoutTheOthers() {
    for (int i = 0; i < 1_000; i++) {
      steadyMs += 100;
      fence.heard(fence.period(), List.of());
      assertThat(answers()).isTrue();
    }
  }

  @Test
  void aCellThatWaitsLetsANodeFenceAnOperatorsCallButNoWrite() {
    steadyMs += CellFence.SLEEP_MS;
    var fenced = CompletableFuture.completedFuture(new Call.Fenced());
    String ofForget = Call.collectionOf(new Call.ForgetCell("west", 1, false));
    assertThat(fence.guard(new Call.Fence(ofForget, List.of("key")), () -> fenced)).isCompleted();
    assertThat(fence.guard(new Call.Fence("shop", List.of("key")), () -> fenced))
        .isCompletedExceptionally();
  }

  @Test
  void anAnswerThatWasOnItsWayWhenTheCellFellAsleepIsWithheld() {
    var saved = new CompletableFuture<Call.Confirmed>();
    var outcome = fence.guard(READ, () -> saved);
    steadyMs += CellFence.SLEEP_MS;
    saved.complete(ANSWER);
    assertThat(outcome).isCompletedExceptionally();
  }

  @Test
  void onlyAQuestionAskedAfterWakingClearsTheCell() {
    CellFence.AwakePeriod before = fence.period();
    wallMs += CellFence.SLEEP_MS;
    fence.recognised(before);
    fence.heard(before, List.of(Testimony.WITNESS));
    fence.heard(fence.period(), List.of(Testimony.UNSURE));
    assertThat(answers()).isFalse();

    fence.heard(fence.period(), List.of(Testimony.UNSURE, Testimony.WITNESS));
    assertThat(answers()).isTrue();
  }

  @Test
  void aNewLeaderAsksBeforeItAnswersEvenIfItIsAWitness() {
    term = 2;
    assertThat(answers()).isFalse();
    fence.heard(fence.period(), List.of());
    assertThat(answers()).isTrue();
  }

  @Test
  void aRefusalOutweighsEveryWitnessAndOutlivesAFailover() {
    fence.refused(new TidemarkException(ErrorCode.FORBIDDEN, "replaced"));
    fence.heard(fence.period(), List.of(Testimony.WITNESS));
    assertThat(answers()).isFalse();
    assertThat(fence.whyReplaced()).isEqualTo("replaced");

    term = 0;
    fence.heard(fence.period(), List.of(Testimony.WITNESS, Testimony.REFUSED));
    term = 2;
    fence.heard(fence.period(), List.of());
    assertThat(answers()).isFalse();
  }

  @Test
  void aCellIsObsoleteOnceItIsReplacedButNotWhileItWaitsForAWordOrARestore() {
    var east = new CellId("east", 7, 0);
    var joined = new Cells(east, 1, List.of(new Cells.Member(east, List.of(), false)));
    fence.learn(joined);
    assertThat(fence.whyObsolete()).as("waiting").isEmpty();

    fence.refused(new TidemarkException(ErrorCode.FORBIDDEN, "replaced"));
    assertThat(fence.whyObsolete()).contains("replaced");

    fence.learn(new Cells(east, 0, List.of()));
    assertThat(fence.whyObsolete()).as("new, under a name that is taken").isEmpty();
  }

  @Test
  void soIsARetiredFirstCellAndAnEvictedClusterButNotOneThatHasYetToLook() {
    fence.learn(new Cells(CellId.FIRST, 0, List.of()));
    fence.retire();
    assertThat(fence.whyObsolete()).get().asString().contains("in this first cell's place");

    var notes = new CompletableFuture<List<String>>();
    var eviction = EvictionTest.evictionOf((_, _) -> notes, () -> true, List.of());
    var lone = new CellFence(() -> term, List.of(), eviction);
    eviction.tick(7, List.of(), 0);
    assertThat(lone.whyObsolete()).isEmpty();
    notes.complete(List.of(Tenancy.MARKED, Tenancy.EVICTED));
    assertThat(lone.whyObsolete()).get().asString().contains("another cluster in this one's place");
  }

  @Test
  void aFirstCellIsFencedOnlyWhileItHasOthers() {
    var self = new Cells.Member(CellId.FIRST, List.of(), false);
    var east = new Cells.Member(new CellId("east", 7, 0), List.of(), false);
    steadyMs += CellFence.SLEEP_MS;
    fence.learn(new Cells(CellId.FIRST, 1, List.of(self, east)));
    assertThat(answers()).isFalse();
    fence.learn(new Cells(CellId.FIRST, 2, List.of(self)));
    assertThat(answers()).isTrue();
  }

  @Test
  void aClosedFenceLetsAnOperatorForgetACellAsTheCallReallyArrives() {
    steadyMs += CellFence.SLEEP_MS;
    var forget = new Call.Guarded<>(new Call.ForgetCell("west", 1, false), "key", WriteToken.FIRST);
    var left = new Cells(CellId.FIRST, 2, List.of());
    assertThat(answers()).isFalse();
    assertThat(fence.guard(forget, () -> CompletableFuture.completedFuture(left)))
        .isCompletedWithValue(left);
  }

  @Test
  void aFirstCellThatWakesWithABreakStillWaitsForAnotherThoughARestoredOneDoesNot() {
    var self = new Cells.Member(CellId.FIRST, List.of(), false);
    var east = new CellId("east", 7, 0);
    steadyMs += CellFence.SLEEP_MS;
    fence.learn(
        new Cells(CellId.FIRST, 1, List.of(self, new Cells.Member(east, List.of("n1:1"), true))));
    assertThat(answers()).isFalse();

    fence.learn(new Cells(CellId.FIRST, 2, List.of(self, new Cells.Member(east, List.of(), true))));
    assertThat(answers()).isTrue();
  }

  @Test
  void noNodeHearsOfASkipBeforeTheCellIsRecognised() {
    var command = new ToPeer.Open(Session.NONE, 1);
    steadyMs += CellFence.SLEEP_MS;
    fence.withholdUntilRecognised();
    assertThat(fence.passes(command)).isFalse();

    fence.recognised(fence.period());
    steadyMs += CellFence.SLEEP_MS;
    assertThat(fence.passes(command)).isTrue();
  }

  @Test
  void noNodeHearsOfABreakBeforeTheCellIsRecognised() {
    var command = new ToPeer.Open(Session.NONE, 1);
    steadyMs += CellFence.SLEEP_MS;
    assertThat(fence.passes(command)).as("after a plain sleep").isTrue();

    fence.learn(new Cells(new CellId("east", 7, 0).afterBreak(), 1, List.of()));
    assertThat(fence.passes(command)).isFalse();
    assertThat(fence.passes(new ToPeer.Leading(1, WriteToken.FIRST, 60_000))).isTrue();

    fence.recognised(fence.period());
    assertThat(fence.passes(command)).isTrue();
  }
}
