package dev.tidemark.engine.process;

import java.io.IOException;
import java.io.OutputStream;

/**
 * Passes JSON on as it is written, without its line breaks. Those are only ever white space, such
 * as that of a user's indented query. It neither flushes nor closes its target.
 */
final class OneLine extends OutputStream {
  private final OutputStream target;

  OneLine(OutputStream target) {
    this.target = target;
  }

  @Override
  public void write(int value) throws IOException {
    target.write(unbroken((byte) value));
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    var line = new byte[length];
    for (int at = 0; at < length; at++) {
      line[at] = unbroken(bytes[offset + at]);
    }
    target.write(line);
  }

  private static byte unbroken(byte value) {
    return value == '\n' || value == '\r' ? (byte) ' ' : value;
  }
}
