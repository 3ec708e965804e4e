package dev.tidemark.engine.flat;

import com.carrotsearch.hppc.IntHashSet;
import dev.tidemark.api.RowFields;
import dev.tidemark.engine.SortableBytes;
import dev.tidemark.engine.buffer.BufferedRows;
import dev.tidemark.engine.buffer.RowState;
import dev.tidemark.engine.buffer.StateList;
import dev.tidemark.engine.flat.LayerWriter.Cell;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A segment or a run, under the buffered lines that change its rows. A row that has left it is
 * dead, and a patched one has cells in {@link Layer layers}, as for stored patches. Each field has
 * layers of its own, which are written only when a search reads that field.
 */
final class ChangedSegment {
  /** What {@link #rowOfHome} gives for a home that is elsewhere. */
  static final int ELSEWHERE = -1;

  /** A layer is merged into the one below, unless that has this many times its cells. */
  private static final int LAYER_RATIO = 8;

  /** It is merged anyway if that has fewer than this, since every search pays for each layer. */
  private static final int FEWEST_CELLS = 32;

  record AtLength(OpenSegment segment, BitSet dead) {}

  /** The rows that are dead after so many changes, and how many of those patched a row of it. */
  private record Marks(int changes, BitSet dead, int patches) {}

  /** One field's cells, for the changes from the end of the layer below up to {@code end}. */
  private record Stacked(int end, int cells, Layer layer) {}

  /** One field's layers for so many changes, oldest first. */
  private record Stack(int changes, List<Stacked> layers) {}

  private final OpenSegment segment;
  private final BufferedRows buffer;
  private final StateList changes;
  private final int firstChange;
  private final IntUnaryOperator rowOfHome;

  private volatile Marks lastMarks;

  /** By the place of a field, the stack for the most changes that a search has asked for. */
  private final Map<Integer, Stack> stacks = new ConcurrentHashMap<>(2);

  /**
   * @param changes may include those of other rows. None before {@code firstChange} is of its own.
   * @param rowOfHome gives its row for a {@link RowState#formerHome}
   */
  ChangedSegment(
      OpenSegment segment,
      BitSet dead,
      BufferedRows buffer,
      StateList changes,
      int firstChange,
      IntUnaryOperator rowOfHome) {
    this.segment = segment;
    this.buffer = buffer;
    this.changes = changes;
    this.firstChange = firstChange;
    this.rowOfHome = rowOfHome;
    lastMarks = new Marks(firstChange, dead, 0);
  }

  AtLength at(long length) {
    int count = changes.countThrough(length);
    Marks marks = marksAfter(count);
    return new AtLength(
        marks.patches == 0 ? segment : segment.under(new Patches(length, count)), marks.dead);
  }

  /** It goes on or back from the last that were asked for. A row leaves its home only once. */
  @SuppressWarnings("ReferenceEquality") // The set is copied at its first change.
  private Marks marksAfter(int count) {
    Marks known = lastMarks;
    if (count == known.changes) {
      return known;
    }
    boolean onwards = count > known.changes;
    BitSet dead = known.dead;
    int patches = known.patches;
    for (int at = Math.min(count, known.changes); at < Math.max(count, known.changes); at++) {
      RowState change = changes.get(at);
      int row = rowOfHome.applyAsInt(change.formerHome());
      if (row != ELSEWHERE && change.leavesHome()) {
        dead = dead == known.dead ? copy(dead) : dead;
        dead.set(row, onwards);
      } else if (row != ELSEWHERE) {
        patches += onwards ? 1 : -1;
      }
    }
    var marks = new Marks(count, dead, patches);
    lastMarks = marks;
    return marks;
  }

  /** Not {@link BitSet#clone}, which may trim the original while searches read it. */
  BitSet copy(BitSet rows) {
    var copy = new BitSet(segment.rows.size());
    copy.or(rows);
    return copy;
  }

  /** A search at an earlier length than the last takes the layers that end by then. */
  private Stack stackAfter(int count, int place) {
    Stack known = stacks.getOrDefault(place, new Stack(firstChange, List.of()));
    if (count == known.changes) {
      return known;
    }
    var layers = new ArrayList<>(known.layers);
    layers.removeIf(layer -> layer.end > count);
    int from =
        count > known.changes
            ? known.changes
            : layers.isEmpty() ? firstChange : layers.getLast().end;
    List<Cell> cells = cellsOf(from, count, place);
    if (!cells.isEmpty()) {
      push(layers, cells, count);
    }
    var stack = new Stack(count, List.copyOf(layers));
    stacks.merge(place, stack, (a, b) -> a.changes >= b.changes ? a : b);
    return stack;
  }

  /** The last values that some changes gave each row in one field. */
  private List<Cell> cellsOf(int from, int to, int place) {
    var cells = new ArrayList<Cell>();
    var rows = new IntHashSet();
    for (int at = to - 1; at >= from; at--) {
      RowState change = changes.get(at);
      int row = rowOfHome.applyAsInt(change.formerHome());
      boolean counts = row != ELSEWHERE && !change.leavesHome() && !rows.contains(row);
      List<?> values = counts ? buffer.patchOf(change, place) : null;
      if (values != null) {
        rows.add(row);
        List<byte[]> sortable = values.stream().map(SortableBytes::of).toList();
        cells.add(new Cell(Layer.slotOfValues(place), row, sortable));
      }
    }
    return cells;
  }

  private void push(List<Stacked> layers, List<Cell> cells, int end) {
    int slot = cells.getFirst().slot();
    var merged = new ArrayList<Layer>();
    int above = cells.size();
    while (!layers.isEmpty()
        && layers.getLast().cells < Math.max(FEWEST_CELLS, LAYER_RATIO * above)) {
      above += layers.getLast().cells;
      merged.addFirst(layers.removeLast().layer);
    }
    var beneath = new ArrayList<>(segment.rows.layers());
    layers.forEach(each -> beneath.add(each.layer));
    Layer layer = LayerWriter.write(segment.rows.under(beneath), merged, cells);
    layers.add(new Stacked(end, Objects.requireNonNull(layer.find(slot)).rows().size(), layer));
  }

  /** Its column patches up to one length. */
  final class Patches {
    private final long length;
    private final int count;

    private Patches(long length, int count) {
      this.length = length;
      this.count = count;
    }

    /** Those of one field, oldest first. They lie above the segment's own. */
    List<Layer> layersOf(int place) {
      return stackAfter(count, place).layers.stream().map(Stacked::layer).toList();
    }

    /** The values of a live row, or null if the buffer has no line of it. */
    @Nullable RowFields fieldsOf(int row) {
      return buffer.fieldsAt(segment.rows.id(row), length);
    }
  }
}
