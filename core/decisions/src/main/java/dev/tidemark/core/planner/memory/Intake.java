package dev.tidemark.core.planner.memory;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.Content;
import java.util.List;

/** What a seal may leave in memory for good, which says how full its nodes may be. */
public enum Intake {
  ROWS,
  /**
   * Deletes that may have revisions. Each stays for a day even if it frees nothing, so they once
   * filled the room of the deletes that would have emptied the node ({@code MemoryTest}).
   */
  TOMBSTONES,
  /** Deletes that leave nothing behind but what their rows had. */
  DELETES;

  /**
   * The lines of a delete by filter are edits too, but have no revisions. A delete that finds its
   * row leaves its revision in that row's place.
   */
  public static Intake of(List<Content> contents, List<Call.Write> writes) {
    if (!contents.stream().allMatch(Intake::hasOnlyDeletes)) {
      return ROWS;
    }
    boolean free =
        !writes.isEmpty() && writes.stream().allMatch(it -> it.byFilter() || it.findsRows());
    return free || contents.stream().allMatch(content -> content.editCount() == 0)
        ? DELETES
        : TOMBSTONES;
  }

  static boolean hasOnlyDeletes(Content content) {
    return content.rowCount() > 0 && content.deleteCount() == content.rowCount();
  }
}
