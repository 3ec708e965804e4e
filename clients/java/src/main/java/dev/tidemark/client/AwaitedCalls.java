package dev.tidemark.client;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The calls that a {@link CallStage} waits for: one, or those of the stages that it joins. */
final class AwaitedCalls {
  private final @Nullable AsyncCall<?> call;
  private final Queue<AwaitedCalls> parts = new ConcurrentLinkedQueue<>();
  private volatile boolean givenUp;

  AwaitedCalls(@Nullable AsyncCall<?> call) {
    this.call = call;
  }

  /** A composed call may begin just as its stage is ended, and is then stopped at once. */
  void add(AwaitedCalls part) {
    parts.add(part);
    if (givenUp) {
      var _ = part.stopAnd(() -> true);
    }
  }

  /** Keeps a long chain of stages from holding every call that it has ever waited for. */
  void clear() {
    parts.clear();
  }

  /** Stops every call, and only then lets {@code end} complete the stage. */
  boolean stopAnd(BooleanSupplier end) {
    List<AsyncCall<?>> stopped = interruptAll();
    stopped.forEach(AsyncCall::awaitReturn);
    boolean ended = end.getAsBoolean();
    stopped.forEach(AsyncCall::cancelIfUnreported);
    return ended;
  }

  private List<AsyncCall<?>> interruptAll() {
    var stopped = new ArrayList<AsyncCall<?>>();
    var seen = new HashSet<>(List.of(this));
    var left = new ArrayDeque<>(seen);
    while (!left.isEmpty()) {
      AwaitedCalls next = left.remove();
      next.givenUp = true;
      if (next.call != null && next.call.interrupt()) {
        stopped.add(next.call);
      }
      next.parts.stream().filter(seen::add).forEach(left::add);
    }
    return stopped;
  }
}
