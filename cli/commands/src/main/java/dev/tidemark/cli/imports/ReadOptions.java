package dev.tidemark.cli.imports;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.model.Field;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** How to read a file of rows. */
public final class ReadOptions {
  enum Format {
    CSV,
    JSON,
    XML
  }

  static final class WholeYear implements ITypeConverter<Integer> {
    @Override
    public Integer convert(String text) {
      if (!text.matches("[12]\\d{3}")) {
        throw new TypeConversionException("give a year of four digits, such as 1930");
      }
      return Integer.valueOf(text);
    }
  }

  static final String DEFAULT_ID = "id";

  /** How MySQL, and so PrestaShop and OpenCart, write that there is no date. */
  private static final List<String> ZERO_DATES = List.of("0000-00-00", "0000-00-00 00:00:00");

  @Option(
      names = "--id",
      paramLabel = "COLUMN",
      description = "The column that holds each row's id. Default: id.")
  String id = DEFAULT_ID;

  @Option(
      names = "--header-line",
      paramLabel = "N",
      description = "Leave out a table's lines above this one, even if they could be rows.")
  int headerLine;

  @Option(
      names = "--rename",
      paramLabel = "COLUMN=FIELD",
      description = "Read a column into a field of another name.")
  Map<String, String> renamed = new LinkedHashMap<>();

  @Option(names = "--ignore", paramLabel = "COLUMN", description = "Leave a column out.")
  List<String> ignored = new ArrayList<>();

  @Option(
      names = "--split",
      paramLabel = "COLUMN[=SEPARATOR]",
      mapFallbackValue = ",",
      description =
          "Read a column as several values, as in red,green. Default: at commas. With an empty separator it is one.")
  Map<String, String> split = new LinkedHashMap<>();

  @Option(
      names = "--rows",
      paramLabel = "NAME",
      description =
          "The XML element, or JSON array or object, that holds the rows, if several could.")
  @Nullable String rows;

  @Option(
      names = "--flatten",
      paramLabel = "NAME",
      description =
          "Save an array of objects as a list for each key, whatever that loses. A patch replaces all those lists.")
  List<String> flattened = new ArrayList<>();

  @Option(
      names = "--keep-markup",
      description = "Save HTML as it is, and not as the text it shows.")
  boolean keepMarkup;

  @Option(
      names = "--format",
      paramLabel = "csv|json|xml",
      description = "Default: json if the text starts with { or [, xml if with a tag, else csv.")
  @Nullable Format format;

  @Option(
      names = "--encoding",
      paramLabel = "NAME",
      description = "Such as windows-1252 or UTF-16. Default: UTF-8.")
  Charset encoding = UTF_8;

  @Option(
      names = "--decimal",
      paramLabel = "point|comma",
      description = "The decimal mark, for files in which 1,234 or 1.234 could mean two things.")
  @Nullable DecimalMark decimal;

  @Option(
      names = "--dates",
      paramLabel = "dmy|mdy",
      description = "Whether 01/02/2025 has its day or its month first.")
  Dates.@Nullable Order dates;

  @Option(
      names = "--first-year",
      paramLabel = "YEAR",
      converter = WholeYear.class,
      description = "A year of two digits is in the hundred years from this one, such as 1930.")
  @Nullable Integer firstYear;

  @Option(
      names = "--patch",
      description = "Change only the fields that each line gives, in rows that exist.")
  boolean patch;

  @Option(names = "--upsert", description = "As --patch, but make the rows that do not exist.")
  boolean upsert;

  @Option(
      names = "--null",
      paramLabel = "TEXT",
      description = "A value that means no value, such as n/a. An empty cell always does.")
  List<String> nulls = new ArrayList<>();

  @Option(names = "--no-totals", description = "Read lines that look like totals as rows.")
  boolean noTotals;

  @Option(
      names = "--assume-complete",
      description = "Let --replace take a stream that would not show it if it were cut short.")
  boolean assumeComplete;

  /** The fields whose types the user has named, in this very command. */
  Set<String> declared = Set.of();

  /** Whether the rows are to be the collection's only ones. */
  public boolean replacing;

  /** The fields whose values the rows may erase without having a column for them. */
  ClearedFields cleared = new ClearedFields(List.of());

  private final Map<String, Boolean> flattens = new ConcurrentHashMap<>();

  public void clear(List<String> names) {
    cleared = new ClearedFields(names);
  }

  public void declare(List<Field> fields) {
    declared = fields.stream().map(Field::name).collect(Collectors.toSet());
  }

  /** Whether every line leaves the fields alone that it does not give. */
  public boolean keepsOtherFields() {
    return patch || upsert;
  }

  /** Whether a flag has this very name for a column. */
  boolean singlesOut(String column) {
    return ignored.contains(column) || renamed.containsKey(column);
  }

  /** Whether {@code --flatten} names an array, or one that holds it. */
  boolean flattens(String array) {
    return flattens.computeIfAbsent(
        array,
        _ ->
            flattened.stream()
                .anyMatch(
                    name ->
                        NameFit.of(name, array) != NameFit.NONE
                            || Columns.isParent(name, List.of(array))));
  }

  /** Whether a column says how its line applies, and has not been left out or made a field. */
  boolean obeys(String column) {
    return Columns.KEYS.contains(column) && !singlesOut(column);
  }

  /** The cell that holds {@code text}, unless that means no value. */
  @Nullable Cell cell(String text, boolean commas) {
    boolean none = text.isEmpty() || nulls.contains(text) || ZERO_DATES.contains(text);
    return none ? null : new Cell(text, commas);
  }
}
