package dev.tidemark.store;

import dev.tidemark.model.StoredObject;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Optional;

/**
 * The CRC-32C of each block of an object, which let a part of it be read and verified alone.
 *
 * <p>They follow the object in its file, little-endian, and their own CRC-32C follows them. The
 * catalog does not know of them. They are believed because they {@link Checksums#join add up} to
 * the object's checksum, and an object without them is read whole.
 */
public final class BlockChecksums {
  private static final int BLOCK_BYTES = 64 << 10;

  /** A shorter object comes whole in less time than a few of its parts. */
  private static final long LEAST_OBJECT_BYTES = 4 << 20;

  /** The CRC-32C of any bytes that end with their own. */
  private static final int RESIDUE = 0x48674BC7;

  private final StoredObject object;
  private final int[] sums;

  private BlockChecksums(StoredObject object, int[] sums) {
    this.object = object;
    this.sums = sums;
  }

  public static boolean suit(long objectLength) {
    return objectLength >= LEAST_OBJECT_BYTES;
  }

  /** The bytes that are to follow an object. */
  public static ByteBuffer listFor(ByteBuffer object) {
    var list = ByteBuffer.allocate(listLength(object.remaining())).order(ByteOrder.LITTLE_ENDIAN);
    for (int from = object.position(), length; from < object.limit(); from += length) {
      length = Math.min(BLOCK_BYTES, object.limit() - from);
      list.putInt(StoredObject.checksum(object.slice(from, length)));
    }
    return list.putInt(StoredObject.checksum(list.slice(0, list.position()))).flip();
  }

  /** Where an object's list is if it has one, to be read like any object. */
  public static StoredObject listOf(StoredObject object) {
    return new StoredObject(
        object.file(), object.offset() + object.length(), listLength(object.length()), RESIDUE);
  }

  private static int listLength(long objectLength) {
    return Integer.BYTES * (blocksIn(objectLength) + 1);
  }

  private static int blocksIn(long bytes) {
    return Math.toIntExact(Math.ceilDiv(bytes, BLOCK_BYTES));
  }

  /** Empty unless the bytes that were read for {@link #listOf} are this object's. */
  public static Optional<BlockChecksums> read(StoredObject object, ByteBuffer list) {
    var sums = new int[blocksIn(object.length())];
    list.slice().order(ByteOrder.LITTLE_ENDIAN).asIntBuffer().get(sums);
    return Optional.of(new BlockChecksums(object, sums))
        .filter(all -> all.covering(0, object.length()).equals(object));
  }

  /** Those of an object that was stored without them. Empty unless these are its bytes. */
  public static Optional<BlockChecksums> of(StoredObject object, ByteBuffer bytes) {
    return read(object, listFor(bytes));
  }

  public long heapBytes() {
    return (long) Integer.BYTES * sums.length;
  }

  /** The blocks that have some bytes of the object, as an object of their own. */
  public StoredObject covering(long from, long length) {
    long start = from - from % BLOCK_BYTES;
    long end = start;
    int sum = 0;
    while (end < from + length) {
      long blockLength = Math.min(BLOCK_BYTES, object.length() - end);
      sum = Checksums.join(sum, sums[blocksIn(end)], blockLength);
      end += blockLength;
    }
    return new StoredObject(object.file(), object.offset() + start, end - start, sum);
  }
}
