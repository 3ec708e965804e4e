package dev.tidemark.engine.patch;

import dev.tidemark.engine.PieceRows;
import dev.tidemark.engine.RowTable;
import dev.tidemark.model.Content;
import dev.tidemark.model.Piece;
import dev.tidemark.model.ShardSet;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Which rows of one piece are not live. Its bit sets and counts are shared with earlier and later
 * slices, and never changed.
 *
 * @param dead the hidden rows and the deletes. Without deletes it is {@code hidden} itself.
 * @param count the hidden rows of the piece's shards
 * @param live the live rows of each of the segment's shards, from its first
 */
@SuppressWarnings("ArrayRecordComponent")
public record Marks(
    Piece piece, long newestSeal, BitSet hidden, BitSet dead, int count, int[] live) {
  /** Whether these say all that an earlier version knew of {@code other}. */
  public boolean cover(Piece other) {
    return piece.content().rows().equals(other.content().rows())
        && piece.shards().containsAll(other.shards());
  }

  /** The live rows of one of the piece's shards. */
  public int liveIn(int shard) {
    return live[shard - piece.content().shards().first()];
  }

  /** One piece's marks while they are worked out. It copies them at the first change. */
  public static final class Draft {
    public final PieceRows rows;
    private final Marks base;
    private BitSet hidden;
    private BitSet dead;
    private int[] live;
    private int newlyHidden;

    /** Starts from marks that {@link #cover} the piece, or else with nothing hidden. */
    public Draft(PieceRows rows, @Nullable Marks base) {
      this.rows = rows;
      this.base = base == null ? unhidden(rows) : base;
      hidden = this.base.hidden;
      dead = this.base.dead;
      live = this.base.live;
    }

    boolean isHidden(int row) {
      return hidden.get(row);
    }

    /**
     * A row that was hidden is shown again if the earlier slice had a compaction that this one
     * lacks, and that compaction settled the row's id ({@code EditsTest}).
     */
    @SuppressWarnings("ReferenceEquality")
    public // The same set stands for both.
    void setHidden(int shard, int row, boolean hide) {
      if (isHidden(row) == hide) {
        return;
      }
      if (hidden == base.hidden) {
        hidden = copy(base.hidden);
        dead = base.dead == base.hidden ? hidden : copy(base.dead);
        live = base.live.clone();
      }
      hidden.set(row, hide);
      newlyHidden += hide ? 1 : -1;
      if (!rows.table().isDelete(row)) {
        dead.set(row, hide);
        live[shard - rows.piece().content().shards().first()] -= hide ? 1 : -1;
      }
    }

    int count() {
      ShardSet shards = rows.piece().shards();
      if (shards.equals(base.piece.shards())) {
        return base.count + newlyHidden;
      }
      return shards.stream().map(shard -> countIn(hidden, rows.table(), shard)).sum();
    }

    public Marks finish() {
      return new Marks(rows.piece(), rows.newestSeal(), hidden, dead, count(), live);
    }

    private static Marks unhidden(PieceRows rows) {
      Content content = rows.piece().content();
      RowTable table = rows.table();
      var deletes = new BitSet(0);
      if (content.deleteCount() > 0 || table.hasMarks()) {
        for (int row = table.size() - 1; row >= 0; row--) {
          if (table.isDelete(row)) {
            deletes.set(row);
          }
        }
      }
      int first = content.shards().first();
      var live = new int[content.shards().stream().max().orElse(first) - first + 1];
      for (int i = 0; i < live.length; i++) {
        live[i] = rows.rowsIn(first + i) - countIn(deletes, table, first + i);
      }
      return new Marks(
          rows.piece(),
          rows.newestSeal(),
          deletes.isEmpty() ? deletes : new BitSet(0),
          deletes,
          0,
          live);
    }

    private static int countIn(BitSet bits, RowTable table, int shard) {
      return bits.isEmpty()
          ? 0
          : bits.get(table.start(shard), table.start(shard + 1)).cardinality();
    }

    /** Not {@link BitSet#clone}, which may trim the original while searches read it. */
    private BitSet copy(BitSet bits) {
      var copy = new BitSet(rows.table().size());
      copy.or(bits);
      return copy;
    }
  }
}
