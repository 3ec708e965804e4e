package dev.tidemark.cli.imports;

import dev.tidemark.api.Checks;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.StringReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A table. Its header is the first line that names the id column, which also tells the separator
 * and passes over any title above it.
 */
final class CsvRows implements RowReader {
  private static final List<Character> SEPARATORS = List.of(',', ';', '\t', '|');
  private static final int HEADER_SEARCH_LINES = 20;

  private static final String BYTE_ORDER_MARK = "\uFEFF";

  /** It starts on {@code firstLine}, which is above {@code line} if a name has a line break. */
  private record Header(int firstLine, int line, char separator, List<String> names) {}

  private final ReadOptions options;
  private final Consumer<String> doubts;
  private final Header header;
  private final List<String> names;
  private final HeaderNames headerNames;
  private final Records records;
  private final TotalLines totals;
  private final ColumnKinds kinds;
  private final Queue<RawRow> held = new ArrayDeque<>();
  private boolean doubtedQuote;

  /** The first row's line, and how many cells it has. */
  private long firstLine;

  private int width;

  CsvRows(BufferedReader text, ReadOptions options, Consumer<String> doubts) throws IOException {
    this.options = options;
    this.doubts = doubts;
    this.header = readHeader(text, options);
    this.names = distinct(header.names(), idAt(header.names(), options), doubts);
    this.headerNames = new HeaderNames(header.names(), idAt(header.names(), options));
    this.totals = new TotalLines(names, idAt(names, options), options);
    this.kinds =
        new ColumnKinds(
            names.size(),
            idAt(names, options),
            cell -> options.cell(cell, false) != null,
            headerNames::isOwn);
    char separator = header.separator();
    this.records =
        separator == '\t' || separator == '|'
            ? new TabbedRecords(text, separator, header.names().size(), header.line())
            : new QuotedRecords(text, separator, header.line());
  }

  List<String> columns() {
    return names;
  }

  /** Numbers the columns that would fill one field, as in Image and Image 2. */
  private static List<String> distinct(List<String> written, int idAt, Consumer<String> doubts) {
    Set<String> keys = written.stream().map(Columns::key).collect(Collectors.toSet());
    var fields = new HashSet<String>();
    var names = new ArrayList<String>();
    for (String column : written) {
      String name = column;
      boolean repeats =
          names.contains(column)
              || (names.size() != idAt
                  && !Columns.KEYS.contains(column)
                  && !fields.add(Columns.nameOf(NameFit.spelledOut(column))));
      if (repeats && !column.isEmpty()) {
        int number = 2;
        do {
          name = column + " " + number++;
        } while (keys.contains(Columns.key(name)) || !fields.add(Columns.nameOf(name)));
        doubts.accept(
            "Column %d, %s, has the name of an earlier one, and is read as %s."
                .formatted(names.size() + 1, Checks.quote(column), Checks.quote(name)));
      }
      names.add(name);
    }
    return names;
  }

  /** A row that is suspect if it is the last is held back, or a stream would have saved it. */
  @Override
  public @Nullable RawRow next() throws IOException {
    while (held.isEmpty() || totals.awaitsMoreRows()) {
      RawRow row = read();
      if (row == null) {
        break;
      }
      held.add(row);
    }
    return held.poll();
  }

  private @Nullable RawRow read() throws IOException {
    while (records.next() instanceof Records.Cells(long line, List<String> cells)) {
      if (!any(cells, cell -> !cell.isBlank()) || repeatsHeader(line, cells)) {
        continue;
      }
      totals.check(line, cells);
      long otherHeader = options.format == null ? kinds.headerUpTo(line, cells) : 0;
      if (otherHeader > 0) {
        throw anotherFile(otherHeader, false);
      }
      doubtQuotes(line, cells);
      return row(line, cells);
    }
    totals.finish();
    return null;
  }

  /**
   * Files that were joined each bring a header, and perhaps a byte order mark. The rows under one
   * that differs would fill the wrong fields.
   */
  private boolean repeatsHeader(long line, List<String> cells) {
    List<String> unmarked = cells;
    boolean marked = cells.getFirst().startsWith(BYTE_ORDER_MARK);
    if (marked) {
      unmarked = new ArrayList<>(cells);
      unmarked.set(0, cells.getFirst().substring(1).replaceAll("^\"(.*)\"$", "$1"));
    }
    if (unmarked.equals(header.names())) {
      return true;
    } else if (marked || (options.format == null && headerNames.areRepeatedIn(cells))) {
      throw anotherFile(line, marked);
    }
    return false;
  }

  private ImportException anotherFile(long line, boolean surely) {
    return new ImportException(
        line,
        "this looks like the start of another file, whose columns are not those of line %d. Import each file by itself%s"
            .formatted(header.line(), surely ? "" : ", or pass --format csv if it is a row"));
  }

  /** Setting up a stream costs more than looking at a row's cells does. */
  private static boolean any(List<String> cells, Predicate<String> test) {
    for (String cell : cells) {
      if (test.test(cell)) {
        return true;
      }
    }
    return false;
  }

