package dev.tidemark.core.keeper;

import dev.tidemark.core.protocol.Timing;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Chooses files to look for in the store, ahead of their turn to be loaded. Behind a long queue on
 * a slow link, a lost file would otherwise be reported only minutes later ({@code ProbesTest}).
 *
 * <p>One probe runs at a time, for a file that has been queued for {@link Timing#STALL_MS}. The
 * file that is furthest from its turn goes first.
 */
final class Probes {
  /** The file's object that was queued last, and so leaves the queue last. */
  private record Queued(Resident resident, long sinceMs) {}

  private final SequencedMap<String, Queued> byFile = new LinkedHashMap<>();
  private boolean running;

  void queued(Resident resident, long nowMs) {
    if (!resident.object.inLog() && !resident.patched && resident.purpose != Purpose.PAGE) {
      byFile.putLast(resident.object.file(), new Queued(resident, nowMs));
    }
  }

  void left(Resident resident) {
    byFile.computeIfPresent(
        resident.object.file(), (_, queued) -> queued.resident() == resident ? null : queued);
  }

  /** An object to probe now, if there is one. {@link #ended} must follow. */
  @Nullable Resident next(long nowMs) {
    if (running || byFile.isEmpty() || !isDue(byFile.firstEntry().getValue(), nowMs)) {
      return null;
    }
    for (Queued queued : byFile.sequencedValues().reversed()) {
      if (isDue(queued, nowMs)) {
        running = true;
        left(queued.resident());
        return queued.resident();
      }
    }
    return null;
  }

  private static boolean isDue(Queued queued, long nowMs) {
    return nowMs - queued.sinceMs() >= Timing.STALL_MS;
  }

  void ended() {
    running = false;
  }
}
