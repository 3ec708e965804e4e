package dev.tidemark.cli.imports;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.StringReader;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rows with tabs or bars. Spreadsheets quote their values and feeds never do, and a file does not
 * say which it is. So a line with as many cells as the header is a whole row, and its stray quotes
 * are text. Otherwise {@code "Big stool} would swallow every row down to {@code Monitor 27"}.
 */
final class TabbedRecords implements Records {
  private final BufferedReader text;
  private final char separator;
  private final int width;
  private long line;
  private @Nullable String ahead;

  TabbedRecords(BufferedReader text, char separator, int width, long linesBefore) {
    this.text = text;
    this.separator = separator;
    this.width = width;
    this.line = linesBefore;
  }

  @Override
  public @Nullable Cells next() throws IOException {
    String first = take();
    if (first == null) {
      return null;
    }
    List<String> cells = cut(first);
    boolean opensQuote = cells.stream().anyMatch(cell -> cell.startsWith("\"") && !isQuoted(cell));
    if (!opensQuote || (cells.size() == width && !goesOn(first))) {
      return new Cells(line, cells.stream().map(TabbedRecords::unquoted).toList());
    }
    long start = line;
    var record = new StringBuilder(first);
    boolean open = endsInQuotes(first, false);
    for (String more; open && (more = take()) != null; ) {
      if (record.append('\n').append(more).length() > MAX_CHARS) {
        throw Records.tooLong(start);
      }
      open = endsInQuotes(more, true);
    }
    return new QuotedRecords(new StringReader(record.toString()), separator, start - 1).next();
  }

  /** Whether a line leaves a quote open, and the next line is no row of its own. */
  private boolean goesOn(String whole) throws IOException {
    if (!endsInQuotes(whole, false)) {
      return false;
    }
    ahead = text.readLine();
    return ahead != null && cut(ahead).size() != width;
  }

  private @Nullable String take() throws IOException {
    String taken = ahead != null ? ahead : text.readLine();
    ahead = null;
    line++;
    return taken;
  }

  private List<String> cut(String whole) {
    return Stream.of(whole.split(separator == '|' ? "\\|" : "\t", -1)).map(String::strip).toList();
  }

  private static boolean isQuoted(String cell) {
    return cell.length() >= 2
        && cell.startsWith("\"")
        && cell.endsWith("\"")
        && !cell.substring(1, cell.length() - 1).replace("\"\"", "").contains("\"");
  }

  private static String unquoted(String cell) {
    return isQuoted(cell) ? cell.substring(1, cell.length() - 1).replace("\"\"", "\"") : cell;
  }

  /**
   * Only a quote at a cell's start opens one. When all were counted, an inch mark drew the rest of
   * the file into a row that had ended ({@code MisreadsTest}).
   */
  private boolean endsInQuotes(String line, boolean startsInQuotes) {
    boolean open = startsInQuotes;
    boolean mayOpen = !startsInQuotes;
    for (int at = 0; at < line.length(); at++) {
      char c = line.charAt(at);
      if (c == '"' && (open || mayOpen)) {
        open = !open;
        mayOpen = true; // Two quotes in a row stand for one.
      } else if (!open) {
        mayOpen = c == separator || (mayOpen && Character.isWhitespace(c));
      }
    }
    return open;
  }
}
