package dev.tidemark.node.http;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.node.http.UnansweredWrites.Turn;
import dev.tidemark.node.http.UnansweredWrites.Write;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Passes on writes without a token in the order in which they came, if they share a row. Their
 * caller may have given the earlier one up unseen, since a proxy keeps its connection open or its
 * hang-up is late. If that one were overtaken, it would undo the newer ({@code
 * PlainWriteOrderTest}). A caller with tokens fences what it gives up, and so need not wait.
 */
final class PlainWriteOrder {
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(10);

  /** These may undo any row, so they wait for all earlier writes. */
  private static final Set<String> OF_ANY_ROW =
      Set.of("delete_rows", "draft_delete_rows", "rollback");

  private final UnansweredWrites unanswered = new UnansweredWrites();

  Endpoint applyTo(Endpoint call) {
    return call.takesRows() || OF_ANY_ROW.contains(call.name())
        ? new Endpoint(
            call.name(),
            call.method(),
            call.path(),
            call.access(),
            request -> handle(call, request))
        : call;
  }

  private CompletableFuture<Reply> handle(Endpoint call, Request request) {
    if (request.writeToken() != null) {
      return call.handler().apply(request);
    }
    if (!call.takesRows()) {
      return after(unanswered.ofAnyRow(request.collection()), request).thenCompose(call.handler());
    }
    Write write = unanswered.add(request.collection(), request.idempotencyKey(), request.body());
    return after(write, request).thenCompose(call.handler()).whenComplete((_, _) -> write.end());
  }

  /** Completes on the request's own event loop. */
  private static CompletableFuture<Request> after(Turn turn, Request request) {
    return turn.isFirst()
        ? CompletableFuture.completedFuture(request)
        : CompletableFuture.runAsync(() -> await(turn), Thread::startVirtualThread)
            .thenApplyAsync(_ -> request, request.origin().caller().channel().eventLoop());
  }

  private static void await(Turn turn) {
    long deadline = System.nanoTime() + LONGEST_WAIT.toNanos();
    if (!turn.heldUpBy().allMatch(other -> isAnsweredBy(other, deadline))) {
      throw new TidemarkException(
          ErrorCode.OVERLOADED, "earlier writes of these rows are still under way on this node");
    }
  }

  private static boolean isAnsweredBy(Write write, long deadline) {
    return write
        .answered
        .copy()
        .completeOnTimeout(false, deadline - System.nanoTime(), NANOSECONDS)
        .join();
  }
}
