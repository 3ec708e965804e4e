package dev.tidemark.coordinator;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.wire.Failures;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Holds back the replies that tell a client that its change is safe ({@code
 * verify/spec/lease.pml}). Such a reply goes through these steps, in this order:
 *
 * <ol>
 *   <li>The log commits the change.
 *   <li>A lone coordinator waits for the archive to have it, since its one disk may go back to an
 *       older copy. So does a group that was told to.
 *   <li>The lease from the store is checked, so a restore has yet to read the archive.
 * </ol>
 *
 * <p>The lease is also checked first, so that a long outage adds nothing to the log. No other call
 * waits: a worker asks for its stamp before it writes to the archive, and would wait for itself.
 *
 * @param lease gives the reason why this member has none
 * @param archive null unless replies wait for it
 */
record Acknowledgements(Supplier<Optional<String>> lease, @Nullable Archive archive) {

  /** The archive, as a reply sees it. */
  interface Archive {
    /** Whether the cluster has a store to keep it in. */
    boolean hasStore();

    /** Completes once it has all that is committed now. */
    CompletableFuture<?> awaitCommitted();
  }

  private enum Kind {
    /** Rows, and whatever else a client puts in a collection. */
    CHANGE,
    /** It frees or moves what is there. That may mend a full store, so it needs no lease. */
    UPKEEP,
    /** A read, a job's result, which can be made again, or a call about nodes or cells. */
    OTHER;

    static Kind of(Call<?> call) {
      return switch (Call.unguarded(call)) {
        case Call.Append _, Call.Admit _ -> CHANGE;
        case Call.Submit submit ->
            submit.job() == null || !submit.writes().isEmpty() ? CHANGE : OTHER;
        case Call.Drop _,
            Call.CompactAll _,
            Call.SetCopies _,
            Call.SetQuota _,
            Call.SetResidency _ ->
            UPKEEP;
        case Call.SetCheckpoint checkpoint -> checkpoint.kept() ? CHANGE : UPKEEP;
        default ->
            call instanceof Call.Guarded && !Call.collectionOf(call).isEmpty() ? CHANGE : OTHER;
      };
    }
  }

  <R> CompletableFuture<R> guard(Call<R> call, Supplier<CompletableFuture<R>> answer) {
    return guard(Kind.of(call), answer);
  }

  /** For a change that is no {@link Call}. */
  <R> CompletableFuture<R> guardChange(Supplier<CompletableFuture<R>> answer) {
    return guard(Kind.CHANGE, answer);
  }

  /** For a whole restore, which comes before any lease. Without a store there is no archive. */
  CompletableFuture<?> awaitArchive() {
    return awaitArchiveIf(archive != null && archive.hasStore());
  }

  private <R> CompletableFuture<R> guard(Kind kind, Supplier<CompletableFuture<R>> answer) {
    if (kind == Kind.OTHER) {
      return answer.get();
    }
    if (archive != null && !archive.hasStore()) {
      return refuse(
          "this coordinator replies only once the store has a change, and no worker has set the store up yet");
    }
    return underLease(
        kind,
        () -> {
          CompletableFuture<R> outcome = answer.get();
          return outcome
              .handle(Acknowledgements::vouches)
              .thenCompose(this::awaitArchiveIf)
              .thenCompose(_ -> underLease(kind, () -> outcome));
        });
  }

  /** A repeat or a final refusal, such as {@code duplicate}, vouches for an earlier change. */
  private static boolean vouches(@Nullable Object reply, @Nullable Throwable failure) {
    return failure == null
        ? !(reply instanceof Call.Admitted admitted && admitted.saved() == null)
        : !Failures.refusal(failure).code().retryable();
  }

  private CompletableFuture<?> awaitArchiveIf(boolean vouches) {
    return archive != null && vouches ? archive.awaitCommitted() : completedFuture(true);
  }

  private <R> CompletableFuture<R> underLease(Kind kind, Supplier<CompletableFuture<R>> next) {
    Optional<String> obstacle = kind == Kind.CHANGE ? lease.get() : Optional.empty();
    return obstacle.isPresent() ? refuse(obstacle.get()) : next.get();
  }

  private static <R> CompletableFuture<R> refuse(String why) {
    return failedFuture(new TidemarkException(ErrorCode.UNAVAILABLE, why));
  }
}
