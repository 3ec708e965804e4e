package dev.tidemark.engine.flat;

import dev.tidemark.engine.Layers.Outcome;
import dev.tidemark.engine.PieceRows;
import dev.tidemark.engine.flat.LayerWriter.Cell;
import dev.tidemark.model.Piece;
import dev.tidemark.model.ShardSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The layers over one segment in one slice. Every search pays for each of them, and every patch for
 * each time that it is merged, so there are few sizes, far apart, and one layer of each.
 *
 * @param kept those with an object of their own, oldest first
 * @param recent the newest, which is so small that each slice with a new patch writes it again
 * @param shards those of the segment's piece
 * @param hidden the segment's hidden rows
 * @param rows how many rows have cells
 * @param stale at most so many of those are hidden or of other shards
 *     <p>A patched row stays in its segment, with its indexes, and the newest of up to four layers
 *     wins. Layers are charged to the node's budget, and go to the disk with a pinned cursor. A
 *     patched field costs more to filter or sort by until a worker has folded its patches in.
 */
record LayerStack(
    List<Kept> kept, @Nullable Layer recent, ShardSet shards, BitSet hidden, int rows, int stale) {
  private static final int RECENT_BYTES = 2 << 10;

  /** A kept layer of the first size is a small object, which needs no file. */
  private static final int[] SIZES = {60 << 10, 2 << 20};

  /** About what a cell takes in a layer, beside its values. */
  private static final int CELL_BYTES = 12;

  record Kept(Piece piece, Layer layer) {}

  /** Oldest first. */
  List<Layer> layers() {
    return layersOf(kept, recent);
  }

  private static List<Layer> layersOf(List<Kept> kept, @Nullable Layer recent) {
    var layers = new ArrayList<Layer>(kept.size() + 1);
    kept.forEach(each -> layers.add(each.layer));
    if (recent != null) {
      layers.add(recent);
    }
    return layers;
  }

  private static int sizeOf(long bytes) {
    int size = 0;
    while (size < SIZES.length && bytes > SIZES[size]) {
      size++;
    }
    return size;
  }

  /** One segment's layers while a slice is opened. */
  static final class Draft {
    final Piece piece;
    @Nullable Layer recent;

    private final FlatPatcher patcher;
    private final RowsObject stored;
    private final LayerStack earlier;
    private final List<Kept> kept;
    private List<Cell> waiting = new ArrayList<>();
    private long waitingBytes;
    private int rows;
    private int stale;

    /** The segment under all but the cells that wait, once it has been read. */
    private @Nullable RowsObject view;

    Draft(FlatPatcher patcher, PieceRows segment, @Nullable LayerStack earlier) {
      this.patcher = patcher;
      piece = segment.piece();
      stored = (RowsObject) segment.table();
      this.earlier =
          earlier != null
              ? earlier
              : new LayerStack(List.of(), null, piece.shards(), new BitSet(0), 0, 0);
      kept = new ArrayList<>(this.earlier.kept);
      recent = this.earlier.recent;
      rows = this.earlier.rows;
      stale = this.earlier.stale;
    }

    @Nullable Outcome find(int row) {
      if (view == null) {
        view = stored.under(layersOf(kept, recent));
      }
      return LayeredRow.find(view, row);
    }

    void put(int row, Outcome outcome, BitSet changed) {
      rows += find(row) == null ? 1 : 0;
      LayeredRow.toCells(stored, row, outcome, changed, this::add);
    }

    private void add(Cell cell) {
      waiting.add(cell);
      waitingBytes += CELL_BYTES;
      for (byte[] value : cell.values()) {
        waitingBytes += 1 + value.length;
      }
    }

    /** About what the cells that are in no layer yet will take in one. */
    long waitingBytes() {
      return waitingBytes;
    }

    /** The same with the recent layer. */
    long recentBytes() {
      return waitingBytes + (recent == null ? 0 : recent.length());
    }

    /** Merges the cells that wait into the recent layer, on the heap. */
    void writeRecent() {
      if (!waiting.isEmpty()) {
        Layer merged = merge(kept.size());
        dropFrom(kept.size());
        recent = merged;
      }
    }

    /** Gives the cells that wait and the recent layer an object of their own. */
    void keepRecent() {
      if (recentBytes() > 0) {
        keepFrom(kept.size());
      }
    }

    /**
     * Leaves one layer of each size, and a recent one only if it {@code mayStay} and is small. It
     * leaves room for as many cells again, so a large merge falls to a large open, such as a
     * flush's, and seldom to the small ones that searches wait for.
     */
    void balance(boolean mayStay) {
      boolean stays = mayStay && recentBytes() <= RECENT_BYTES;
      int oldest = kept.size();
      long above = stays ? 0 : recentBytes() + waitingBytes;
      for (int at = kept.size() - 1; at >= 0; at--) {
        int length = kept.get(at).layer.length();
        oldest = above > 0 && sizeOf(length) <= sizeOf(above) ? at : oldest;
        above += length;
      }
      int from = oldest;
      if (from < kept.size()) {
        FlatPatcher.ifRoom(() -> keepFrom(from));
      }
      if (stays) {
        writeRecent();
      } else {
        keepRecent();
      }
    }

    private void keepFrom(int from) {
      Kept merged = patcher.keep(piece, merge(from));
      dropFrom(from);
      kept.add(merged);
    }

    private Layer merge(int from) {
      return LayerWriter.write(
          stored.under(layersOf(kept.subList(0, from), null)),
          layersOf(kept.subList(from, kept.size()), recent),
          waiting);
    }

    private void dropFrom(int from) {
      kept.subList(from, kept.size()).clear();
      recent = null;
      waiting = new ArrayList<>();
      waitingBytes = 0;
      view = null;
    }

    /** Drops the cells of the rows that are no longer read, once those are half of all. */
    @SuppressWarnings("ReferenceEquality") // Slices share a set for as long as it stays the same.
    void dropStale(BitSet hidden) {
      if (earlier.rows == 0
          || (hidden == earlier.hidden && piece.shards().equals(earlier.shards))) {
        return;
      }
      var gone = new BitSet();
      gone.or(hidden);
      piece.content().shards().minus(piece.shards()).stream()
          .forEach(shard -> gone.set(stored.start(shard), stored.start(shard + 1)));
      var newlyGone = (BitSet) gone.clone();
      newlyGone.andNot(earlier.hidden);
      piece.content().shards().minus(earlier.shards).stream()
          .forEach(shard -> newlyGone.clear(stored.start(shard), stored.start(shard + 1)));
      stale += (int) newlyGone.stream().filter(row -> find(row) != null).count();
      if (2 * stale >= rows) {
        FlatPatcher.ifRoom(() -> keepAllBut(gone));
      }
    }

    /** A row goes from all layers at once, or it would be wrong if it were shown again. */
    private void keepAllBut(BitSet gone) {
      Layer rest = LayerWriter.writeAllBut(gone, stored, layersOf(kept, recent), waiting);
      List<Kept> left = rest.sections() == 0 ? List.of() : List.of(patcher.keep(piece, rest));
      dropFrom(0);
      kept.addAll(left);
      rows = left.isEmpty() ? 0 : Objects.requireNonNull(rest.find(Layer.STATES)).rows().size();
      stale = 0;
    }

    /** Null if there are no layers. */
    @Nullable LayerStack finish(BitSet hidden) {
      return rows == 0
          ? null
          : new LayerStack(List.copyOf(kept), recent, piece.shards(), hidden, rows, stale);
    }
  }
}
