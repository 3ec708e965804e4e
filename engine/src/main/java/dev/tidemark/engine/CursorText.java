package dev.tidemark.engine;

import dev.tidemark.api.Checks;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.Field;
import dev.tidemark.model.TidemarkException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Base64;
import java.util.zip.CRC32C;

/**
 * A position as text: URL-safe Base64 of a format number, a checksum and the position. The checksum
 * also covers the sort keys, so a cursor that was damaged or is of another order is refused.
 */
final class CursorText {
  private static final byte FORMAT = 1;
  private static final int HEADER_BYTES = 1 + Integer.BYTES;

  private CursorText() {}

  static String write(Ordering ordering, byte[] position) {
    var bytes = ByteBuffer.allocate(HEADER_BYTES + position.length);
    bytes.put(FORMAT).putInt(checksum(ordering, position)).put(position);
    return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes.array());
  }

  static byte[] read(Ordering ordering, String cursor) {
    try {
      var in = ByteBuffer.wrap(Base64.getUrlDecoder().decode(cursor));
      byte format = in.get();
      int checksum = in.getInt();
      byte[] position = Arrays.copyOfRange(in.array(), HEADER_BYTES, in.limit());
      if (format == FORMAT
          && checksum == checksum(ordering, position)
          && Arrays.equals(position, ordering.position(ordering.parts(position)))) {
        return position;
      }
    } catch (IllegalArgumentException | BufferUnderflowException e) {
      throw new TidemarkException(ErrorCode.BAD_REQUEST, "cursor is not one that a search gave", e);
    }
    throw Checks.bad("cursor is damaged, or belongs to a search with another order");
  }

  private static int checksum(Ordering ordering, byte[] position) {
    var crc = new CRC32C();
    for (Ordering.Key key : ordering.keys()) {
      Field field = key.field();
      crc.update((field == null ? "" : field.name()).getBytes(StandardCharsets.UTF_8));
      crc.update(key.descending() ? 1 : 0);
    }
    crc.update(position);
    return (int) crc.getValue();
  }
}
