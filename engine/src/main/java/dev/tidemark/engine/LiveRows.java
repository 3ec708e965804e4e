package dev.tidemark.engine;

import dev.tidemark.model.Content;
import dev.tidemark.model.Piece;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Which rows of some pieces are live. A row is <em>hidden</em> if another piece has a later row of
 * its id, and <em>live</em> if it is neither hidden nor a delete. Only a piece's own shards count.
 *
 * <p>It is immutable and lives on the heap alone, so it outlasts the objects that it describes.
 */
public final class LiveRows {
  /**
   * One piece's state. Its bit sets are shared with earlier and later slices, and never changed.
   *
   * @param dead the hidden rows and the deletes
   */
  private record Marks(StoredObject rows, ShardSet shards, BitSet hidden, BitSet dead, int count) {}

  private final Map<Long, Marks> marks;
  private final long newestSeal;

  private LiveRows(Map<Long, Marks> marks, long newestSeal) {
    this.marks = marks;
    this.newestSeal = newestSeal;
  }

  /**
   * Works out the live rows of {@code pieces}.
   *
   * <p>What {@code previous} hid stays hidden, provided that it has no later seal than these
   * pieces: whatever became of the row that hid it, a version has the rows of all seals up to its
   * newest. Then only the new pieces need comparing with the rest. Any other {@code previous}, such
   * as an abandoned next, is passed over.
   */
  public static LiveRows of(List<PieceRows> pieces, @Nullable LiveRows previous) {
    long newestSeal = pieces.stream().mapToLong(PieceRows::newestSeal).max().orElse(0);
    Map<Long, Marks> known =
        previous != null && previous.newestSeal <= newestSeal ? previous.marks : Map.of();
    var settled = new ArrayList<Draft>(pieces.size());
    var fresh = new ArrayList<Draft>();
    for (PieceRows rows : pieces) {
      Piece piece = rows.piece();
      Marks old = known.get(piece.id());
      if (old != null
          && old.rows.equals(piece.content().rows())
          && old.shards.containsAll(piece.shards())) {
        settled.add(new Draft(rows, old));
      } else {
        fresh.add(new Draft(rows, unhidden(rows)));
      }
    }
    for (Draft draft : fresh) {
      settled.forEach(other -> compare(draft, other));
      settled.add(draft);
    }
    Map<Long, Marks> marks = HashMap.newHashMap(settled.size());
    settled.forEach(draft -> marks.put(draft.rows.piece().id(), draft.finish()));
    return new LiveRows(marks, newestSeal);
  }

  /** The rows of a segment that are not live, which the caller must not change. */
  public BitSet dead(long segment) {
    return Objects.requireNonNull(marks.get(segment)).dead;
  }

  /** How many rows of a segment are hidden, or 0 if it is not among the pieces. */
  public int hiddenRows(long segment) {
    Marks found = marks.get(segment);
    return found == null ? 0 : found.count;
  }

  boolean isHidden(long segment, int row) {
    return Objects.requireNonNull(marks.get(segment)).hidden.get(row);
  }

  private static Marks unhidden(PieceRows rows) {
    Content content = rows.piece().content();
    var deletes = new BitSet(0);
    for (int row = content.deleteCount() > 0 ? rows.table().size() - 1 : -1; row >= 0; row--) {
      if (rows.table().isDelete(row)) {
        deletes.set(row);
      }
    }
    return new Marks(content.rows(), rows.piece().shards(), new BitSet(0), deletes, 0);
  }

  /** Hides the older row of each id that both have, at a cost set by the smaller of the two. */
  private static void compare(Draft a, Draft b) {
    if (!a.rows.piece().shards().intersects(b.rows.piece().shards())) {
      return;
    }
    ShardSet shared = a.rows.piece().shards().intersection(b.rows.piece().shards());
    for (int shard = shared.first(); shard >= 0; shard = shared.next(shard + 1)) {
      Draft small = a.rowsIn(shard) <= b.rowsIn(shard) ? a : b;
      Draft large = a.rowsIn(shard) <= b.rowsIn(shard) ? b : a;
      RowTable table = small.rows.table();
      for (int row = table.start(shard), end = table.start(shard + 1); row < end; row++) {
        int match = large.rows.table().find(shard, table.id(row));
        if (match < 0) {
          continue;
        }
        // No valid change gives one id the same seal twice. Even then, just one row stays.
        int order = Long.compare(small.rows.seal(row), large.rows.seal(match));
        if (order < 0 || (order == 0 && small.rows.piece().id() < large.rows.piece().id())) {
          small.hide(row);
        } else {
          large.hide(match);
        }
      }
    }
  }

  /** One piece's marks while they are worked out. It copies them at the first change. */
  private static final class Draft {
    private final PieceRows rows;
    private final Marks base;
    private @Nullable BitSet hidden;

    Draft(PieceRows rows, Marks base) {
      this.rows = rows;
      this.base = base;
    }

    int rowsIn(int shard) {
      return rows.table().start(shard + 1) - rows.table().start(shard);
    }

    void hide(int row) {
      if (!base.hidden.get(row)) {
        if (hidden == null) {
          hidden = copy(base.hidden);
        }
        hidden.set(row);
      }
    }

    Marks finish() {
      ShardSet shards = rows.piece().shards();
      if (hidden == null && shards.equals(base.shards)) {
        return base;
      }
      BitSet all = hidden == null ? base.hidden : hidden;
      BitSet dead = all;
      if (rows.piece().content().deleteCount() > 0) {
        dead = copy(base.dead);
        dead.or(all);
      }
      RowTable table = rows.table();
      int count =
          shards.stream().map(s -> all.get(table.start(s), table.start(s + 1)).cardinality()).sum();
      return new Marks(base.rows, shards, all, dead, count);
    }

    /** Not {@link BitSet#clone}, which may trim the original while searches read it. */
    private BitSet copy(BitSet bits) {
      var copy = new BitSet(rows.table().size());
      copy.or(bits);
      return copy;
    }
  }
}
