package dev.tidemark.engine;

import com.carrotsearch.hppc.LongIntHashMap;
import com.carrotsearch.hppc.cursors.LongIntCursor;
import dev.tidemark.api.FacetCount;
import dev.tidemark.engine.search.ValueCounts;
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
import org.jspecify.annotations.Nullable;

/**
 * The count of every value of one field. No part of a search leaves a value out, which is what
 * makes the merged counts exact. Values are a {@link FacetPlan}'s keys.
 *
 * <p>A group may have rows in any part. So where groups are counted, it keeps a 64-bit hash of each
 * <em>pair</em> of a value and a group, and a pair that two parts have counts once.
 */
public final class FacetCounts {
  /** A search is refused if its matches have more distinct values than this in all its facets. */
  public static final int MAX_VALUES = 250_000;

  /** Or if those values take more bytes than this. */
  public static final int MAX_BYTES = 8 << 20;

  /** Or if they have more pairs than this. */
  public static final int MAX_PAIRS = 1_000_000;

  /** What a pair takes in its table, at its emptiest. */
  private static final int PAIR_BYTES = 32;

  private static final int PAST_THE_LIMIT = -1;

  private final ValueCounts values = new ValueCounts();
  private final Room room;

  /** The entry of each pair's value. It is made with the first pair. */
  private @Nullable LongIntHashMap pairs;

  /** What the facets of one search hold between them. */
  private static final class Room {
    int values;
    int bytes;
    int pairs;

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

  /** Returns the value's entry, for {@link #addPair}. */
  public int add(byte[] value, long count) {
    var words = new long[ValueCounts.wordsOf(value.length)];
    var padded = ByteBuffer.wrap(Arrays.copyOf(value, Long.BYTES * words.length));
    Arrays.setAll(words, _ -> padded.getLong());
    return add(words, value.length, count);
  }

  /** Adds a value of {@code length} bytes, given as big-endian words padded with zeros. */
  public int add(long[] words, int length, long count) {
    int end = values.end();
    return room.passed ? 0 : takeRoomIfNew(values.add(words, 0, length, count), end);
  }

  public boolean isPastLimit() {
    return room.passed;
  }

  /** Counts a row that is a group by itself. */
  public void addOne(int entry) {
    if (!room.passed) {
      values.addTo(entry, 1);
    }
  }

  /** Counts a group for a value, unless it has been. */
  public void addPair(int entry, long pair) {
    if (note(entry, pair)) {
      addOne(entry);
    }
  }

  public void addAll(FacetCounts other) {
    room.passed |= other.room.passed;
    for (int entry = 0;
        !room.passed && entry < other.values.end();
        entry = other.values.next(entry)) {
      int end = values.end();
      takeRoomIfNew(values.add(other.values, entry, other.values.count(entry)), end);
    }
    if (other.pairs != null && !room.passed) {
      for (LongIntCursor pair : other.pairs) {
        // The sum above has counted it, whether or not it is new here.
        addPair(values.add(other.values, pair.value, -1), pair.key);
      }
    }
  }

  /** Returns the entry, which is new if it is at what was the {@code end}. */
  private int takeRoomIfNew(int entry, int end) {
    if (entry == end) {
      room.bytes += values.length(entry);
      room.passed = ++room.values > MAX_VALUES || room.bytes > MAX_BYTES;
    }
    return entry;
  }

  /** Notes a pair, and says whether it is the first time. */
  private boolean note(int entry, long pair) {
    pairs = pairs == null ? new LongIntHashMap() : pairs;
    if (room.passed || !pairs.putIfAbsent(pair, entry)) {
      return false;
    }
    room.passed = ++room.pairs > MAX_PAIRS;
    return true;
  }

  /** The most frequent values, by falling count and then by value. */
  List<FacetCount> top(FieldType type, int size) {
    if (room.passed) {
      throw new TidemarkException(
          ErrorCode.TOO_LARGE,
          "facets: the matches have over %d distinct values, or %d bytes of them, or %d pairs of a value and a group"
              .formatted(MAX_VALUES, MAX_BYTES, MAX_PAIRS));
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
    if (pairs == null || room.passed) {
      out.writeVInt(0);
      return;
    }
    out.writeVInt(pairs.size());
    for (LongIntCursor pair : pairs) {
      out.writeVInt(pair.value); // The reader adds the values in order, so its entries are these.
      out.writeLong(pair.key);
    }
  }

  void read(DataInput in) throws IOException {
    int size = in.readZInt();
    room.passed |= size == PAST_THE_LIMIT;
    for (int left = size; left > 0; left--) {
      add(Partial.readBytes(in), in.readVLong());
    }
    for (int left = in.readVInt(); left > 0; left--) {
      note(in.readVInt(), in.readLong());
    }
  }

  public long heapBytes() {
    return values.heapBytes() + (pairs == null ? 0 : (long) PAIR_BYTES * pairs.size());
  }
}
