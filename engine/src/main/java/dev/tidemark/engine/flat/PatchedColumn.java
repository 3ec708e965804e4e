package dev.tidemark.engine.flat;

import dev.tidemark.engine.SortableBytes;
import dev.tidemark.engine.flat.LayerWriter.Cell;
import java.util.ArrayList;
import java.util.List;

/** Gives a column's buffered patches the same {@link Layer layers} that stored patches have. */
final class PatchedColumn extends BufferLayers<Layer> {
  /** The objects that read a layer. */
  private static final int READER_BYTES = 704;

  PatchedColumn(ChangedSegment segment, int place) {
    super(segment, place);
  }

  @Override
  Layer write(List<Layer> beneath, List<Layer> merged, List<Patch> patches) {
    var cells = new ArrayList<Cell>(patches.size());
    for (Patch patch : patches) {
      var sortable = new ArrayList<byte[]>(patch.values().size());
      patch.values().forEach(value -> sortable.add(SortableBytes.of(value)));
      cells.add(new Cell(Layer.slotOfValues(place), patch.row(), sortable));
    }
    RowsObject rows = segment.segment().rows;
    var lower = new ArrayList<>(rows.layers());
    lower.addAll(beneath);
    return LayerWriter.write(rows.under(lower), merged, cells);
  }

  @Override
  long bytesOf(Layer layer) {
    return (long) READER_BYTES + layer.length();
  }
}
