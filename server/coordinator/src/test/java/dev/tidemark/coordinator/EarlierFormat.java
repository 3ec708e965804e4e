package dev.tidemark.coordinator;

import dev.tidemark.wire.Cbor;
import java.io.ByteArrayOutputStream;

/** Encodes a value as formats 1 to 4 did. */
public final class EarlierFormat {
  private EarlierFormat() {}

  public static byte[] encode(int format, Object value) {
    var out = new ByteArrayOutputStream();
    out.write(format);
    out.writeBytes(Cbor.write(value));
    return out.toByteArray();
  }
}
