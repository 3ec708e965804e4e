package dev.tidemark.core.entry;

import dev.tidemark.core.protocol.Call;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Confirms current for searches that carry no version, or that do not suit theirs. A search joins
 * only a batch that is sent after it arrived, so what comes back is at least every version that its
 * client can have seen.
 */
final class Confirmations {
  /** A batch that is unanswered for this long is sent again, with the searches that came since. */
  static final long RESEND_MS = 500;

  private record Batch(List<Search<?>> searches, List<String> collections, long sentAtMs) {}

  private final QueryRouter.Io io;
  private List<Search<?>> waiting = new ArrayList<>();
  private @Nullable Batch inFlight;
  private long latestMs = Long.MIN_VALUE;

  Confirmations(QueryRouter.Io io) {
    this.io = io;
  }

  void add(Search<?> search, long nowMs) {
    synchronized (this) {
      waiting.add(search);
    }
    advance(nowMs);
  }

  void advance(long nowMs) {
    Batch batch = nextBatch(nowMs);
    if (batch != null) {
      io.confirm(
          new Call.Confirm(batch.collections()), confirmed -> answered(batch, confirmed, nowMs));
    }
  }

  private synchronized @Nullable Batch nextBatch(long nowMs) {
    latestMs = Math.max(latestMs, nowMs);
    if (inFlight != null) {
      if (latestMs - inFlight.sentAtMs() < RESEND_MS) {
        return null;
      }
      waiting.addAll(inFlight.searches());
      inFlight = null;
    }
    waiting.removeIf(search -> !search.awaitsConfirmation());
    if (waiting.isEmpty()) {
      return null;
    }
    List<String> names = waiting.stream().map(search -> search.collection).distinct().toList();
    inFlight = new Batch(waiting, names, latestMs);
    waiting = new ArrayList<>();
    return inFlight;
  }

  @SuppressWarnings("ReferenceEquality") // Only this very batch frees the slot.
  private void answered(Batch batch, Call.Confirmed confirmed, long sentAtMs) {
    synchronized (this) {
      if (inFlight == batch) {
        inFlight = null;
      }
    }
    advance(sentAtMs);
    for (Search<?> search : batch.searches()) {
      search.confirmed(
          confirmed.versions().get(batch.collections().indexOf(search.collection)),
          confirmed.redefined().contains(search.collection));
    }
  }
}
