package dev.tidemark.engine.flat;

import com.carrotsearch.hppc.IntHashSet;
import dev.tidemark.engine.SortableBytes;
import dev.tidemark.engine.buffer.RowState;
import dev.tidemark.engine.flat.BufferReaders.Key;
import dev.tidemark.engine.flat.LayerWriter.Cell;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes the {@link Layer layers} that buffered patches put over one field of a {@link
 * ChangedSegment}, when a search reads that field.
 *
 * <p>Which changes each layer covers follows from their count alone, as the digits of a number do.
 * So lengths that are near each other share all layers but the smallest, in whatever order searches
 * ask for them.
 */
final class BufferLayers {
  /** A layer ends at a multiple of one of these. None has more changes than the first. */
  private static final int[] UNITS = {1 << 15, 1 << 10, 1 << 5, 1};

  /** The objects that read a layer. */
  private static final int READER_BYTES = 704;

  /** A layer of so many bytes takes about a tenth of a millisecond to merge. */
  private static final int LARGE_BYTES = 32 << 10;

  /** A step's heap for each byte of the layers that it merges, and for each new value. */
  private static final int HEAP_PER_BYTE = 8;

  private static final int HEAP_PER_VALUE = 192;

  /** The cells of the changes from one to below another, or null if they have none. */
  private record Span(int from, int to, @Nullable Layer layer) {
    long bytes() {
      return 32 + (layer == null ? 0 : READER_BYTES + layer.length());
    }
  }

  /** Oldest first. */
  private record Stack(List<Span> spans) {
    int end() {
      return spans.isEmpty() ? 0 : spans.getLast().to;
    }
  }

  private record SpanKey(Key field, int from, int to) {}

  private static final Stack EMPTY = new Stack(List.of());

  private final ChangedSegment segment;
  private final BufferReaders readers;
  private final Key key;

  BufferLayers(ChangedSegment segment, int place) {
    this.segment = segment;
    readers = segment.readers;
    key = new Key(segment.owner, BufferReaders.Kind.LAYERS, place);
  }

  /** Those of the first so many changes, oldest first. */
  List<Layer> after(int count) {
    Stack newest = newest();
    if (newest.end() == count) {
      return layersOf(newest.spans);
    }
    var spans = new ArrayList<Span>(UNITS.length);
    for (int from = segment.firstChange; from < count; from = spans.getLast().to) {
      spans.add(spanOf(from, endOf(from, count), spans, newest));
      if (spans.getLast().to > newest.end()) {
        keep(spans);
      }
    }
    return layersOf(spans);
  }

  private int endOf(int from, int count) {
    int unit = 0;
    while (count - from < UNITS[unit]) {
      unit++;
    }
    return unit == 0 ? from + UNITS[0] : count - (count - from) % UNITS[unit];
  }

  private Span spanOf(int from, int to, List<Span> beneath, Stack newest) {
    Span known = find(from, to, newest);
    if (known != null) {
      return known;
    }
    var within = new ArrayList<Span>(UNITS.length);
    long bytes = 0;
    for (Span span : newest.spans) {
      if (span.from == (within.isEmpty() ? from : within.getLast().to) && span.to <= to) {
        within.add(span);
        bytes += span.bytes();
      }
    }
    BufferWork.needs(HEAP_PER_BYTE * bytes);
    if (bytes < LARGE_BYTES) {
      return make(from, to, beneath, within);
    }
    return readers.inTurn(
        () ->
            find(from, to, newest()) instanceof Span made ? made : make(from, to, beneath, within));
  }

  private @Nullable Span find(int from, int to, Stack newest) {
    for (Span span : newest.spans) {
      if (span.from == from && span.to == to) {
        return span;
      }
    }
    return readers.findRecent(new SpanKey(key, from, to), Span.class);
  }

  /** {@code within} cover its first changes. */
  private Span make(int from, int to, List<Span> beneath, List<Span> within) {
    BufferWork.beginStep();
    List<Cell> cells = cellsOf(within.isEmpty() ? from : within.getLast().to, to);
    List<Layer> merged = layersOf(within);
    Layer layer = merged.isEmpty() ? null : merged.getFirst();
    if (!cells.isEmpty() || merged.size() > 1) {
      RowsObject rows = segment.segment().rows;
      var lower = new ArrayList<>(rows.layers());
      lower.addAll(layersOf(beneath));
      layer = LayerWriter.write(rows.under(lower), merged, cells);
    }
    var span = new Span(from, to, layer);
    readers.keepRecent(new SpanKey(key, from, to), span, span.bytes());
    return span;
  }

  /** The last values that some changes gave each row. */
  private List<Cell> cellsOf(int from, int to) {
    var cells = new ArrayList<Cell>();
    var rows = new IntHashSet();
    long heap = 0;
    for (int at = to - 1; at >= from; at--) {
      RowState change = segment.changes.get(at);
      boolean counts = change.mayName(key.place()) && !change.leavesHome();
      int row = counts ? segment.rowOf(change.formerHome()) : RunOrder.ELSEWHERE;
      counts = row != RunOrder.ELSEWHERE && !rows.contains(row);
      List<?> values = counts ? segment.buffer.patchOf(change, key.place()) : null;
      if (values != null) {
        var sortable = new ArrayList<byte[]>(values.size());
        for (Object value : values) {
          sortable.add(SortableBytes.of(value));
          heap += HEAP_PER_VALUE + 3L * sortable.getLast().length;
        }
        BufferWork.needs(heap);
        rows.add(row);
        cells.add(new Cell(Layer.slotOfValues(key.place()), row, sortable));
      }
    }
    return cells;
  }

  private Stack newest() {
    Stack stack = readers.find(key, Stack.class);
    return stack == null ? EMPTY : stack;
  }

  private void keep(List<Span> spans) {
    var stack = new Stack(List.copyOf(spans));
    long bytes = 64;
    for (Span span : spans) {
      bytes += span.bytes();
    }
    synchronized (readers) {
      if (stack.end() > newest().end()) {
        readers.keep(key, stack, bytes);
      }
    }
  }

  private static List<Layer> layersOf(List<Span> spans) {
    var layers = new ArrayList<Layer>(spans.size());
    for (Span span : spans) {
      if (span.layer != null) {
        layers.add(span.layer);
      }
    }
    return layers;
  }
}
