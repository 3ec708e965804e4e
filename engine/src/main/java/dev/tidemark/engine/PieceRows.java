package dev.tidemark.engine;

import dev.tidemark.api.RowParser;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import java.util.ArrayList;
import java.util.List;

/** A piece with its rows at hand. */
public record PieceRows(Piece piece, RowTable table) {
  /** The number of the seal that brought a row. */
  public long seal(int row) {
    return isSeal() ? piece.segment().change() : table.seal(row);
  }

  public long newestSeal() {
    return isSeal() ? piece.segment().change() : table.newestSeal();
  }

  public int rowsIn(int shard) {
    return table.start(shard + 1) - table.start(shard);
  }

  /** A row with its seal number, to be written into another segment. */
  public SealedRow read(int shard, int row, byte[] id, RowParser parser) {
    return new SealedRow(
        shard,
        id,
        seal(row),
        table.isDelete(row) ? null : table.fields(row, parser),
        table.mark(row),
        table.steps(row));
  }

  /** A new list of those pieces that have a shard. */
  public static List<PieceRows> having(int shard, List<PieceRows> pieces) {
    var found = new ArrayList<PieceRows>();
    for (PieceRows rows : pieces) {
      if (rows.piece.shards().contains(shard)) {
        found.add(rows);
      }
    }
    return found;
  }

  private boolean isSeal() {
    return piece.segment().origin() == Segment.Origin.SEAL;
  }
}
