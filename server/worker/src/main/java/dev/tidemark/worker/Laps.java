package dev.tidemark.worker;

import dev.tidemark.model.status.Stage;
import dev.tidemark.wire.TraceNotes;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Times the stages of one write on this worker, each from the end of the one before. */
final class Laps {
  private final List<TraceNotes.Lap> laps = new ArrayList<>();
  private long lastMicros = TraceNotes.nowMicros();
  private boolean leads;

  void ended(Stage stage) {
    long now = TraceNotes.nowMicros();
    laps.add(new TraceNotes.Lap(stage, now - lastMicros));
    lastMicros = now;
    leads = stage == Stage.BUILD || stage == Stage.UPLOAD;
  }

  /**
   * Once it is saved, its laps. Only a seal's oldest write has them all, and the others get null.
   */
  TraceNotes.@Nullable Held saved(String worker) {
    return leads ? new TraceNotes.Held(worker, laps, TraceNotes.nowMicros() - lastMicros) : null;
  }
}
