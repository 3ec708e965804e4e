package dev.tidemark.engine;

import dev.tidemark.api.FacetCount;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.TidemarkException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.PriorityQueue;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;

/**
 * The count of every value of one field. No part of a search leaves a value out, which is what
 * makes the merged counts exact. Values are {@link SortableBytes}.
 */
public final class FacetCounts {
  /** A search is refused if its matches have more distinct values than this in all its facets. */
  public static final int MAX_VALUES = 250_000;

  /** Or if those values take more bytes than this. */
  public static final int MAX_BYTES = 8 << 20;

  private static final int PAST_THE_LIMIT = -1;

  private final ValueCounts values = new ValueCounts();
  private final Room room;

  /** What the facets of one search hold between them. */
  private static final class Room {
    int values;
    int bytes;

    /** Counting then stops. Only the merge knows whether these rows are among the matches. */
    boolean passed;
  }

  private FacetCounts(Room room) {
    this.room = room;
  }

  /** Empty counts for each of a search's facets. */
  public static List<FacetCounts> forSearch(int facets) {
    var room = new Room();
    var counts = new FacetCounts[facets];
    Arrays.setAll(counts, _ -> new FacetCounts(room));
    return List.of(counts);
  }

  public void add(byte[] value, long count) {
    var words = new long[ValueCounts.wordsOf(value.length)];
    var padded = ByteBuffer.wrap(Arrays.copyOf(value, Long.BYTES * words.length));
    Arrays.setAll(words, _ -> padded.getLong());
    add(words, value.length, count);
  }

  /** Adds a value of {@code length} bytes, given as big-endian words padded with zeros. */
  public void add(long[] words, int length, long count) {
    if (!room.passed && values.add(words, 0, length, count)) {
      takeRoom(length);
    }
  }

  void addAll(FacetCounts other) {
    room.passed |= other.room.passed;
    for (int entry = 0;
        !room.passed && entry < other.values.end();
        entry = other.values.next(entry)) {
      if (values.add(other.values, entry)) {
        takeRoom(other.values.length(entry));
      }
    }
  }

  private void takeRoom(int length) {
    room.bytes += length;
    room.passed = ++room.values > MAX_VALUES || room.bytes > MAX_BYTES;
  }

  /** The most frequent values, by falling count and then by value. */
  List<FacetCount> top(FieldType type, int size) {
    if (room.passed) {
      throw new TidemarkException(
          ErrorCode.TOO_LARGE,
          "facets: the matches have over %d distinct values, or %d bytes of them"
              .formatted(MAX_VALUES, MAX_BYTES));
    }
    var worstFirst = new PriorityQueue<Integer>((a, b) -> order(b, a));
    for (int entry = 0; entry < values.end(); entry = values.next(entry)) {
      if (worstFirst.size() == size && order(entry, worstFirst.element()) < 0) {
        worstFirst.remove();
      }
      if (worstFirst.size() < size) {
        worstFirst.add(entry);
      }
    }
    var top = new FacetCount[worstFirst.size()];
    for (int place = top.length - 1; place >= 0; place--) {
      int entry = worstFirst.remove();
      top[place] =
          new FacetCount(SortableBytes.value(type, values.value(entry)), values.count(entry));
    }
    return Arrays.asList(top);
  }

  private int order(int a, int b) {
    int order = Long.compare(values.count(b), values.count(a));
    return order != 0 ? order : values.compare(a, b);
  }

  void write(DataOutput out) throws IOException {
    out.writeZInt(room.passed ? PAST_THE_LIMIT : values.size());
    for (int entry = 0; !room.passed && entry < values.end(); entry = values.next(entry)) {
      Partial.writeBytes(out, values.value(entry));
      out.writeVLong(values.count(entry));
    }
  }

  void read(DataInput in) throws IOException {
    int size = in.readZInt();
    room.passed |= size == PAST_THE_LIMIT;
    for (int left = size; left > 0; left--) {
      add(Partial.readBytes(in), in.readVLong());
    }
  }

  public long heapBytes() {
    return values.heapBytes();
  }
}
