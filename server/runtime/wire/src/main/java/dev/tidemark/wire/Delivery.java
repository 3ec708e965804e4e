package dev.tidemark.wire;

import dev.tidemark.model.StoredObject;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * Bytes that a worker has just built, sent ahead to a node that will probably load them. A node
 * says nothing of them to the planner, and reads the store if they are missing, late or damaged.
 */
public record Delivery(List<Parcel> parcels) {
  /** The empty reply is the credit for another. A refusal means that the rest is not wanted. */
  public static final Method<Delivery, byte[]> METHOD =
      new Method<>(22, Codec.of(Delivery.class), Codec.BYTES);

  /** Its parcels come to no more, so that reading one holds up no event loop. */
  public static final int MAX_BYTES = 256 << 10;

  /** An object's bytes from {@code offset} on. A small object is never cut. */
  @SuppressWarnings("ArrayRecordComponent") // Only carried, never compared.
  public record Parcel(StoredObject object, long offset, byte[] bytes) {}

  /** Cuts and packs whole objects, in order. */
  public static List<Delivery> of(Map<StoredObject, byte[]> objects) {
    var deliveries = new ArrayList<Delivery>();
    int room = 0;
    for (Map.Entry<StoredObject, byte[]> object : objects.entrySet()) {
      byte[] bytes = object.getValue();
      for (int from = 0; from < bytes.length; from += MAX_BYTES) {
        int length = Math.min(MAX_BYTES, bytes.length - from);
        if (length > room) {
          deliveries.add(new Delivery(new ArrayList<>()));
          room = MAX_BYTES;
        }
        byte[] part =
            length == bytes.length ? bytes : Arrays.copyOfRange(bytes, from, from + length);
        deliveries.getLast().parcels().add(new Parcel(object.getKey(), from, part));
        room -= length;
      }
    }
    return deliveries;
  }
}
