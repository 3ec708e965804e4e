package dev.tidemark.engine.flat;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Makes the readers of a segment's columns under some layers, each when it is first needed. */
final class LayeredColumns {
  final RowsObject stored;

  /** Oldest first. */
  final List<Layer> layers;

  private final @Nullable ColumnReader[] readers;

  LayeredColumns(RowsObject stored, List<Layer> layers) {
    this.stored = stored;
    this.layers = layers;
    readers = new ColumnReader[stored.spec().fields().size()];
  }

  ColumnReader reader(int place) {
    // A reader's fields are all final, so threads may race here.
    ColumnReader reader = place < readers.length ? readers[place] : null;
    if (reader != null) {
      return reader;
    }
    var cells = new ArrayList<Layer.Cells>(0);
    for (Layer layer : layers) {
      if (layer.find(Layer.slotOfValues(place)) instanceof Layer.Cells found) {
        cells.add(found);
      }
    }
    reader = new ColumnReader(stored.column(place), cells);
    if (reader.hasLayers()) {
      readers[place] = reader;
    }
    return reader;
  }
}
