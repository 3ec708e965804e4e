package dev.tidemark.engine.flat;

import com.carrotsearch.hppc.IntArrayList;
import dev.tidemark.engine.Scratch;
import dev.tidemark.engine.SpillOutput;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Writes one {@link Layer} in place of a segment's newest few, with some new cells on top. */
final class LayerWriter {
  /** A cell that is in no layer yet. A note has just one value. */
  record Cell(int slot, int row, List<byte[]> values) {
    private static final Comparator<Cell> ORDER =
        Comparator.comparingLong(cell -> (long) cell.slot << Integer.SIZE | cell.row);
  }

  private final SpillOutput out = Scratch.HEAP.newOutput();

  /** The present slot's sections, oldest first, and its new cells, which count as one more. */
  private final List<Layer.Section> sections = new ArrayList<>();

  private List<Cell> fresh = List.of();

  /** For each cell to be written: its row, which of those has it, and its index there. */
  private int[] rows = {};

  private int[] sources = {};
  private int[] indexes = {};

  /** The rows whose cells are left out, or null if none is. */
  private final @Nullable BitSet gone;

  private LayerWriter(@Nullable BitSet gone) {
    this.gone = gone;
  }

  /**
   * @param beneath the segment with the layers that stay
   * @param merged the others, oldest first
   * @param cells no two for one slot of a row. It sorts them.
   */
  static Layer write(RowsObject beneath, List<Layer> merged, List<Cell> cells) {
    return new LayerWriter(null).writeAll(beneath, merged, cells);
  }

  /** The same for all of a segment's layers, without the cells of some rows. */
  static Layer writeAllBut(BitSet gone, RowsObject stored, List<Layer> all, List<Cell> cells) {
    return new LayerWriter(gone).writeAll(stored, all, cells);
  }

  private Layer writeAll(RowsObject beneath, List<Layer> merged, List<Cell> cells) {
    cells.sort(Cell.ORDER);
    var slots = new BitSet();
    cells.forEach(cell -> slots.set(cell.slot));
    for (Layer layer : merged) {
      for (int section = 0; section < layer.sections(); section++) {
        slots.set(layer.slotOf(section));
      }
    }
    var offsets = new int[slots.length()];
    for (int slot = slots.nextSetBit(0), to = 0; slot >= 0; slot = slots.nextSetBit(slot + 1)) {
      int from = to;
      while (to < cells.size() && cells.get(to).slot == slot) {
        to++;
      }
      offsets[slot] = out.size();
      writeSection(slot, beneath, merged, cells.subList(from, to));
      slots.set(slot, rows.length > 0);
    }
    for (int slot = slots.nextSetBit(0); slot >= 0; slot = slots.nextSetBit(slot + 1)) {
      out.writeShort((short) slot);
      out.writeInt(offsets[slot]);
    }
    out.writeShort((short) slots.cardinality());
    return new Layer(out.finish(), beneath.size());
  }

  private void writeSection(int slot, RowsObject beneath, List<Layer> merged, List<Cell> cells) {
    fresh = cells;
    sections.clear();
    rows = new int[0];
    for (Layer layer : merged) {
      Layer.Section section = layer.find(slot);
      if (section != null) {
        layOver(section.rows().toArray());
        sections.add(section);
      }
    }
    int[] known = rows;
    var newRows = new int[cells.size()];
    Arrays.setAll(newRows, index -> cells.get(index).row);
    layOver(newRows);
    if (rows.length == 0) {
      return;
    }
    SparseRows.write(out, rows, beneath.size());
    if (Layer.hasValues(slot)) {
      ColumnReader column = beneath.reader(Layer.placeOf(slot));
      writeReplaced(column, known);
      writeValues(column.stored);
    } else {
      writeNotes();
    }
  }

