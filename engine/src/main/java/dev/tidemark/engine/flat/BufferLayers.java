package dev.tidemark.engine.flat;

import com.carrotsearch.hppc.IntHashSet;
import dev.tidemark.engine.buffer.RowState;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Makes the layers that buffered patches put over one field of a {@link ChangedSegment}, when a
 * search reads that field.
 *
 * <p>Which changes each layer covers follows from their count alone, as the digits of a number do.
 * So lengths that are near each other share all layers but the smallest, in whatever order searches
 * ask for them.
 */
abstract sealed class BufferLayers<T> permits PatchedColumn, PatchedText {
  /** A layer ends at a multiple of one of these. None has more changes than the first. */
  private static final int[] UNITS = {1 << 15, 1 << 10, 1 << 6, 1};

  /** A layer of so many bytes takes about a tenth of a millisecond to merge. */
  private static final int LARGE_BYTES = 32 << 10;

  /** A step's heap for each byte of the layers that it merges. */
  private static final int HEAP_PER_BYTE = 6;

  /** The same for each value that it reads from a line. */
  private static final int HEAP_PER_VALUE = 96;

  /** What the change with a number gave a row. */
  record Patch(int change, int row, List<?> values) {}

  /**
   * The layer of the changes from one to below another, or null if none names the field.
   *
   * @param regular false if it lies on a step of a longer span. A column's layer depends on how
   *     those beneath it are cut, so such a one may only be merged with them.
   */
  private record Span<T>(int from, int to, @Nullable T layer, long bytes, boolean regular) {}

  /** Oldest first. */
  private record Stack<T>(List<Span<T>> spans) {}

  private record SpanKey(BufferReaders.Key field, int from, int to) {}

  final ChangedSegment segment;
  final int place;
  private final BufferReaders readers;
  private final BufferReaders.Key key;

  BufferLayers(ChangedSegment segment, int place) {
    this.segment = segment;
    this.place = place;
    readers = segment.readers;
    key = new BufferReaders.Key(segment.owner, BufferReaders.Kind.LAYERS, place);
  }

  /**
   * One layer in place of {@code merged}, with some patches on top.
   *
   * @param patches newest first, and no two of one row
   */
  abstract T write(List<T> beneath, List<T> merged, List<Patch> patches);

  /** The most heap that it takes. */
  abstract long bytesOf(T layer);

  /** Those of the first so many changes, oldest first. */
  final List<T> after(int count) {
    var spans = new ArrayList<Span<T>>(UNITS.length);
    for (int from = segment.firstChange; from < count; from = spans.getLast().to) {
      int to = endOf(from, count);
      Span<T> known = find(from, to);
      spans.add(known != null ? known : make(from, to, spans));
    }
    return layersOf(spans);
  }

  private static int endOf(int from, int count) {
    int unit = 0;
    while (count - from < UNITS[unit]) {
      unit++;
    }
    return unit == 0 ? from + UNITS[0] : count - (count - from) % UNITS[unit];
  }

  @SuppressWarnings("unchecked") // A field has one kind of layer.
  private @Nullable Span<T> find(int from, int to) {
    for (Span<T> span : newest()) {
      if (span.regular && span.from == from && span.to == to) {
        return span;
      }
    }
    return readers.findRecent(new SpanKey(key, from, to), Span.class);
  }

  private Span<T> make(int from, int to, List<Span<T>> beneath) {
    var within = new ArrayList<Span<T>>(UNITS.length);
    int end = from;
    for (Span<T> span : newest()) {
      if (span.from == end && span.to <= to && (span.regular || end > from)) {
        within.add(span);
        end = span.to;
      }
    }
    for (int next; (next = endOfStep(end, to)) < to; end = next) {
      List<Span<T>> lower = joined(beneath, within);
      within.add(step(end, next, lower, List.of(), within.isEmpty()));
    }
    long bytes = sumOf(within);
    BufferWork.needs(HEAP_PER_BYTE * bytes);
    if (bytes < LARGE_BYTES) {
      return step(from, to, beneath, within, true);
    }
    return readers.inTurn(
        () ->
            Objects.requireNonNullElseGet(
                find(from, to), () -> step(from, to, beneath, within, true)));
  }

  private int endOfStep(int from, int to) {
    int end = from;
    for (long bytes = 0; end < to && bytes < BufferWork.STEP_BYTES; end++) {
      RowState change = segment.changes.get(end);
      bytes += rowOf(change) == RunOrder.ELSEWHERE ? 0 : change.lineLength();
    }
    return end;
  }

  /** {@code within} cover its first changes. */
  private Span<T> step(
      int from, int to, List<Span<T>> beneath, List<Span<T>> within, boolean regular) {
    BufferWork.beginStep();
    List<Patch> patches = patchesOf(within.isEmpty() ? from : within.getLast().to, to);
    List<T> merged = layersOf(within);
    T layer = merged.isEmpty() ? null : merged.getFirst();
    if (!patches.isEmpty() || merged.size() > 1) {
      layer = write(layersOf(beneath), merged, patches);
    }
    var span = new Span<>(from, to, layer, 40 + (layer == null ? 0 : bytesOf(layer)), regular);
    List<Span<T>> spans = joined(beneath, List.of(span));
    synchronized (readers) {
      if (regular) {
        readers.keepRecent(new SpanKey(key, from, to), span, span.bytes);
      }
      if (newest().isEmpty() || newest().getLast().to <= to) {
        readers.keep(key, new Stack<>(spans), 64 + sumOf(spans));
      }
    }
    return span;
  }

  private List<Patch> patchesOf(int from, int to) {
    var patches = new ArrayList<Patch>();
    var rows = new IntHashSet();
    long heap = 0;
    for (int at = to - 1; at >= from; at--) {
      RowState change = segment.changes.get(at);
      int row = rowOf(change);
      boolean counts = row != RunOrder.ELSEWHERE && !rows.contains(row);
      List<?> values = counts ? segment.buffer.patchOf(change, place) : null;
      if (values != null) {
        heap += HEAP_PER_VALUE * (1L + values.size());
        BufferWork.needs(heap);
        rows.add(row);
        patches.add(new Patch(at, row, values));
      }
    }
    return patches;
  }

  /** The row of a change, if that may be a patch of this field of this segment. */
  private int rowOf(RowState change) {
    return change.mayName(place) && !change.leavesHome()
        ? segment.rowOf(change.formerHome())
        : RunOrder.ELSEWHERE;
  }

  /** Those for the most changes that a search has asked for. */
  @SuppressWarnings("unchecked") // As above.
  private List<Span<T>> newest() {
    Stack<T> stack = readers.find(key, Stack.class);
    return stack == null ? List.of() : stack.spans;
  }

  private static <T> List<Span<T>> joined(List<Span<T>> lower, List<Span<T>> upper) {
    var all = new ArrayList<Span<T>>(lower.size() + upper.size());
    all.addAll(lower);
    all.addAll(upper);
    return all;
  }

  private static <T> long sumOf(List<Span<T>> spans) {
    long bytes = 0;
    for (int at = 0; at < spans.size(); at++) {
      bytes += spans.get(at).bytes;
    }
    return bytes;
  }

  private static <T> List<T> layersOf(List<Span<T>> spans) {
    var layers = new ArrayList<T>(spans.size());
    for (Span<T> span : spans) {
      if (span.layer != null) {
        layers.add(span.layer);
      }
    }
    return layers;
  }
}
