package dev.tidemark.engine;

import dev.tidemark.model.StoredObject;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** The checksum of a {@link StoredObject}. */
public final class Checksums {
  private Checksums() {}

  public static int crc32c(ByteBuffer bytes) {
    var crc = new CRC32C();
    crc.update(bytes.duplicate());
    return (int) crc.getValue();
  }

  /** Returns {@code bytes} if they are those of {@code object}. */
  public static ByteBuffer check(StoredObject object, ByteBuffer bytes) {
    if (bytes.remaining() != object.length() || crc32c(bytes) != object.crc32c()) {
      throw new InvalidObjectException(object.id() + " does not match its length and checksum");
    }
    return bytes;
  }
}