  /** Merges in the rows of the next source, which win over those so far. */
  private void layOver(int[] newer) {
    if (rows.length == 0 && gone == null) {
      rows = newer;
      sources = new int[newer.length];
      indexes = new int[newer.length];
      for (int at = 0; at < newer.length; at++) {
        sources[at] = sections.size();
        indexes[at] = at;
      }
      return;
    }
    int most = rows.length + newer.length;
    var allRows = new int[most];
    var allSources = new int[most];
    var allIndexes = new int[most];
    int size = 0;
    for (int old = 0, next = 0; old < rows.length || next < newer.length; ) {
      if (next == newer.length || (old < rows.length && rows[old] < newer[next])) {
        allRows[size] = rows[old];
        allSources[size] = sources[old];
        allIndexes[size] = indexes[old++];
      } else {
        old += old < rows.length && rows[old] == newer[next] ? 1 : 0;
        allRows[size] = newer[next];
        allSources[size] = sections.size();
        allIndexes[size] = next++;
      }
      size += gone != null && gone.get(allRows[size]) ? 0 : 1;
    }
    rows = size == most ? allRows : Arrays.copyOf(allRows, size);
    sources = allSources;
    indexes = allIndexes;
  }

  private void writeNotes() {
    var notes = new Strings.Writer(out);
    for (int at = 0, end; at < rows.length; at = end) {
      end = at + 1;
      if (sources[at] == sections.size()) {
        notes.add(new BytesRef(fresh.get(indexes[at]).values.getFirst()));
        continue;
      }
      while (end < rows.length
          && sources[end] == sources[at]
          && indexes[end] == indexes[end - 1] + 1) {
        end++;
      }
      Strings earlier = ((Layer.Notes) sections.get(sources[at])).byIndex();
      notes.add(earlier, indexes[at], indexes[end - 1] + 1);
    }
    notes.finish();
  }

  /** The merged layers, which have the {@code known} rows, spare it a look at those. */
  private void writeReplaced(ColumnReader beneath, int[] known) {
    var replaced = new int[rows.length];
    int size = 0;
    for (Layer.Section section : gone == null ? sections : List.<Layer.Section>of()) {
      var cells = (Layer.Cells) section;
      int count = cells.replacedBelow(beneath.distinct() + 1);
      cells.replaced().read(0, count, replaced, size);
      size += count;
    }
    for (int at = 0; at < rows.length; at++) {
      if (gone != null
          || (sources[at] == sections.size() && Arrays.binarySearch(known, rows[at]) < 0)) {
        ColumnPart part = beneath.partOfRow(rows[at]);
        replaced[size++] = part.offset() + part.column().ordinal(part.indexOf(rows[at]));
      }
    }
    Arrays.sort(replaced);
    writeRising(replaced);
  }

  /** The values of the merged layers keep their places in the stored column. */
  private void writeValues(Column stored) {
    var columns = new Column[sections.size()];
    Arrays.setAll(columns, source -> ((Layer.Cells) sections.get(source)).column());
    var writer = new ColumnWriter(columns, rows.length, out.newSibling());
    var placeOfEach = new IntArrayList(rows.length);
    for (int at = 0; at < rows.length; at++) {
      if (sources[at] == sections.size()) {
        for (byte[] value : fresh.get(indexes[at]).values) {
          writer.addSortable(value);
          placeOfEach.add(stored.place(value));
        }
      } else {
        var cells = (Layer.Cells) sections.get(sources[at]);
        Column column = cells.column();
        writer.copy(sources[at], indexes[at]);
        for (int i = column.first(indexes[at]); placeOfEach.size() < writer.size(); i++) {
          placeOfEach.add(cells.places().get(column.ordinalAt(i) - 1));
        }
      }
      writer.endRow(at);
    }
    SpillOutput column = out.newSibling();
    writer.write(column);
    var places = new int[writer.distinct()];
    for (int i = 0; i < placeOfEach.size(); i++) {
      places[writer.ordinalAt(i) - 1] = placeOfEach.get(i);
    }
    out.writeInt(places.length);
    writeRising(places);
    out.take(column);
  }

  private void writeRising(int[] numbers) {
    int width = Numbers.widthOf(numbers.length == 0 ? 0 : numbers[numbers.length - 1]);
    out.writeByte((byte) width);
    Numbers.write(out, numbers, width);
  }
}