  /** A stray quote that a later one closes is valid CSV, and joins the rows between into one. */
  private void doubtQuotes(long line, List<String> cells) {
    if (doubtedQuote || cells.size() < 2 || !any(cells, cell -> cell.indexOf('\n') >= 0)) {
      return;
    }
    List<String> lines = String.join("" + header.separator(), cells).lines().toList();
    if (lines.stream()
        .allMatch(
            one -> one.chars().filter(c -> c == header.separator()).count() == cells.size() - 1)) {
      doubtedQuote = true;
      String joins =
          "quote joins lines %d to %d into one row, although each looks like a row of its own."
              .formatted(line, line + lines.size() - 1);
      if (options.format == null) {
        throw new ImportException(line, "a " + joins + " If that is meant, pass --format csv");
      }
      doubts.accept("A " + joins);
    }
  }

  private RawRow row(long line, List<String> cells) {
    var values = new LinkedHashMap<String, @Nullable Object>();
    for (int i = 0; i < Math.max(names.size(), cells.size()); i++) {
      boolean named = i < names.size() && !names.get(i).isEmpty();
      if (named ? i >= cells.size() : i >= names.size() && !cells.get(i).isEmpty()) {
        throw new ImportException(
            line,
            "the header has %d columns, and this row has %d".formatted(names.size(), cells.size()));
      } else if (named) {
        values.put(names.get(i), cell(cells.get(i)));
      } else if (i < cells.size() && !cells.get(i).isEmpty()) {
        values.put("column " + (i + 1), cell(cells.get(i)));
      }
    }
    requireUsualWidth(line, Math.max(names.size(), cells.size()));
    return new RawRow(line, values);
  }

  /**
   * Some programs end every row with a separator. In only some rows, an empty cell too many means
   * that a separator inside a value, as in 1,299, has shifted the others ({@code MisreadsTest}).
   */
  private void requireUsualWidth(long line, int cells) {
    if (firstLine == 0) {
      firstLine = line;
      width = cells;
      if (cells > names.size()) {
        doubts.accept(
            "Line %d has %d cells, and the header has %d. The last are empty, and are left out."
                .formatted(line, cells, names.size()));
      }
    } else if (cells != width) {
      throw new ImportException(
          line,
          "this row has %d cells, and line %d has %d. Put quotes around a value that has a separator"
              .formatted(cells, firstLine, width));
    }
  }

  private @Nullable Cell cell(String text) {
    return options.cell(Guards.removed(text), header.separator() == ',');
  }

  /** Reads no line past the header, since a stream's next one may be long in coming. */
  private static Header readHeader(BufferedReader text, ReadOptions options) throws IOException {
    Comparator<Header> widest = Comparator.comparingInt(h -> -h.names().size());
    var candidates = new ArrayList<Header>();
    String unclosed = "";
    int first = 1;
    while (first < options.headerLine && text.readLine() != null) {
      first++;
    }
    int opened = first;
    for (int line = first; line < first + HEADER_SEARCH_LINES; line++) {
      opened = unclosed.isEmpty() ? line : opened;
      String one = Objects.requireNonNullElse(text.readLine(), "");
      for (char separator : SEPARATORS) {
        candidates.add(new Header(line, line, separator, split(one, separator)));
        candidates.add(new Header(opened, line, separator, split(unclosed + one, separator)));
      }
      // A header's cell may be wrapped, and then its quotes hold a line break.
      unclosed += one + "\n";
      if (unclosed.chars().filter(c -> c == '"').count() % 2 == 0) {
        unclosed = "";
      }
      Optional<Header> found =
          candidates.stream().filter(h -> idAt(h.names(), options) >= 0).min(widest);
      if (found.isPresent()) {
        requireNoRowAbove(found.get(), candidates, options);
        return found.get();
      }
    }
    Header likely = Collections.min(candidates, widest);
    throw new ImportException(likely.line(), Columns.noId(options.id, likely.names()));
  }

  /**
   * A title may be passed over, but not a line that could be a row, as in a file that was sorted
   * with its header. It could also be the real header, above a row with the value ID.
   */
  private static void requireNoRowAbove(Header found, List<Header> lines, ReadOptions options) {
    int idAt = idAt(found.names(), options);
    for (Header above : lines) {
      List<String> cells = above.names();
      if (above.line() < found.firstLine()
          && above.separator() == found.separator()
          && cells.size() >= found.names().size()
          && !cells.get(idAt).isBlank()
          && cells.stream().filter(cell -> !cell.isBlank()).count()
              >= Math.min(2, found.names().size())) {
        throw new ImportException(
            above.firstLine(),
            "%s. If the header is line %d, move any rows below it, or leave out what is above it with --header-line %2$d"
                .formatted(Columns.noId(options.id, cells), found.firstLine()));
      }
    }
  }

  private static int idAt(List<String> names, ReadOptions options) {
    List<String> best = NameFit.best(options.id, names);
    int at = best.isEmpty() ? -1 : names.indexOf(best.getFirst());
    String handle =
        at < 0 && options.id.equals(ReadOptions.DEFAULT_ID) ? ShopifyRows.handleOf(names) : null;
    return handle == null ? at : names.indexOf(handle);
  }

  private static List<String> split(String line, char separator) throws IOException {
    try {
      Records.Cells only = new QuotedRecords(new StringReader(line), separator, 0).next();
      return only == null ? List.of() : only.cells();
    } catch (ImportException notWithThisSeparator) {
      return List.of();
    }
  }
}
