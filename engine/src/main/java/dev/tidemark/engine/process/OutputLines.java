package dev.tidemark.engine.process;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;

/** Reads a process's output as one stream for each line, so that no line need be held whole. */
final class OutputLines extends InputStream {
  private final InputStream output;
  private final byte[] buffer = new byte[64 << 10];
  private int at;
  private int end;
  private boolean begun;

  OutputLines(InputStream output) {
    this.output = output;
  }

  /** Moves to the start of the next line that is not empty. False at the end of the output. */
  boolean nextLine() throws IOException {
    if (begun && hasMoreInLine()) {
      transferTo(OutputStream.nullOutputStream());
    }
    begun = true;
    while (hasMore() && isLineEnd(buffer[at])) {
      at++;
    }
    return hasMore();
  }

  @Override
  public int read() throws IOException {
    return hasMoreInLine() ? Byte.toUnsignedInt(buffer[at++]) : -1;
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    if (length > 0 && !hasMoreInLine()) {
      return -1;
    }
    int count = 0;
    while (count < length && at < end && !isLineEnd(buffer[at])) {
      into[offset + count++] = buffer[at++];
    }
    return count;
  }

  boolean hasMoreInLine() throws IOException {
    return hasMore() && !isLineEnd(buffer[at]);
  }

  private boolean hasMore() throws IOException {
    if (at == end) {
      at = 0;
      end = Math.max(0, output.read(buffer));
    }
    return at < end;
  }

  private static boolean isLineEnd(byte each) {
    return each == '\n' || each == '\r';
  }
}
