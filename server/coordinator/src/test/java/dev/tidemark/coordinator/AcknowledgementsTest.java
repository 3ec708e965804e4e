package dev.tidemark.coordinator;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.WriteToken;
import dev.tidemark.wire.Failures;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class AcknowledgementsTest {
  private static final Call<Call.Saved> CHANGE = guarded(new Call.Rollback("shop", "before"));
  private static final Call.Saved SAVED = new Call.Saved(7, false);

  private Optional<String> noLease = Optional.empty();
  private final Acknowledgements replies = new Acknowledgements(() -> noLease, null);

  private boolean hasStore = true;
  private final CompletableFuture<Boolean> archived = new CompletableFuture<>();
  private final Acknowledgements lone =
      new Acknowledgements(
          () -> noLease,
          new Acknowledgements.Archive() {
            @Override
            public boolean hasStore() {
              return hasStore;
            }

            @Override
            public CompletableFuture<?> awaitCommitted() {
              return archived;
            }
          });

  private static <R> Call<R> guarded(Call<R> call) {
    return new Call.Guarded<>(call, "key", WriteToken.FIRST);
  }

  private static ErrorCode codeOf(CompletableFuture<?> reply) {
    assertThat(reply).isCompletedExceptionally();
    return Failures.refusal(reply.exceptionNow()).code();
  }

  @Test
  void withoutALeaseAChangeDoesNotReachThePlanner() {
    assertThat(replies.guard(CHANGE, () -> completedFuture(SAVED))).isCompletedWithValue(SAVED);

    noLease = Optional.of("no lease");
    CompletableFuture<Call.Saved> reply =
        replies.guard(
            CHANGE,
            () -> {
              throw new AssertionError("planned");
            });
    assertThat(codeOf(reply)).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void aLeaseThatEndsDuringTheCommitWithholdsTheReplyAndADuplicateToo() {
    var saved = new CompletableFuture<Call.Saved>();
    var duplicate = new CompletableFuture<Call.Saved>();
    var replied =
        List.of(replies.guard(CHANGE, () -> saved), replies.guard(CHANGE, () -> duplicate));

    noLease = Optional.of("no lease");
    saved.complete(SAVED);
    duplicate.completeExceptionally(new TidemarkException(ErrorCode.DUPLICATE, "already saved"));

    assertThat(replied).map(AcknowledgementsTest::codeOf).containsOnly(ErrorCode.UNAVAILABLE);
  }

  private static CompletableFuture<Call.Saved> refusal(ErrorCode code) {
    return CompletableFuture.failedFuture(new TidemarkException(code, "refused"));
  }

  @Test
  void aReplyARepeatADuplicateAndADropWaitForTheArchive() {
    var saved = lone.guard(CHANGE, () -> completedFuture(SAVED));
    var repeat = lone.guard(CHANGE, () -> completedFuture(new Call.Saved(7, true)));
    var duplicate = lone.guard(CHANGE, () -> refusal(ErrorCode.DUPLICATE));
    var drop =
        lone.guard(guarded(new Call.Drop("shop", false, false)), () -> completedFuture(null));
    assertThat(List.of(saved, repeat, duplicate, drop)).noneMatch(CompletableFuture::isDone);

    archived.complete(true);
    assertThat(saved).isCompletedWithValue(SAVED);
    assertThat(repeat).isCompleted();
    assertThat(drop).isCompleted();
    assertThat(codeOf(duplicate)).isEqualTo(ErrorCode.DUPLICATE);
  }

  @Test
  void aStampAStatusAndARetryableRefusalDoNot() {
    var stamp = new Call.Stamp(1, List.of(), false);
    assertThat(lone.guard(new Call.Restamp(0, 1), () -> completedFuture(stamp))).isCompleted();
    assertThat(lone.guard(new Call.Status("shop"), () -> completedFuture(null))).isCompleted();
    assertThat(codeOf(lone.guard(CHANGE, () -> refusal(ErrorCode.OVERLOADED))))
        .isEqualTo(ErrorCode.OVERLOADED);
  }

  @Test
  void theLeaseIsCheckedAfterTheArchiveHasTheChange() {
    var reply = lone.guard(CHANGE, () -> completedFuture(SAVED));
    noLease = Optional.of("no lease");
    archived.complete(true);

    assertThat(codeOf(reply)).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void withoutAStoreALoneCoordinatorMakesNoChange() {
    hasStore = false;

    assertThat(codeOf(lone.guard(CHANGE, CompletableFuture::new))).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void searchesDropsAndWhatMendsNeedNone() {
    noLease = Optional.of("no lease");
    assertThat(
            List.<Call<?>>of(
                new Call.Confirm(List.of("shop")),
                new Call.Status("shop"),
                new Call.Cluster(),
                new Call.Restamp(0, 1),
                new Call.Fence("shop", List.of("key")),
                guarded(new Call.Drop("shop", false, false)),
                guarded(new Call.SetCheckpoint("shop", "before", false)),
                guarded(new Call.SetCopies("shop", 1)),
                guarded(new Call.Drain("n1", true))))
        .allSatisfy(call -> assertThat(replies.guard(call, CompletableFuture::new)).isNotDone());
  }
}
