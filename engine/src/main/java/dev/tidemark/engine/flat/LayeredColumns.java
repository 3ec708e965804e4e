package dev.tidemark.engine.flat;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Makes the readers of a segment's columns under some layers, each when it is first needed. */
final class LayeredColumns {
  final RowsObject stored;

  /** Oldest first. */
  final List<Layer> layers;

  /** What a write buffer has put above those. */
  final ChangedSegment.@Nullable Changes buffered;

  private final @Nullable ColumnReader[] readers;

  LayeredColumns(RowsObject stored, List<Layer> layers, ChangedSegment.@Nullable Changes buffered) {
    this.stored = stored;
    this.buffered = buffered;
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
    addCells(layers, place, cells);
    if (buffered != null) {
      addCells(buffered.layersOf(place), place, cells);
    }
    reader = new ColumnReader(stored.column(place), cells);
    if (reader.hasLayers() || buffered != null) {
      readers[place] = reader;
    }
    return reader;
  }

  private static void addCells(List<Layer> layers, int place, List<Layer.Cells> to) {
    for (Layer layer : layers) {
      if (layer.find(Layer.slotOfValues(place)) instanceof Layer.Cells found) {
        to.add(found);
      }
    }
  }
}
