package dev.tidemark.cli.imports;

import java.io.FilterReader;
import java.io.IOException;
import java.io.Reader;

/**
 * Fails at the end of a text whose last line has no line end. A stream's writer that is stopped
 * leaves half a line, and a table shows no other sign of that: a price of 1299 was saved as 12
 * ({@code MisreadsTest}).
 */
final class WholeLines extends FilterReader {
  private boolean required;
  private boolean inLine;

  WholeLines(Reader text) {
    super(text);
  }

  /** Until this is called, the text passes as it is. */
  void require() {
    required = true;
  }

  @Override
  public int read(char[] buffer, int offset, int length) throws IOException {
    int read = super.read(buffer, offset, length);
    if (read < 0 && required && inLine) {
      throw new IOException(
          "its last line has no line end. If that line is whole, add one, or import it from a file");
    }
    for (int at = offset + read - 1; at >= offset; at--) {
      boolean ends = buffer[at] == '\n' || buffer[at] == '\r';
      if (ends || !Character.isWhitespace(buffer[at])) {
        inLine = !ends;
        break;
      }
    }
    return read;
  }
}
