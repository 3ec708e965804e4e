package dev.tidemark.cli.imports;

import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.Closeable;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.Charset;
import java.nio.charset.CodingErrorAction;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.jspecify.annotations.Nullable;

/** One pass over a file or a stream: unzipped, decoded and split into rows. */
final class Input implements RowReader, Closeable {
  /** Stands for bytes that the encoding does not allow. Unicode keeps it out of all real text. */
  private static final String UNDECODABLE = "\uFFFF";

  /** How much blank text may come before the first row. */
  private static final int HEAD_CHARS = 64 << 10;

  private static final Pattern XML = Pattern.compile("<[?!\\p{L}]");

  private static final String GZIP = "\037\213";

  private final Counted bytes;
  private final RowReader rows;
  private final Charset encoding;
  private long lastLine;

  Input(InputStream stream, boolean isPipe, ReadOptions options, Consumer<String> doubts) {
    bytes = new Counted(stream);
    encoding = options.encoding;
    try {
      rows = open(isPipe, options, doubts);
    } catch (IOException e) {
      throw cutShort(e);
    }
  }

  private RowReader open(boolean isPipe, ReadOptions options, Consumer<String> doubts)
      throws IOException {
    var decoder =
        encoding
            .newDecoder()
            .onMalformedInput(CodingErrorAction.REPLACE)
            .onUnmappableCharacter(CodingErrorAction.REPLACE)
            .replaceWith(UNDECODABLE);
    var buffered = new BufferedInputStream(bytes);
    boolean isZipped = OtherFormats.startsWith(buffered, GZIP);
    BufferedInputStream plain = isZipped ? new BufferedInputStream(gunzip(buffered)) : buffered;
    OtherFormats.refuse(plain);
    var lines = new WholeLines(new InputStreamReader(plain, decoder));
    var text = new BufferedReader(lines, HEAD_CHARS);
    String head = headOf(text);
    if (head.isBlank()) {
      throw new ImportException("the input is empty");
    }
    if (head.indexOf('\0') >= 0) {
      throw wrongEncoding(1);
    }
    if (head.strip().startsWith("```") || head.strip().startsWith("//")) {
      throw new ImportException("the input starts with a Markdown fence or a comment: remove it");
    }
    ReadOptions.Format format = Objects.requireNonNullElse(options.format, formatOf(head.strip()));
    boolean mustShowEnd = isPipe && options.replacing && !isZipped && !options.assumeComplete;
    if (isPipe && format == ReadOptions.Format.CSV) {
      if (mustShowEnd) {
        throw noEndMark();
      }
      lines.require();
    }
    return switch (format) {
      case JSON -> new JsonRows(text, options, mustShowEnd, doubts);
      case XML -> new XmlRows(text, options);
      case CSV -> ShopifyRows.ifExport(new CsvRows(text, options, doubts), options, doubts);
    };
  }

  /** A pipe whose writer dies at a line's end looks whole ({@code GuessesTest}). */
  static ImportException noEndMark() {
    return new ImportException(
        "this stream would look whole even if it were cut short, and --replace would then remove the rows that it lacks. Import it from a file, send it gzipped or as one JSON array, or pass --assume-complete");
  }

  private static ReadOptions.Format formatOf(String head) {
    if (head.startsWith("{") || head.startsWith("[")) {
      return ReadOptions.Format.JSON;
    }
    return XML.matcher(head).lookingAt() ? ReadOptions.Format.XML : ReadOptions.Format.CSV;
  }

  @Override
  public @Nullable RawRow next() {
    RawRow row;
    try {
      row = rows.next();
    } catch (IOException e) {
      throw cutShort(e);
    }
    if (row != null) {
      lastLine = row.line();
      for (var value : row.values().entrySet()) {
        if (isUndecodable(value.getKey()) || isUndecodable(value.getValue())) {
          throw wrongEncoding(row.line());
        }
      }
    }
    return row;
  }

  private ImportException cutShort(IOException e) {
    String why = Objects.requireNonNullElse(e.getMessage(), "it ends too soon");
    return new ImportException(
        "the input is cut short or damaged after line " + lastLine + ": " + why, e);
  }

  /** How many bytes have been taken from the stream. */
  long position() {
    return bytes.count.get();
  }

  /** How long it has waited for the stream's writer. Any thread may ask. */
  long waitedNanos() {
    return bytes.waitedNanos();
  }

  @Override
  public void close() throws IOException {
    bytes.close();
  }

  private static boolean isUndecodable(@Nullable Object value) {
    if (value instanceof List<?> several) {
      return several.stream().anyMatch(Input::isUndecodable);
    }
    Object text = value instanceof Cell cell ? cell.text() : value;
    return text instanceof String string && string.contains(UNDECODABLE);
  }

  private ImportException wrongEncoding(long line) {
    return new ImportException(
        line,
        "the text is not "
            + encoding
            + ". Name its encoding, as in --encoding windows-1252 or --encoding UTF-16");
  }

  /** The JDK's reader takes a later member's damaged header for the end. */
  private static InputStream gunzip(InputStream stream) throws IOException {
    return GzipCompressorInputStream.builder()
        .setInputStream(stream)
        .setDecompressConcatenated(true)
        .get();
  }

  /** Passes over a byte-order mark, and returns up to the first line of text, unconsumed. */
  private static String headOf(BufferedReader text) throws IOException {
    text.mark(1);
    if (text.read() != '\uFEFF') {
      text.reset();
    }
    text.mark(HEAD_CHARS + 1);
    var head = new StringBuilder();
    boolean blank = true;
    for (int c; head.length() < HEAD_CHARS && (c = text.read()) >= 0; ) {
      if (!blank && (c == '\n' || c == '\r')) {
        break;
      }
      blank &= Character.isWhitespace(c);
      head.append((char) c);
    }
    text.reset();
    return head.toString();
  }

  private static final class Counted extends FilterInputStream {
    final AtomicLong count = new AtomicLong();
    private long waited;
    private long waitingSince;
    private boolean waiting;

    Counted(InputStream in) {
      super(in);
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
      setWaiting(true);
      int read = super.read(buffer, offset, length);
      setWaiting(false);
      count.addAndGet(Math.max(read, 0));
      return read;
    }

    synchronized long waitedNanos() {
      return waited + (waiting ? System.nanoTime() - waitingSince : 0);
    }

    private synchronized void setWaiting(boolean now) {
      waited = waitedNanos();
      waitingSince = System.nanoTime();
      waiting = now;
    }
  }
}
