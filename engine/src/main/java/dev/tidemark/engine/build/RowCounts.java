package dev.tidemark.engine.build;

import dev.tidemark.api.Edit;
import dev.tidemark.engine.RowMark;
import dev.tidemark.engine.SealedRow;
import dev.tidemark.engine.history.WriteStep;
import dev.tidemark.model.Content;
import dev.tidemark.model.ShardSet;
import java.util.List;

/**
 * What a segment's {@link Content} says of its rows.
 *
 * @param deletes those that a compaction could drop. One that keeps a revision must stay, and
 *     counts as a row, or its segment would be compacted again and again.
 */
public record RowCounts(ShardSet shards, int rows, int deletes, int edits) {
  public static RowCounts of(List<SealedRow> rows) {
    ShardSet shards = ShardSet.EMPTY;
    int deletes = 0;
    int edits = 0;
    for (SealedRow row : rows) {
      RowMark mark = row.mark();
      shards = shards.contains(row.shard()) ? shards : shards.union(ShardSet.of(row.shard()));
      deletes += row.isDelete() && onlyDeletes(row) ? 1 : 0;
      edits += mark.isEdit() ? 1 : 0;
    }
    return new RowCounts(shards, rows.size(), deletes, edits);
  }

  static boolean onlyDeletes(SealedRow row) {
    return switch (row.mark().kind()) {
      case PLAIN, REVISED, REWRITTEN -> true;
      case SETTLED, EXPIRED, INHERITED -> row.mark().revision() == Edit.NO_REVISION;
      case STEPS -> WriteStep.allDelete(row.steps());
    };
  }

  static RowCounts of(Content content) {
    return new RowCounts(
        content.shards(), content.rowCount(), content.deleteCount(), content.editCount());
  }

  @Override
  public String toString() {
    return "%d rows with %d deletes and %d edits in shards %s"
        .formatted(rows, deletes, edits, shards);
  }
}
