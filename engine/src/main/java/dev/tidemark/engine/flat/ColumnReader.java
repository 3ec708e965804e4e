package dev.tidemark.engine.flat;

import java.util.List;
import java.util.function.IntConsumer;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.IntsRef;
import org.jspecify.annotations.Nullable;

/**
 * One field of a segment as a slice has it: the stored {@link Column}, under the layers that
 * patches have put over it. Searches read every field through one of these.
 *
 * <p>Its ordinals are the stored column's, and after them each layer's. So a value may have
 * several, and they are in order only within one {@link ColumnPart}. Whatever needs values in order
 * takes the parts in turn.
 */
final class ColumnReader {
  private static final SparseRows[] NO_ROWS = {};
  private static final ColumnPart[] NO_PARTS = {};

  final Column stored;
  private final List<Layer.Cells> cells;
  private final ColumnPart storedPart;

  /** The rows and the part of each layer, oldest first. */
  private final SparseRows[] patched;

  private final ColumnPart[] layers;

  ColumnReader(Column stored, List<Layer.Cells> cells) {
    this.stored = stored;
    patched = cells.isEmpty() ? NO_ROWS : new SparseRows[cells.size()];
    this.cells = cells;
    storedPart = new ColumnPart(stored, null, 0, patched);
    layers = cells.isEmpty() ? NO_PARTS : new ColumnPart[cells.size()];
    for (int at = 0; at < layers.length; at++) {
      patched[at] = cells.get(at).rows();
    }
    for (int at = 0, offset = stored.distinct() + 1; at < layers.length; at++) {
      Layer.Cells own = cells.get(at);
      SparseRows[] newer = ArrayUtil.copyOfSubArray(patched, at + 1, layers.length);
      layers[at] = new ColumnPart(own.column(), own, offset, newer);
      offset += own.column().distinct() + 1;
    }
  }

  boolean hasLayers() {
    return layers.length > 0;
  }

  int parts() {
    return layers.length + 1;
  }

  /** The stored column is part 0, and the newest layer is the last. */
  ColumnPart part(int number) {
    return number == 0 ? storedPart : layers[number - 1];
  }

  /** Those of a part other than the stored one. */
  Layer.Cells cells(int part) {
    return cells.get(part - 1);
  }

  /** The column as it was before such a part. */
  ColumnReader beneath(int part) {
    return new ColumnReader(stored, cells.subList(0, part - 1));
  }

  /** The part that is current for a row. */
  ColumnPart partOfRow(int row) {
    int number = layers.length;
    while (number > 0 && patched[number - 1].indexOf(row) < 0) {
      number--;
    }
    return part(number);
  }

  /** The number of the part that has an ordinal. */
  int partOf(int ordinal) {
    int number = layers.length;
    while (number > 0 && ordinal < layers[number - 1].offset()) {
      number--;
    }
    return number;
  }

  int rows() {
    return stored.rows();
  }

  /** Whether any row may have several values. */
  boolean isMulti() {
    boolean multi = stored.isMulti();
    for (ColumnPart layer : layers) {
      multi |= layer.column().isMulti();
    }
    return multi;
  }

  /** The highest ordinal. */
  int distinct() {
    ColumnPart last = part(layers.length);
    return last.offset() + last.column().distinct();
  }

  /** The ordinal of a row's lowest value. */
  int lowest(int row) {
    return ordinal(row, false);
  }

  /** The ordinal of a row's highest value. */
  int highest(int row) {
    return ordinal(row, true);
  }

  private int ordinal(int row, boolean highest) {
    for (int at = layers.length - 1; at >= 0; at--) {
      int index = patched[at].indexOf(row);
      if (index >= 0) {
        return lifted(ordinal(layers[at].column(), index, highest), layers[at]);
      }
    }
    return ordinal(stored, row, highest);
  }

  private static int ordinal(Column column, int row, boolean highest) {
    return highest && column.isMulti() ? column.highest(row) : column.ordinal(row);
  }

  private static int lifted(int ordinal, ColumnPart part) {
    return ordinal == Column.MISSING ? Column.MISSING : part.offset() + ordinal;
  }

  /** As {@link Column#ordinals(Block)}. */
  int[] ordinals(Block block) {
    int[] ordinals = stored.ordinals(block);
    for (int at = 0; at < layers.length; at++) {
      SparseRows.Found found = ordinalsIn(at, block);
      for (int i = 0; i < found.size; i++) {
        ordinals[found.positions[i]] = lifted(found.indexes[i], layers[at]);
      }
    }
    return ordinals;
  }

  /** As {@link Column#distinctOrdinals}. */
  void distinctOrdinals(Block block, IntsRef into) {
    if (!hasLayers()) {
      stored.distinctOrdinals(block, into);
      return;
    }
    if (!isMulti()) {
      into.ints = ArrayUtil.growNoCopy(into.ints, block.size);
      System.arraycopy(ordinals(block), 0, into.ints, 0, block.size);
      into.length = block.size;
      return;
    }
    into.length = 0;
    for (int i = 0; i < block.size; i++) {
      ColumnPart part = partOfRow(block.rows[i]);
      Column column = part.column();
      int index = part.indexOf(block.rows[i]);
      int count = column.count(index);
      into.ints = ArrayUtil.grow(into.ints, into.length + count);
      for (int at = column.first(index), end = at + count; at < end; at++) {
        into.ints[into.length++] = lifted(column.distinctAt(at), part);
      }
    }
  }

  /** Gives the ordinal of each of a row's values. */
  void forEachOrdinal(int row, IntConsumer each) {
    ColumnPart part = partOfRow(row);
    Column column = part.column();
    int index = part.indexOf(row);
    for (int at = column.first(index), end = at + column.count(index); at < end; at++) {
      each.accept(part.offset() + column.ordinalAt(at));
    }
  }

  byte @Nullable [] value(int ordinal) {
    ColumnPart part = part(partOf(ordinal));
    return part.column().value(ordinal - part.offset());
  }

  /** As {@link Column#compare}. */
  int compare(int ordinal, byte[] other) {
    ColumnPart part = part(partOf(ordinal));
    return part.column().compare(ordinal - part.offset(), other);
  }

  /** As {@link ColumnPart#storedPlace}. */
  int storedPlace(int ordinal) {
    if (ordinal <= stored.distinct()) {
      return 2 * ordinal;
    }
    ColumnPart part = part(partOf(ordinal));
    return part.storedPlace(ordinal - part.offset());
  }

  /** The same for the lowest value of each row of a block, in its scratch space. */
  int[] storedPlaces(Block block) {
    int[] places = stored.ordinals(block);
    for (int i = 0; i < block.size; i++) {
      places[i] *= 2;
    }
    for (int at = 0; at < layers.length; at++) {
      SparseRows.Found found = ordinalsIn(at, block);
      for (int i = 0; i < found.size; i++) {
        places[found.positions[i]] = layers[at].storedPlace(found.indexes[i]);
      }
    }
    return places;
  }

  /** The rows of a block that a layer has, with its lowest ordinals in place of their indexes. */
  private SparseRows.Found ordinalsIn(int layer, Block block) {
    SparseRows.Found found = patched[layer].among(block);
    layers[layer].column().ordinals().gather(found.indexes, 0, found.size, found.indexes);
    return found;
  }
}
