package dev.tidemark.cli.imports;

import dev.tidemark.api.Row;
import dev.tidemark.api.RowParser;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Field;
import java.io.Closeable;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a file or a stream, in bounded memory. A file is read whole for each look at it, and
 * again to save it unless its checked lines could be kept. A stream can be read only once, so a
 * look at it sees just its first rows.
 */
public final class RowSource implements Closeable {
  private static final int STREAM_PREVIEW_ROWS = 10_000;
  private static final long STREAM_PREVIEW_BYTES = 32 << 20;

  /** Told how far each pass has come. */
  public interface Progress {
    /** The {@code share} is from 0 to 1, or NaN for a stream. */
    void update(String pass, long rows, double share);
  }

  private record Stream(Input input, StreamRows rows) {}

  private final Path file;
  private final ReadOptions options;
  private final Progress progress;
  private final Consumer<String> doubts;
  private final List<RawRow> preview = new ArrayList<>();
  private final @Nullable InputStream pipe;
  private @Nullable Stream stream;
  private @Nullable Inference survey;
  private @Nullable CheckedLines checked;
  private NamedFields named = new NamedFields();
  private Repeats repeats = Repeats.NONE;
  private int longestLine;
  private boolean isNew;

  /** How much of the heap a file's checked lines may take. */
  long keptBytes = Runtime.getRuntime().maxMemory() / 8;

  /** How many ids a check sorts in the heap at a time. */
  int sortedIds = 1 << 24;

  /**
   * Opens {@code file}, where {@code -} stands for standard input. It reads nothing yet.
   *
   * @param doubts told, once each, what is valid but may not be meant
   */
  public RowSource(Path file, ReadOptions options, Progress progress, Consumer<String> doubts)
      throws IOException {
    this(file, streamOf(file), options, progress, doubts);
  }

  RowSource(
      Path file,
      @Nullable InputStream bytes,
      ReadOptions options,
      Progress progress,
      Consumer<String> doubts) {
    this.file = file;
    this.options = options;
    this.progress = progress;
    Set<String> told = ConcurrentHashMap.newKeySet();
    this.doubts =
        doubt -> {
          if (told.add(doubt)) {
            doubts.accept(doubt);
          }
        };
    this.pipe = bytes;
  }

  /** Waits for a stream's first rows, unless it has them. It is null for a file. */
  private @Nullable Stream stream() {
    if (stream == null && pipe != null) {
      var input = new Input(pipe, true, options, doubts);
      stream = new Stream(input, new StreamRows(input));
      stream.rows().readRun(preview::add, () -> hasRoom(preview, input.position()));
    }
    return stream;
  }

  private static @Nullable InputStream streamOf(Path file) throws IOException {
    if (file.toString().equals("-")) {
      return System.in;
    } else if (Files.isDirectory(file)) {
      throw new ImportException(file + " is a directory");
    }
    return Files.isRegularFile(file) ? null : new FileInputStream(file.toFile());
  }

  /** The {@code given} fields of a new collection, and a fitting one for every other column. */
  public List<Field> inferFields(List<Field> given) {
    isNew = true;
    var fields = new ArrayList<>(given);
    fields.addAll(survey(given).newFields(doubts));
    return fields;
  }

  /**
   * What a check found.
   *
   * @param fields those that the rows suit
   * @param bytes of those rows as JSON, which is close to what they will take on a node
   */
  public record Checked(List<Field> fields, long rows, long bytes) {}

  /**
   * Checks the rows against {@code fields}, or else against those and the fields that the rows add.
   * Throws for the first row that suits neither.
   *
   * @param mayWiden whether a {@code long} may become a {@code double}
   */
  public Checked fit(
      List<Field> fields, boolean mayWiden, Function<List<Field>, CollectionSpec> define) {
    try {
      return check(define.apply(fields));
    } catch (ImportException e) {
      if (isNew || !(e.getCause() instanceof Misfit)) {
        throw e;
      }
    }
    Inference seen = survey(fields);
    var fitting = new ArrayList<>(mayWiden ? seen.widened() : fields);
    fitting.addAll(mayAdd(fields) ? seen.newFields(doubts) : List.of());
    return check(define.apply(fitting));
  }

  /** Goes on from {@link #fit} to the end of a stream, which is then used up. */
  Checked checkToEnd(
      Checked start, Function<List<Field>, CollectionSpec> define, Consumer<Line> action) {
    var fields = new ArrayList<>(start.fields());
    var bytes = new LongSummaryStatistics();
    forEach(
        define.apply(start.fields()),
        action.andThen(line -> bytes.accept(line.json().length)),
        () -> {},
        field -> {
          fields.add(field);
          return define.apply(List.copyOf(fields));
        });
    return new Checked(fields, bytes.getCount(), bytes.getSum());
  }

  /**
   * A file that lacks a field and has a new column may have renamed one, which the user must say.
   */
  private boolean mayAdd(List<Field> fields) {
    return isNew || survey(fields).hasEveryGivenField();
  }

  Checked check(CollectionSpec spec) {
    RowTyper converter = converter(spec);
    var lines = new CheckedLines(spec, keptBytes);
    named = new NamedFields();
    var ids = new Repeats.Finder(sortedIds);
    long rows =
        look(
            "Checking",
            raw -> {
              Line line = converter.convert(raw);
              lines.add(line);
              named.add(line);
              ids.add(line.id());
              longestLine = Math.max(longestLine, line.json().length);
            });
    if (rows == 0) {
      throw new ImportException("the input has no rows");
    }
    converter.finish();
    if (!isNew) {
      converter.doubtCurrencies();
    }
    repeats = ids.finish();
    checked = pipe == null ? lines : null;
    return new Checked(spec.fields(), rows, lines.jsonBytes());
  }

