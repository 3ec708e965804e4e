package dev.tidemark.engine;

import dev.tidemark.api.FacetCount;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.TidemarkException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefHash;

/**
 * The count of every value of one field. No part of a search leaves a value out, which is what
 * makes the merged counts exact. Values are {@link SortableBytes}.
 */
public final class FacetCounts {
  /** A search is refused if its matches have more distinct values than this in all its facets. */
  public static final int MAX_VALUES = 250_000;

  /** Or if those values take more bytes than this. */
  public static final int MAX_BYTES = 8 << 20;

  private final BytesRefHash values = new BytesRefHash();

  /** By each value's number in {@link #values}. */
  private long[] counts = {};

  private final Room room;

  /** What the facets of one search hold between them. */
  private static final class Room {
    int values;
    int bytes;
  }

  private FacetCounts(Room room) {
    this.room = room;
  }

  /** Empty counts for each of a search's facets. */
  public static List<FacetCounts> forSearch(int facets) {
    var room = new Room();
    return Stream.generate(() -> new FacetCounts(room)).limit(facets).toList();
  }

  public void add(byte[] value, long count) {
    add(new BytesRef(value), count);
  }

  void addAll(FacetCounts other) {
    var value = new BytesRef();
    for (int number = 0; number < other.values.size(); number++) {
      add(other.values.get(number, value), other.counts[number]);
    }
  }

  private void add(BytesRef value, long count) {
    int number = values.add(value);
    if (number < 0) {
      counts[-1 - number] += count;
      return;
    }
    room.bytes += value.length;
    if (++room.values > MAX_VALUES || room.bytes > MAX_BYTES) {
      throw new TidemarkException(
          ErrorCode.TOO_LARGE,
          "facets: the matches have over %d distinct values, or %d bytes of them"
              .formatted(MAX_VALUES, MAX_BYTES));
    }
    counts = ArrayUtil.grow(counts, number + 1);
    counts[number] = count;
  }

  /** The most frequent values, by falling count and then by value. */
  List<FacetCount> top(FieldType type, int size) {
    var left = new BytesRef();
    var right = new BytesRef();
    Comparator<Integer> order =
        (a, b) ->
            counts[a] != counts[b]
                ? Long.compare(counts[b], counts[a])
                : values.get(a, left).compareTo(values.get(b, right));
    var numbers = new Integer[values.size()];
    Arrays.setAll(numbers, number -> number);
    int kept = Math.min(size, numbers.length);
    if (kept < numbers.length) {
      ArrayUtil.select(numbers, 0, numbers.length, kept, order);
    }
    Arrays.sort(numbers, 0, kept, order);
    var top = new ArrayList<FacetCount>(kept);
    for (int i = 0; i < kept; i++) {
      top.add(new FacetCount(SortableBytes.value(type, value(numbers[i])), counts[numbers[i]]));
    }
    return top;
  }

  void write(DataOutput out) throws IOException {
    out.writeVInt(values.size());
    for (int number = 0; number < values.size(); number++) {
      Partial.writeBytes(out, value(number));
      out.writeVLong(counts[number]);
    }
  }

  void read(DataInput in) throws IOException {
    for (int left = in.readVInt(); left > 0; left--) {
      add(Partial.readBytes(in), in.readVLong());
    }
  }

  long heapBytes() {
    return values.ramBytesUsed() + (long) Long.BYTES * counts.length;
  }

  private byte[] value(int number) {
    return BytesRef.deepCopyOf(values.get(number, new BytesRef())).bytes;
  }
}
