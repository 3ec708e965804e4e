package dev.tidemark.engine;

import dev.tidemark.api.FacetCount;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.TidemarkException;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.util.BytesRef;

/**
 * The count of every value of one field. No part of a search leaves a value out, which is what
 * makes the merged counts exact. Values are {@link SortableBytes}.
 */
public final class FacetCounts {
  /** A search is refused if its matches have more distinct values than this in one facet. */
  public static final int MAX_VALUES = 250_000;

  /** Or if those values take more bytes than this. */
  public static final int MAX_BYTES = 8 << 20;

  private final Map<BytesRef, long[]> counts = new HashMap<>();
  private int bytes;

  public void add(byte[] value, long count) {
    long[] sum = counts.computeIfAbsent(new BytesRef(value), _ -> new long[1]);
    bytes += sum[0] == 0 ? value.length : 0;
    sum[0] += count;
    if (counts.size() > MAX_VALUES || bytes > MAX_BYTES) {
      throw new TidemarkException(
          ErrorCode.TOO_LARGE,
          "facets: a field has over %d distinct values, or %d bytes of them, among the matches"
              .formatted(MAX_VALUES, MAX_BYTES));
    }
  }

  void addAll(FacetCounts other) {
    other.counts.forEach((value, count) -> add(value.bytes, count[0]));
  }

  /** The most frequent values, by falling count and then by value. */
  List<FacetCount> top(FieldType type, int size) {
    Comparator<Map.Entry<BytesRef, long[]>> order =
        (a, b) -> {
          int byCount = Long.compare(b.getValue()[0], a.getValue()[0]);
          return byCount != 0 ? byCount : a.getKey().compareTo(b.getKey());
        };
    var best = new PriorityQueue<>(order.reversed());
    for (var entry : counts.entrySet()) {
      if (best.size() < size) {
        best.add(entry);
      } else if (order.compare(entry, best.element()) < 0) {
        best.remove();
        best.add(entry);
      }
    }
    return best.stream()
        .sorted(order)
        .map(e -> new FacetCount(SortableBytes.value(type, e.getKey().bytes), e.getValue()[0]))
        .toList();
  }

  void write(DataOutput out) throws IOException {
    out.writeVInt(counts.size());
    for (var entry : counts.entrySet()) {
      Partial.writeBytes(out, entry.getKey().bytes);
      out.writeVLong(entry.getValue()[0]);
    }
  }

  static FacetCounts read(DataInput in) throws IOException {
    var read = new FacetCounts();
    for (int left = in.readVInt(); left > 0; left--) {
      read.add(Partial.readBytes(in), in.readVLong());
    }
    return read;
  }
}
