package dev.tidemark.engine.flat;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;

/** An object that has a {@link Layer} for each of some segments: its id, a length and its bytes. */
final class LayersObject {
  private static final int MAGIC = 'T' << 24 | 'D' << 16 | 'M' << 8 | 'L';

  /** What it takes for a layer, beside the layer itself. */
  static final int ENTRY_BYTES = Long.BYTES + Integer.BYTES;

  private LayersObject() {}

  static boolean isAtStartOf(ByteBuffer object) {
    return object.remaining() >= Integer.BYTES && object.slice().getInt() == MAGIC;
  }

  static byte[] write(Map<Long, Layer> bySegment) {
    int length = Integer.BYTES;
    for (Layer layer : bySegment.values()) {
      length += ENTRY_BYTES + layer.length();
    }
    ByteBuffer out = ByteBuffer.allocate(length).putInt(MAGIC);
    bySegment.forEach((id, layer) -> out.putLong(id).putInt(layer.length()).put(layer.bytes()));
    return out.array();
  }

  /** The bytes of each layer, in place. */
  static Map<Long, ByteBuffer> read(ByteBuffer object) {
    var bySegment = new HashMap<Long, ByteBuffer>();
    for (ByteBuffer in = object.slice().position(Integer.BYTES); in.hasRemaining(); ) {
      long segment = in.getLong();
      int length = in.getInt();
      bySegment.put(segment, in.slice(in.position(), length));
      in.position(in.position() + length);
    }
    return bySegment;
  }
}
