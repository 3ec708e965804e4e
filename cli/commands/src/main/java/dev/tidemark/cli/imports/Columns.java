package dev.tidemark.cli.imports;

import dev.tidemark.api.Checks;
import dev.tidemark.api.Limits;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import java.nio.charset.StandardCharsets;
import java.text.Normalizer;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/** Says which column goes where. Names match whatever their case, spaces and punctuation. */
final class Columns {
  static final String DELETE = "_delete";
  static final String PATCH = "_patch";
  static final String REVISION = "_revision";

  private static final Pattern NOT_WORD = Pattern.compile("[^\\p{L}\\p{M}\\p{N}]+");
  private static final Pattern EDGES = Pattern.compile("^_|_$");
  private static final Pattern BAR = Pattern.compile("\\|");

  /** WooCommerce puts a backslash before a comma that is part of a value. */
  private static final Pattern COMMA = Pattern.compile("(?<!\\\\),");

  /** Not the one that ends an entity. */
  private static final Pattern SEMICOLON = Pattern.compile("(?<!&#?\\w{1,8});");

  private static final Pattern BEFORE_ADDRESS =
      Pattern.compile(",(?=\\s|https?:)|;(?=\\s*https?:)");
  private static final Pattern UNIT = Pattern.compile("[(\\[]([\\p{L}%°]{1,4})[)\\]]$");
  private static final Pattern PLAIN = Pattern.compile("\\p{L}[\\p{L}\\p{M}\\p{N}_.-]*");

  /**
   * What one column is for.
   *
   * @param field the name of the field that it fills, or null if it is left out
   * @param separator what the user says stands between its values, if anything
   * @param list whether its name says that a cell has several values
   * @param unit what its name says that its numbers measure, as in Weight (kg)
   */
  record Use(
      boolean isId,
      @Nullable String field,
      @Nullable String separator,
      boolean list,
      @Nullable String unit) {
    /** The values between the separators of a cell or a string. Any other value stays as it is. */
    @Nullable Object split(@Nullable Object value) {
      if (separator == null) {
        return value instanceof Cell cell ? (list ? listIn(cell) : withoutUnit(cell)) : value;
      }
      Cell cell =
          value instanceof String text ? new Cell(text, false) : value instanceof Cell c ? c : null;
      return cell == null || separator.isEmpty()
          ? value
          : cells(cell, Stream.of(cell.text().split(Pattern.quote(separator))));
    }

    private Cell withoutUnit(Cell cell) {
      String text = cell.text();
      if (unit == null
          || !text.regionMatches(true, text.length() - unit.length(), unit, 0, unit.length())) {
        return cell;
      }
      Cell bare = cell.with(text.substring(0, text.length() - unit.length()).strip());
      return bare.number() == null ? cell : bare;
    }
  }

  private final ReadOptions options;
  private final List<String> declared;
  private final Map<String, FieldType> types = new HashMap<>();
  private final Map<String, Use> uses = new HashMap<>();

  /** For a collection that has, or will have, at least the {@code declared} fields. */
  Columns(ReadOptions options, List<Field> declared) {
    this.options = options;
    this.declared = declared.stream().map(Field::name).toList();
    declared.forEach(field -> types.put(field.name(), field.type()));
  }

  static String key(String name) {
    String words = NOT_WORD.matcher(composed(name).toLowerCase(Locale.ROOT)).replaceAll("_");
    return EDGES.matcher(words).replaceAll("");
  }

  private static Object listIn(Cell cell) {
    String text = cell.text();
    if (text.startsWith("[")) {
      return cell;
    }
    Pattern betweenWords = text.contains(",") ? COMMA : SEMICOLON;
    Pattern separator =
        text.contains("|") ? BAR : text.contains("://") ? BEFORE_ADDRESS : betweenWords;
    return cells(cell, separator.splitAsStream(text).map(part -> part.replace("\\,", ",")));
  }

  private static List<Cell> cells(Cell whole, Stream<String> parts) {
    return parts.map(String::strip).filter(part -> !part.isEmpty()).map(whole::with).toList();
  }

  /**
   * The name that a column's field gets. It depends on that column alone, so it is the same
   * tomorrow.
   */
  static String nameOf(String column) {
    String name = PLAIN.matcher(column).matches() ? composed(column) : key(column);
    if (name.isEmpty()) {
      return "column_" + checksum(column);
    } else if (name.equals("id") || !Character.isLetter(name.codePointAt(0))) {
      name = "column_" + name;
    }
    if (name.length() <= Limits.MAX_NAME_CHARS) {
      return name;
    }
    String end = "_" + checksum(name);
    int cut = Limits.MAX_NAME_CHARS - end.length();
    return name.substring(0, Character.isLowSurrogate(name.charAt(cut)) ? cut - 1 : cut) + end;
  }

  private static String checksum(String name) {
    var crc = new CRC32();
    crc.update(name.getBytes(StandardCharsets.UTF_8));
    return "%08x".formatted(crc.getValue());
  }

  /** Whether {@code name} is a nested object, of which some of {@code names} are keys. */
  static boolean isParent(String name, Collection<String> names) {
    return names.stream().anyMatch(other -> other.startsWith(name + "."));
  }

  static String noId(String id, Collection<String> names) {
    return "no column is called %s. Name the one that identifies a row with --id: %s"
        .formatted(
            Checks.quote(id),
            names.stream().limit(20).map(Checks::quote).collect(Collectors.joining(", ")));
  }

  Use use(String column) {
    return uses.computeIfAbsent(column, this::decide);
  }

  private Use decide(String column) {
    boolean isId = key(column).equals(key(options.id));
    String field = fieldOf(column, isId);
    FieldType type = types.get(field);
    boolean list = field != null && type != FieldType.TEXT && Meaning.LIST.fits(column);
    Matcher unit = UNIT.matcher(column);
    boolean measures = type != FieldType.TEXT && type != FieldType.KEYWORD && unit.find();
    return new Use(
        isId, field, settingOf(column, options.split), list, measures ? unit.group(1) : null);
  }

  private @Nullable String fieldOf(String column, boolean isId) {
    String key = key(column);
    if (List.of(DELETE, PATCH, REVISION).contains(column)
        || options.ignored.stream()
            .anyMatch(c -> key(c).equals(key) || isParent(c, List.of(column)))) {
      return null;
    }
    String renamed = settingOf(column, options.renamed);
    if (renamed != null) {
      return renamed;
    } else if (declared.contains(column)) {
      return column;
    }
    for (String field : declared) {
      if (key(field).equals(key)) {
        return field;
      }
    }
    return isId ? null : nameOf(column);
  }

  private static @Nullable String settingOf(String column, Map<String, String> settings) {
    return settings.entrySet().stream()
        .filter(setting -> key(setting.getKey()).equals(key(column)))
        .map(Map.Entry::getValue)
        .findFirst()
        .orElse(null);
  }

  private static String composed(String name) {
    return Normalizer.normalize(name, Normalizer.Form.NFC);
  }
}
