package dev.tidemark.node.relay;

import dev.tidemark.core.entry.WaitingSearches;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.wire.CoordinatorLink;
import dev.tidemark.wire.Failures;
import dev.tidemark.wire.Wire;
import java.util.function.Consumer;

/** Carries the calls of {@link WaitingSearches} to the leading coordinator. */
record WakeCalls(Wire wire, CoordinatorLink link) implements WaitingSearches.Io {
  @Override
  public void wake(
      Call.Wake call,
      long deadlineMs,
      Consumer<Call.Woken> reply,
      Consumer<TidemarkException> refusal) {
    var _ =
        link.call(call, Math.max(1, deadlineMs - wire.nowMs()))
            .whenComplete(
                (woken, failure) -> {
                  if (failure == null) {
                    reply.accept(woken);
                  } else {
                    refusal.accept(Failures.refusal(failure));
                  }
                });
  }

  /** One that is lost only keeps the collection awake a little longer. */
  @Override
  public void used(Call.WakeUsed call) {
    var _ = link.call(call, Timing.SILENCE_MS);
  }

  @Override
  public long nowMs() {
    return wire.nowMs();
  }
}
