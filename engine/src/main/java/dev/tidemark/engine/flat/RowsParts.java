package dev.tidemark.engine.flat;

import dev.tidemark.engine.ObjectParts;
import dev.tidemark.engine.RowBounds;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * The parts of a rows object that a job has asked for so far. Each has a buffer of its own, so no
 * reader can stray into bytes that were never fetched.
 */
final class RowsParts {
  /** No header is longer. */
  static final int HEAD_BYTES = 64 << 10;

  /** {@link Numbers} and {@link Strings} read whole words, which reach this far outside a part. */
  static final int MARGIN = 2 * Long.BYTES;

  private final ObjectParts object;
  private final RowsHeader header;
  private final Map<Integer, ByteBuffer> byStart = new ConcurrentHashMap<>();

  RowsParts(ObjectParts object, RowsHeader header) {
    this.object = object;
    this.header = header;
  }

  /** A buffer that has, from {@link #MARGIN} on, the part that starts at a place of the object. */
  ByteBuffer startingAt(int start) {
    return byStart.computeIfAbsent(start, this::fetch);
  }

  /** See {@link ObjectParts#rowBounds}. */
  RowBounds rowBounds(Supplier<RowBounds> find) {
    RowBounds known = object.rowBounds().get();
    if (known == null) {
      known = find.get();
      object.rowBounds().set(known);
    }
    return known;
  }

  private ByteBuffer fetch(int start) {
    long end =
        Arrays.stream(header.parts())
            .map(offset -> header.length() + offset)
            .filter(other -> other > start)
            .findFirst()
            .orElse(object.length());
    return object.read(start - MARGIN, end + MARGIN).order(ByteOrder.LITTLE_ENDIAN);
  }
}
