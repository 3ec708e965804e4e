package dev.tidemark.cli.imports;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;

import dev.tidemark.api.Checks;
import dev.tidemark.api.Limits;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.TidemarkException;
import java.nio.charset.StandardCharsets;
import java.text.Normalizer;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/** Says which column goes where. Names match by their {@link NameFit}. */
final class Columns {
  static final String DELETE = "_delete";
  static final String PATCH = "_patch";
  static final String UPSERT = "_upsert";
  static final String REVISION = "_revision";
  static final List<String> KEYS = List.of(DELETE, PATCH, UPSERT, REVISION);

  private static final Pattern NOT_WORD = Pattern.compile("[^\\p{L}\\p{M}\\p{N}]+");
  private static final Pattern EDGES = Pattern.compile("^_|_$");
  private static final Pattern CURRENCY = Pattern.compile("\\p{Sc}");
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

    /** Whether {@link #split} finds this value's separator by itself. */
    boolean findsSeparatorOf(Cell cell) {
      return list && separator == null && !cell.text().startsWith("[");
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

  /** The {@link #key} of each column so far, and whether two share one. */
  private final Map<String, String> keys = new HashMap<>();

  private boolean hasNamesakes;
  private final Map<String, Use> alone = new HashMap<>();
  private final Map<List<String>, Map<String, Use>> together = new HashMap<>();

  private final Map<String, List<String>> starting = new HashMap<>();

  /** For each field, the column with a symbol that fills it. Another currency must not. */
  private final Map<String, String> symbolic = new HashMap<>();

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
    return cell.text().startsWith("[")
        ? cell
        : cells(
            cell, ListSeparators.cut(cell.text()).stream().map(part -> part.replace("\\,", ",")));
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

  /** What each of a row's columns is for. The result may have other columns too. */
  Map<String, Use> in(RawRow row) {
    Set<String> names = row.values().keySet();
    try {
      for (String column : names) {
        if (!keys.containsKey(column)) {
          String key = key(column);
          hasNamesakes |= keys.containsValue(key);
          keys.put(column, key);
        }
      }
      if (hasNamesakes) {
        return amongNamesakes(names);
      }
      names.forEach(column -> alone.computeIfAbsent(column, _ -> decide(column, List.of(column))));
      return alone;
    } catch (TidemarkException e) {
      throw new ImportException(row.line(), String.valueOf(e.getMessage()), e);
    }
  }

  private Map<String, Use> amongNamesakes(Set<String> names) {
    var uses = new HashMap<String, Use>();
    for (List<String> namesakes : names.stream().collect(groupingBy(keys::get)).values()) {
      uses.putAll(
          together.computeIfAbsent(
              namesakes,
              _ ->
                  namesakes.stream()
                      .collect(toMap(each -> each, each -> decide(each, namesakes)))));
    }
    return uses;
  }

  /** The fields that the keys of a nested object fill. */
  List<String> fieldsWithin(String object) {
    return Stream.concat(
            fieldsStarting(composed(object) + ".").stream(),
            options.renamed.entrySet().stream()
                .filter(renamed -> isParent(object, List.of(renamed.getKey())))
                .map(Map.Entry::getValue)
                .filter(declared::contains))
        .toList();
  }

  /**
   * The keys of {@code best offer} fill fields such as {@code best_offer_amount}, and so may a flat
   * column. A null for such a name, which has no field itself, could mean either.
   */
  void requireNoUnclearObject(String column) {
    List<String> maybe = PLAIN.matcher(column).matches() ? List.of() : fieldsPerhapsWithin(column);
    if (!maybe.isEmpty()) {
      throw Checks.bad(
          "%s is null and is no field. To remove %s, give each its own null, and otherwise use --ignore"
              .formatted(Checks.quote(column), maybe));
    }
  }

  /** Those that a key with a space or a symbol would fill, and so would a flat column. */
  List<String> fieldsPerhapsWithin(String object) {
    return fieldsStarting(key(object) + "_");
  }

  private List<String> fieldsStarting(String start) {
    return starting.computeIfAbsent(
        start,
        _ ->
            declared.stream()
                .filter(field -> field.regionMatches(true, 0, start, 0, start.length()))
                .filter(field -> !isIgnored(field))
                .toList());
  }

  boolean isIgnored(String column) {
    return isIgnored(column, List.of(column));
  }

  /**
   * @param namesakes the columns of its row that have its {@link #key}, itself included
   */
  private Use decide(String column, List<String> namesakes) {
    boolean isId = names(options.id, column, namesakes);
    String field = fieldOf(column, isId, namesakes);
    FieldType type = types.get(field);
    boolean list = field != null && type != FieldType.TEXT && Meaning.LIST.fits(column);
    Matcher unit = UNIT.matcher(column);
    boolean measures = type != FieldType.TEXT && type != FieldType.KEYWORD && unit.find();
    String separator = settingOf(column, options.split, namesakes);
    return new Use(isId, field, separator, list, measures ? unit.group(1) : null);
  }

  private @Nullable String fieldOf(String column, boolean isId, List<String> namesakes) {
    if (options.obeys(column)) {
      requireNoFlagMeantFor(column, namesakes);
      return null;
    } else if (isIgnored(column, namesakes)) {
      return null;
    }
    String renamed = settingOf(column, options.renamed, namesakes);
    if (renamed != null) {
      return renamed;
    } else if (KEYS.contains(column.toLowerCase(Locale.ROOT))) {
      throw Checks.bad(
          "column %s counts only in small letters: write it so, or use --ignore or --rename"
              .formatted(Checks.quote(column)));
    }
    List<String> rivals =
        namesakes.stream()
            .filter(other -> !other.equals(column) && wantsField(other, namesakes))
            .toList();
    if (isId && !rivals.isEmpty()) {
      return declared.contains(column) ? column : null;
    }
    String field = declaredFor(column, rivals);
    if (field == null && !isId) {
      field = nameOf(rivals.isEmpty() ? column : NameFit.spelledOut(column));
    }
    if (field != null && NameFit.hasSymbols(column)) {
      String other = symbolic.computeIfAbsent(field, _ -> column);
      if (NameFit.of(other, column) == NameFit.NONE) {
        throw twoColumnsFill(field);
      }
    }
    return field;
  }

  /** A flag that just missed {@code _delete} would leave it to delete ({@code MisreadsTest}). */
  private void requireNoFlagMeantFor(String key, List<String> namesakes) {
    for (String flag :
        Stream.concat(options.ignored.stream(), options.renamed.keySet().stream()).toList()) {
      if (ListSeparators.COMMA
          .splitAsStream(flag)
          .anyMatch(name -> meansOnly(name, key, namesakes))) {
        throw Checks.bad(
            "a flag has %s, which is no column. If it means %s, give that exactly, in a flag of its own"
                .formatted(Checks.quote(flag), Checks.quote(key)));
      }
    }
  }

  private static boolean meansOnly(String name, String key, List<String> namesakes) {
    return NameFit.best(name, namesakes).equals(List.of(key));
  }

  /** By field, each column so far whose currency its field's name does not say. */
  Map<String, String> unnamedCurrencies() {
    var unnamed = new TreeMap<>(symbolic);
    unnamed
        .entrySet()
        .removeIf(
            each ->
                !CURRENCY.matcher(each.getValue()).find()
                    || NameFit.of(each.getKey(), each.getValue()) != NameFit.BUT_FOR_SYMBOLS);
    return unnamed;
  }

  static TidemarkException twoColumnsFill(String field) {
    return Checks.bad("two columns fill field \"" + field + "\": use --ignore or --rename");
  }

  /** {@code Discount %} leaves the field {@code discount} to a column {@code Discount}. */
  private @Nullable String declaredFor(String column, List<String> rivals) {
    NameFit tooFar =
        rivals.stream().allMatch(NameFit::hasSymbols) ? NameFit.NONE : NameFit.BUT_FOR_SYMBOLS;
    return declared.stream()
        .filter(field -> NameFit.of(field, column).compareTo(tooFar) < 0)
        .min(Comparator.comparing(field -> NameFit.of(field, column)))
        .orElse(null);
  }

  private boolean wantsField(String column, List<String> namesakes) {
    return !KEYS.contains(column)
        && !names(options.id, column, namesakes)
        && !isIgnored(column, namesakes)
        && settingOf(column, options.renamed, namesakes) == null;
  }

  private boolean isIgnored(String column, List<String> namesakes) {
    return options.ignored.stream()
        .anyMatch(name -> names(name, column, namesakes) || isParent(name, List.of(column)));
  }

  private static @Nullable String settingOf(
      String column, Map<String, String> settings, List<String> namesakes) {
    return settings.entrySet().stream()
        .filter(setting -> names(setting.getKey(), column, namesakes))
        .min(Comparator.comparing(setting -> NameFit.of(setting.getKey(), column)))
        .map(Map.Entry::getValue)
        .orElse(null);
  }

  /** Whether a name in a flag stands for this column. */
  private static boolean names(String name, String column, List<String> namesakes) {
    List<String> best = NameFit.best(name, namesakes);
    if (best.size() > 1) {
      throw Checks.bad(
          "%s could be %s: name the column exactly"
              .formatted(
                  Checks.quote(name),
                  best.stream().map(Checks::quote).collect(Collectors.joining(" or "))));
    }
    return best.contains(column);
  }

  static String composed(String name) {
    return Normalizer.normalize(name, Normalizer.Form.NFC);
  }
}
