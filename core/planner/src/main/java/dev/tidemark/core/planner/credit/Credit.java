package dev.tidemark.core.planner.credit;

import dev.tidemark.core.planner.runtime.CollectionRuntime;
import dev.tidemark.core.planner.state.PlannerState;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.TailEntry;
import dev.tidemark.model.TidemarkException;

/**
 * The room for small writes. It hides every reason to say no to one: the log's room, the nodes'
 * memory, quotas, the room to wake in, and work that is behind.
 */
public interface Credit {
  static Credit of(PlannerState planner) {
    return new Gates(planner, new WaitingAppends());
  }

  /**
   * Whether a write must wait before it {@linkplain #spend spends}. If so, {@code resume} is run
   * once room has been granted to it, or it has waited long enough.
   */
  boolean holdsBack(CollectionRuntime collection, Call.Append write, Runnable resume);

  /** Grants the room that has come free to the writes that wait. */
  void grant();

  /**
   * Takes the room for a write, which must then be saved.
   *
   * @param entry the write's lines, with no number yet
   * @throws TidemarkException with BACKLOG, NO_ROOM or OVER_QUOTA if there is none, and with
   *     LOG_FULL if the write must be built as a seal, so that its exact size decides
   */
  void spend(CollectionRuntime collection, Call.Append write, TailEntry entry);
}
