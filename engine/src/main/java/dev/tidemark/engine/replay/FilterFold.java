package dev.tidemark.engine.replay;

import dev.tidemark.api.Row;
import dev.tidemark.api.RowParser;
import dev.tidemark.engine.PieceRows;
import dev.tidemark.engine.RowMark;
import dev.tidemark.engine.SealedRow;
import dev.tidemark.engine.history.IdWalk;
import dev.tidemark.engine.history.RowHistory;
import dev.tidemark.engine.history.WriteStep;
import dev.tidemark.engine.merge.RowMerge;
import dev.tidemark.engine.values.RawBytes;
import dev.tidemark.model.Piece;
import dev.tidemark.model.ShardSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Takes the rows of a fold of a draft's changes since the fork that has deletes by filter. A
 * delete's own segment stores its filter once, and in a fold each of its lines would have a copy.
 * So only its first line keeps the filter. Any other becomes a plain delete if it took effect, and
 * else is left out.
 */
public final class FilterFold implements RowMerge.Sink {
  private final Set<Long> deletes;
  private final Set<Long> kept = new HashSet<>();
  private final List<PieceRows> earlier;
  private final long after;
  private final RowParser parser;
  private final RowMerge.Sink next;

  /**
   * @param deletes the seals of those that have not been folded before
   * @param earlier has the collection's writes through seal {@code after}, in their shards
   */
  public FilterFold(
      List<Long> deletes,
      List<PieceRows> earlier,
      long after,
      RowParser parser,
      RowMerge.Sink next) {
    this.deletes = Set.copyOf(deletes);
    this.earlier = earlier;
    this.after = after;
    this.parser = parser;
    this.next = next;
  }

  public static ShardSet shardsOf(List<Long> deletes, List<Piece> inputs) {
    var seals = Set.copyOf(deletes);
    return RowMerge.shardsOf(
        inputs.stream().filter(piece -> seals.contains(piece.segment().change())).toList());
  }

  @Override
  public void accept(SealedRow row, long bytes) throws IOException {
    List<WriteStep> steps = WriteStep.unpack(row.steps(), row.seal());
    if (steps.stream().noneMatch(step -> deletes.contains(step.seal()))) {
      next.accept(row, bytes);
      return;
    }
    RowHistory history =
        RowHistory.through(after, IdWalk.entriesOf(row.shard(), row.id(), earlier), parser);
    var left = new ArrayList<WriteStep>();
    for (WriteStep step : steps) {
      boolean took = history.add(step);
      if (!deletes.contains(step.seal()) || kept.add(step.seal())) {
        left.add(step);
      } else if (took) {
        left.add(new WriteStep(step.seal(), RowMark.PLAIN, Row.deleteOf(row.idText())));
      }
    }
    if (!left.isEmpty()) {
      SealedRow shorter = WriteStep.pack(row.shard(), row.id(), left);
      next.accept(shorter, RawBytes.of(shorter));
    }
  }
}
