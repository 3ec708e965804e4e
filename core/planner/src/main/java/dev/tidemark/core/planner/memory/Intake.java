package dev.tidemark.core.planner.memory;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.Content;
import dev.tidemark.model.ShardLines;
import java.util.List;

/** What a seal may leave in memory for good, which says how full its nodes may be. */
public enum Intake {
  ROWS,
  /**
   * Deletes that may have revisions. Each stays for a day even if it frees nothing, so they once
   * filled the room of the deletes that would have emptied the node ({@code MemoryTest}).
   */
  TOMBSTONES,
  /** Deletes that find their rows, and may leave a revision in the place of each. */
  REVISED_DELETES,
  /** Deletes that leave nothing behind but what their rows had. */
  DELETES;

  /**
   * Deletes with a condition or by filter are edits too, but leave nothing unless they have
   * revisions. A delete that finds its row leaves its revision in that row's place.
   */
  public static Intake of(List<Content> contents, List<Call.Write> writes) {
    if (!contents.stream().allMatch(Intake::hasOnlyDeletes)) {
      return ROWS;
    }
    return ofDeletes(contents.stream().anyMatch(content -> content.editCount() > 0), writes);
  }

  /** The same for a small write. */
  public static Intake of(Call.Append append) {
    boolean edits = false;
    for (ShardLines lines : append.lines()) {
      if (lines.deletes() < lines.rows()) {
        return ROWS;
      }
      edits |= lines.edits() > 0;
    }
    return ofDeletes(edits, List.of(append.write()));
  }

  private static Intake ofDeletes(boolean edits, List<Call.Write> writes) {
    if (!edits || (!writes.isEmpty() && writes.stream().allMatch(Intake::hasNoRevision))) {
      return DELETES;
    }
    return !writes.isEmpty() && writes.stream().allMatch(it -> hasNoRevision(it) || it.findsRows())
        ? REVISED_DELETES
        : TOMBSTONES;
  }

  private static boolean hasNoRevision(Call.Write write) {
    return write.byFilter() || write.unrevised();
  }

  /** Whether it may add to its collection for good, and so counts against a quota. */
  public boolean mayStay() {
    return this == ROWS || this == TOMBSTONES;
  }

  static boolean hasOnlyDeletes(Content content) {
    return content.rowCount() > 0 && content.deleteCount() == content.rowCount();
  }
}