  /**
   * Hands over every row as the cluster will read it, with its line, under a definition that is not
   * to change.
   */
  public void forEach(CollectionSpec spec, ObjLongConsumer<Row> action, Runnable onPause) {
    var parser = new RowParser(spec);
    forEach(
        spec,
        line -> action.accept(parser.storedLine(line.json()), line.number()),
        onPause,
        _ -> spec);
  }

  boolean isStream() {
    return pipe != null;
  }

  /** Whether any row or upsert that the last check saw leaves out the field. */
  boolean leavesOut(String field) {
    return named.isLeftOut(field);
  }

  ClearedFields cleared() {
    return options.cleared;
  }

  /** Whether its rows go into an empty draft that is theirs alone. */
  boolean replaces() {
    return options.replacing;
  }

  /** Whether a file that has been checked may have several lines with this id. */
  boolean mayRepeat(String id) {
    return repeats.indexOf(id) >= 0;
  }

  Repeats repeats() {
    return repeats;
  }

  /** In bytes of JSON, of those that were checked. */
  int longestLine() {
    return longestLine;
  }

  /** Hands over the rows of a file, or the first rows of a stream, and uses none up. */
  void peek(CollectionSpec spec, Consumer<Line> action) {
    if (!replay("Comparing", spec, action)) {
      RowTyper converter = converter(spec);
      look("Comparing", raw -> action.accept(converter.convert(raw)));
    }
  }

  /** The same for just those whose ids may be repeated. */
  void peekRepeats(CollectionSpec spec, Consumer<Line> action) {
    if (repeats.listed() > 0) {
      peek(
          spec,
          line -> {
            if (mayRepeat(line.id())) {
              action.accept(line);
            }
          });
    }
  }

  /** Hands over the lines that a check has kept, if it has. */
  private boolean replay(String pass, CollectionSpec spec, Consumer<Line> action) {
    List<Line> lines = checked == null ? null : checked.allFor(spec);
    for (int at = 0; lines != null && at < lines.size(); at++) {
      action.accept(lines.get(at));
      progress.update(pass, at + 1, (at + 1.0) / lines.size());
    }
    return lines != null;
  }

  boolean keepsOtherFields() {
    return options.keepsOtherFields();
  }

  /** Whether its lines change fields of rows that exist. */
  boolean patches() {
    return options.patch;
  }

  /**
   * Hands over every row. A stream allows this once.
   *
   * @param onPause run before each wait for more of a stream
   * @param addField adds a field that a stream's later rows need, and gives the new definition
   */
  void forEach(
      CollectionSpec spec,
      Consumer<Line> action,
      Runnable onPause,
      Function<Field, CollectionSpec> addField) {
    if (replay("Saving", spec, action)) {
      return;
    }
    RowTyper converter = converter(spec);
    Consumer<RawRow> convert = raw -> action.accept(converter.convert(raw));
    var rows = new AtomicLong(look("Saving", convert));
    Consumer<RawRow> save =
        convert.andThen(_ -> progress.update("Saving", rows.incrementAndGet(), Double.NaN));
    CollectionSpec now = spec;
    Stream stream = stream();
    while (stream != null && !stream.rows().hasEnded()) {
      onPause.run();
      // A column's first value is thin evidence, so the rows from there on are looked at together.
      var held = new ArrayList<RawRow>();
      long start = stream.input().position();
      try {
        stream
            .rows()
            .readRun(
                raw -> {
                  if (held.isEmpty() && !converter.lacksField(raw)) {
                    save.accept(raw);
                  } else {
                    held.add(raw);
                  }
                },
                () -> held.isEmpty() || hasRoom(held, stream.input().position() - start));
      } finally {
        if (!held.isEmpty() && mayAdd(spec.fields())) {
          now = grow(now, held, converter, addField);
        }
        held.forEach(save);
      }
    }
    converter.finish();
  }

  private CollectionSpec grow(
      CollectionSpec spec,
      List<RawRow> rows,
      RowTyper converter,
      Function<Field, CollectionSpec> addField) {
    var inference = new Inference(options, spec.fields());
    preview.forEach(inference::observe);
    rows.forEach(inference::observe);
    CollectionSpec grown = spec;
    for (Field field : inference.newFields(doubts)) {
      grown = addField.apply(field);
    }
    converter.use(grown);
    converter.learn(inference.conventions());
    return grown;
  }

  private static boolean hasRoom(List<RawRow> rows, long bytes) {
    return rows.size() < STREAM_PREVIEW_ROWS && bytes < STREAM_PREVIEW_BYTES;
  }

  private RowTyper converter(CollectionSpec spec) {
    return new RowTyper(spec, options, () -> survey(spec.fields()).conventions(), doubts);
  }

  /** Reads the rows for it at most once, and only when asked. */
  private Inference survey(List<Field> given) {
    if (survey == null) {
      var inference = new Inference(options, given);
      look("Reading", inference::observe);
      survey = inference;
    }
    return survey;
  }

  @Override
  public void close() throws IOException {
    if (pipe != null) {
      pipe.close();
    }
  }

  private long look(String pass, Consumer<RawRow> action) {
    if (stream() != null) {
      preview.forEach(action);
      return preview.size();
    }
    try (InputStream bytes = Files.newInputStream(file)) {
      var input = new Input(bytes, false, options, doubts);
      double size = (double) Files.size(file);
      long rows = 0;
      try (var ahead = new ReadAhead(input)) {
        for (RawRow row = ahead.next(); row != null; row = ahead.next()) {
          action.accept(row);
          progress.update(pass, ++rows, input.position() / size);
        }
      }
      return rows;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
