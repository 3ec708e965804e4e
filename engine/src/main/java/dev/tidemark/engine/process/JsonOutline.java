package dev.tidemark.engine.process;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;

/**
 * Cuts a JSON object of any size down to its own members, with nested values emptied and long ones
 * shortened. That is enough to find a reply's id, which may come after its result.
 *
 * <p>A parser keeps the names, numbers and nesting that it skips. One result with long keys took a
 * node to 2 GiB that way ({@code JsonOutlineTest}).
 */
final class JsonOutline extends OutputStream {
  private static final int MAX_TOKEN_BYTES = 32;
  private static final int MAX_BYTES = 64 << 10;

  private final ByteArrayOutputStream kept = new ByteArrayOutputStream();
  private long depth;
  private long tokenBytes;
  private boolean inString;
  private boolean escaped;

  private JsonOutline() {}

  static byte[] of(byte[] start, InputStream rest) throws IOException {
    var outline = new JsonOutline();
    outline.write(start);
    rest.transferTo(outline);
    return outline.kept.toByteArray();
  }

  @Override
  public void write(int each) {
    if (escaped || (inString && each == '\\')) {
      escaped = !escaped;
    } else if (each == '"' || (!inString && "{}[],:".indexOf(each) >= 0)) {
      inString ^= each == '"';
      tokenBytes = 0;
      depth -= each == '}' || each == ']' ? 1 : 0;
      keep(each);
      depth += each == '{' || each == '[' ? 1 : 0;
    } else if ((inString || each > ' ') && tokenBytes++ < MAX_TOKEN_BYTES) {
      keep(each);
    }
  }

  private void keep(int each) {
    if (depth <= 1 && kept.size() < MAX_BYTES) {
      kept.write(each);
    }
  }
}
